package mirror

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io/fs"
	"sync"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"courier/internal/format/wire"
	"courier/internal/storage/vfs"
)

// A batch is submitted in chunks, so that the members work on one while the leader prepares the next.
const (
	maxChunkFileCount = 1024
	maxChunkBytes     = 32 << 20
	// maxChunkCount chunks of a batch wait for their commits.
	maxChunkCount = 2 * maxCommandCount
)

// MaxCopyAheadCount large files are copied at once. A member that had to refuse one would start it only at the next request.
const MaxCopyAheadCount = 16

// A renameBatch implements [vfs.RenameBatch].
type renameBatch struct {
	tree

	mutex sync.Mutex
	// open takes the next delivery, and submitted are the earlier chunks that Finish has yet to wait for.
	open      *chunk
	submitted []*chunk
	errs      map[string]error
}

type chunk struct {
	submission
	sourcePaths []string
	isRenamed   []bool
	touched     touchSet
	sizeBytes   int64
	releases    []func()
}

// StartBatch implements [vfs.Replicated].
func (f *FS) StartBatch(confined vfs.Tree) vfs.RenameBatch {
	if own, isOwn := confined.(tree); isOwn {
		return &renameBatch{tree: own}
	}
	return &renameBatch{tree: tree{f, f.disk}}
}

func (b *renameBatch) Rename(oldPath, newPath string) error {
	return b.beginRename(oldPath, newPath, true)
}

func (b *renameBatch) RenameNoReplace(oldPath, newPath string) error {
	return b.beginRename(oldPath, newPath, false)
}

func (b *renameBatch) beginRename(oldPath, newPath string, mayReplace bool) error {
	if n := b.findName(newPath); n == "" || !b.layout.isContent(n) || b.IsReplicated(oldPath) {
		return b.renameFile(oldPath, newPath, mayReplace)
	}
	return b.addDelivery(oldPath, newPath, mayReplace, true)
}

// addDelivery gives the source its staged name, unless it is a described one.
func (b *renameBatch) addDelivery(sourcePath, path string, mayReplace, isRename bool) error {
	f, o := b.FS, &operation{kind: kindPut, name: b.findName(path), mayReplace: mayReplace}
	if occupant, err := f.disk.Lstat(path); err == nil && (!mayReplace || occupant.IsDir()) {
		return &fs.PathError{Op: "rename", Path: path, Err: syscall.EEXIST}
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := cmp.Or(f.CheckTerm(), f.describeFile(o, sourcePath, maxPackedDeliveryBytes)); err != nil {
		return err
	}
	description, isDescribed, copied := f.takeDescription(sourcePath)
	var intent, digest []byte
	if isDescribed {
		digest, intent = description.SHA256[:], wire.AppendUint64(wire.AppendBytes(nil, description.Intent), xxhash.Sum64(description.Intent))
	}
	if description.OccupantPath != "" {
		o.other, o.offset = f.findName(description.OccupantPath), description.OccupantBytes
	}
	var err error
	if o.isCopiedAhead = isDescribed && bytes.Equal(copied.digest, digest) && f.mirror.renewBlob(copied.id); o.isCopiedAhead {
		o.content, o.digest, o.data = copied.id, copied.digest, nil
	} else if o.content = f.allocateSerial(); o.sizeBytes > maxPackedDeliveryBytes {
		copied, err = f.createBlob(sourcePath, o.sizeBytes, digest)
		o.content, o.digest = copied.id, copied.digest
	}
	if stagedPath := f.layout.locateContent(o.content, stagedSuffix); isRename && isDescribed {
		o.sourcePath = f.resolvePath(sourcePath)
	} else if err == nil && isRename {
		err = f.disk.RenameNoReplace(sourcePath, stagedPath)
	} else if err == nil {
		err = f.mirror.linkOrCopy(sourcePath, stagedPath)
	}
	if err != nil {
		f.mirror.expireBlob(o.content)
		return err
	}
	b.appendOperation(o, intent, sourcePath, isRename)
	return nil
}

func (f *FS) takeDescription(path string) (description vfs.RenameDescription, isDescribed bool, copied blob) {
	path = f.resolvePath(path)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	description, isDescribed = f.descriptions[path]
	copied = f.copiedAhead[path]
	delete(f.descriptions, path)
	delete(f.copiedAhead, path)
	return description, isDescribed, copied
}

// createBlob links the file at path. digest may be empty.
func (f *FS) createBlob(path string, sizeBytes int64, digest []byte) (b blob, err error) {
	if len(digest) == 0 {
		if digest, err = hashPath(f.lifetime, f.disk, path); err != nil {
			return blob{}, err
		}
	}
	b = blob{f.allocateSerial(), sizeBytes, digest}
	if err := f.mirror.linkOrCopy(path, f.layout.locateContent(b.id, blobSuffix)); err != nil {
		return blob{}, err
	}
	f.mirror.addBlob(b.id)
	return b, nil
}

func (b *renameBatch) appendOperation(o *operation, intent []byte, sourcePath string, isRename bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if c := b.open; c != nil && (len(c.operations) == maxChunkFileCount || c.sizeBytes >= maxChunkBytes || c.touched.conflictsWith(b.layout, o)) {
		b.submitChunk()
	}
	if b.open == nil {
		b.open = &chunk{submission: submission{done: make(chan struct{})}, touched: touchSet{}}
	}
	c := b.open
	c.operations, c.intent, c.sourcePaths = append(c.operations, o), append(c.intent, intent...), append(c.sourcePaths, sourcePath)
	if c.isRenamed = append(c.isRenamed, isRename); o.hasBlob() {
		c.releases = append(c.releases, b.mirror.holdBlobs(o))
	}
	if c.touched.add(b.layout, o); !o.isCopiedAhead {
		c.sizeBytes += o.sizeBytes
	}
}

// submitChunk requires mutex.
func (b *renameBatch) submitChunk() {
	b.enqueue(&b.open.submission)
	if b.submitted, b.open = append(b.submitted, b.open), nil; len(b.submitted) > maxChunkCount {
		b.finishChunk()
	}
}

// finishChunk waits for the oldest chunk. It requires mutex.
func (b *renameBatch) finishChunk() {
	c := b.submitted[0]
	b.submitted[0], b.submitted = nil, b.submitted[1:]
	<-c.done
	var deliveredBlobs []serial
	for index, o := range c.operations {
		err := c.err
		if c.refusals != nil {
			err = c.refusals[index]
		}
		if refused, isRefused := errors.AsType[refusedDelivery](err); isRefused && c.isRenamed[index] {
			if err := b.disk.Rename(refused.setAsidePath, c.sourcePaths[index]); err != nil {
				b.endTerm(err) // The caller would take the absent source for a delivery.
			}
		}
		if err != nil && b.errs == nil {
			b.errs = map[string]error{}
		}
		if err != nil {
			b.errs[c.sourcePaths[index]] = err
		} else if o.hasBlob() && b.mirror.options.HasHook {
			deliveredBlobs = append(deliveredBlobs, o.content)
		}
	}
	b.mirror.unlinkBlobs(deliveredBlobs)
	for _, release := range c.releases {
		release()
	}
}

func (b *renameBatch) Finish() map[string]error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open != nil {
		b.submitChunk()
	}
	for len(b.submitted) > 0 {
		b.finishChunk()
	}
	return b.errs
}

// CopyAhead implements [vfs.Replicated].
func (f *FS) CopyAhead(path string, digest [sha256.Size]byte) error {
	info, err := f.disk.Stat(path)
	if err != nil {
		return err
	}
	f.copySlots.Acquire()
	defer f.copySlots.Release()
	f.forgetSource(path)
	b, err := f.createBlob(path, info.Size(), digest[:])
	if err != nil {
		return err
	}
	defer f.mirror.holdBlobs(&operation{content: b.id, digest: b.digest})()
	f.mutex.Lock()
	f.copiedAhead[f.resolvePath(path)] = b
	f.mutex.Unlock()
	return f.commitBarrier(command{kind: commandBarrier, id: b.id, blobBytes: b.sizeBytes, body: b.digest})
}

// DescribeRename implements [vfs.Replicated].
func (f *FS) DescribeRename(path string, description vfs.RenameDescription) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.descriptions[f.resolvePath(path)] = description
}

// forgetSource precedes the end of the local file at path.
func (f *FS) forgetSource(path string) {
	path = f.resolvePath(path)
	f.mutex.Lock()
	b, isCopied := f.copiedAhead[path]
	delete(f.descriptions, path)
	delete(f.copiedAhead, path)
	f.mutex.Unlock()
	if isCopied {
		f.mirror.expireBlob(b.id)
	}
}

// ListIntents implements [vfs.Replicated]. It must precede the first rename of the term.
func (f *FS) ListIntents() (intents [][]byte, err error) {
	encoded, err := vfs.ReadFile(f.disk, f.layout.IntentPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	f.committer.mutex.Lock()
	defer f.committer.mutex.Unlock()
	// A damaged intent and those after it are lost, and their files are delivered again.
	for d := wire.NewDecoder(encoded); d.Len() > 0; {
		intent, checksum := d.ReadBytes(), d.ReadUint64()
		if d.Err() != nil || checksum != xxhash.Sum64(intent) {
			break
		}
		intents, f.committer.intentBytes = append(intents, intent), int64(len(encoded)-d.Len())
	}
	return intents, nil
}

// ClearIntents implements [vfs.Replicated].
func (f *FS) ClearIntents() {
	f.mutex.Lock()
	clear(f.descriptions)
	f.mutex.Unlock()
	f.committer.mutex.Lock()
	defer f.committer.mutex.Unlock()
	f.committer.intentBytes = 0
}
