// Package lineage records the runs of a station's or the base's store, and notices when the store is
// a copy. docs/design.md explains what a node does then.
package lineage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/wire"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

const (
	fileName                    = "lineage"
	fileFormat statefile.Format = "courier lineage 1"

	maxEpochCount = 4096
	// suffixBits is the part of an epoch that [State.HasRun] ignores.
	suffixBits = 14
)

// State is the content of a lineage. Its slice is immutable.
type State struct {
	// Epochs are those of the runs since the store was created or restored, oldest first.
	Epochs []fleet.Epoch
	// RestoredAt is when the store was last found to be a copy or a replacement. It is zero if it never was.
	RestoredAt time.Time
	// IsCatchingUp is set from then until a station has caught up, or the base is confirmed.
	IsCatchingUp bool

	// The remaining fields are zero at a station.

	// Token names the base's takeover. It is zero if the base has never needed one.
	Token uint64
	// KnownGeneration is the highest gossip generation of the earlier runs that Epochs does not list.
	KnownGeneration uint64
	// DismissedCount is the number of deliveries whose absence from the history the operator has accepted.
	DismissedCount int64
	// NeedsAnswers is set from a takeover until the operator waives the stations' answers. While it is set,
	// a file waits for its station's rows.
	NeedsAnswers bool
}

// MarkRestored records that the store was found at now to lack what other runs have done.
func (s *State) MarkRestored(now time.Time) {
	s.RestoredAt = now
	s.IsCatchingUp = true
	s.Token = 0
}

// HasRun reports whether epoch is one of s.Epochs, or a result of [Lineage.BorrowEpoch].
func (s State) HasRun(epoch fleet.Epoch) bool { return s.findRun(epoch) >= 0 }

// IsEarlierRun reports whether run a is known to precede run b. In a restored store, an unlisted run precedes the others.
func (s State) IsEarlierRun(a, b fleet.Epoch) bool {
	return s.findRun(a) < s.findRun(b) && (s.HasRun(a) || !s.RestoredAt.IsZero())
}

func (s State) findRun(epoch fleet.Epoch) int {
	return slices.IndexFunc(s.Epochs, func(own fleet.Epoch) bool { return own>>suffixBits == epoch>>suffixBits })
}

// Lineage is a [State] with one replica in each of several directories. It is safe for concurrent use.
type Lineage struct {
	fileSystem  vfs.FS
	directories []string

	saveMutex     sync.Mutex // guards savedRevision; taken before mutex
	savedRevision uint64

	mutex    sync.Mutex
	state    State
	revision uint64
}

// CreateRestored writes the lineage of an empty store that replaces a lost one.
func CreateRestored(fileSystem vfs.FS, directory string) error {
	return (&Lineage{fileSystem: fileSystem, directories: []string{directory}, state: State{IsCatchingUp: true}, revision: 1}).Save()
}

// Exists reports whether directory has a replica, intact or not.
func Exists(fileSystem vfs.FS, directory string) bool {
	_, err := fileSystem.Stat(filepath.Join(directory, fileName))
	return err == nil
}

// IsCopy reports whether directory has an intact replica that is not the original.
func IsCopy(fileSystem vfs.FS, directory string) bool {
	_, isOriginal, err := fileFormat.ReadOriginal(fileSystem, filepath.Join(directory, fileName))
	return err == nil && !isOriginal
}

// Open reads the newest original replica. If replicas exist and none is an original, the store is
// restored. Without any, it is new or comes from a version that kept none.
func Open(fileSystem vfs.FS, directories []string, now time.Time) (*Lineage, error) {
	l := &Lineage{fileSystem: fileSystem, directories: directories}
	var hasReplica bool
	for _, directory := range directories {
		body, isOriginal, err := fileFormat.ReadOriginal(fileSystem, filepath.Join(directory, fileName))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil && !errors.Is(err, statefile.ErrDamaged) && !vfs.IsUnreadable(err) {
			return nil, fmt.Errorf("read the lineage: %w", err)
		}
		hasReplica = true
		if state, revision, err := decodeState(body); err == nil && isOriginal && revision > l.revision {
			l.state, l.revision = state, revision
		}
	}
	l.savedRevision = l.revision
	if isCopy := hasReplica && l.revision == 0; isCopy || l.state.IsCatchingUp && l.state.RestoredAt.IsZero() {
		l.Update(func(s *State) { s.MarkRestored(now) })
	}
	return l, nil
}

// GetState returns the present state.
func (l *Lineage) GetState() State {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state
}

// GetRestoredAt returns [State.RestoredAt].
func (l *Lineage) GetRestoredAt() time.Time { return l.GetState().RestoredAt }

// Update changes the state in memory. It does no I/O.
func (l *Lineage) Update(change func(*State)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change(&l.state)
	l.revision++
}

// BeginRun is [Lineage.AddRun] and [Lineage.Save]. After an error the epoch is still valid.
func (l *Lineage) BeginRun() (fleet.Epoch, error) { return l.AddRun(), l.Save() }

// AddRun adds a random epoch, which the next [Lineage.Save] includes.
func (l *Lineage) AddRun() fleet.Epoch {
	epoch := fleet.GenerateEpoch()
	l.Update(func(s *State) {
		s.Epochs = append(slices.Clip(s.Epochs[max(len(s.Epochs)+1-maxEpochCount, 0):]), epoch)
	})
	return epoch
}

// BorrowEpoch replaces the result of a failed [Lineage.BeginRun] with an epoch that later runs recognize
// even if nothing is saved. It has too few random bits for file IDs.
func (l *Lineage) BorrowEpoch() fleet.Epoch {
	epochs := l.GetState().Epochs
	return epochs[max(len(epochs)-2, 0)] ^ (1 + fleet.GenerateEpoch()%(1<<suffixBits-1))
}

// Save makes any change durable in at least one replica. It writes nothing while a directory is
// missing: the replica on an unmounted disk may prove that the store was not restored.
func (l *Lineage) Save() error {
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	l.mutex.Lock()
	state, revision := l.state, l.revision
	l.mutex.Unlock()
	if revision == l.savedRevision {
		return nil
	}
	for _, directory := range l.directories {
		if _, err := l.fileSystem.Stat(directory); err != nil {
			return fmt.Errorf("save the lineage: %w", err)
		}
	}
	var lastErr error
	for _, directory := range l.directories {
		if err := fileFormat.WriteOriginal(l.fileSystem, filepath.Join(directory, fileName), encodeState(state, revision)); err != nil {
			lastErr = fmt.Errorf("save the lineage: %w", err)
		} else {
			l.savedRevision = revision
		}
	}
	if l.savedRevision == revision {
		return nil
	}
	return lastErr
}

func encodeState(s State, revision uint64) []byte {
	b := wire.AppendList(wire.AppendUvarint(nil, revision), s.Epochs, wire.AppendUvarint)
	b = wire.AppendBool(wire.AppendTime(b, s.RestoredAt), s.IsCatchingUp)
	b = wire.AppendSize(wire.AppendUvarint(wire.AppendUint64(b, s.Token), s.KnownGeneration), s.DismissedCount)
	if s.NeedsAnswers {
		b = wire.AppendBool(b, true)
	}
	return b
}

func decodeState(body []byte) (s State, revision uint64, err error) {
	d := wire.NewDecoder(body)
	revision = d.ReadUvarint()
	s = State{
		Epochs:     wire.ReadBoundedList(d, maxEpochCount, func(d *wire.Decoder) fleet.Epoch { return fleet.Epoch(d.ReadUvarint()) }),
		RestoredAt: d.ReadTime(), IsCatchingUp: d.ReadBool(),
		Token: d.ReadUint64(), KnownGeneration: d.ReadUvarint(), DismissedCount: d.ReadSize(),
	}
	s.NeedsAnswers = d.Len() > 0
	if s.NeedsAnswers && !d.ReadBool() {
		d.Failf("NeedsAnswers is 0, expected 1 or no field")
	}
	return s, revision, d.Finish()
}
