package emulator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/emulator/audit"
	"courier/internal/scenario"
)

// reclaimTimeout is how long, in real time, a node that has its acks may take to free their space.
const reclaimTimeout = 20 * time.Second

func (n *node) getStatus(ctx context.Context) (status api.Status, err error) {
	err = n.callDaemon(ctx, "get status", func(ctx context.Context) error {
		status, err = n.client.GetStatus(ctx)
		return err
	})
	return status, err
}

// recordStatus records status. At the base it first records the deliveries that status may count.
func (n *node) recordStatus(status api.Status) error {
	if err := n.collectDeliveries(); err != nil {
		return err
	}
	n.resources = n.resources.merge(n.process.measureResources())
	n.recordEvent(audit.Event{Status: &audit.Status{
		UsedBytes:      status.UsedBytes,
		PieceCount:     status.PieceCount,
		PendingFiles:   status.PendingFiles,
		DeliveredFiles: status.DeliveredFiles,
	}})
	return nil
}

// recordState records the status of a node that is up and, if withInventory, a relay's pieces.
func (n *node) recordState(ctx context.Context, withInventory bool) error {
	if !n.isUp() {
		return n.collectDeliveries()
	}
	status, err := n.getStatus(ctx)
	if err != nil {
		return err
	}
	if err := n.recordStatus(status); err != nil || !withInventory || n.Role != scenario.RoleRelay {
		return err
	}
	return n.callDaemon(ctx, "list files", n.recordInventory)
}

func (n *node) recordInventory(ctx context.Context) error {
	pieceCounts := map[string]int{}
	err := n.client.ListFiles(ctx, api.FileQuery{}, func(file api.File) error {
		if file.PieceCount > 0 {
			pieceCounts[file.ID] = file.PieceCount
		}
		return nil
	})
	if err == nil {
		n.inventorySeconds = n.nowSeconds
		n.recordEvent(audit.Event{Inventory: &audit.Inventory{PieceCounts: pieceCounts}})
	}
	return err
}

// collectDeliveries acts as the base's uplink. It also reads the versions directory, which receives
// the files whose path is taken, such as a second delivery. At other nodes it does nothing.
func (n *node) collectDeliveries() error {
	if n.Role != scenario.RoleBase {
		return nil
	}
	root := config.ResolvePath(n.directory, n.settings.OutputDirectory)
	var collections errgroup.Group
	collections.SetLimit(runtime.GOMAXPROCS(0))
	startCollection := func(path, outputPath string) error {
		if !n.keptPaths[path] {
			collections.Go(func() error { return n.collectFile(path, outputPath) })
		}
		if n.emulation.KeepDelivered {
			n.keptPaths[path] = true
		}
		return nil
	}
	err := errors.Join(
		walkFiles(root, func(path string) error { return startCollection(path, filepath.ToSlash(path[len(root)+1:])) }),
		walkFiles(filepath.Join(n.directory, "versions"), func(path string) error {
			return startCollection(path, n.emulation.resolveVersion(path))
		}),
		collections.Wait(),
	)
	if err != nil {
		return fmt.Errorf("collect deliveries: %w", err)
	}
	return nil
}

// collectFile records a file as the delivery of outputPath, and removes it unless files are kept.
func (n *node) collectFile(path, outputPath string) error {
	delivered, err := describeFile(path, outputPath)
	if err != nil {
		return err
	}
	n.recordEvent(audit.Event{Delivered: &delivered})
	if n.emulation.KeepDelivered {
		return nil
	}
	return os.Remove(path)
}

// resolveVersion returns the STATION/PATH of the version named ID-NAME at path, or path if no
// accepted file has that ID.
func (e *emulation) resolveVersion(path string) string {
	for name := filepath.Base(path); name != ""; name = name[:max(0, strings.LastIndex(name, "-"))] {
		if outputPath, ok := e.outputPathsByID.Load(name); ok {
			return outputPath.(string)
		}
	}
	return path
}

// recordFinalState records the node's state and the payload that is left on its disk.
func (n *node) recordFinalState(ctx context.Context) error {
	// Clocks differ when a run finishes early, and these events must follow those of every node.
	n.nowSeconds = n.emulation.Scenario.EndSeconds() + silenceSeconds
	if err := n.recordState(ctx, true); err != nil || !n.isUp() || n.faults.fullDiskCount > 0 {
		return err
	}
	for deadline := time.Now().Add(reclaimTimeout); ; time.Sleep(maxPollInterval) {
		status, err := n.getStatus(ctx)
		if err != nil {
			return err
		}
		_, payloadBytes, err := listPayload(n.directory)
		if err != nil {
			return err
		}
		mayLackAcks := status.UsedBytes > 0 && status.DeliveredFiles < len(n.emulation.Scenario.Files)
		if payloadBytes == 0 || mayLackAcks || time.Now().After(deadline) {
			err := n.recordStatus(status)
			n.recordEvent(audit.Event{Disk: &audit.Disk{PayloadBytes: payloadBytes}})
			return err
		}
	}
}

// walkFiles calls visit for each file under root, skipping whatever does not exist any more.
func walkFiles(root string, visit func(path string) error) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			err = visit(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
