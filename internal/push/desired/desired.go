// Package desired stores sealed pushes for the nodes that are enrolled after them. The fleet directory has
// those of all groups, with their keys. Enrollment copies the matching ones to the node directory, and signs
// for each a record that names the node as its recipient.
package desired

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/identity"
	"courier/internal/push/bundle"
	"courier/internal/storage/vfs"
)

const (
	directoryName     = "desired"
	descriptionSuffix = ".json"
	blocksSuffix      = ".blocks"
	formatVersion     = 1
	// keptVersionCount is the number of pushes of the same files that a store keeps. The newest can be faulty.
	keptVersionCount = 3
)

// Push describes a stored push.
type Push struct {
	FormatVersion int             `json:"version"`
	ID            manifest.FileID `json:"id"`
	Manifest      []byte          `json:"manifest"`
	// IsSecondStage is set if a node may apply the push only once the base has released it.
	IsSecondStage bool `json:"is_second_stage,omitempty"`
	// Announcement is the signed [custody.Push] for the node. Only a node directory has it.
	Announcement []byte `json:"announcement,omitempty"`

	// Only the fleet directory has the remaining fields.
	Key  bundle.Key  `json:"key,omitempty"`
	Kind bundle.Kind `json:"kind,omitempty"`
	// Selectors are the values of --to.
	Selectors []string `json:"selectors,omitempty"`
	Paths     []string `json:"paths,omitempty"`
}

func (p Push) isUpgrade() bool {
	return slices.ContainsFunc(p.Paths, func(path string) bool { return strings.HasPrefix(filepath.Base(path), "courier-linux-") })
}

// Store is the pushes in a fleet directory or a node directory. It verifies nothing that it reads.
type Store struct {
	FS        vfs.FS
	Directory string
}

func (s Store) getPath(id manifest.FileID, suffix string) string {
	return filepath.Join(s.Directory, directoryName, id.String()+suffix)
}

// ListPushes returns the pushes, oldest first.
func (s Store) ListPushes() (pushes []Push, err error) {
	entries, err := s.FS.ReadDir(filepath.Join(s.Directory, directoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if path := filepath.Join(s.Directory, directoryName, entry.Name()); strings.HasSuffix(path, descriptionSuffix) {
			push, err := s.readDescription(path)
			if err != nil {
				return nil, err
			}
			pushes = append(pushes, push)
		}
	}
	slices.SortFunc(pushes, func(a, b Push) int { return custody.ComparePushIDs(a.ID, b.ID) })
	return pushes, nil
}

func (s Store) readDescription(path string) (push Push, err error) {
	content, err := vfs.ReadFile(s.FS, path)
	if err != nil {
		return push, err
	}
	if err := json.Unmarshal(content, &push); err != nil {
		return push, fmt.Errorf("%s is damaged; delete it and repeat that push: %w", path, err)
	}
	if push.FormatVersion != formatVersion {
		return push, fmt.Errorf("%s has format version %d, expected %d", path, push.FormatVersion, formatVersion)
	}
	return push, nil
}

func (s Store) writeDescription(push Push) error {
	push.FormatVersion = formatVersion
	description, err := json.Marshal(push)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomic(s.FS, s.getPath(push.ID, descriptionSuffix), description, 0o600)
}

func (s Store) writeBlocks(id manifest.FileID, blocks io.ReaderAt) error {
	if err := vfs.MkdirAllSynced(s.FS, filepath.Join(s.Directory, directoryName), 0o700); err != nil {
		return err
	}
	return vfs.FillFileAtomic(s.FS, s.getPath(id, blocksSuffix), 0o600, func(file vfs.File) error {
		_, err := io.Copy(io.NewOffsetWriter(file, 0), io.NewSectionReader(blocks, 0, math.MaxInt64))
		return err
	})
}

// AddPush durably stores push, and removes the oldest pushes of the same files to the same recipients. blocks
// has the sealed blocks of all pieces, in order. A second stage that is not in releasedIDs may yet expire, so it displaces no other.
func (s Store) AddPush(push Push, blocks io.ReaderAt, releasedIDs ...manifest.FileID) error {
	if err := s.writeBlocks(push.ID, blocks); err != nil {
		return err
	}
	if err := s.writeDescription(push); err != nil {
		return err
	}
	pushes, err := s.ListPushes()
	var versions []Push
	neededIndex := -1 // of the first version that settings follow, which may name it as a hook
	for _, other := range pushes {
		if other.IsSecondStage && !slices.Contains(releasedIDs, other.ID) {
			continue
		}
		// A new node can then apply it before the later pushes. An upgrade still waits for the first contact, since its
		// trial needs one and would block the settings that bring it about.
		if other.IsSecondStage && !other.isUpgrade() {
			other.IsSecondStage = false
			err = errors.Join(err, s.writeDescription(other))
		}
		if other.Kind == bundle.KindFiles && slices.Equal(other.Paths, push.Paths) && slices.Equal(other.Selectors, push.Selectors) {
			versions = append(versions, other)
		} else if other.Kind != bundle.KindFiles && neededIndex < 0 && !push.isUpgrade() {
			neededIndex = len(versions) - 1
		}
	}
	for index, old := range versions[:max(len(versions)-keptVersionCount, 0)] {
		if index != neededIndex {
			err = errors.Join(err, s.RemovePush(old.ID))
		}
	}
	return err
}

// CopyBlocks durably copies the content of a push from source. The push is listed only after [Store.SignPush].
func (s Store) CopyBlocks(source Store, id manifest.FileID) error {
	blocks, err := source.FS.OpenFile(source.getPath(id, blocksSuffix), os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer blocks.Close()
	return s.writeBlocks(id, blocks)
}

// SignPush durably stores a record that makes recipient a recipient of push, which is from the fleet directory.
func (s Store) SignPush(push Push, recipient *identity.Certificate, fleetKey manifest.Signer) error {
	m, err := manifest.Decode(push.Manifest)
	if err != nil {
		return fmt.Errorf("decode the manifest of push %s: %w", push.ID, err)
	}
	record, err := bundle.NewRecord(m.Header, push.Key, recipient)
	if err != nil {
		return err
	}
	announcement := custody.NewFact(fleet.Authority, record, fleetKey).Encode()
	return s.writeDescription(Push{ID: push.ID, Manifest: push.Manifest, IsSecondStage: push.IsSecondStage, Announcement: announcement})
}

// HasPush reports whether the store has the content of a push.
func (s Store) HasPush(id manifest.FileID) bool {
	_, err := s.FS.Lstat(s.getPath(id, blocksSuffix))
	return err == nil
}

// RemovePush removes a push, if the store has it.
func (s Store) RemovePush(id manifest.FileID) error {
	if err := vfs.RemoveIfExists(s.FS, s.getPath(id, descriptionSuffix)); err != nil {
		return err
	}
	return vfs.RemoveIfExists(s.FS, s.getPath(id, blocksSuffix))
}

// GetManifest returns the manifest of a push. If that is malformed, the error wraps [bundle.ErrInvalid].
func (s Store) GetManifest(id manifest.FileID) (*manifest.Manifest, error) {
	push, err := s.readDescription(s.getPath(id, descriptionSuffix))
	if err != nil {
		return nil, err
	}
	m, err := manifest.Decode(push.Manifest)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", bundle.ErrInvalid, err)
	}
	return m, nil
}

// ReadPieces is a [bundle.PieceReader]. If blocks are missing, the error wraps [bundle.ErrInvalid].
func (s Store) ReadPieces(id manifest.FileID, ranges []piece.Range, open func(piece.Range) piece.Writer) error {
	m, err := s.GetManifest(id)
	if err != nil {
		return err
	}
	blocks, err := s.FS.OpenFile(s.getPath(id, blocksSuffix), os.O_RDONLY, 0)
	if err == nil {
		defer blocks.Close()
	}
	for index := 0; index < len(ranges) && err == nil; index++ {
		err = copyPiece(open(ranges[index]), blocks, m.Header, ranges[index])
	}
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is missing or truncated", bundle.ErrInvalid, s.getPath(id, blocksSuffix))
	}
	return err
}

// copyPiece finishes writer without a signature of the piece, which only relays need. The recipient checks the
// hash in the signed manifest.
func copyPiece(writer piece.Writer, blocks io.ReaderAt, header manifest.Header, r piece.Range) error {
	pieceOffset := int64(r.Index) * header.PieceBytes()
	for stripe := r.FirstStripe; stripe < header.StripeCount(); stripe++ {
		block := make([]byte, header.SealedBlockSize(stripe))
		_, err := blocks.ReadAt(block, pieceOffset+header.SealedOffset(stripe))
		if err == nil {
			err = writer.WriteBlock(block)
		}
		if err != nil {
			writer.Abort()
			return err
		}
	}
	return writer.Finish(nil)
}
