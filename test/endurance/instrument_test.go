package endurance

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
)

const (
	channelCount   = 6
	maxAppendBytes = 64 << 10
	maxFileBytes   = 1 << 20
	// One in frameOdds hours has a camera frame, and one in eventOdds an event file.
	frameOdds, eventOdds = 2, 12
	// reportPath gets new content at reportHour of every day.
	reportPath = "camera/report.txt"
	reportHour = 12
)

// recording is one content that an instrument has written. A path that is overwritten has several.
type recording struct {
	path      string
	seed      [32]byte
	sizeBytes int64
	writes    []write
	// hasSource is true until the instrument or the station removes the source, or the instrument overwrites it.
	hasSource bool
	// isUploaded caches that the remote had all sizeBytes.
	isUploaded bool
}

// write has the size of a recording after an append.
type write struct {
	time      time.Time
	sizeBytes int64
}

func (r *recording) generateContent() []byte {
	content := make([]byte, r.sizeBytes)
	_, _ = rand.NewChaCha8(r.seed).Read(content) // It cannot fail.
	return content
}

func (r *recording) getSizeAt(instant time.Time) (sizeBytes int64) {
	for _, w := range r.writes {
		if !w.time.After(instant) {
			sizeBytes = w.sizeBytes
		}
	}
	return sizeBytes
}

func (r *recording) getDate() string { return api.FormatDate(r.writes[0].time) }

// findRecording returns the newest recording of path, or nil.
func (d *deployment) findRecording(path string) *recording {
	for _, r := range slices.Backward(d.recordings) {
		if r.path == path {
			return r
		}
	}
	return nil
}

func (d *deployment) addRecording(path string) *recording {
	if previous := d.findRecording(path); previous != nil {
		previous.hasSource = false
	}
	r := &recording{path: path, seed: sha256.Sum256(fmt.Append(nil, *seed, len(d.recordings))), hasSource: true}
	d.recordings = append(d.recordings, r)
	d.counts["files written"]++
	return r
}

// extendRecording appends up to maxBytes to the source of r. The first call replaces an existing file.
func (d *deployment) extendRecording(r *recording, maxBytes int64) {
	path, offset, flags := d.getPath("sources", r.path), r.sizeBytes, os.O_APPEND
	if offset == 0 {
		flags = os.O_CREATE | os.O_TRUNC
	}
	r.sizeBytes += 1 + d.workloadRandom.Int64N(maxBytes)
	r.writes = append(r.writes, write{d.now, r.sizeBytes})
	r.isUploaded = false
	d.requireSuccess(os.MkdirAll(filepath.Dir(path), 0o755))
	file, err := os.OpenFile(path, os.O_WRONLY|flags, 0o644)
	d.requireSuccess(err)
	writtenBytes, err := file.Write(r.generateContent()[offset:])
	d.requireSuccess(err, file.Close(), os.Chtimes(path, time.Time{}, d.now))
	d.counts["bytes written"] += writtenBytes
}

func (d *deployment) writeWatchedFiles() {
	for channel := range channelCount {
		path := fmt.Sprintf("sds/channel-%d/%s.mseed", channel, api.FormatDate(d.now))
		dayFile := d.findRecording(path)
		if dayFile == nil {
			dayFile = d.addRecording(path)
			d.counts["day files written"]++
		}
		d.extendRecording(dayFile, maxAppendBytes)
	}
	if d.workloadRandom.IntN(frameOdds) == 0 {
		d.extendRecording(d.addRecording(d.now.Format("camera/2006-01-02T15.raw")), maxFileBytes)
	}
	if d.now.Hour() == reportHour {
		d.extendRecording(d.addRecording(reportPath), maxAppendBytes)
	}
}

// sendEventFile deletes the source once it is accepted, so that only the station's store has it.
func (d *deployment) sendEventFile() {
	if d.workloadRandom.IntN(eventOdds) != 0 {
		return
	}
	event := d.addRecording(d.now.Format("events/2006-01-02T15.bin"))
	d.extendRecording(event, maxFileBytes)
	d.runUntilSuccess(d.station, "send", "--priority", "urgent", "--root", d.getPath("sources"), d.getPath("sources", event.path))
	d.requireSuccess(os.Remove(d.getPath("sources", event.path)))
	event.hasSource = false
}

func (d *deployment) scanWatches() {
	clitest.WaitUntil(d, "the station has scanned its watched directories", func() bool {
		_, err := api.ScanEndpoint.Call(d.Context(), d.station.Client, api.Empty{})
		return err == nil
	})
}
