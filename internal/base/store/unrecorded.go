package store

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"courier/internal/base/store/placement"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/history"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

// The output tree of a restored base can have deliveries that the history lacks and the hook awaits. Only their
// station can tell them from other programs' files, so the base asks it to resend those that have their digests.
// Such a resend gives the history its entry, and is not written to its path again.

const (
	unrecordedFileName                  = "unrecorded-files"
	unrecordedFormat   statefile.Format = "courier unrecorded files 1"
)

type unrecordedState struct {
	// queried are the files among which the stations select.
	queried durableIDSet
	// digestsByStation has the sorted content digests of the files that have been found. It is immutable.
	digestsByStation atomic.Pointer[map[fleet.NodeID][]string]
	// hashedStamps, by location, lets each state of a file be read once. It belongs to [Store.FindUnrecordedFiles].
	hashedStamps map[string]vfs.Stamp
}

// listQueryReplicas includes staging, because a resend can outlast the restore of both replicas of the history.
func (l Layout) listQueryReplicas(name string) []string {
	return []string{filepath.Join(l.IndexDirectory, name), filepath.Join(l.logDirectory(), name), filepath.Join(l.stagingDirectory(), name)}
}

func (s *Store) loadUnrecordedState() error {
	digestsByStation := map[fleet.NodeID][]string{}
	for _, replica := range s.layout.listQueryReplicas(unrecordedFileName) {
		body, _ := unrecordedFormat.Read(s.fs, replica) // The next search finds the files again.
		for d := wire.NewDecoder(body); d.Len() > 0 && d.Err() == nil; {
			station := fleet.NodeID(d.ReadUint32())
			// A list only grows, so the longest is the newest.
			if digests := wire.ReadBoundedList(d, maxConfirmationDigests, (*wire.Decoder).ReadString); len(digests) > len(digestsByStation[station]) {
				digestsByStation[station] = digests
			}
		}
	}
	s.unrecorded.digestsByStation.Store(&digestsByStation)
	s.unrecorded.hashedStamps = map[string]vfs.Stamp{}
	return s.unrecorded.queried.openFile(idSetFile{s.fs, s.layout.listQueryReplicas("resend-for-hook")})
}

// GetUnrecordedDigests returns the concatenated digests that [Store.FindUnrecordedFiles] has found for station.
func (s *Store) GetUnrecordedDigests(station fleet.NodeID) string {
	return strings.Join((*s.unrecorded.digestsByStation.Load())[station], "")
}

// ListQueriedForHook returns the union of the arguments of [Store.FindUnrecordedFiles].
func (s *Store) ListQueriedForHook() custody.IDSet { return *s.unrecorded.queried.Load() }

// FindUnrecordedFiles durably adds the files that are in the output tree and not in the history, for the stations
// of awaited. Calls must not overlap.
func (s *Store) FindUnrecordedFiles(ctx context.Context, awaited custody.IDSet) (err error) {
	defer func() {
		if err != nil {
			clear(s.unrecorded.hashedStamps)
		}
	}()
	previous := *s.unrecorded.digestsByStation.Load()
	digestsByStation := maps.Clone(previous)
	for _, station := range awaited.ListStations() {
		digests := slices.Clone(previous[station])
		if name, isKnown := s.options.GetStationName(station); isKnown {
			if err := s.collectUnrecorded(ctx, history.Entry{ID: manifest.FileID{Station: station}, StationName: name}, &digests); err != nil {
				return err
			}
		}
		if slices.Sort(digests); len(digests) > 0 {
			digestsByStation[station] = slices.Compact(digests)
		}
	}
	if !maps.EqualFunc(previous, digestsByStation, slices.Equal) {
		var body []byte
		for station, digests := range digestsByStation {
			body = wire.AppendList(wire.AppendUint32(body, station), digests, wire.AppendBytes)
		}
		for _, replica := range s.layout.listQueryReplicas(unrecordedFileName) {
			if err := unrecordedFormat.Write(s.fs, replica, body); err != nil {
				return err
			}
		}
		s.unrecorded.digestsByStation.Store(&digestsByStation)
	}
	if len(digestsByStation) == 0 || awaited.Subtract(s.ListQueriedForHook()).IsEmpty() {
		return nil
	}
	return s.unrecorded.queried.addIDs(awaited)
}

// collectUnrecorded appends the digests of the unrecorded files at or below file.Path. It skips what it cannot read.
func (s *Store) collectUnrecorded(ctx context.Context, file history.Entry, digests *[]string) error {
	location := s.layout.outputPath(&file).String()
	info, err := s.fs.Lstat(location)
	switch {
	case err != nil || ctx.Err() != nil || len(*digests) >= maxConfirmationDigests:
		return ctx.Err()
	case info.Mode().IsRegular() && s.unrecorded.hashedStamps[location] != vfs.GetStamp(info):
		return s.appendUnrecordedDigest(ctx, file, info, digests)
	case !info.IsDir():
		return nil
	}
	children, _ := s.fs.ReadDir(location)
	directory := file.Path
	for _, child := range children {
		file.Path = path.Join(directory, child.Name())
		if err := s.collectUnrecorded(ctx, file, digests); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) appendUnrecordedDigest(ctx context.Context, file history.Entry, info fs.FileInfo, digests *[]string) error {
	latest, err := s.history.GetLatest(file.PathKey())
	if err != nil || latest != nil && latest.SizeBytes == info.Size() && latest.ModTime.Equal(info.ModTime()) {
		return err
	}
	location := s.layout.outputPath(&file).String()
	if file.SHA256, err = hashFile(ctx, s.fs, location); err != nil {
		return ctx.Err()
	}
	file.ModTime, s.unrecorded.hashedStamps[location] = info.ModTime(), vfs.GetStamp(info)
	copies, err := s.history.ListCopies(file.ContentKey())
	if len(copies) == 0 {
		*digests = append(*digests, file.ContentKey().ComputeDigest())
	}
	return errors.Join(err, ctx.Err())
}

// isResendForHook reports whether the base itself has asked for candidate, after it found that file in the output tree.
// A second restore loses the record of that query, so an unarchived file that is still at its path counts too.
func (s *Store) isResendForHook(candidate *history.Entry) bool {
	restore, original := s.options.Restore, candidate.ResendOf
	if !candidate.IsResend() || s.WasRequested(original) {
		return false
	}
	_, isFound := slices.BinarySearch((*s.unrecorded.digestsByStation.Load())[candidate.ID.Station], candidate.ContentKey().ComputeDigest())
	if isFound && s.ListQueriedForHook().Contains(original) {
		return true
	}
	if !restore.WasRestored() || restore.IsResendRequested(original) || !restore.GetArchival().IsAwaited(original) {
		return false
	}
	isAtPath, _ := s.hasContent(s.layout.outputPath(candidate).String(), candidate, true) // An unreadable file is replaced.
	return isAtPath
}

// withholdFromTree replaces a decision that would write a resend for the hook. An uplink or a newer version has
// moved its file since the base found it.
func (d *delivery) withholdFromTree(occupant placement.Occupant) {
	mayBeCurrent := d.decision == placement.TakePath || d.decision == placement.KeepAsUnconfirmed
	switch {
	case mayBeCurrent && occupant == placement.Vacant:
		d.setDecision(placement.AdoptOccupant)
	case mayBeCurrent || !d.needsRename(): // The newest version must replace any other content.
		return
	}
	d.needsUploadCopy = true
}
