package store

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

const (
	tipDirectoryName                  = "tips"
	tipFormat        statefile.Format = "courier tip 1"
)

// A tip describes the newest content of a chain, which the next delta is computed against. Its file is a
// cache: without it, the next version or increment travels whole.
type tip struct {
	blockHashes
	id, basis         manifest.FileID
	version           uint64
	storedAt, modTime time.Time
	// inode is that of a source that is still being written, or else zero.
	inode uint64
	// chainBytes is the payload of the chain, and incrementBytes that of its increments since the last version.
	chainBytes, incrementBytes int64
	// restartCount counts the chains that have failed since the path's last version that was no rewrite.
	restartCount int
}

// isContinuedBy reports whether a source that differs from the content of t as c has found may travel as delta. Patches
// overwrite the base's only copy of an increment, so they must be an edit in place, unless the base copies it first.
// A new recording changes a whole range, and an edit a few blocks at a time.
func (t *tip) isContinuedBy(inode uint64, c *comparison, delta *manifest.Delta) bool {
	if 4*delta.CountReferencedBytes() < t.sizeBytes {
		return false
	}
	if t.id.IsFile() || inode == t.inode && delta.Kind == manifest.DeltaVersion && delta.IsRewrite() {
		return true
	}
	edit := c.measureEdit()
	if inode != t.inode {
		return edit.changedBytes <= min(pageBytes, edit.dataBytes/8)
	}
	return edit.burstBytes <= pageBytes+2*getBlockBytes(t.sizeBytes) && edit.changedBytes <= max(edit.dataBytes/8, headBlockBytes)
}

// inheritRestarts keeps the delay between restarts if t is an unfinished version of a source that is still being
// rewritten. old is the previous tip of the path, or nil.
func (t *tip) inheritRestarts(old *tip, delta *manifest.Delta) {
	if t.id.IsFile() && old != nil && t.inode != 0 && t.inode == old.inode && (delta.IsRewrite() || !delta.HasReference()) {
		t.restartCount = min(old.restartCount, 1)
	}
}

// EndTruncatedChain makes the next content of request.Path start a new chain if the source is shorter than its newest
// increment, so that the base keeps that increment's bytes however similar the new ones are. Unless hasShrunk, it
// considers only the increments of this run, which needs no I/O unless the source was renamed.
func (s *Station) EndTruncatedChain(ctx context.Context, request Request, stamp vfs.Stamp, hasShrunk bool) error {
	name := getTipName(request.Path)
	if renamed := s.growing.findTipName(stamp.Inode); renamed != "" && renamed != name {
		if t := s.readTip(renamed); t != nil && !t.id.IsFile() && t.inode == stamp.Inode && t.sizeBytes > stamp.SizeBytes {
			s.growing.setFile(renamed, growingFile{}) // continueChain finds the tip of another path only by this entry.
		}
	}
	if !hasShrunk && s.growing.getFile(name).sizeBytes <= stamp.SizeBytes || s.readTip(name) == nil {
		return nil
	}
	unlockPath, err := s.lockPath(ctx, request.Path)
	if err != nil {
		return err
	}
	defer unlockPath()
	t := s.readTip(name)
	info, err := request.FS.Stat(request.SourcePath) // An increment may be newer than stamp.
	if err != nil || t == nil || t.id.IsFile() || t.inode != vfs.GetStamp(info).Inode || t.sizeBytes <= info.Size() {
		return err
	}
	t.sizeBytes, t.inode, t.restartCount = 0, 0, 0
	s.growing.setFile(name, growingFile{})
	return s.writeTip(s.getTipPath(name), t)
}

// HasLaterIncrement reports whether the path of version has had an increment since.
func (s *Station) HasLaterIncrement(version *File) bool {
	t := s.readTip(getTipName(version.Path))
	return t != nil && !t.id.IsFile() && t.version > version.Version
}

func appendTip(b []byte, t *tip) []byte {
	b = manifest.AppendFileID(manifest.AppendFileID(b, t.id), t.basis)
	b = wire.AppendUvarint(wire.AppendTime(wire.AppendTime(wire.AppendUvarint(b, t.version), t.storedAt), t.modTime), t.inode)
	b = wire.AppendUvarint(wire.AppendSize(wire.AppendSize(b, t.chainBytes), t.incrementBytes), t.restartCount)
	return wire.AppendList(wire.AppendSize(b, t.sizeBytes), t.hashes, wire.AppendUint64)
}

func decodeTip(body []byte) (*tip, error) {
	d := wire.NewDecoder(body)
	t := &tip{
		id: manifest.ReadFileID(d), basis: manifest.ReadFileID(d), version: d.ReadUvarint(), storedAt: d.ReadTime(), modTime: d.ReadTime(),
		inode: d.ReadUvarint(), chainBytes: d.ReadSize(), incrementBytes: d.ReadSize(), restartCount: d.ReadInt(),
		blockHashes: blockHashes{d.ReadSize(), wire.ReadList(d, (*wire.Decoder).ReadUint64)},
	}
	return t, d.Finish()
}

// getTipName returns the name of the file that has the tip of path.
func getTipName(path string) string {
	digest := sha256.Sum256([]byte(path))
	return hex.EncodeToString(digest[:8])
}

func (s *Station) getTipPath(name string) string {
	return filepath.Join(s.options.Directory, tipDirectoryName, name)
}

// readTip returns nil if the file is missing or damaged, or if the base may have dropped the content.
func (s *Station) readTip(name string) *tip {
	body, err := tipFormat.Read(s.options.FS, s.getTipPath(name))
	if err != nil {
		return nil
	}
	t, err := decodeTip(body)
	if err != nil || s.options.Now().Sub(t.storedAt).Abs() >= manifest.BasisLease {
		return nil
	}
	return t
}

// saveTip makes t the tip of a's path. The tip of another source that had the path stays under a name of
// its own, because that source may have been renamed.
func (s *Station) saveTip(a *acceptance, t *tip) {
	name := getTipName(a.Path)
	var err error
	if old := a.pathTip; old != nil && old.inode != 0 && old.basis != t.basis && old.inode != vfs.GetStamp(a.info).Inode {
		err = s.options.FS.Rename(s.getTipPath(name), s.getTipPath(old.basis.String()))
		s.growing.setFile(old.basis.String(), growingFile{inode: old.inode})
	}
	s.growing.setFile(name, growingFile{t.inode, t.sizeBytes})
	if err := errors.Join(err, s.writeTip(s.getTipPath(name), t)); err != nil {
		s.options.Logger.Warn("the next version of a file may travel whole", "path", a.Path, "error", err)
	}
}

// writeTip does not fsync. After a power loss the checksum rejects a torn file, and claimTip or the base
// rejects an old one.
func (s *Station) writeTip(path string, t *tip) error {
	file, err := s.options.FS.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if errors.Is(err, fs.ErrNotExist) && vfs.MkdirAllSynced(s.options.FS, s.getTipPath(""), 0o700) == nil {
		file, err = s.options.FS.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt(tipFormat.Encode(appendTip(nil, t)), 0)
	return errors.Join(err, file.Close(), s.options.FS.Chtimes(path, t.storedAt))
}

// removeExpiredTips ignores errors, because the next call tries again.
func (s *Station) removeExpiredTips() {
	entries, _ := s.options.FS.ReadDir(s.getTipPath(""))
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil && s.options.Now().Sub(info.ModTime()).Abs() >= manifest.BasisLease && s.options.FS.Remove(s.getTipPath(entry.Name())) == nil {
			s.growing.setFile(entry.Name(), growingFile{})
		}
	}
}
