package mirror

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"courier/internal/base/group"
	"courier/internal/format/wire"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

var (
	// errReleased reports content that the other members no longer keep.
	errReleased = errors.New("the other members have released the content")
	// ErrDamagedContent reports that a member has sent other bytes than a command describes.
	ErrDamagedContent = errors.New("the content fails its checksum")
)

// A missingContent reports that no peer has sent some content.
type missingContent struct {
	// completeIndex is the highest of the peers that have denied having it, or sent damaged bytes.
	completeIndex uint64
	cause         error
}

func (e missingContent) Error() string   { return fmt.Sprintf("%v: %v", errNoSource, e.cause) }
func (e missingContent) Unwrap() []error { return []error{errNoSource, e.cause} }

// FetchContent durably stores the content of a [group.ContentRequest].
func (m *Mirror) FetchContent(ctx context.Context, description []byte) error {
	c, err := decodeCommand(description)
	if err != nil {
		return err
	} else if c.kind == commandBarrier {
		return m.fetchAhead(ctx, blob{c.id, c.blobBytes, c.body}, rankLeaderFirst)
	}
	return m.fetchSegment(ctx, c)
}

// MeasureContent returns the size of the content of a [group.ContentRequest]. isCopiedAhead reports that it is one large
// file, for which no other command waits.
func MeasureContent(description []byte) (sizeBytes int64, isCopiedAhead bool) {
	c, _ := decodeCommand(description) // The fetch reports any error.
	return c.sizeBytes + c.blobBytes, c.kind == commandBarrier
}

// ReportDamage tells the leader that [Mirror.FetchContent] has failed with [ErrDamagedContent].
func (m *Mirror) ReportDamage(ctx context.Context, leader group.MemberID, description []byte) {
	// The leader repeats its request, and so this report.
	_ = m.useResponse(ctx, leader, append([]byte{requestVerification}, description...), func(*response) error { return nil })
}

// verifyContent ends the leader's term if the content of a command that it waits for is damaged. The next one pulls the files again.
func (m *Mirror) verifyContent(ctx context.Context, description []byte) error {
	c, err := decodeCommand(description)
	if err != nil {
		return err
	}
	blobs, isIntact := []blob{{c.id, c.blobBytes, c.body}}, true
	if c.kind == commandSegment {
		encoded, _ := m.readSegment(c.id)
		operations, _ := m.layout.decodeOperations(encoded)
		blobs, isIntact = nil, c.describesSegment(encoded)
		for _, o := range operations {
			if o.hasBlob() {
				blobs = append(blobs, o.getBlob())
			}
		}
	}
	for _, b := range blobs {
		digest, _ := hashPath(ctx, m.fs, m.layout.locateContent(b.id, blobSuffix))
		isIntact = isIntact && bytes.Equal(digest, b.digest)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if w, isAwaited := m.waiters[c.id]; isAwaited && !isIntact && ctx.Err() == nil {
		w.endTerm(fmt.Errorf("command %s in %s: %w", c.id, m.layout.getContentDirectory(), ErrDamagedContent))
	}
	return nil
}

const (
	// minBarrierCount files take longer with an fsync each than with one sync of their file system.
	minBarrierCount = 64
	// After barrierTimeout the barrier is waiting for other data, so the files get fsyncs.
	barrierTimeout = time.Second
)

// syncAndClose skips nil. The files are on one file system.
func syncAndClose(files []vfs.File) error {
	files = slices.DeleteFunc(slices.Clone(files), func(file vfs.File) bool { return file == nil })
	errs := syncWithBarrier(files)
	if errs == nil {
		for _, file := range files {
			_ = file.StartWriteback(0, 0) // The fsync reports any error.
		}
		errs = concurrency.RunEach(vfs.MaxConcurrentSyncs, files, vfs.File.Sync)
	}
	for _, file := range files {
		errs = append(errs, file.Close())
	}
	return cmp.Or(errs...)
}

// syncWithBarrier returns the error of each file, or nil if it has not synced them.
func syncWithBarrier(files []vfs.File) []error {
	if len(files) < minBarrierCount {
		return nil
	}
	barrier, err := vfs.StartBarrier(files)
	if err != nil {
		return nil
	}
	select {
	case <-barrier.Done():
		return barrier.Finish()
	case <-time.After(barrierTimeout):
		return nil
	}
}

// linkOrCopy gives the file at sourcePath a second name, or a synced copy on a file system without hard links.
func (m *Mirror) linkOrCopy(sourcePath, path string) error {
	err := m.fs.Link(sourcePath, path)
	if errors.Is(err, os.ErrExist) && m.fs.Remove(path) == nil {
		err = m.fs.Link(sourcePath, path)
	}
	if err != nil {
		_, err = m.copyFile(sourcePath, path)
	}
	return err
}

// copyFile returns the SHA-256 of a synced copy.
func (m *Mirror) copyFile(sourcePath, path string) ([]byte, error) {
	source, err := m.fs.OpenFile(sourcePath, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return nil, err
	}
	digest := sha256.New()
	file, err := m.writeFile(path, io.TeeReader(io.NewSectionReader(source, 0, info.Size()), digest), info.Size(), info.Mode().Perm(), info.ModTime())
	if err != nil {
		return nil, err
	}
	return digest.Sum(nil), errors.Join(file.Sync(), file.Close())
}

// fetchAhead shares the fetch of b with any concurrent call.
func (m *Mirror) fetchAhead(ctx context.Context, b blob, rank peerRank) error {
	_, err, _ := m.fetches.Do(b.id.String(), func() (any, error) {
		return nil, m.fetchBlobs(ctx, []*operation{{content: b.id, sizeBytes: b.sizeBytes, digest: b.digest, mode: 0o600}}, rank)
	})
	return err
}

// fetchBlobs fetches those of operations that the member lacks, with one request to each peer.
func (m *Mirror) fetchBlobs(ctx context.Context, operations []*operation, rank peerRank) error {
	operations = slices.DeleteFunc(slices.Clone(operations), func(o *operation) bool { return m.renewBlob(o.content) })
	ids, files := make([]serial, len(operations)), make([]vfs.File, len(operations))
	for index, o := range operations {
		ids[index] = o.content
	}
	err := m.fetchFiles(ctx, ids, blobSuffix, rank, func(index int, source io.Reader) error {
		o, digest := operations[index], sha256.New()
		path := m.layout.locateContent(o.content, blobSuffix)
		file, err := m.writeFile(path, io.TeeReader(source, digest), o.sizeBytes, o.mode, o.modTime)
		if err == nil && !bytes.Equal(digest.Sum(nil), o.digest) {
			return errors.Join(ErrDamagedContent, file.Close(), m.fs.Remove(path))
		}
		files[index] = file
		return err
	})
	syncErr := syncAndClose(files)
	for index, file := range files {
		if file != nil && syncErr == nil {
			m.addBlob(ids[index])
		} else if file != nil {
			_ = m.fs.Remove(m.layout.locateContent(ids[index], blobSuffix)) // The next start removes what is left.
		}
	}
	return cmp.Or(syncErr, err)
}

// A peerRank reports whether to ask a peer before the others.
type peerRank func(Peer) bool

func rankLeaderFirst(p Peer) bool { return p.IsLeader }

// rankFollowersFirst spares the leader's network, for content that a majority has.
func rankFollowersFirst(p Peer) bool { return !p.IsLeader && p.IsResponsive }

// fetchFiles asks the peers for files of their content directories, until receive has succeeded for each
// or this member's disk has failed.
func (m *Mirror) fetchFiles(ctx context.Context, ids []serial, suffix string, rank peerRank, receive func(index int, source io.Reader) error) error {
	peers := m.options.Peers.ListPeers()
	slices.SortStableFunc(peers, func(a, b Peer) int {
		return cmp.Or(compareBools(rank(b), rank(a)), compareBools(b.IsLeader, a.IsLeader))
	})
	missing, isReceived := missingContent{cause: errors.New("no other member has sent it")}, make([]bool, len(ids))
	for _, peer := range peers {
		var lacking []int
		for index := range ids {
			if !isReceived[index] {
				lacking = append(lacking, index)
			}
		}
		if len(lacking) == 0 {
			break
		}
		request := wire.AppendList(wire.AppendBytes([]byte{requestContent}, suffix), lacking, func(b []byte, index int) []byte { return appendSerial(b, ids[index]) })
		err := m.useResponse(ctx, peer.ID, request, func(r *response) error {
			for _, index := range lacking {
				if sizeBytes := r.readSize(); sizeBytes >= 0 {
					source := &io.LimitedReader{R: r, N: sizeBytes}
					err := receive(index, source)
					if isReceived[index] = err == nil; errors.Is(err, ErrDamagedContent) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
						missing.cause = fmt.Errorf("%s%s of member %d: %w", ids[index], suffix, peer.ID, ErrDamagedContent)
					} else if err != nil {
						return err
					}
					_, _ = io.Copy(io.Discard, source) // r has any error.
				}
			}
			return nil
		})
		if err == nil {
			missing.completeIndex = max(missing.completeIndex, peer.CompleteIndex)
		} else if !errors.Is(err, errNoSource) {
			return err
		}
	}
	if slices.Contains(isReceived, false) {
		return missing
	}
	return nil
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

func (m *Mirror) serveContent(d *wire.Decoder, w *responseWriter) error {
	suffix := d.ReadString()
	for _, id := range wire.ReadList(d, readSerial) {
		if err := m.writeContent(w, id, suffix); err != nil {
			return err
		}
	}
	return d.Finish()
}

// writeContent writes the size of a file of the content directory and its bytes, or -1.
func (m *Mirror) writeContent(w *responseWriter, id serial, suffix string) error {
	m.mutex.Lock()
	openBlob, hasBlob := m.contents.blobs[id]
	isComplete := suffix == segmentSuffix && m.contents.segments[id] != nil || suffix == blobSuffix && hasBlob
	m.mutex.Unlock()
	if !isComplete {
		return w.writeSize(-1)
	} else if openBlob != nil {
		return w.writeFile(openBlob, 0)
	}
	file, err := m.fs.OpenFile(m.layout.locateContent(id, suffix), os.O_RDONLY, 0)
	if err != nil {
		return w.writeSize(-1)
	}
	defer file.Close()
	return w.writeFile(file, 0)
}
