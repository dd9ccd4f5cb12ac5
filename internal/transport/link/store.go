package link

import (
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"time"

	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

// See docs/formats/state-files.md.
const (
	accountFormat statefile.Format = "courier link account 1"
	clockFormat   statefile.Format = "courier link clock 1"
	clockName                      = "clock"
	spareName                      = "spare"

	minSpareBytes, maxSpareBytes = 4 << 10, 64 << 10

	// SaveInterval separates the calls of [Set.Save]. It is the most that a power cut delays the refill of a budget.
	SaveInterval = time.Hour
)

func (s *Set) readClock() clockReading {
	return clockReading{s.clockAtStart.ID, s.clockAtStart.Runtime + s.uptime.Uptime()}
}

func (s *Set) writeFile(name string, format statefile.Format, value any) error {
	body, err := json.Marshal(value)
	if err == nil {
		err = vfs.MkdirAllSynced(s.fs, s.directory, 0o700)
	}
	if err == nil {
		err = s.writeWithSpare(func() error { return format.Write(s.fs, filepath.Join(s.directory, name), body) })
	}
	return err
}

// writeWithSpare calls write, which replaces a file. If the disk is full, it lends it the space of the spare file, and
// takes that of the replaced one in return. Otherwise each restart on a full disk would forget a handshake.
func (s *Set) writeWithSpare(write func() error) error {
	s.spareMutex.Lock()
	defer s.spareMutex.Unlock()
	path, err := filepath.Join(s.directory, spareName), write()
	if vfs.IsNoSpace(err) && s.fs.Remove(path) == nil {
		s.hasSpare, err = false, write()
	}
	if !s.hasSpare {
		// The first files of a link replace none, so a smaller spare must do then.
		content := make([]byte, maxSpareBytes)
		_, _ = cryptorand.Read(content) // It never fails. A file system may compress zeros.
		for sizeBytes := maxSpareBytes; sizeBytes >= minSpareBytes && !s.hasSpare; sizeBytes /= 2 {
			info, statErr := s.fs.Stat(path)
			s.hasSpare = statErr == nil && info.Size() >= int64(sizeBytes) || vfs.WriteFileAtomic(s.fs, path, content[:sizeBytes], 0o600) == nil
		}
	}
	return err
}

func (s *Set) readFile(name string, format statefile.Format, value any) error {
	body, err := format.Read(s.fs, filepath.Join(s.directory, name))
	if err != nil {
		return err
	}
	return json.Unmarshal(body, value)
}

// load reads the clock and the accounts. It skips what is damaged, for which the peer's account stands in.
func (s *Set) load() error {
	var saved clockReading
	if s.readFile(clockName, clockFormat, &saved) != nil {
		saved = clockReading{ID: rand.Uint64() | 1}
	}
	entries, err := s.fs.ReadDir(s.directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for _, entry := range entries {
		name := entry.Name()
		if name == clockName || name == spareName || strings.HasSuffix(name, vfs.TemporarySuffix) {
			continue
		}
		a := &account{set: s, name: name}
		if readErr := s.readFile(name, accountFormat, &a.state); readErr != nil {
			err = errors.Join(err, fmt.Errorf("read link account %s: %w", name, readErr))
			continue
		}
		saved.Runtime = max(saved.Runtime, a.state.SavedAt)
		s.accounts[name] = a
		for _, address := range a.state.DialedAddresses {
			s.accountByAddress[address] = a
		}
	}
	for _, a := range s.accounts {
		if a.unsavedBytes, a.state.LeaseBytes = a.state.LeaseBytes, 0; a.unsavedBytes > 0 {
			a.state.addBytes(saved.Runtime+a.state.Credit, a.unsavedBytes, 0)
		}
	}
	s.clockAtStart = clockReading{saved.ID, saved.Runtime - s.uptime.Uptime()}
	return err
}

// Save makes the accounts and the runtime durable. [Set.ListStatuses] reports a failure. A node without links writes nothing.
func (s *Set) Save() {
	accounts := s.listAccounts()
	for _, a := range accounts {
		a.saveIfChanged()
	}
	if len(accounts) > 0 {
		s.saveClock()
	}
}

func (s *Set) saveClock() {
	s.clockMutex.Lock()
	defer s.clockMutex.Unlock()
	s.isClockSaved = s.writeFile(clockName, clockFormat, s.readClock()) == nil // Without it, budgets only refill later.
}

// ensureClockSaved keeps the ID of the clock, which the peer is about to learn.
func (s *Set) ensureClockSaved() {
	s.clockMutex.Lock()
	isSaved := s.isClockSaved
	s.clockMutex.Unlock()
	if !isSaved {
		s.saveClock()
	}
}
