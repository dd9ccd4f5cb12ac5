package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"courier/internal/api"
	"courier/internal/base/group"
	"courier/internal/push/desired"
	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

const inputDirectory = "/input/"

// clients is what the users of a fleet remember.
type clients struct {
	pathCount     int
	versions      []rules.CreationEvent // of all paths
	sentSources   []*source
	resentIDs     []string
	pushSequence  uint32
	pushTimestamp int64
	hasStagedPush bool
	desiredPushes desired.Store // the settings for relays
	runsRecover   bool
	// unconfirmedRoundCount counts the consecutive rounds with the warning version_unconfirmed in which none of pendingIDs was settled.
	unconfirmedRoundCount int
	pendingIDs            []string // at the base
}

// sendEndpoint decodes each file into the type that the rules read.
var sendEndpoint = api.Endpoint[api.SendRequest, sendResult]{Name: "send"}

type sendResult struct {
	Index int
	File  *rules.FileLine
	Error *api.Error
}

// sendRandomFiles sends new paths, new versions and repeats.
func (m *machine) sendRandomFiles() {
	t := m.trial
	earlier := slices.DeleteFunc(slices.Clone(t.sentSources), func(s *source) bool { return s.station != m.Name })
	var files []rules.CreationEvent
	for range workload.DrawLogUniform(t.random, 4) {
		var s *source
		if len(earlier) == 0 || t.drawChance(3) {
			s = m.newSource("sent", "")
			t.sentSources = append(t.sentSources, s)
		} else {
			index := workload.DrawLogUniform(t.random, len(earlier)) - 1
			s = earlier[index]
			earlier = slices.Delete(earlier, index, index+1)
		}
		if len(s.versions) == 0 || !t.drawChance(5) {
			t.addVersion(s, t.drawContent(s))
		}
		files = append(files, s.getNewest())
	}
	options := rules.SendOptions{Priority: 1, LossTolerance: 1}
	if t.drawChance(3) {
		options = rules.SendOptions{Priority: t.random.IntN(len(rules.Priorities)), LossTolerance: t.random.IntN(3)}
	}
	m.sendFiles(options, files...)
}

// sendEdit sends a version of one of the station's first paths that differs in a few blocks. It lets some relays
// take that, and records whether the station then calls it protected.
func (m *machine) sendEdit() {
	const pathCount = 2
	t := m.trial
	sources := slices.DeleteFunc(slices.Clone(t.sentSources), func(s *source) bool { return s.station != m.Name })
	if len(sources) == 0 {
		return
	}
	s, maxBytes := workload.SelectOne(t.random, sources[:min(len(sources), pathCount)]), t.getMaxFileBytes()
	content := slices.Clone(s.getNewest().GetContent())
	addedBytes := min(max(t.random.IntN(maxBytes/16), maxBytes*5/6-len(content)), maxBytes-len(content))
	content = append(content, workload.GenerateContent(t.random.Uint64()&^1, addedBytes)...) // Even seeds give random bytes.
	copy(content[t.random.IntN(len(content)):], workload.GenerateContent(t.random.Uint64()&^1, workload.DrawLogUniform(t.random, maxBytes/2)))
	file := t.addVersion(s, rules.CreationEvent{
		FileKey: rules.FileKey{SizeBytes: len(content), ModTimeNanos: workload.DrawModTime(t.random)}, ContentSeed: s.getNewest().ContentSeed, Content: content,
	})
	m.sendFiles(rules.SendOptions{Priority: 1, LossTolerance: len(t.relays) / 3}, file)
	for _, relay := range t.relays {
		if t.drawChance(2) {
			t.runContact(relay, m)
		}
	}
	m.recordListing()
}

// sendFiles does what "courier send" does, deletes the sources, and reports whether all were accepted.
func (m *machine) sendFiles(options rules.SendOptions, files ...rules.CreationEvent) bool {
	t, client := m.trial, m.getClient()
	request := api.SendRequest{SendOptions: api.SendOptions{Priority: rules.Priorities[options.Priority], LossTolerance: &options.LossTolerance}}
	for _, file := range files {
		m.writeFile(inputDirectory+file.Path, file.Content, time.Unix(0, file.ModTimeNanos))
		request.Sources = append(request.Sources, api.Source{SourcePath: api.Path(inputDirectory + file.Path), Path: api.Path(file.Path)})
	}
	event := rules.SendEvent{StartIndex: t.history.GetLastIndex(), SendOptions: options, Files: files}
	err := sendEndpoint.Stream(context.Background(), client, request, func(result sendResult) error {
		switch {
		case result.File != nil:
			event.Lines = append(event.Lines, *result.File)
		case result.Error != nil && errors.Is(result.Error, api.ErrQuotaExceeded):
			event.Lines = append(event.Lines, rules.FileLine{Path: files[result.Index].Path, State: rules.StateRefused})
			event.ExitCode = rules.ExitQuotaFull
		case result.Error != nil:
			t.trace.addEvent("sending %s failed: %v", files[result.Index].Path, result.Error)
			event.ExitCode = rules.ExitFailure
		}
		return nil
	})
	if !m.requireAnswer(err) {
		event.ExitCode = rules.ExitFailure
	}
	t.recordEvent(event)
	t.removeTree(m.disk, inputDirectory)
	return event.ExitCode == 0
}

// makeRequest expires, expedites or asks again for a file of the station. Any of them can fail, for
// example because the node does not know the file yet.
func (m *machine) makeRequest() {
	t := m.trial
	if t.drawChance(3) {
		m.recordListing()
		if ids := t.history.ListIDs(m.Name, rules.StateAccepted, rules.StateProtected); len(ids) > 0 {
			_ = m.expireFiles(rules.ExpiryEvent{IDs: workload.SelectSome(t.random, ids, 1)})
		}
		return
	}
	if len(m.watchedFiles) > 0 && t.drawChance(2) {
		t.requestResend(workload.SelectOne(t.random, m.watchedFiles).source)
	} else if len(t.versions) > 0 {
		t.requestFile(api.FileRequest{Action: api.RequestExpedite, IsStanding: t.drawChance(3)}, workload.SelectOne(t.random, t.versions).FileKey)
	}
}

var requestEndpoint = api.Endpoint[api.FileRequest, []rules.FileLine](api.RequestEndpoint)

// requestFile also reports whether a leader has lost its term during the request, which its successor may still commit.
func (t *trial) requestFile(request api.FileRequest, file rules.FileKey) (lines []rules.FileLine, isDeposed bool) {
	request.FileQuery = api.FileQuery{Station: file.Station, Pattern: api.Path(file.Path)}
	lines, err := requestEndpoint.Call(context.Background(), t.base.getClient(), request)
	t.trace.addEvent("request %s of %s (standing: %t): %d files, error %v", request.Action, file.Path, request.IsStanding, len(lines), err)
	return lines, err != nil && strings.Contains(err.Error(), group.ErrNotLeader.Error())
}

// requestResend asks for the newest version of s that the base knows.
func (t *trial) requestResend(s *source) {
	lines, isDeposed := t.requestFile(api.FileRequest{Action: api.RequestResend}, s.getNewest().FileKey)
	// A restored base cannot say which version it has asked for.
	isUnknown := isDeposed || len(lines) == 0 && t.base.mayHaveFailed() || slices.ContainsFunc(lines, func(line rules.FileLine) bool { return line.SHA256 == "" })
	isRecorded := map[rules.FileKey]bool{}
	for _, version := range s.versions {
		isRequested := slices.ContainsFunc(lines, func(line rules.FileLine) bool { return line.GetKey() == version.FileKey })
		if !isRecorded[version.FileKey] && (isRequested || isUnknown) {
			isRecorded[version.FileKey] = true
			t.recordEvent(rules.ResendEvent{FileKey: version.FileKey})
			if isRequested {
				t.recordEvent(rules.ResendEvent{FileKey: version.FileKey, IsConfirmed: true})
			}
		}
	}
}

// mayHaveFailed reports whether a request can have taken effect although it returned an error.
func (m *machine) mayHaveFailed() bool { return m.process.isKilled.Load() || m.isFull }

func (m *machine) expireFiles(event rules.ExpiryEvent) error {
	m.trial.recordEvent(event)
	_, err := m.getClient().ExpireFiles(context.Background(), event.IDs)
	return err
}
