package store

import (
	"context"

	"courier/internal/station/store/tips"
	"courier/internal/storage/vfs"
)

// EndTruncatedChain makes the next content of request.Path start a new chain if the source is shorter than its newest
// increment, so that the base keeps that increment's bytes however similar the new ones are. Unless hasShrunk, it
// considers only the increments of this run, which needs no I/O unless the source was renamed.
func (s *Station) EndTruncatedChain(ctx context.Context, request Request, stamp vfs.Stamp, hasShrunk bool) error {
	name := tips.GetName(request.Path)
	if renamed := s.tips.FindName(stamp.Inode); renamed != "" && renamed != name {
		if t := s.tips.ReadTip(renamed); t != nil && !t.ID.IsFile() && t.Inode == stamp.Inode && t.SizeBytes > stamp.SizeBytes {
			s.tips.SetGrowing(renamed, tips.GrowingFile{}) // continueChain finds the tip of another path only by this entry.
		}
	}
	if !hasShrunk && s.tips.GetGrowing(name).SizeBytes <= stamp.SizeBytes || s.tips.ReadTip(name) == nil {
		return nil
	}
	unlockPath, err := s.lockedPaths.Lock(ctx, request.Path)
	if err != nil {
		return err
	}
	defer unlockPath()
	t := s.tips.ReadTip(name)
	info, err := request.FS.Stat(request.SourcePath) // An increment may be newer than stamp.
	if err != nil || t == nil || t.ID.IsFile() || t.Inode != vfs.GetStamp(info).Inode || t.SizeBytes <= info.Size() {
		return err
	}
	t.SizeBytes, t.Inode, t.RestartCount = 0, 0, 0
	s.tips.SetGrowing(name, tips.GrowingFile{})
	return s.tips.WriteTip(name, t)
}

// HasLaterIncrement reports whether the path of version has had an increment since.
func (s *Station) HasLaterIncrement(version *File) bool {
	t := s.tips.ReadTip(tips.GetName(version.Path))
	return t != nil && !t.ID.IsFile() && t.Version > version.Version
}

// saveTip makes t the tip of a's path.
func (s *Station) saveTip(a *acceptance, t *tips.Tip) {
	if err := s.tips.ReplaceTip(tips.GetName(a.Path), a.pathTip, t, vfs.GetStamp(a.Info).Inode); err != nil {
		s.options.Logger.Warn("the next version of a file may travel whole", "path", a.Path, "error", err)
	}
}
