package promises

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// plainTextMarker is in every path, and in every 256 bytes of content.
	plainTextMarker = "confidential"
	// stripeBytes is the size of a full stripe: 16 blocks of 256 KiB.
	stripeBytes = 4 << 20
	// maxFileBytes exceeds the space of any file.
	maxFileBytes = stripeBytes*3/2 + 128<<10

	// The names of the watched directories.
	keptDirectory    = "kept"
	removedDirectory = "removed"
)

// generateContent returns the same bytes for the same file.
func generateContent(file creationEvent) []byte {
	content := make([]byte, file.SizeBytes)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(file.String()))).Read(content) // It never fails.
	for offset := 0; offset+2*len(plainTextMarker) < len(content); offset += 256 {
		copy(content[offset:], plainTextMarker)
	}
	return content
}

// createVersion gives file a new size, content and modification time, and records it. The time
// is random, so it says nothing about the order of versions.
func (t *trial) createVersion(random *rand.Rand, file creationEvent) creationEvent {
	switch random.IntN(400) {
	case 0:
		file.SizeBytes = stripeBytes - 1 + random.IntN(3)
	case 1:
		file.SizeBytes = stripeBytes + random.IntN(stripeBytes/2)
	default:
		file.SizeBytes = drawLogUniform(random, 256<<10) - 1
	}
	file.ModTimeNanos = 1e18 + random.Int64N(7e17)
	file.SHA256 = computeSHA256(generateContent(file))
	t.history.recordEvent(file)
	return file
}

// writeSource makes file appear under root atomically.
func writeSource(root string, file creationEvent) error {
	path, temporaryPath, modTime := filepath.Join(root, file.Path), root+".tmp", time.Unix(0, file.ModTimeNanos)
	return errors.Join(
		os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(temporaryPath, generateContent(file), 0o600),
		os.Chtimes(temporaryPath, modTime, modTime), os.Rename(temporaryPath, path))
}

func formatPath(directory string, number int) string {
	return fmt.Sprintf("%s/%d/%s é-%d", directory, number/50, plainTextMarker, number)
}

// takeRecent removes and returns one of the last files of a list that is not empty.
func takeRecent(random *rand.Rand, files *[]creationEvent) creationEvent {
	index := len(*files) - drawLogUniform(random, len(*files))
	file := (*files)[index]
	*files = slices.Delete(*files, index, index+1)
	return file
}

// sendFiles offers fileCount files to a station in batches: new paths and new versions, together
// with repeats of accepted files and most of those that the previous batch left unaccepted.
func (n *node) sendFiles(ctx context.Context, clientName string, fileCount int) error {
	t, random := n.trial, n.trial.newRandom(n.label, clientName)
	var accepted, batch []creationEvent
	for createdCount := 0; createdCount < fileCount; {
		newCount := min(drawLogUniform(random, 1+2*fileCount/n.faultCount), fileCount-createdCount)
		if err := t.paceClient(ctx, random, createdCount, newCount, fileCount); err != nil {
			return err
		}
		for range newCount {
			file := creationEvent{fileKey: fileKey{Station: n.label, Path: formatPath(clientName, createdCount)}}
			if draw := random.IntN(8); draw == 0 && len(accepted) > 0 {
				batch = append(batch, takeRecent(random, &accepted))
			} else if draw == 1 && len(accepted) > 0 {
				file = takeRecent(random, &accepted)
				file.Version++
			}
			batch = append(batch, t.createVersion(random, file))
			createdCount++
		}
		ids, err := n.sendBatch(ctx, random, t.getPath("sources", n.label, clientName), batch)
		if err != nil {
			return err
		}
		if id := ids[selectOne(random, batch).Path]; random.IntN(4) == 0 && id != "" {
			t.history.recordEvent(expiryEvent{[]string{id}})
			n.runCommand(ctx, "expire", id) // It fails if the station is down or has the ack.
		}
		batch = slices.DeleteFunc(batch, func(file creationEvent) bool {
			if ids[file.Path] != "" {
				accepted = append(accepted, file)
			}
			return random.IntN(4) == 0 || ids[file.Path] != ""
		})
		t.offeredCount.Add(int64(newCount))
	}
	return nil
}

// sendBatch runs one "courier send", deletes the sources, and returns the IDs by path.
func (n *node) sendBatch(ctx context.Context, random *rand.Rand, root string, batch []creationEvent) (map[string]string, error) {
	send := sendEvent{LossTolerance: random.IntN(4)}
	priority := selectOne(random, []string{"urgent", "normal", "normal", "bulk"})
	arguments := []string{"send", "--json", "--root", root, "--priority", priority, "--loss-tolerance", fmt.Sprint(send.LossTolerance)}
	for _, file := range batch {
		if err := writeSource(root, file); err != nil {
			return nil, err
		}
		send.Files, arguments = append(send.Files, file.fileKey), append(arguments, filepath.Join(root, file.Path))
	}
	if err := waitUntil(ctx, func() bool { return n.address.Load() != nil }); err != nil {
		return nil, err
	}
	send.StartIndex = n.trial.history.getLastIndex()
	result := n.runCommand(ctx, arguments...)
	lines, err := decodeFileLines(result.stdout)
	send.Lines, send.ExitCode = lines, result.exitCode
	n.trial.history.recordEvent(send)
	ids := map[string]string{}
	for _, line := range lines {
		ids[line.Path] = line.ID
	}
	return ids, errors.Join(err, os.RemoveAll(root))
}

// resendDamagedFiles does what docs/station.md asks of an operator: it sends the files again that
// the station reports by name as damaged beyond repair. Nothing else may be recording events.
func (n *node) resendDamagedFiles(ctx context.Context, random *rand.Rand, lines []fileLine) error {
	for _, line := range lines {
		c := n.trial.history.checker
		if file := c.files[line.getKey()]; line.State == stateSourceLost && file != nil && !c.isWatchedNow(file) {
			if _, err := n.sendBatch(ctx, random, n.trial.getPath("sources", n.label, "operator"), []creationEvent{file.creationEvent}); err != nil {
				return err
			}
			c.counts["damaged sources sent again"]++
		}
	}
	return nil
}

// expireLostFiles does what docs/runbook.md asks after the loss of a station's store, but only if the
// base, which evicts nothing, may have no room for a file. Nothing else may be recording events.
func (t *trial) expireLostFiles(ctx context.Context) error {
	c := t.history.checker
	base, pieces := c.getNode(t.base.name), c.collectPieces()
	var ids []string
	for text, line := range base.lines {
		if id := c.getID(text); len(line.PieceIndexes) > 0 && id.isStoreLost && id.expiryIndex == 0 && !pieces[text].isDeliverable() {
			ids = append(ids, text)
		}
	}
	if len(ids) == 0 || base.freeBytes >= maxFileBytes {
		return nil
	}
	t.history.recordEvent(cleanupEvent{ids})
	return t.base.runCommand(ctx, append([]string{"expire", "--fleet", t.getPath("fleet")}, ids...)...).err
}

func (n *node) getWatchRoot() string { return n.trial.getPath("sources", n.label, "watched") }

func (n *node) formatWatchSettings() string {
	const table = "[[watch]]\ndirectory = %q\nsettle_time = '1s'\nremove_when = %q\n"
	return fmt.Sprintf(table+table,
		filepath.Join(n.getWatchRoot(), keptDirectory), "never", filepath.Join(n.getWatchRoot(), removedDirectory), "delivered")
}

// instrument writes to a station's watched directories.
type instrument struct {
	station         *node
	kept, removable []creationEvent // the sources that existed at the last look
}

// writeFiles writes fileCount files, of which some replace an earlier one.
func (i *instrument) writeFiles(ctx context.Context, fileCount int) error {
	t, random := i.station.trial, i.station.trial.newRandom(i.station.label, "instrument")
	for number := range fileCount {
		if err := t.paceClient(ctx, random, number, 1, fileCount); err != nil {
			return err
		}
		file, list := creationEvent{fileKey: fileKey{Station: i.station.label, Path: formatPath(keptDirectory, number)}, IsWatched: true}, &i.kept
		if draw := random.IntN(4); draw < 2 {
			file.Path, file.IsRemovable, list = formatPath(removedDirectory, number), true, &i.removable
		} else if draw == 2 && len(i.kept) > 0 {
			file = takeRecent(random, &i.kept)
			file.Version++
		}
		file = t.createVersion(random, file)
		*list = append(*list, file)
		if err := errors.Join(writeSource(i.station.getWatchRoot(), file), i.recordRemovals()); err != nil {
			return err
		}
		t.offeredCount.Add(1)
	}
	return nil
}

// recordRemovals records the sources that have vanished since the last call.
func (i *instrument) recordRemovals() (err error) {
	t := i.station.trial
	recordIfRemoved := func(file creationEvent) bool {
		if _, statErr := os.Stat(filepath.Join(i.station.getWatchRoot(), file.Path)); !errors.Is(statErr, fs.ErrNotExist) {
			return false
		}
		err = errors.Join(err, t.uplink.collectFiles())
		t.history.recordEvent(removalEvent{file.fileKey})
		return true
	}
	i.kept, i.removable = slices.DeleteFunc(i.kept, recordIfRemoved), slices.DeleteFunc(i.removable, recordIfRemoved)
	return err
}
