package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"

	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

// A group is short members of a bundle that one goroutine assembles. They share the read of the payload, the reservation
// of space and the wait for the disk. A member with any problem goes to an assemblyPool, which finds and reports the cause.

const (
	maxGroupMemberBytes = 256 << 10
	maxGroupCount       = 256
	maxGroupBytes       = 2 << 20
	// fileOverheadBytes is the disk space that a file may need beyond its size.
	fileOverheadBytes = 4096
)

// countGroupDescriptors returns the number of members that groups keep open: one batch of the disk, and the next.
func countGroupDescriptors() int64 { return int64(min(vfs.GetDescriptorShare(3), 8192)) }

// A groupMember is a member on its way through a group.
type groupMember struct {
	*stagedFile
	offset int64    // in the payload of the bundle
	open   vfs.File // nil unless it is created and has not failed
}

// joinsGroup reports whether file needs nothing but its own content. An urgent one must not wait behind other groups.
func joinsGroup(file *stagedFile) bool {
	return file.Priority != manifest.PriorityUrgent && !file.secret.HasSuccessor && max(file.SizeBytes, file.getContentBytes()) <= maxGroupMemberBytes
}

// startGroups returns once each of members, which are in the order of their offsets, belongs to a running group.
func (u *unpacking) startGroups(members []groupMember) {
	s := u.store
	for len(members) > 0 {
		count := 1
		for count < min(len(members), maxGroupCount, s.smallPool.maxWorkerCount) && members[count].offset+members[count].SizeBytes-members[0].offset <= maxGroupBytes {
			count++
		}
		group := members[:count]
		if s.groupDescriptors.Acquire(s.lifetime, int64(count)) != nil {
			return
		}
		s.groupCount.Add(1)
		s.workers.Go(func() {
			defer s.groupCount.Add(-1)
			u.writeGroup(group)
			s.verifyGroup(group)
			s.groupDescriptors.Release(int64(count))
			s.finishGroup(group)
		})
		members = members[count:]
	}
}

// writeGroup creates the contents.
func (u *unpacking) writeGroup(group []groupMember) {
	s, start, last := u.store, group[0].offset, group[len(group)-1]
	spanBytes, requiredBytes := last.offset+last.SizeBytes-start, int64(0)
	for _, member := range group {
		requiredBytes += member.getContentBytes() + fileOverheadBytes
	}
	if s.smallPool.memory.Acquire(s.lifetime, spanBytes) != nil {
		return
	}
	defer s.smallPool.memory.Release(spanBytes)
	span := buffer.Acquire(int(spanBytes))
	defer buffer.Release(span)
	if readBytes, _ := u.payload.ReadAt(span, start); readBytes < len(span) || !s.reserveFreeSpace(requiredBytes) {
		return
	}
	defer s.expandingBytes.Add(-requiredBytes)
	var decoded bytes.Buffer
	hasMode := false
	for index := range group {
		member := &group[index]
		content := span[member.offset-start:][:member.SizeBytes]
		if encoding := member.secret.Encoding; !encoding.IsZero() {
			if decoded.Reset(); s.codec.Decode(s.lifetime, &decoded, bytes.NewReader(content), member.SizeBytes, encoding) != nil {
				continue
			}
			content = decoded.Bytes()
		}
		file, err := member.content.Create(s.options.FileMode)
		if err != nil {
			continue
		}
		if !hasMode { // The umask or an ACL treats all files of the directory alike.
			var info fs.FileInfo
			if info, err = file.Stat(); err == nil && info.Mode().Perm() == s.options.FileMode {
				hasMode = true
			} else if err == nil {
				err = tree.IgnoreUnsupportedMode(s.fs.Chmod(member.content.Path, s.options.FileMode))
			}
		}
		if member.open = file; err == nil {
			_, err = file.WriteAt(content, 0)
		}
		if err != nil {
			s.abandonMember(member)
		}
	}
}

// reserveFreeSpace adds sizeBytes to expandingBytes if they are available without an eviction.
func (s *Store) reserveFreeSpace(sizeBytes int64) (isReserved bool) {
	s.space.reserveMutex.Lock()
	defer s.space.reserveMutex.Unlock()
	availableBytes, _ := s.getAvailableSpace()
	if isReserved = availableBytes >= sizeBytes; isReserved {
		s.expandingBytes.Add(sizeBytes)
	}
	return isReserved
}

// abandonMember empties the content, whose cached pages may be all that is left of it after a failed fsync.
func (s *Store) abandonMember(member *groupMember) {
	_ = member.open.Truncate(0) // The next assembly reads back whatever remains.
	member.content.Release()
	member.open = nil
}

// verifyGroup is finishDeliverable for the contents, which it closes. It sets verifiedStamp only for those that pass.
func (s *Store) verifyGroup(group []groupMember) {
	var requests []staging.SyncRequest
	var members []*groupMember
	var maxBytes int64
	for index := range group {
		if member := &group[index]; member.open != nil {
			members, requests = append(members, member), append(requests, staging.SyncRequest{
				File: member.open, SizeBytes: member.getContentBytes(),
				SetTime: func() error { return s.fs.Chtimes(member.content.Path, member.secret.ModTime) },
			})
			maxBytes = max(maxBytes, member.getContentBytes())
		}
	}
	errs := s.disk.SyncSmall(requests...)
	scratch := buffer.Acquire(int(maxBytes))
	defer buffer.Release(scratch)
	for index, member := range members {
		info, err := member.open.Stat() // first, so that a write during the read-back also changes the stamp
		content := scratch[:member.getContentBytes()]
		if err = cmp.Or(errs[index], err); err == nil {
			_, err = member.open.ReadAt(content, 0)
		}
		if err != nil && (len(content) > 0 || !errors.Is(err, io.EOF)) || info.Size() != int64(len(content)) || sha256.Sum256(content) != member.secret.SHA256 {
			s.abandonMember(member)
			continue
		}
		member.verifiedStamp = vfs.GetStamp(info)
		member.content.Release()
	}
}

// finishGroup passes each member to the deliverer, or else to its pool.
func (s *Store) finishGroup(group []groupMember) {
	isVerified := make([]bool, len(group))
	for index, member := range group {
		isReferenced := s.options.IsReferenced != nil && s.options.IsReferenced(member.getPathKey())
		if isVerified[index] = member.open != nil && !isReferenced; isVerified[index] {
			s.chains.recordVersion(member.stagedFile)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, member := range group {
		switch {
		case member.state == stateRemoved || s.lifetime.Err() != nil:
		case isVerified[index]:
			s.setState(member.stagedFile, stateVerified)
		default:
			s.queueAssembly(member.stagedFile)
		}
	}
}
