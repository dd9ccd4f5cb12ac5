package endurance

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
)

func (d *deployment) checkRemovedSources() {
	for _, r := range d.recordings {
		if !r.hasSource {
			continue
		}
		if _, err := os.Stat(d.getPath("sources", r.path)); os.IsNotExist(err) {
			r.hasSource = false
			d.counts["checks of a removed source"]++
			if !d.isUploaded(r) {
				d.reportViolation("the station has removed %s, which the remote lacks", r.path)
			}
		}
	}
}

// listReadableFiles returns the growing files that the base lists as readable, by path.
func (d *deployment) listReadableFiles() map[string]api.Readable {
	readableByPath := map[string]api.Readable{}
	for _, file := range clitest.DecodeLines[api.File](d, d.runUntilSuccess(d.base, "files", "--json")) {
		if file.Readable != nil {
			readableByPath[string(file.Path)] = *file.Readable
		}
	}
	return readableByPath
}

func (d *deployment) checkReadableFiles() {
	for path, readable := range d.listReadableFiles() {
		content, err := os.ReadFile(string(readable.Location))
		if err != nil && d.listReadableFiles()[path] != readable {
			continue // It was delivered meanwhile.
		}
		d.counts["checks of a readable file"]++
		r := d.findRecording(path)
		if int64(len(content)) < readable.SizeBytes || !bytes.HasPrefix(r.generateContent(), content) {
			d.reportViolation("%s has %d bytes (error %v), expected the first %d of its source", readable.Location, len(content), err, readable.SizeBytes)
		}
		// The instruments write just before the clock advances.
		if readable.SizeBytes < r.getSizeAt(readable.AsOf) || readable.SizeBytes > r.getSizeAt(readable.AsOf.Add(time.Hour)) {
			d.reportViolation("%s is listed as %+v, expected %d bytes as of that time", path, readable, r.getSizeAt(readable.AsOf))
		}
	}
}

// checkGrowingUploads compares the remote's copies of today's files in the last hour of the day.
func (d *deployment) checkGrowingUploads() {
	for _, r := range d.recordings {
		if d.now.Hour() != 23 || r.getDate() != api.FormatDate(d.now) {
			continue
		}
		if content, _ := os.ReadFile(d.getPath("remote/growing", stationName, r.path)); len(content) > 0 {
			d.counts["day files of which the remote had a part on their day"]++
			if !bytes.HasPrefix(r.generateContent(), content) {
				d.reportViolation("the remote's %d bytes of the growing file %s differ from its source", len(content), r.path)
			}
		}
	}
}

func (d *deployment) listDaysByDate() map[string]api.Day {
	daysByDate := map[string]api.Day{}
	for _, listed := range clitest.DecodeLines[api.Day](d, d.runUntilSuccess(d.base, "files", "--by-day", "--json")) {
		daysByDate[listed.Date] = listed
	}
	return daysByDate
}

// checkCompleteDays requires that the base or the remote has every file of a day that is listed as complete.
func (d *deployment) checkCompleteDays() {
	daysByDate := d.listDaysByDate()
	for _, r := range d.recordings {
		if listed := daysByDate[r.getDate()]; listed.State == api.DayComplete {
			d.counts["checks of a file of a complete day"]++
			if !d.isAvailable(r) {
				d.reportViolation("the base lists %+v, but neither it nor the remote has %s", listed, r.path)
			}
		}
	}
}

func (d *deployment) checkFinalState() {
	d.runUntil("the remote has every file, and the station has removed every source", func() string {
		for _, r := range d.recordings {
			if !d.isUploaded(r) || r.hasSource {
				return fmt.Sprintf("%s of %s: uploaded %t, source exists %t", r.path, r.getDate(), r.isUploaded, r.hasSource)
			}
		}
		return ""
	})
	d.runUntil("every store is empty, and no node has a warning", func() string {
		for _, c := range d.listComputers() {
			if s := d.getStatus(c); s.UsedBytes+s.RetainedBytes > 0 || s.PendingFiles+s.UnarchivedFiles+len(s.Warnings) > 0 {
				return fmt.Sprintf("%s has %d used and %d retained bytes, %d pending and %d unarchived files, and the warnings %v",
					c.Name, s.UsedBytes, s.RetainedBytes, s.PendingFiles, s.UnarchivedFiles, s.Warnings)
			}
		}
		return d.runUntilSuccess(d.base, "request", "list")
	})
	d.runUntil("every listed day of the recordings is complete", func() string {
		daysByDate := d.listDaysByDate()
		for _, r := range d.recordings {
			// A base that has lost its history does not list the days before it.
			if listed, isListed := daysByDate[r.getDate()]; isListed && listed.State != api.DayComplete {
				return fmt.Sprintf("%+v", listed)
			}
		}
		return ""
	})
	d.waitForReadBack()
	d.checkFaultyBinaryUsers()
	d.checkRemote()
	for _, name := range []string{
		"checks of a removed source", "checks of a readable file", "checks of a file of a complete day", "day files of which the remote had a part on their day",
	} {
		if d.counts[name] == 0 {
			d.reportViolation("there were no %s", name)
		}
	}
}

// checkRemote reads the whole remote again.
func (d *deployment) checkRemote() {
	for _, r := range d.recordings {
		r.isUploaded = false
		if !d.isUploaded(r) {
			d.reportViolation("the remote has lost %s of %s", r.path, r.getDate())
		} else if r == d.findRecording(r.path) && !hasContent(d.getPath("remote/files", stationName, r.path), r) {
			d.reportViolation("the newest version of %s does not have its path at the remote", r.path)
		}
	}
	for path := range clitest.SummarizeTree(d, d.getPath("remote/files", stationName)) {
		if d.findRecording(path) == nil {
			d.reportViolation("the remote has %s, which no instrument wrote", path)
		}
	}
	for path := range clitest.SummarizeTree(d, d.getPath("remote/growing")) {
		d.reportViolation("the remote still has the growing file %s", path)
	}
	d.counts["surplus files at the remote"] = len(clitest.SummarizeTree(d, d.getPath("remote"))) - len(d.recordings)
}
