package store

import (
	"cmp"
	"time"
	"unique"

	"courier/internal/format/manifest"
	"courier/internal/station/spool"
	"courier/internal/station/store/backlog"
	"courier/internal/station/store/directory"
)

const (
	spoolSuffix = backlog.SpoolSuffix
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
	// manifestBytes is the size of the encoded manifest, which follows the payload, or 0 if each offer seals one.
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
	// hasBeenOffered reports that a manifest has left in this run, and isImproved that none may because a better payload is
	// being committed. At most one of them is set.
	hasBeenOffered, isImproved bool
	// wasOfferedAlone reports that a manifest has left without [manifest.Secret.HasSuccessor].
	wasOfferedAlone   bool
	isExpiryRequested bool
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

func (s *Station) createSpool() (*spoolFile, *spool.Writer, error) {
	name, writer, err := s.spoolDirectory.CreateFile(spoolSuffix)
	return &spoolFile{name: name}, writer, err
}

// describeEntry returns what the spool file and the index record of src.
func (src *source) describeEntry() directory.Entry {
	entry := directory.Entry{Header: src.Header, Offset: src.offset, ManifestBytes: src.manifestBytes, Secret: src.secret, Origin: src.origin.Value()}
	if src.loss != nil && src.loss.isPermanent {
		entry.LossReason = src.loss.reason
	}
	return entry
}

func (file *spoolFile) describeDirectory() directory.Directory {
	described := directory.Directory{PayloadBytes: file.payloadBytes, Entries: make([]directory.Entry, len(file.sources))}
	for index, src := range file.sources {
		described.Entries[index] = src.describeEntry()
	}
	return described
}

// newSpoolFile reverses describeDirectory.
func newSpoolFile(name string, described directory.Directory) *spoolFile {
	file := &spoolFile{name: name, payloadBytes: described.PayloadBytes, sources: make([]*source, len(described.Entries))}
	for index, entry := range described.Entries {
		src := &source{
			Header: entry.Header, offset: entry.Offset, manifestBytes: entry.ManifestBytes,
			secret: entry.Secret, origin: unique.Make(entry.Origin), spool: file,
		}
		if entry.LossReason != "" {
			src.loss = &loss{reason: entry.LossReason, isPermanent: true}
		}
		file.sources[index] = src
	}
	return file
}
