package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

var watchedDirectories = []string{rules.RemoveNever, rules.RemoveAccepted, rules.RemoveDelivered}

const (
	settleTime           = time.Second
	defaultLossTolerance = 2
)

func (n *node) getWatchRoot() string { return n.trial.getPath("sources", n.label, "watched") }

func (n *node) formatWatchSettings() (settings string) {
	for _, name := range watchedDirectories {
		settings += fmt.Sprintf("[[watch]]\ndirectory = %q\nsettle_time = %q\nremove_when = %q\n", filepath.Join(n.getWatchRoot(), name), settleTime, name)
	}
	return settings
}

// instrument writes to a station's watched directories.
type instrument struct {
	station *node
	// existing are the finished sources that existed at the last look, and removed the others.
	existing, removed []source
}

func (i *instrument) newFile(removeWhen, writerName string, number int) rules.CreationEvent {
	file := i.station.newFile(removeWhen, writerName, number)
	file.RemoveWhen, file.LossTolerance = removeWhen, defaultLossTolerance
	return file
}

// writeFiles writes fileCount files. Some replace or copy an earlier one or reuse the name of a
// removed one, and some grow slowly. Meanwhile the base asks for some of them again.
func (i *instrument) writeFiles(ctx context.Context, fileCount int) error {
	t, random := i.station.trial, i.station.trial.newRandom(i.station.label, "instrument")
	var appenders sync.WaitGroup
	var grown []source
	defer func() {
		appenders.Wait()
		i.existing = append(i.existing, grown...)
	}()
	for number := range fileCount {
		if err := errors.Join(t.paceClient(ctx, random, number, 1, fileCount), i.recordRemovals()); err != nil {
			return err
		}
		removeWhen := workload.SelectOne(random, []string{rules.RemoveNever, rules.RemoveNever, rules.RemoveAccepted, rules.RemoveDelivered})
		file := drawContent(random, i.newFile(removeWhen, "instrument", number))
		if random.IntN(10) == 0 {
			file.SizeBytes, file.IsWrittenInPlace = random.IntN(256<<10), true
			file = t.recordCreation(file)
			grown = append(grown, source{current: file})
			appenders.Go(func() { t.abortOnError(i.writeInPlace(ctx, t.newRandom(file.Station, file.Path), file, 12)) })
		} else if err := i.writeWholeFile(ctx, random, file); err != nil {
			return err
		}
		if len(i.existing) > 0 && random.IntN(10) == 0 {
			if file := workload.SelectOne(random, i.existing).current; file.RemoveWhen == rules.RemoveNever {
				t.requestResend(ctx, file)
			}
		}
		t.offeredCount.Add(1)
	}
	return nil
}

// writeWholeFile writes file, or in its stead a new version of an earlier path.
func (i *instrument) writeWholeFile(ctx context.Context, random *rand.Rand, file rules.CreationEvent) error {
	const pageBytes = 4096 // A reader can see a part of a larger write.
	var replaced source
	switch draw := random.IntN(8); {
	case draw < 2 && len(i.existing) > 0:
		replaced = takeRecent(random, &i.existing)
		file = replaced.drawNextVersion(random)
		isNewContent := file.ContentSeed != replaced.current.ContentSeed && file.ContentSeed != replaced.previous.ContentSeed
		file.IsWrittenInPlace = isNewContent && file.RemoveWhen == rules.RemoveNever && file.SizeBytes == replaced.current.SizeBytes && file.SizeBytes <= pageBytes
	case draw == 2 && len(i.removed) > 0:
		replaced = takeRecent(random, &i.removed)
		file = replaced.drawNextVersion(random)
	case draw == 3 && len(i.existing) > 0:
		file = copyContent(file, workload.SelectOne(random, i.existing).current)
	}
	file = i.station.trial.recordCreation(file)
	i.existing = append(i.existing, source{file, replaced.current})
	if file.IsWrittenInPlace {
		return i.writeInPlace(ctx, random, file, 1)
	}
	return writeSource(i.station.getWatchRoot(), file)
}

// writeInPlace writes file under its final name in writeCount parts, and keeps it open meanwhile.
// Some pauses between the parts exceed the settle time.
func (i *instrument) writeInPlace(ctx context.Context, random *rand.Rand, file rules.CreationEvent, writeCount int) error {
	path := filepath.Join(i.station.getWatchRoot(), file.Path)
	content, modTime := workload.GenerateContent(file.ContentSeed, file.SizeBytes), time.Unix(0, file.ModTimeNanos)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	for part := range writeCount {
		if part > 0 {
			err = sleepUpTo(ctx, random, workload.SelectOne(random, []time.Duration{settleTime / 2, settleTime / 2, 3 * settleTime}))
		}
		_, writeErr := output.Write(content[len(content)*part/writeCount : len(content)*(part+1)/writeCount])
		if err := errors.Join(err, writeErr); err != nil {
			return err
		}
	}
	if err := os.Chtimes(path, modTime, modTime); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	i.station.trial.history.RecordEvent(rules.RemovalEvent{FileKey: file.FileKey, IsOpen: true})
	return nil
}

// isRemoved reports whether path no longer exists, even under a name that ends like it. The station
// renames a source before it decides whether to delete it, and may rename it back.
func isRemoved(path string) bool {
	exists := func() bool {
		_, err := os.Stat(path)
		return err == nil
	}
	if exists() {
		return false
	}
	entries, _ := os.ReadDir(filepath.Dir(path)) // An absent directory has no such name.
	isRenamed := slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return strings.HasSuffix(entry.Name(), filepath.Base(path)) })
	return !isRenamed && !exists()
}

// recordRemovals records the sources that have vanished since the last call.
func (i *instrument) recordRemovals() (err error) {
	t := i.station.trial
	i.existing = slices.DeleteFunc(i.existing, func(written source) bool {
		if !isRemoved(filepath.Join(i.station.getWatchRoot(), written.current.Path)) {
			return false
		}
		err = errors.Join(err, t.uplink.collectFiles())
		t.history.RecordEvent(rules.RemovalEvent{FileKey: written.current.FileKey})
		i.removed = append(i.removed, written)
		return true
	})
	return err
}
