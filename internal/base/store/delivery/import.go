package delivery

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"courier/internal/base/store/placement"
	"courier/internal/base/store/tree"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/history"
	"courier/internal/storage/history/export"
)

// A restored base imports the rows of each station. A row with an ack enters the history at once. Any other is open: it waits
// in a second history until its ack arrives or this base delivers it. That one also has the receipt of each complete export.

const (
	rowLogName = "imported.log"
	// summaryPrefix starts the origin field of a receipt.
	summaryPrefix = "summary "
	// unchangedPrefix starts that of an entry with the takeover and [export.Chunk.Unchanged] of one chunk.
	unchangedPrefix = "unchanged "
	// maxCompletedRows bounds the memory of one batch of late acks.
	maxCompletedRows = 8192
)

type importState struct {
	rows atomic.Pointer[history.History] // nil until the first import
	// exports is guarded by Registry.mutex.
	exports map[exportKey]importedExports
}

type exportKey struct {
	station  fleet.NodeID
	takeover custody.TakeoverID
}

// importedExports is what the base keeps of the exports for one exportKey, besides their rows.
type importedExports struct {
	summaries []export.Summary // of the complete ones
	unchanged custody.IDSet
}

// openRows opens the log of the open rows. If that has no replica, it creates one only if mustCreate.
func (r *Registry) openRows(mustCreate bool) error {
	var paths []string
	for _, directory := range r.layout.ListHistoryDirectories() {
		paths = append(paths, filepath.Join(directory, rowLogName))
	}
	exists, err := tree.ExistsAny(r.fs, paths...)
	if err != nil || !exists && !mustCreate {
		return err
	} else if !exists {
		if err := history.Create(r.fs, paths[0]); err != nil {
			return err
		}
	}
	rows, err := history.Open(history.Options{FS: r.fs, Paths: paths, ReportLoss: r.options.Restore.ReportHistoryLoss, Logger: r.options.Logger})
	if err != nil {
		return fmt.Errorf("open the imported rows: %w", err)
	}
	r.imports.rows.Store(rows)
	ids := rows.CollectIDs()
	for id := range ids.Subtract(ids.SelectFiles()).All() {
		if statement, _ := rows.GetEntry(id); statement != nil { // checkReceipts notices a missing receipt.
			r.applyStatement(statement)
		}
	}
	return nil
}

// applyStatement adds an entry of the log of the open rows that is no row to [importState.exports].
func (r *Registry) applyStatement(statement *history.Entry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := exportKey{station: statement.ID.Station}
	var imported importedExports
	if encoded, isUnchanged := strings.CutPrefix(statement.Origin, unchangedPrefix); isUnchanged {
		d := wire.NewDecoder([]byte(encoded))
		key.takeover = custody.ReadTakeoverID(d)
		imported = r.imports.exports[key]
		imported.unchanged = imported.unchanged.Union(custody.ReadIDSet(d))
	} else {
		summary := export.ReadSummary(wire.NewDecoder([]byte(strings.TrimPrefix(statement.Origin, summaryPrefix))))
		key.takeover = summary.Takeover
		imported = r.imports.exports[key]
		imported.summaries = append(slices.Clip(imported.summaries), summary)
	}
	r.imports.exports[key] = imported
}

// listRowIDs returns the IDs of the rows that have been open.
func (r *Registry) listRowIDs() custody.IDSet {
	if rows := r.imports.rows.Load(); rows != nil {
		return rows.CollectIDs().SelectFiles()
	}
	return custody.IDSet{}
}

// ImportChunk durably records the rows of the payload id, and returns the IDs to ack: id, and the receipt if the export is complete.
func (r *Registry) ImportChunk(id manifest.FileID, chunk *export.Chunk, stationName string, now fleet.Time) (custody.IDSet, error) {
	r.treeMutex.Lock()
	defer r.treeMutex.Unlock()
	err := cmp.Or(r.layout.CheckMounted(r.fs), r.LogRenamed())
	if err == nil && r.imports.rows.Load() == nil {
		err = r.openRows(true)
	}
	if err != nil {
		return custody.IDSet{}, err
	}
	p, rows, acked := r.newPlanner(), r.imports.rows.Load(), r.options.Restore.ListDelivered()
	var delivered []*history.Entry
	var rowIDs custody.IDSetBuilder
	for index := range chunk.Rows {
		row := &chunk.Rows[index]
		rowIDs.AddRange(row.ID, 1)
		row.StationName, row.Origin, row.Position, row.SettledAt = stationName, "", manifest.FileID{}, min(cmp.Or(row.SettledAt, now), now)
		if row.Outcome == history.Delivered || acked.Contains(row.ID) {
			delivered = append(delivered, row)
		} else if !r.history.Contains(row.ID) {
			err = cmp.Or(err, p.resolveRowPosition(row), rows.Append(*row))
		}
	}
	unchanged := history.Entry{
		ID: id, Outcome: history.Duplicate,
		Origin: string(custody.AppendIDSet(custody.AppendTakeoverID([]byte(unchangedPrefix), chunk.Takeover), chunk.Unchanged)),
	}
	if !chunk.Unchanged.IsEmpty() {
		err = cmp.Or(err, rows.Append(unchanged))
	}
	isComplete := r.history.CollectIDs().Union(r.listRowIDs()).Union(rowIDs.Build()).ContainsAll(chunk.Exported)
	if k := p.getKnowledge(id.Station); isComplete {
		k.Exports = append(slices.Clip(k.Exports), chunk.Summary)
	}
	if err = cmp.Or(err, rows.Sync(), p.recordImported(delivered)); err != nil {
		return custody.IDSet{}, err
	}
	r.applyStatement(&unchanged)
	if !isComplete {
		return custody.NewIDSet(id), nil
	}
	receipt := history.Entry{
		ID: export.GetReceiptID(id.Station, id.Epoch, chunk.Takeover), Outcome: history.Duplicate,
		Origin: string(export.AppendSummary([]byte(summaryPrefix), chunk.Summary)),
	}
	if err := cmp.Or(rows.Append(receipt), rows.Sync(), r.completeRows()); err != nil {
		return custody.IDSet{}, err
	}
	r.applyStatement(&receipt)
	r.options.Logger.Info("imported the rows of a station", "station", stationName, "row_count", chunk.Exported.Len())
	return custody.NewIDSet(id, receipt.ID), nil
}

// completeRows moves the open rows that have got an ack to the history. It requires treeMutex.
func (r *Registry) completeRows() error {
	var batch []*history.Entry
	for id := range r.ListUnrecorded().Intersect(r.listRowIDs()).All() {
		row, err := r.imports.rows.Load().GetEntry(id)
		if row == nil {
			return err
		}
		if batch = append(batch, row); len(batch) == maxCompletedRows {
			if err := r.newPlanner().recordImported(batch); err != nil {
				return err
			}
			batch = nil
		}
	}
	return r.newPlanner().recordImported(batch)
}

// recordImported durably appends rows that an earlier base has delivered, and reports them. It requires treeMutex.
func (p *planner) recordImported(rows []*history.Entry) error {
	if len(rows) == 0 {
		return nil
	}
	sortVersions(rows)
	r, paths := p.registry, make([]history.PathKey, len(rows))
	var ids custody.IDSetBuilder
	for index, row := range rows {
		paths[index] = row.PathKey()
		ids.AddRange(row.ID, 1)
	}
	imported := ids.Build()
	for _, station := range imported.ListStations() {
		k := p.getKnowledge(station)
		k.Unexplained = k.Unexplained.Subtract(imported)
	}
	p.isUnrelated, _ = r.history.SelectUnrelated(paths) // The lookups of each row report an error.
	for _, row := range rows {
		if r.history.Contains(row.ID) {
			continue
		}
		if err := cmp.Or(p.classifyImport(row), r.lifetime.Err()); err != nil {
			return err
		}
		if err := r.history.Append(*row); err != nil {
			return err
		}
		delete(p.isUnrelated, row.PathKey())
	}
	if err := r.history.Sync(); err != nil {
		return err
	}
	r.reportDelivered(imported)
	r.options.Staging.FinishImport(imported)
	r.RequestReview()
	r.Events.Notify()
	return nil
}

// sortVersions gives the rows of each path the order of their numbers, without which a revert can look like a duplicate.
func sortVersions(rows []*history.Entry) {
	rowsByPath := make(map[history.PathKey][]*history.Entry, len(rows))
	for _, row := range rows {
		rowsByPath[row.PathKey()] = append(rowsByPath[row.PathKey()], row)
	}
	for _, versions := range rowsByPath {
		slices.SortStableFunc(versions, func(a, b *history.Entry) int { return cmp.Compare(a.Version, b.Version) })
	}
	for index, row := range rows {
		versions := rowsByPath[row.PathKey()]
		rows[index], rowsByPath[row.PathKey()] = versions[0], versions[1:]
	}
}

// resolveRowPosition orders a resend like its original, because a row does not say whether it was the newest version.
func (p *planner) resolveRowPosition(row *history.Entry) error {
	if !row.IsResend() {
		return nil
	}
	return p.resolvePosition(row)
}

// classifyImport turns row into the entry that the earlier base has most probably recorded.
func (p *planner) classifyImport(row *history.Entry) error {
	r := p.registry
	row.IsImported, row.IsSuperseded = true, false
	if err := p.resolveRowPosition(row); err != nil {
		return err
	}
	in, err := p.readEntries(row)
	if err != nil || in.Latest == nil && len(in.Competitors) == 0 {
		row.Outcome = history.Delivered
		return err
	}
	archival := r.options.Restore.GetArchival()
	isAwaitedCopy := func(other *history.Entry) bool {
		return other.Outcome != history.Duplicate && archival.IsAwaited(other.ID)
	}
	isAwaited, hasAwaitedCopy := archival.IsAwaited(row.ID), slices.ContainsFunc(in.Copies, isAwaitedCopy)
	needsOwnHook := isAwaited && !hasAwaitedCopy
	if isAwaited && in.Latest != nil && in.Latest.ContentKey() == row.ContentKey() {
		if in.OpenRows, err = r.listOpenRows(row, in.Latest); err != nil {
			return err
		}
		if hasAwaitedCopy { // Its hook may have run before that of a version in between.
			needsOwnHook = in.Order.IsNewer(row, in.Latest) && !in.FollowsLatestDirectly() && in.HasSignOfReplacement()
		} else if r.tree.IsAbsent(r.layout.GetOutputPath(row).String()) {
			needsOwnHook = !in.FollowsLatestDirectly() // Only a revert is worth a resend.
		}
	}
	mayBeDuplicate := !needsOwnHook && r.tree.IsAbsent(r.layout.GetVersionPath(row).String())
	if latest := in.Latest; mayBeDuplicate && latest != nil && latest.SHA256 == row.SHA256 {
		mayBeDuplicate = r.tree.IsAbsent(r.layout.GetVersionPath(latest).String())
		info, err := r.fs.Lstat(r.layout.GetOutputPath(row).String())
		if mayBeDuplicate && in.MayInquireAboutLatest() && err == nil && info.ModTime().Equal(latest.ModTime) {
			row.ModTime = latest.ModTime // as for an answered inquiry
		}
	}
	if row.Outcome = placement.ClassifyImport(in, mayBeDuplicate); row.Outcome == history.Delivered && in.Latest != nil {
		row.Version = max(row.Version, in.Latest.Version+1)
	}
	return nil
}

// SelectAbsentImports returns those of ids that are imported, that the output disk lacks, and that the operator has not accepted.
func (r *Registry) SelectAbsentImports(ids custody.IDSet) custody.IDSet {
	var absent custody.IDSetBuilder
	for id := range ids.Subtract(*r.undecided.accepted.Load()).All() {
		entry, err := r.history.GetEntry(id)
		if err != nil || entry != nil && entry.IsImported && r.HasFile(entry) && r.tree.IsAbsent(r.LocateFile(entry)) {
			absent.AddRange(id, 1)
		}
	}
	return absent.Build()
}

// listOpenRows returns [placement.Input.OpenRows].
func (r *Registry) listOpenRows(candidate, latest *history.Entry) (open []*history.Entry, err error) {
	rows := r.imports.rows.Load()
	if rows == nil {
		return nil, nil
	}
	highest, err := rows.GetLatest(candidate.PathKey())
	if content := candidate.ContentKey(); highest != nil {
		open = append(open, highest)
		// Only a row with another content stands for the lower ones, and none does for a repeat.
		if highest.ContentKey() == content || latest != nil && latest.ID != candidate.ID && latest.ContentKey() == content {
			open, err = rows.ListVersions(candidate.PathKey())
		}
	}
	rivals, rivalsErr := rows.ListRivals(candidate.PathKey())
	return slices.DeleteFunc(append(open, rivals...), func(row *history.Entry) bool { return row.ID == candidate.ID || r.history.Contains(row.ID) }), errors.Join(err, rivalsErr)
}

// getEntryOrRow returns nil if id has neither an entry nor an open row.
func (r *Registry) getEntryOrRow(id manifest.FileID) (*history.Entry, error) {
	if rows := r.imports.rows.Load(); rows != nil && !r.history.Contains(id) {
		return rows.GetEntry(id)
	}
	return r.history.GetEntry(id)
}

// AwaitsImport is [placement.Knowledge.AwaitsImport].
func (r *Registry) AwaitsImport(id manifest.FileID) bool {
	return r.readAnswer(id.Station).AwaitsImport(id)
}

// readAnswer returns the part of the knowledge of station that needs no set operation.
func (r *Registry) readAnswer(station fleet.NodeID) *placement.Knowledge {
	k := &placement.Knowledge{Order: r.options.CompareRuns}
	if k.Answer, k.IsExportRequired = r.options.Restore.GetTakeoverAnswer(station); !k.IsExportRequired {
		k.Accepted, k.PrecedeAcceptance = *r.undecided.accepted.Load(), *r.undecided.precedeAcceptance.Load()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	imported := r.imports.exports[exportKey{station, k.Answer.Takeover}]
	k.Exports, k.Unchanged = imported.summaries, imported.unchanged
	return k
}

// checkReceipts begins another takeover if a station has a receipt that this base lacks, because it then exports nothing.
// A disk image from before the import has the same takeover.
func (r *Registry) checkReceipts() error {
	acked := r.options.Restore.ListDelivered()
	for _, station := range acked.ListStations() {
		k := r.readAnswer(station)
		if !k.IsExportRequired {
			return nil
		} else if len(k.Exports) > 0 {
			continue
		}
		for first := range acked.SelectStation(station).Ranges() {
			if !first.IsFile() && acked.Contains(export.GetReceiptID(station, first.Epoch, k.Answer.Takeover)) {
				return r.options.Restore.ReportHistoryLoss()
			}
		}
	}
	return nil
}
