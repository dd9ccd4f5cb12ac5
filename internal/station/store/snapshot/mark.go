package snapshot

import (
	"bytes"
	"errors"

	"courier/internal/storage/vfs"
)

// databaseHeaderBytes covers the change counter, which shows a commit where timestamps are coarse or cached.
const databaseHeaderBytes = 100

// ErrCommitted reports writes to the main file that no sidecar can redo or undo.
var ErrCommitted = errors.New("an SQLite writer committed during each read of it; journal_mode=WAL and a connection that stays open avoid that")

// A Mark is the state of a database before its main file is read. Two equal reads of a page do not show that it had that
// content in between, because one commit can revert another.
type Mark struct {
	source Source
	main   mainState
	// sidecarHeaders has the header of each sidecar that SQLite would apply, by suffix.
	sidecarHeaders map[string][]byte
}

type mainState struct {
	stamp  vfs.Stamp
	header string
}

// NewMark returns the present state of source.
func NewMark(source Source) (_ *Mark, err error) {
	m := &Mark{source: source, sidecarHeaders: map[string][]byte{}}
	for _, suffix := range []string{logSuffix, journalSuffix} {
		if header, err := source.readSidecarHeader(suffix); err != nil {
			return nil, err
		} else if header != nil {
			m.sidecarHeaders[suffix] = header
		}
	}
	m.main, err = source.readMainState()
	return m, err
}

// Check returns nil if the reads of the main file since [NewMark] form one committed state together with any [Capture]
// between them and this call. That holds if the main file is unchanged, or if one log or journal has covered every write to it.
// Otherwise it returns [ErrCommitted].
func (m *Mark) Check() error {
	if main, err := m.source.readMainState(); err != nil || main == m.main {
		return err
	}
	for suffix, markedHeader := range m.sidecarHeaders {
		if header, err := m.source.readSidecarHeader(suffix); err != nil || bytes.Equal(header, markedHeader) {
			return err
		}
	}
	return ErrCommitted
}

func (s Source) readMainState() (mainState, error) {
	header, headerErr := readStart(s.File, databaseHeaderBytes)
	info, statErr := s.File.Stat()
	if err := errors.Join(headerErr, statErr); err != nil {
		return mainState{}, err
	}
	return mainState{vfs.GetStamp(info), string(header)}, nil
}

// readSidecarHeader returns nil if SQLite would not apply the sidecar.
func (s Source) readSidecarHeader(suffix string) ([]byte, error) {
	opened, _, err := openSidecar(s.FS, s.Path+suffix)
	if opened == nil {
		return nil, err
	}
	opened.closeFile()
	return opened.header, nil
}
