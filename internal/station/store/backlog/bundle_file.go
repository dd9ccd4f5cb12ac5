package backlog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"sort"

	"courier/internal/custody"
	"courier/internal/format/bundle"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
	"courier/internal/scheduler/bundling"
	"courier/internal/station/spool"
	"courier/internal/station/store/versions"
	"courier/internal/storage/buffer"
)

// BundleSuffix ends the name of a bundle file. Its content is the member table, the manifest and the list of the extents
// that follow the table in the payload. A descriptor takes the place of the directory.
const BundleSuffix = ".bundle"

// descriptor is what memory holds of a bundle. It is immutable.
type descriptor struct {
	manifest.Header
	Key                                     [manifest.KeyBytes]byte
	Members                                 custody.IDSet
	tableBytes, manifestBytes, extentsBytes int64
}

func (d *descriptor) encode() []byte {
	b := custody.AppendIDSet(append(manifest.AppendHeader(nil, d.Header), d.Key[:]...), d.Members)
	return wire.AppendSize(wire.AppendSize(wire.AppendSize(b, d.tableBytes), d.manifestBytes), d.extentsBytes)
}

func decodeDescriptor(encoded []byte) (descriptor, error) {
	d := wire.NewDecoder(encoded)
	decoded := descriptor{
		Header: manifest.ReadHeader(d), Key: [manifest.KeyBytes]byte(d.ReadFixed(manifest.KeyBytes)), Members: custody.ReadIDSet(d),
		tableBytes: d.ReadSize(), manifestBytes: d.ReadSize(), extentsBytes: d.ReadSize(),
	}
	if err := d.Finish(); err != nil {
		return descriptor{}, fmt.Errorf("the descriptor of a bundle is %w: %w", spool.ErrDamaged, err)
	}
	return decoded, nil
}

func (b *Backlog) readDescriptor(fileName string) ([]byte, error) {
	reader, err := b.options.Spools.OpenFile(fileName)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	encoded, err := reader.ReadDirectory()
	if err == nil {
		_, err = decodeDescriptor(encoded)
	}
	return encoded, err
}

// indexBundle only logs an error, because the next start reads the file instead.
func (b *Backlog) indexBundle(fileName string, encoded []byte) {
	if err := b.useTable(func(table *versions.Table) error { return table.InsertBundle(fileName, encoded) }); err != nil {
		b.options.Logger.Warn("a bundle is not in the version table", "bundle", fileName, "error", err)
	}
}

// An extent is a part of a bundle's payload in one file of the spool directory.
type extent struct {
	fileName string
	// first is the first member in the extent, which names its batch. It is zero for the member table.
	first             manifest.FileID
	offset, sizeBytes int64
}

func appendExtent(b []byte, e extent) []byte {
	return wire.AppendSize(wire.AppendSize(manifest.AppendFileID(wire.AppendBytes(b, e.fileName), e.first), e.offset), e.sizeBytes)
}

func readExtent(d *wire.Decoder) extent {
	return extent{d.ReadString(), manifest.ReadFileID(d), d.ReadSize(), d.ReadSize()}
}

// writeBundle gives the members an ID and a key, and returns once its file is durable. It requires b.changeMutex.
func (b *Backlog) writeBundle(class bundling.Class, members []bundle.Member, extents []extent) (*closedBundle, error) {
	content, err := bundle.New(members)
	if err != nil {
		return nil, err
	}
	sizeBytes := content.CountPayloadBytes()
	closed := &closedBundle{descriptor: descriptor{tableBytes: int64(len(content.Table)), Header: manifest.Header{
		ID:        manifest.FileID{Station: b.options.Self, Epoch: b.options.Epoch, Sequence: manifest.FirstBundleSequence + b.bundleCount},
		SizeBytes: sizeBytes, AcceptedAt: members[0].AcceptedAt, BlockBytes: manifest.ComputeBundleBlockBytes(len(members)),
		K: manifest.ChooseK(sizeBytes, b.options.MinPieceBytes), Priority: class.Priority, LossTolerance: class.LossTolerance, Cipher: piece.ChooseCipher(),
	}}}
	var ids custody.IDSetBuilder
	for index := range members {
		ids.AddRange(members[index].ID, 1)
		closed.AcceptedAt = min(closed.AcceptedAt, members[index].AcceptedAt)
	}
	closed.Members = ids.Build()
	rand.Read(closed.Key[:])
	m, err := manifest.Seal(closed.Header, content.NewSecret(closed.Key), b.options.BaseKey, b.options.Signer)
	if err != nil {
		return nil, err
	}
	encodedExtents := wire.AppendList(nil, extents, appendExtent)
	closed.manifestBytes, closed.extentsBytes = int64(len(m.Encoded)), int64(len(encodedExtents))

	var writer *spool.Writer
	if closed.fileName, writer, err = b.options.Spools.CreateFile(BundleSuffix); err != nil {
		return nil, err
	}
	b.bundleCount++ // A file whose commit has failed may reappear after a crash.
	writer.Append(content.Table)
	writer.Append(m.Encoded)
	writer.Append(encodedExtents)
	if err := writer.Commit(closed.encode()); err != nil {
		return nil, err
	}
	b.indexBundle(closed.fileName, closed.encode())
	return closed, nil
}

func (b *Backlog) readFile(fileName string, scratch []byte, offset int64, length int) ([]byte, error) {
	reader, err := b.options.Spools.OpenFile(fileName)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return reader.ReadContent(scratch, offset, length)
}

// GetManifest returns the manifest of an offered bundle. For any other, the error wraps [piece.ErrNotFound].
func (b *Backlog) GetManifest(id manifest.FileID) (*manifest.Manifest, error) {
	if _, err := b.getOffered(id); err != nil {
		return nil, err
	}
	return b.ReadManifest(id)
}

// ReadManifest is [Backlog.GetManifest] that also accepts a retired bundle.
func (b *Backlog) ReadManifest(id manifest.FileID) (*manifest.Manifest, error) {
	b.mutex.Lock()
	closed := b.bundles[id]
	b.mutex.Unlock()
	if closed == nil {
		return nil, fmt.Errorf("bundle %s: %w", id, piece.ErrNotFound)
	}
	encoded, err := b.readFile(closed.fileName, nil, closed.tableBytes, int(closed.manifestBytes))
	if err != nil {
		return nil, b.handleReadError(closed, manifest.FileID{}, err)
	}
	m, err := manifest.Decode(encoded)
	if err != nil {
		return nil, b.handleReadError(closed, manifest.FileID{}, fmt.Errorf("the manifest is %w: %w", spool.ErrDamaged, err))
	}
	return m, nil
}

// Payload reads a bundle from its extents. It keeps no file open, and is safe for concurrent use.
type Payload struct {
	Header manifest.Header
	Key    [manifest.KeyBytes]byte

	backlog *Backlog
	bundle  *closedBundle
	extents []extent
	ends    []int64 // of the extents in the payload
}

// OpenPayload is [Backlog.GetManifest] for the payload.
func (b *Backlog) OpenPayload(id manifest.FileID) (*Payload, error) {
	closed, err := b.getOffered(id)
	if err != nil {
		return nil, err
	}
	encoded, err := b.readFile(closed.fileName, nil, closed.tableBytes+closed.manifestBytes, int(closed.extentsBytes))
	if err != nil {
		return nil, b.handleReadError(closed, manifest.FileID{}, err)
	}
	d := wire.NewDecoder(encoded)
	p := &Payload{Header: closed.Header, Key: closed.Key, backlog: b, bundle: closed}
	p.extents = append([]extent{{fileName: closed.fileName, sizeBytes: closed.tableBytes}}, wire.ReadList(d, readExtent)...)
	var end int64
	for _, e := range p.extents {
		end += e.sizeBytes
		p.ends = append(p.ends, end)
	}
	if end != closed.SizeBytes {
		d.Failf("the extents have %d bytes, expected %d", end, closed.SizeBytes)
	}
	if err := d.Finish(); err != nil {
		return nil, b.handleReadError(closed, manifest.FileID{}, fmt.Errorf("the list of extents is %w: %w", spool.ErrDamaged, err))
	}
	return p, nil
}

// locateOffset returns the extent that has the byte at offset, from that byte on.
func (p *Payload) locateOffset(offset int64) extent {
	index := sort.Search(len(p.ends), func(index int) bool { return p.ends[index] > offset })
	found, restBytes := p.extents[index], p.ends[index]-offset
	found.offset, found.sizeBytes = found.offset+found.sizeBytes-restBytes, restBytes
	return found
}

func (p *Payload) readExtent(scratch []byte, e extent, length int) ([]byte, error) {
	data, err := p.backlog.readFile(e.fileName, scratch, e.offset, length)
	if err != nil {
		return nil, p.backlog.handleReadError(p.bundle, e.first, err)
	}
	return data, nil
}

// ReadBytes returns length bytes from offset as a part of scratch, which has a capacity of length + [spool.ReadSlackBytes].
// If the bundle cannot be read any more, it is retired, and the error wraps [piece.ErrNotFound].
func (p *Payload) ReadBytes(scratch []byte, offset int64, length int) ([]byte, error) {
	if length == 0 {
		return scratch[:0], nil
	}
	if e := p.locateOffset(offset); e.sizeBytes >= int64(length) {
		return p.readExtent(scratch, e, length)
	}
	pages := buffer.Acquire(length + spool.ReadSlackBytes)
	defer buffer.Release(pages)
	result := scratch[:0]
	for len(result) < length {
		e := p.locateOffset(offset + int64(len(result)))
		data, err := p.readExtent(pages, e, int(min(e.sizeBytes, int64(length-len(result)))))
		if err != nil {
			return nil, err
		}
		result = append(result, data...)
	}
	return result, nil
}

// ChooseReadLength returns maxLength. Short extents are read whole, so their ends save no seek.
func (p *Payload) ChooseReadLength(_ int64, maxLength int) int { return maxLength }

// Close does nothing.
func (p *Payload) Close() error { return nil }

// handleReadError retires closed if err shows that one of its files is at fault, and unbundles the batch of member if it
// is that one's. The store can then tell which of its files are intact.
func (b *Backlog) handleReadError(closed *closedBundle, member manifest.FileID, err error) error {
	if !isSpoolAtFault(err) {
		return fmt.Errorf("read bundle %s: %w", closed.ID, err)
	}
	b.changeMutex.Lock()
	defer b.changeMutex.Unlock()
	if closed.isOffered {
		b.options.Logger.Warn("a bundle cannot be read, so its members enter a new one", "bundle_id", closed.ID, "error", err)
		b.retireBundle(closed)
		err = errors.Join(err, b.unbundleBatches(b.listBatches(custody.NewIDSet(member))))
	}
	return fmt.Errorf("read bundle %s: %w: %w", closed.ID, piece.ErrNotFound, err)
}
