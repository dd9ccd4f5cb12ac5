package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

// takeRecent removes and returns one of the last sources of a list that is not empty.
func takeRecent(random *rand.Rand, sources *[]source) source {
	index := len(*sources) - workload.DrawLogUniform(random, len(*sources))
	taken := (*sources)[index]
	*sources = slices.Delete(*sources, index, index+1)
	return taken
}

// sendFiles offers fileCount files to a station in batches: new paths, copies and new versions, together
// with repeats of accepted files and most of those that the previous batch left unaccepted.
func (n *node) sendFiles(ctx context.Context, clientName string, fileCount int) error {
	t, random := n.trial, n.trial.newRandom(n.label, clientName)
	var accepted, batch []source
	for createdCount := 0; createdCount < fileCount; {
		newCount := min(workload.DrawLogUniform(random, 1+2*fileCount/n.faultCount), fileCount-createdCount)
		if err := t.paceClient(ctx, random, createdCount, newCount, fileCount); err != nil {
			return err
		}
		for range newCount {
			next := source{current: drawContent(random, n.newFile(clientName, clientName, createdCount))}
			switch draw := random.IntN(8); {
			case len(accepted) == 0:
			case draw == 0:
				batch = append(batch, takeRecent(random, &accepted))
			case draw <= 2:
				replaced := takeRecent(random, &accepted)
				next = source{replaced.drawNextVersion(random), replaced.current}
			case draw == 3:
				next.current = copyContent(next.current, workload.SelectOne(random, accepted).current)
			}
			next.current = t.recordCreation(next.current)
			batch = append(batch, next)
			createdCount++
		}
		var files []rules.CreationEvent
		for _, offered := range batch {
			files = append(files, offered.current)
		}
		options := rules.SendOptions{Priority: workload.SelectOne(random, []int{0, 1, 1, 2}), LossTolerance: random.IntN(4)}
		ids, err := n.sendBatch(ctx, options, t.getPath("sources", n.label, clientName), files)
		if err != nil {
			return err
		}
		switch id, draw := ids[workload.SelectOne(random, files).Path], random.IntN(8); {
		case id != "" && draw < 2:
			t.history.RecordEvent(rules.ExpiryEvent{IDs: []string{id}})
			n.runCommand(ctx, "expire", id) // It fails if the station is down or has the ack.
		case len(accepted) > 0 && draw == 2:
			// This fails unless the base knows that the file is pending. It must only change the order of delivery.
			t.base.runCommand(ctx, "request", "expedite", "--station", n.label, workload.SelectOne(random, accepted).current.Path)
		}
		batch = slices.DeleteFunc(batch, func(offered source) bool {
			isAccepted := ids[offered.current.Path] != ""
			if isAccepted {
				accepted = append(accepted, offered)
			}
			return random.IntN(4) == 0 || isAccepted
		})
		t.offeredCount.Add(int64(newCount))
	}
	return nil
}

// sendBatch runs one "courier send", deletes the sources, and returns the IDs by path.
func (n *node) sendBatch(ctx context.Context, options rules.SendOptions, root string, files []rules.CreationEvent) (map[string]string, error) {
	arguments := []string{"send", "--json", "--root", root, "--priority", rules.Priorities[options.Priority], "--loss-tolerance", fmt.Sprint(options.LossTolerance)}
	for _, file := range files {
		if err := writeSource(root, file); err != nil {
			return nil, err
		}
		arguments = append(arguments, filepath.Join(root, file.Path))
	}
	if err := waitUntil(ctx, func() bool { return n.address.Load() != nil }); err != nil {
		return nil, err
	}
	startIndex := n.trial.history.GetLastIndex()
	result := n.runCommand(ctx, arguments...)
	lines, err := decodeLines[rules.FileLine](result.stdout)
	n.trial.history.RecordEvent(rules.SendEvent{StartIndex: startIndex, SendOptions: options, Files: files, Lines: lines, ExitCode: result.exitCode})
	ids := map[string]string{}
	for _, line := range lines {
		ids[line.Path] = line.ID
	}
	return ids, errors.Join(err, os.RemoveAll(root))
}
