package delivery

import (
	"errors"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"courier/internal/base/store/placement"
	"courier/internal/base/store/tree"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// inspectPath finds what is in the way of in.Candidate. found is empty unless that is a tree.
func (p *planner) inspectPath(in *placement.Input) (occupant placement.Occupant, found conflictingPaths, err error) {
	if manifest.ValidatePath(in.Candidate.Path) != nil {
		return placement.Unusable, conflictingPaths{}, nil
	}
	occupiedPath, info, err := p.findOccupiedPath(in.Candidate)
	switch {
	case err != nil:
	case occupiedPath == in.Candidate.Path && info.Mode().IsRegular() && !p.registry.IsStub(in.Latest, p.registry.layout.GetOutputPath(in.Candidate).String()):
		occupant, err = p.registry.identifyFile(in, info)
	default:
		occupant = placement.RecordedTree
		err = p.registry.findConflictingPaths(&found, in.Candidate, occupiedPath)
		if found.hasUnknownFile {
			occupant = placement.UnknownTree
		}
		found.rootPath = occupiedPath
	}
	if err == nil && in.IsPathRecorded {
		unknownPaths := found.unknownPaths
		if occupant == placement.UnknownFile {
			unknownPaths = []string{occupiedPath}
		}
		in.IsPathRecorded, err = p.registry.hasForeignFile(in.Candidate, unknownPaths)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return placement.Vacant, conflictingPaths{}, nil
	case tree.IsNameConflict(err):
		return placement.Unusable, conflictingPaths{}, nil
	}
	return occupant, found, err
}

// findOccupiedPath returns the path of entry, or its first ancestor that is not a directory.
func (p *planner) findOccupiedPath(entry *history.Entry) (occupiedPath string, info fs.FileInfo, err error) {
	r := p.registry
	occupiedPath = entry.Path
	err = tree.WalkDirectories(r.layout.GetOutputPath(entry).GetParent(), p.directories, func(path string) error {
		err := r.tree.CheckDirectory(path)
		if relative, isInside := strings.CutPrefix(path, filepath.Join(r.layout.OutputDirectory, entry.StationName)+"/"); isInside && errors.Is(err, syscall.ENOTDIR) {
			occupiedPath = relative
		}
		return err
	})
	if err == nil || occupiedPath != entry.Path {
		info, err = r.fs.Lstat(filepath.Join(r.layout.OutputDirectory, entry.StationName, occupiedPath))
	}
	return occupiedPath, info, err
}

// identifyFile classifies the regular file at the path of in.Candidate.
func (r *Registry) identifyFile(in *placement.Input, info fs.FileInfo) (placement.Occupant, error) {
	location := r.layout.GetOutputPath(in.Candidate).String()
	if in.Latest != nil && (!in.WasRestored || !r.hasOtherVersionFile(in.Latest, info)) {
		needsHash := in.WasRestored && (!in.IsPathRecorded || len(in.OpenRows) > 0 || in.Latest.SHA256 == in.Candidate.SHA256)
		if isLatest, err := r.tree.HasContent(location, in.Latest, needsHash); isLatest || err != nil {
			return placement.LatestFile, err
		}
	}
	if hasSameTime := info.ModTime().Equal(in.Candidate.ModTime); hasSameTime || in.IsPathRecorded {
		isIdentical, err := r.tree.HasContent(location, in.Candidate, true)
		if isIdentical && hasSameTime || err != nil {
			return placement.IdenticalFile, err
		}
		in.IsPathRecorded = in.IsPathRecorded && !isIdentical // With coarse timestamps, it may be a delivery of the candidate.
	}
	return placement.UnknownFile, nil
}

// hasForeignFile reports whether one of the files at stationPaths is no recorded version of its path. A restored output
// tree can be older than the history.
func (r *Registry) hasForeignFile(candidate *history.Entry, stationPaths []string) (bool, error) {
	for _, stationPath := range stationPaths {
		file := history.Entry{ID: candidate.ID, StationName: candidate.StationName, Path: stationPath}
		if r.isPathPinned(file.PathKey()) { // A read would count as an upload of the hook's stub. The pin defers the conflict.
			return true, nil
		}
		if isRecorded, err := r.isRecordedVersion(&file); !isRecorded || err != nil {
			return true, err
		}
	}
	return false, nil
}

// isRecordedVersion reports whether the path of file has the content or the stub of one of its versions or open rows.
func (r *Registry) isRecordedVersion(file *history.Entry) (bool, error) {
	location := r.layout.GetOutputPath(file).String()
	var err error
	if file.SHA256, err = tree.HashFile(r.lifetime, r.fs, location); err != nil {
		return false, r.lifetime.Err() // An unreadable file stays where it is.
	}
	versions, err := r.history.ListVersions(file.PathKey()) // A copy of the tree may have changed the time.
	if rows := r.imports.rows.Load(); rows != nil && err == nil {
		var open []*history.Entry
		open, err = rows.ListVersions(file.PathKey())
		versions = append(versions, open...)
	}
	return slices.ContainsFunc(versions, func(entry *history.Entry) bool { return entry.SHA256 == file.SHA256 || r.matchesStub(entry, location) }), err
}

// hasOtherVersionFile reports whether an unrecorded delivery has moved the file of latest to the versions
// directory, so that occupant is another version even if it has the same hash.
func (r *Registry) hasOtherVersionFile(latest *history.Entry, occupant fs.FileInfo) bool {
	version, err := r.fs.Lstat(r.layout.GetVersionPath(latest).String())
	return err == nil && !version.ModTime().Equal(occupant.ModTime())
}

// findConflictingPaths adds the file or the tree at stationPath to found. It returns [fs.ErrExist] for a
// symbolic link or a special file.
func (r *Registry) findConflictingPaths(found *conflictingPaths, candidate *history.Entry, stationPath string) error {
	location := filepath.Join(r.layout.OutputDirectory, candidate.StationName, stationPath)
	info, err := r.fs.Lstat(location)
	switch {
	case err != nil:
		return err
	case info.IsDir():
		children, err := r.fs.ReadDir(location)
		for _, child := range children {
			if err := r.findConflictingPaths(found, candidate, path.Join(stationPath, child.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		found.directories = append(found.directories, location)
		return err
	}
	entry, err := r.history.GetLatest(history.PathKey{Station: candidate.ID.Station, Path: stationPath})
	isRecorded := r.IsStub(entry, location)
	switch {
	case isRecorded:
	case !info.Mode().IsRegular():
		return fs.ErrExist
	case entry == nil:
	case r.options.Restore.WasRestored() && !r.tree.IsAbsent(r.layout.GetVersionPath(entry).String()):
		// The file of entry has left its path, so even equal content there belongs to another delivery.
	default:
		isRecorded, err = r.tree.HasContent(location, entry, r.options.Restore.WasRestored())
	}
	if isRecorded {
		found.files = append(found.files, entry)
	} else if err == nil {
		found.hasUnknownFile = true
		found.unknownPaths = append(found.unknownPaths, stationPath)
	}
	return err
}

// HasKeptPath reports whether nothing shows that a delivery may have taken the path from latest, whose hash inquiry has.
// A later delivery that is only possible must coincide with a sign that the source was written again, or a station with a new
// disk would send its whole archive to a restored base.
func (r *Registry) HasKeptPath(latest *history.Entry, inquiry *manifest.Secret) (bool, error) {
	switch in, err := r.newPlanner().readHistory(latest); {
	case err != nil || in.Latest == nil || in.Latest.ID != latest.ID || in.IsLatestDisplaced:
		return false, err
	case !in.MayHaveReplacedLatest():
		return true, nil
	case !isCopiedTime(inquiry.ModTime, latest.ModTime):
		return false, nil
	case in.HasSignOfReplacement() && inquiry.Delta.ChangedAt > findLastAcceptance(latest, in.Copies): // A copy back also sets the change time.
		return false, nil
	}
	location, isIntact, err := r.FindDelivered(latest)
	return isIntact && location.Root == r.layout.OutputDirectory, err
}

// isCopiedTime reports whether copied is original, apart from the rounding of a file system or an archive format.
func isCopiedTime(copied, original time.Time) bool {
	resolutions := []time.Duration{time.Nanosecond, 100 * time.Nanosecond, time.Microsecond, time.Millisecond, 10 * time.Millisecond, time.Second, 2 * time.Second}
	return slices.ContainsFunc(resolutions, func(resolution time.Duration) bool {
		return copied.Equal(copied.Truncate(resolution)) && copied.Sub(original).Abs() < resolution
	})
}

// findLastAcceptance returns when the station last accepted latest, or one of its copies from the source.
func findLastAcceptance(latest *history.Entry, copies []*history.Entry) fleet.Time {
	acceptedAt := latest.AcceptedAt
	for _, other := range copies {
		if other.Outcome == history.Duplicate && !other.IsResend() {
			acceptedAt = max(acceptedAt, other.AcceptedAt)
		}
	}
	return acceptedAt
}
