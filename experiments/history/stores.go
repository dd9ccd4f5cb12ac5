package main

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/bbolt"
	_ "modernc.org/sqlite"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// A store is one replica of a history. The libraries index only IDs and paths, which favours them: the
// log also indexes content and digests, and keeps totals.
type store interface {
	commitEntries([]history.Entry) error
	getLatest(history.PathKey) (*history.Entry, error)
	countMatches(name string) (int, error)
	// maintain runs the background work that a daemon would.
	maintain() error
	Close() error
}

var openers = map[string]func(directory string) (store, error){"log": openLog, "pebble": openPebble, "bbolt": openBolt, "sqlite": openSQLite}

func encodeID(id manifest.FileID) []byte {
	return wire.AppendUint32(wire.AppendUint64(wire.AppendUint32([]byte{'e'}, id.Station), uint64(id.Epoch)), id.Sequence)
}

func encodePath(key history.PathKey) []byte {
	return append(wire.AppendUint32([]byte{'p'}, key.Station), key.Path...)
}

func decodeEntry(record []byte) (*history.Entry, error) {
	entry, err := history.DecodeEntry(record)
	return &entry, err
}

type logStore struct{ *history.History }

// hasReportedLoss is set when the log announces that it lost entries.
var hasReportedLoss bool

func openLog(directory string) (store, error) {
	h, err := history.Open(history.Options{FS: vfs.OS, Paths: []string{directory + "/log"}, Logger: slog.New(slog.DiscardHandler),
		ReportLoss: func() error { hasReportedLoss = true; return nil }})
	return logStore{h}, err
}

func (s logStore) commitEntries(entries []history.Entry) error {
	for _, entry := range entries {
		if err := s.Append(entry); err != nil {
			return err
		}
	}
	return s.Sync()
}

func (s logStore) getLatest(key history.PathKey) (*history.Entry, error) { return s.GetLatest(key) }
func (s logStore) maintain() error                                       { return s.Maintain() }

func (s logStore) countMatches(name string) (count int, err error) {
	pattern, err := history.ParsePattern(name)
	if err == nil {
		err = s.Scan(context.Background(), history.Filter{Pattern: pattern}, func(*history.Entry) error { count++; return nil })
	}
	return count, err
}

type pebbleStore struct{ *pebble.DB }

func openPebble(directory string) (store, error) {
	db, err := pebble.Open(directory, &pebble.Options{FormatMajorVersion: pebble.FormatNewest})
	return pebbleStore{db}, err
}

func (s pebbleStore) commitEntries(entries []history.Entry) (err error) {
	batch := s.NewBatch()
	for _, entry := range entries {
		id := encodeID(entry.ID)
		err = errors.Join(err, batch.Set(id, history.AppendEntry(nil, entry), nil), batch.Set(encodePath(entry.PathKey()), id, nil))
	}
	return errors.Join(err, batch.Commit(pebble.Sync))
}

func (s pebbleStore) getLatest(key history.PathKey) (*history.Entry, error) {
	id, idCloser, err := s.Get(encodePath(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer idCloser.Close()
	record, closer, err := s.Get(id)
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return decodeEntry(record)
}

func (pebbleStore) maintain() error { return nil }

func (s pebbleStore) countMatches(name string) (count int, err error) {
	iterator, err := s.NewIter(&pebble.IterOptions{UpperBound: []byte{'f'}})
	if err != nil {
		return 0, err
	}
	for needle, isValid := []byte(name), iterator.First(); isValid; isValid = iterator.Next() {
		if bytes.Contains(iterator.Value(), needle) {
			count++
		}
	}
	return count, iterator.Close()
}

type boltStore struct{ *bbolt.DB }

var entryBucket, pathBucket = []byte("entries"), []byte("paths")

func openBolt(directory string) (store, error) {
	db, err := bbolt.Open(directory+"/bolt", 0o600, &bbolt.Options{FreelistType: bbolt.FreelistMapType, Timeout: time.Second})
	return boltStore{db}, err
}

func (s boltStore) commitEntries(entries []history.Entry) error {
	return s.Update(func(tx *bbolt.Tx) error {
		byID, idErr := tx.CreateBucketIfNotExists(entryBucket)
		byPath, err := tx.CreateBucketIfNotExists(pathBucket)
		if err = errors.Join(idErr, err); err != nil {
			return err
		}
		byID.FillPercent = 1
		for _, entry := range entries {
			id := encodeID(entry.ID)
			err = errors.Join(err, byID.Put(id, history.AppendEntry(nil, entry)), byPath.Put(encodePath(entry.PathKey()), id))
		}
		return err
	})
}

func (s boltStore) getLatest(key history.PathKey) (entry *history.Entry, err error) {
	err = s.View(func(tx *bbolt.Tx) (err error) {
		if id := tx.Bucket(pathBucket).Get(encodePath(key)); id != nil {
			entry, err = decodeEntry(tx.Bucket(entryBucket).Get(id))
		}
		return err
	})
	return entry, err
}

func (boltStore) maintain() error { return nil }

func (s boltStore) countMatches(name string) (count int, err error) {
	needle := []byte(name)
	err = s.View(func(tx *bbolt.Tx) error {
		return tx.Bucket(entryBucket).ForEach(func(_, record []byte) error {
			if bytes.Contains(record, needle) {
				count++
			}
			return nil
		})
	})
	return count, err
}

type sqliteStore struct{ *sql.DB }

func openSQLite(directory string) (store, error) {
	db, err := sql.Open("sqlite", "file:"+directory+"/sqlite?_pragma=locking_mode(exclusive)&_pragma=journal_mode(wal)&_pragma=synchronous(full)")
	if err != nil {
		return nil, err
	}
	db.SetMaxOpenConns(1)
	_, err = db.Exec(`create table if not exists entries(id blob primary key, record blob) without rowid;
		create table if not exists paths(path blob primary key, id blob) without rowid`)
	return sqliteStore{db}, err
}

func (s sqliteStore) commitEntries(entries []history.Entry) error {
	tx, err := s.Begin()
	if err != nil {
		return err
	}
	defer tx.Rollback()
	addEntry, entryErr := tx.Prepare("replace into entries values(?, ?)")
	addPath, err := tx.Prepare("replace into paths values(?, ?)")
	for i := 0; i < len(entries) && err == nil && entryErr == nil; i++ {
		id := encodeID(entries[i].ID)
		if _, entryErr = addEntry.Exec(id, history.AppendEntry(nil, entries[i])); entryErr == nil {
			_, err = addPath.Exec(encodePath(entries[i].PathKey()), id)
		}
	}
	if err = errors.Join(entryErr, err); err != nil {
		return err
	}
	return tx.Commit()
}

func (s sqliteStore) getLatest(key history.PathKey) (*history.Entry, error) {
	var record []byte
	err := s.QueryRow("select record from paths left join entries using(id) where path = ?", encodePath(key)).Scan(&record)
	if errors.Is(err, sql.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return decodeEntry(record)
}

func (sqliteStore) maintain() error { return nil }

func (s sqliteStore) countMatches(name string) (count int, err error) {
	err = s.QueryRow("select count(*) from entries where instr(record, ?)", []byte(name)).Scan(&count)
	return count, err
}
