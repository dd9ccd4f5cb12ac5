package emulator

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"

	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/scenario"
)

// recorder merges the events of nodes whose clocks differ into one history in time order, which it
// writes, checks and measures. It is safe for concurrent use.
type recorder struct {
	scenario    *scenario.Scenario
	observe     func(audit.Event, Progress)
	roles       map[string]scenario.Role
	fileIndexes map[string]int // by STATION/PATH

	mutex           sync.Mutex
	outputPathsByID map[string]string // the STATION/PATH of each accepted file
	pending         []audit.Event     // sorted by time, then by arrival
	file            *os.File
	writer          *bufio.Writer
	writeErr        error
	checker         *audit.Checker
	deliverySeconds []float64
	readable        []scenario.Prefix
	traffic         scenario.Traffic
	isComplete      bool    // every file is delivered and acked at its station
	endSeconds      float64 // when that happened, or else the end of the scenario
}

// newRecorder writes the history to path, unless that is empty.
func newRecorder(path string, s *scenario.Scenario, observe func(audit.Event, Progress)) (*recorder, error) {
	r := &recorder{
		scenario:        s,
		observe:         observe,
		roles:           map[string]scenario.Role{},
		fileIndexes:     indexFiles(s, func(int) bool { return true }),
		outputPathsByID: map[string]string{},
		checker:         audit.NewChecker(s.Nodes),
		deliverySeconds: scenario.NewDeliveryTimes(len(s.Files)),
		endSeconds:      s.EndSeconds(),
	}
	for _, node := range s.Nodes {
		r.roles[node.Name] = node.Role
	}
	if path != "" {
		var err error
		if r.file, err = os.Create(path); err != nil {
			return nil, fmt.Errorf("create history: %w", err)
		}
		r.writer = bufio.NewWriter(r.file)
	}
	return r, nil
}

// indexFiles returns the index in s.Files, by STATION/PATH, of the files of the stations that includesStation accepts.
func indexFiles(s *scenario.Scenario, includesStation func(nodeIndex int) bool) map[string]int {
	fileIndexes := map[string]int{}
	for index := range s.Files {
		if includesStation(s.Files[index].Station) {
			fileIndexes[audit.GetOutputPath(s, index)] = index
		}
	}
	return fileIndexes
}

// sync does nothing, because a run without a speed cannot resume.
func (*recorder) sync() error { return nil }

// noteAcceptance lets [recorder.resolveVersion] find the file that event accepts, if any.
func (r *recorder) noteAcceptance(event audit.Event) {
	if event.Accepted != nil {
		r.outputPathsByID[event.Accepted.ID] = event.Accepted.Path
	}
}

// resolveVersion gives a delivery with the absolute path of a version, whose name is ID-NAME, the STATION/PATH of that ID.
func (r *recorder) resolveVersion(delivered *audit.File) {
	if delivered == nil || !filepath.IsAbs(delivered.Path) {
		return
	}
	for name := filepath.Base(delivered.Path); name != ""; name = name[:max(0, strings.LastIndex(name, "-"))] {
		if outputPath, ok := r.outputPathsByID[name]; ok {
			delivered.Path = outputPath
			return
		}
	}
}

func (r *recorder) addEvent(event audit.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.noteAcceptance(event)
	index := sort.Search(len(r.pending), func(i int) bool { return r.pending[i].TimeSeconds > event.TimeSeconds })
	r.pending = slices.Insert(r.pending, index, event)
}

// releaseEvents appends the events before watermarkSeconds to the history, and reports whether
// every file is then acked at its station.
func (r *recorder) releaseEvents(watermarkSeconds float64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for ; len(r.pending) > 0 && r.pending[0].TimeSeconds < watermarkSeconds; r.pending = r.pending[1:] {
		r.appendEvent(r.pending[0])
	}
	return r.isComplete
}

func (r *recorder) appendEvent(event audit.Event) {
	r.resolveVersion(event.Delivered)
	if r.file != nil {
		r.writeErr = cmp.Or(r.writeErr, json.NewEncoder(r.writer).Encode(event))
	}
	r.checker.CheckEvent(event)
	r.measureEvent(event)
	deliveredCount := r.checker.CountDeliveries()
	if r.observe != nil && !r.isComplete {
		r.observe(event, Progress{Totals: r.checker.GetTotals(), OfferedFiles: len(r.scenario.Files), DeliveredFiles: deliveredCount})
	}
	if !r.isComplete && deliveredCount == len(r.scenario.Files) && !r.checker.AwaitsAcks() {
		r.isComplete, r.endSeconds = true, event.TimeSeconds
	}
}

func (r *recorder) measureEvent(event audit.Event) {
	if event.Delivered != nil {
		if index, ok := r.fileIndexes[event.Delivered.Path]; ok {
			r.deliverySeconds[index] = min(r.deliverySeconds[index], event.TimeSeconds)
		}
		r.measurePrefix(event.Delivered.Path, event.Delivered.SizeBytes, event.TimeSeconds)
	}
	if event.Readable != nil {
		r.measurePrefix(event.Readable.Path, event.Readable.SizeBytes, event.TimeSeconds)
	}
	// How many contacts run after the last ack depends on the host, so they are not measured.
	if contact := event.Contact; contact != nil && contact.StartSeconds < r.endSeconds {
		r.traffic.AddLinkBytes(r.roles[event.Node], r.roles[contact.Peer], contact.LinkBytes)
		r.traffic.ControlBytes += contact.LinkBytes - contact.PayloadBytes
	}
}

func (r *recorder) measurePrefix(outputPath string, sizeBytes int64, seconds float64) {
	if index, ok := r.fileIndexes[outputPath]; ok {
		r.readable = append(r.readable, scenario.Prefix{File: index, SizeBytes: sizeBytes, Seconds: seconds})
	}
}

func (r *recorder) close() error {
	r.releaseEvents(math.Inf(1))
	if r.file == nil {
		return nil
	}
	if err := errors.Join(cmp.Or(r.writeErr, r.writer.Flush()), r.file.Close()); err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return nil
}

// getResult returns the measures of the history. It must follow close.
func (r *recorder) getResult() Result {
	measures := scenario.MeasureDeliveries(r.scenario.Files, r.deliverySeconds)
	measures.ReadableP99 = scenario.MeasureReadableP99(r.scenario.Files, r.readable)
	measures.Traffic, measures.Violations = r.traffic, r.checker.ListViolations()
	return Result{Result: measures, Totals: r.checker.GetTotals(), NodeCount: len(r.scenario.Nodes), ScenarioSeconds: r.endSeconds}
}
