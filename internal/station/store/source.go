package store

import (
	"cmp"
	"fmt"
	"path/filepath"
	"time"
	"unique"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/station/spool"
)

const (
	spoolSuffix = ".spool"
	// maxCachedManifests is the backlog from which new manifests are read from the spool for each
	// offer. They would otherwise double its memory. See journal/daemon-memory.md.
	maxCachedManifests = 1 << 15
)

// sourceStatus says why the spool keeps a source.
type sourceStatus uint8

const (
	// statusPending: it travels.
	statusPending sourceStatus = iota
	// statusWithdrawn: the station has expired the version's delta, and has yet to store its replacement.
	statusWithdrawn
	// statusObsolete: another source has taken over, and the station has yet to expire this one.
	statusObsolete
	// statusRetained: it is settled or a prefix, and stays while it is a layer of an unsettled version.
	statusRetained
)

// source is the stored payload of a version, an increment or a prefix. Storing the file again creates another source.
type source struct {
	manifest.Header
	secret manifest.Secret
	origin unique.Handle[string] // the result of encodeOrigin, which many files share
	spool  *spoolFile
	offset int64 // of the payload in the spool's content
	// manifestBytes is the size of the encoded manifest, which follows the payload.
	manifestBytes int
	// cachedManifest is nil after a restart and in a large backlog.
	cachedManifest *manifest.Manifest

	loss *loss // nil while the source is readable; guarded by Station.mutex
	sourceState
}

// sourceState passes to the next copy of a source. It is guarded by Station.mutex, and is derived again after a restart.
type sourceState struct {
	status  sourceStatus
	wasSent bool
	// wasOfferedAlone reports that a manifest has left without [manifest.Secret.HasSuccessor].
	wasOfferedAlone bool
	isGivenUp       bool
	// layerLoss is the loss of another layer, and replacementLoss the failure of the last replacement.
	layerLoss, replacementLoss *loss
	retryAt                    time.Time // of the replacement
}

func (src *source) getFileID() manifest.FileID { return src.secret.GetFileID(src.Header) }
func (src *source) isVersion() bool            { return src.getFileID().IsFile() }
func (src *source) isReplacement() bool        { return src.getFileID() != src.ID }
func (src *source) isPrefix() bool             { return !src.isVersion() && src.secret.Delta == nil }

func (src *source) isInquiry() bool {
	return src.secret.Delta != nil && src.secret.Delta.Kind == manifest.DeltaInquiry
}

func (src *source) hasPrevious() bool {
	return src.secret.Delta.HasReference() && src.secret.Delta.Previous != manifest.FileID{}
}

// getContentBytes returns the size of the content once the source is applied.
func (src *source) getContentBytes() int64 {
	sizeBytes := src.secret.GetContentBytes(src.Header)
	if delta := src.secret.Delta; delta.HasReference() && !delta.IsSpliced() {
		sizeBytes += delta.CountReferencedBytes()
	}
	return sizeBytes
}

// The next methods require Station.mutex. isUnsettled accepts a nil source.
func (src *source) isUnsettled() bool { return src != nil && src.status <= statusWithdrawn }
func (src *source) isListed() bool    { return src.isUnsettled() && src.isVersion() }
func (src *source) isOffered() bool   { return src.status == statusPending && src.loss == nil }
func (src *source) getLoss() *loss    { return cmp.Or(src.loss, src.layerLoss, src.replacementLoss) }

// newSource returns a source that is not yet in a spool file.
func newSource(m *manifest.Manifest, secret manifest.Secret, origin string) *source {
	return &source{Header: m.Header, secret: secret, origin: unique.Make(origin), manifestBytes: len(m.Encoded), cachedManifest: m}
}

// spoolFile is one spool file: a large file, or the small files of one group commit. Except for
// its name, it is guarded by Station.mutex.
type spoolFile struct {
	name         string
	payloadBytes int64     // including that of files that are no longer in sources
	sources      []*source // those in Station.sources
}

// createSpool starts a spool file whose name sorts after all existing ones. The epoch keeps an
// index record from ever describing a later file of the same name.
func (s *Station) createSpool() (*spoolFile, *spool.Writer, error) {
	file := &spoolFile{name: fmt.Sprintf("%012d-%s%s", s.spoolNumber.Add(1), s.epoch, spoolSuffix)}
	writer, err := spool.Create(s.options.FS, s.getSpoolPath(file.name))
	return file, writer, err
}

func (s *Station) getSpoolPath(name string) string {
	return filepath.Join(s.options.Directory, spoolDirectoryName, name)
}

func (s *Station) openSpool(name string) (*spool.Reader, error) {
	return spool.Open(s.options.FS, s.getSpoolPath(name), func(path string, pageCount int, writeErr error) {
		s.repairedPageCount.Add(int64(pageCount))
		s.options.Logger.Warn("rebuilt damaged spool pages from parity",
			"spool", path, "page_count", pageCount, "write_error", writeErr)
	})
}

// appendDirectory appends the description of a spool's files, which both the spool and the index store.
func appendDirectory(b []byte, file *spoolFile) []byte {
	b = wire.AppendSize(b, file.payloadBytes)
	return wire.AppendList(b, file.sources, func(b []byte, src *source) []byte {
		b = wire.AppendUvarint(wire.AppendSize(manifest.AppendHeader(b, src.Header), src.offset), src.manifestBytes)
		b = wire.AppendBytes(manifest.AppendSecret(b, src.secret), src.origin.Value())
		if src.loss == nil || !src.loss.isPermanent {
			return wire.AppendBytes(b, "")
		}
		return wire.AppendBytes(b, src.loss.reason)
	})
}

// decodeDirectory reverses [appendDirectory].
func decodeDirectory(name string, directory []byte) (*spoolFile, error) {
	d := wire.NewDecoder(directory)
	file := &spoolFile{name: name, payloadBytes: d.ReadSize()}
	file.sources = wire.ReadList(d, func(d *wire.Decoder) *source {
		src := &source{
			Header: manifest.ReadHeader(d), offset: d.ReadSize(), manifestBytes: int(d.ReadBounded(manifest.MaxEncodedBytes)),
			secret: manifest.ReadSecret(d), origin: unique.Make(string(d.ReadBytes())), spool: file,
		}
		if reason := d.ReadString(); reason != "" {
			src.loss = &loss{reason: reason, isPermanent: true}
		}
		return src
	})
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("decode the directory of spool %s: %w", name, err)
	}
	return file, nil
}
