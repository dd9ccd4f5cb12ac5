package station_test

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"courier/internal/base/store/basis"
	"courier/internal/storage/vfs"
)

const overwrittenDirectory = "/node/overwritten"

// readUndoLog returns the only undo log of the base.
func (r *route) readUndoLog() basis.UndoLog {
	r.t.Helper()
	stations, _ := r.base.Disk.ReadDir(overwrittenDirectory)
	if len(stations) != 1 {
		r.t.Fatalf("%s has %d entries, expected 1", overwrittenDirectory, len(stations))
	}
	directory := overwrittenDirectory + "/" + stations[0].Name()
	logs, _ := r.base.Disk.ReadDir(directory)
	if len(logs) != 1 {
		r.t.Fatalf("%s has %d logs, expected 1", directory, len(logs))
	}
	log, err := basis.ReadUndoLog(r.base.Disk, directory+"/"+logs[0].Name())
	if err != nil || log.IsDamaged {
		r.t.Fatalf("ReadUndoLog: IsDamaged = %t, error %v", log.IsDamaged, err)
	}
	return log
}

func (r *route) rewindContent(log basis.UndoLog, state basis.OverwrittenState, later []byte) ([]byte, error) {
	const path = "/node/rewound"
	output, err := r.base.Disk.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		err = errors.Join(log.Rewind(r.t.Context(), state.ID, bytes.NewReader(later), output), output.Close())
	}
	content, readErr := vfs.ReadFile(r.base.Disk, path)
	return content, errors.Join(err, readErr)
}

// expectRewinds checks that the base's states, from firstIndex on, rebuild the expected contents from later.
func (r *route) expectRewinds(firstIndex int, later []byte, expected ...[]byte) {
	r.t.Helper()
	log := r.readUndoLog()
	states := log.ListStates()[firstIndex:]
	if len(states) < len(expected) {
		r.t.Fatalf("the log has the states %+v, expected at least %d", states, len(expected))
	}
	for index := range expected {
		if content, err := r.rewindContent(log, states[index], later); err != nil || !bytes.Equal(content, expected[index]) {
			r.t.Errorf("state %d rewinds to %d bytes with error %v, expected the %d acked bytes", firstIndex+index, len(content), err, len(expected[index]))
		}
	}
}

func TestSmallUnscannedRewriteOfAGrowingFileKeepsItsAckedBytes(t *testing.T) {
	r := newRoute(t)
	r.writeRandom("day", 0, 40_000)
	header := r.readSource("day")
	r.growFile("day", 1000)
	r.deliverAll()
	acked := r.readSource("day")
	r.expectAtBase(growingDirectory+"day", acked)
	r.truncateSource("day", 0)
	r.writeSource("day", 0, header)
	r.writeRandom("day", len(header), 2000)
	r.settleFiles()
	r.deliverAll()
	r.expectAtBase(deliveredDirectory+"day", r.readSource("day"))
	r.expectRewinds(0, r.readSource("day"), acked)

	log := r.readUndoLog()
	other := bytes.Clone(r.readSource("day"))
	other[7]++
	for _, later := range [][]byte{other, other[:100]} {
		if _, err := r.rewindContent(log, log.ListStates()[0], later); !errors.Is(err, basis.ErrOtherContent) {
			t.Errorf("Rewind from %d other bytes returned %v, expected %v", len(later), err, basis.ErrOtherContent)
		}
	}
}

func TestEachOverwrittenHeaderIsRebuiltFromTheNextVersion(t *testing.T) {
	r := newRoute(t)
	r.writeRandom("day", 0, 100_000)
	for round := range 2 {
		var acked [][]byte
		for index := range 4 {
			r.growFile("day", 5000)
			r.deliverAll()
			if index == 1 { // The next increment only appends.
				continue
			}
			acked = append(acked, r.readSource("day"))
			r.writeRandom("day", 8+16*index, 24)
		}
		r.settleFiles()
		r.deliverAll()
		r.expectRewinds(round*len(acked), r.readSource("day"), acked...)
		r.writeRandom("day", 0, 100) // The delivered version has these bytes, so no record does.
	}
}

func TestAppendingAndFillingZerosCreateNoUndoLog(t *testing.T) {
	r := newRoute(t)
	r.writeSource("day", 0, make([]byte, 200_000))
	for index := range 3 {
		r.writeRandom("day", 4000*index, 4000)
		r.growFile("day", 1000)
		r.deliverAll()
		r.expectAtBase(growingDirectory+"day", r.readSource("day"))
	}
	if entries, _ := r.base.Disk.ReadDir(overwrittenDirectory); len(entries) != 0 {
		t.Errorf("%s has %d entries, expected none", overwrittenDirectory, len(entries))
	}
}
