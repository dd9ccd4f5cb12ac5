package emulator

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"courier/internal/api"
	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/scenario"
)

// reclaimTimeout is how long, in real time, a node that has its acks may take to free their space.
const reclaimTimeout = 20 * time.Second

// queryDaemon is [node.callDaemon] for a request with a response.
func queryDaemon[Response any](
	ctx context.Context, n *node, operation string, query func(context.Context) (Response, error),
) (response Response, err error) {
	err = n.callDaemon(ctx, operation, func(ctx context.Context) error {
		response, err = query(ctx)
		return err
	})
	return response, err
}

func (n *node) getStatus(ctx context.Context) (api.Status, error) {
	return queryDaemon(ctx, n, "get status", n.client.GetStatus)
}

// getLocalStatus is for each slice: unlike that of a whole status, its cost is independent of the fleet.
func (n *node) getLocalStatus(ctx context.Context) (api.Status, error) {
	return queryDaemon(ctx, n, "get local status", n.client.GetLocalStatus)
}

// getContacts is for polling: its cost is also independent of the files.
func (n *node) getContacts(ctx context.Context) ([]api.Contact, error) {
	return queryDaemon(ctx, n, "get contacts", n.client.GetContacts)
}

// recordStatus records status. The caller has collected the deliveries since fetching it.
func (n *node) recordStatus(status api.Status) {
	footprint, peakRSSBytes := n.process.readUsage()
	n.resources = n.resources.Merge(audit.Resources{PeakRSSBytes: peakRSSBytes, PeakDescriptors: footprint.Descriptors})
	counts := convertStatus(status)
	counts.RSSBytes = footprint.RSSBytes
	n.recordEvent(audit.Event{Status: &counts})
}

func convertStatus(status api.Status) audit.Status {
	return audit.Status{
		UsedBytes:      status.UsedBytes,
		PieceCount:     status.PieceCount,
		PendingFiles:   status.PendingFiles,
		DeliveredFiles: status.DeliveredFiles,
		SavedBytes:     status.SavedBytes,
	}
}

// recordState records the status of a node that is up and, if withInventory, a relay's pieces or a station's carriers.
func (n *node) recordState(ctx context.Context, withInventory bool) error {
	if n.isMember() { // Its group may have no leader, and a collection would delay the fault that follows.
		return nil
	} else if !n.isUp() {
		return n.collectDeliveries()
	}
	status, err := n.getStatus(ctx)
	if err != nil {
		return err
	}
	if err := n.collectDeliveries(); err != nil {
		return err
	}
	n.recordStatus(status)
	switch {
	case withInventory && n.Role == scenario.RoleRelay:
		return n.callDaemon(ctx, "list files", n.recordInventory)
	case withInventory && n.Role == scenario.RoleStation && status.PendingFiles > 0 && n.emulation.share == nil: // See watchAcks.
		return n.callDaemon(ctx, "list files", n.recordCarriers)
	}
	return nil
}

// getCarrierID returns the ID under which relays carry file, or "" if that is its own.
func getCarrierID(file api.File) string { return cmp.Or(file.BundleID, file.ReplacementID) }

func (n *node) recordCarriers(ctx context.Context) error {
	carriers := audit.Carriers{}
	err := n.client.ListFiles(ctx, api.FileQuery{OmitsHistory: true}, func(file api.File) error {
		if id := getCarrierID(file); id != "" {
			carriers[id] = append(carriers[id], file.ID)
		}
		return nil
	})
	if n.inventorySeconds = n.nowSeconds; err == nil && len(carriers) > 0 {
		n.recordEvent(audit.Event{Carriers: carriers})
	}
	return err
}

func (n *node) recordInventory(ctx context.Context) error {
	pieceCounts := map[string]int{}
	err := n.client.ListFiles(ctx, api.FileQuery{}, func(file api.File) error {
		if s := n.emulation.share; file.PieceCount > 0 && (s == nil || s.isSampled(file.ID)) {
			pieceCounts[file.ID] = file.PieceCount
		}
		return nil
	})
	if err = errors.Join(err, n.collectDeliveries()); err == nil {
		n.inventorySeconds = n.nowSeconds
		n.recordEvent(audit.Event{Inventory: &audit.Inventory{PieceCounts: pieceCounts}})
	}
	return err
}

// collectDeliveries records the deliveries whose acks the node may have. A base can deliver at any
// moment of a contact, so this comes between reading a node's state and recording it. With a speed, the
// share collects them instead, and dates each one.
func (n *node) collectDeliveries() error {
	if n.isMember() {
		return n.uplink.collectDeliveries(n.nowSeconds)
	}
	if n.emulation.Speed > 0 || (n.Role != scenario.RoleBase && !n.sharesContactGroupWithBase) {
		return nil
	}
	return n.emulation.nodes[n.emulation.baseIndexes[0]].uplink.collectDeliveries(n.nowSeconds)
}

// recordFinalState records the node's state and the payload that is left on its disk.
func (n *node) recordFinalState(ctx context.Context) error {
	// Clocks differ when a run finishes early, and these events must follow those of every node.
	n.nowSeconds = n.emulation.Scenario.EndSeconds() + silenceSeconds
	if n.isMember() {
		return n.recordFinalMemberState(ctx)
	}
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
			err := n.collectDeliveries()
			n.recordStatus(status)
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
