// Command index compares three stores for the relay's index: index ENGINE fill|open DIRECTORY COUNT.
//
// Fill commits batches of 128 entries, in an order that is shuffled within 10,000 files, until
// twice COUNT have passed; beyond COUNT, each batch also deletes 128 random entries. It exits without
// closing. Open reads every entry, as a relay does to publish its custody.
package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/bbolt"

	"courier/internal/recordlog"
	"courier/internal/vfs"
)

const batchCount, shuffleCount, valueBytes = 128, 10_000, 32

type key [16]byte

// A change with an empty value is a deletion.
type change struct {
	key   key
	value []byte
}

type engine struct {
	commitChanges func([]change)
	countEntries  func() int
}

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	checkError(err)
	return value
}

func openLog(directory string) engine {
	path, format, entries := directory+"/log", recordlog.Format{Name: "index"}, map[key][]byte{}
	if _, err := os.Stat(path); err != nil {
		checkError(recordlog.Create(vfs.OS, path, format))
	}
	applyRecord := func(_ int64, record []byte) error {
		if len(record) == len(key{}) {
			delete(entries, key(record))
		} else {
			entries[key(record)] = bytes.Clone(record)
		}
		return nil
	}
	log, _, err := recordlog.Open(vfs.OS, path, format, applyRecord)
	checkError(err)
	return engine{func(changes []change) {
		for _, c := range changes {
			record := append(c.key[:], c.value...)
			checkError(applyRecord(requireValue(log.Append(record)), record))
		}
		checkError(log.Sync())
		if log.Size() > int64(2*len(entries)*(len(key{})+valueBytes+recordlog.FrameBytes)) {
			checkError(log.Rewrite(func(appendRecord recordlog.AppendFunc) error {
				for _, record := range entries {
					requireValue(appendRecord(record))
				}
				return nil
			}))
		}
	}, func() int { return len(entries) }}
}

func openPebble(directory string) engine {
	db := requireValue(pebble.Open(directory, &pebble.Options{}))
	return engine{func(changes []change) {
		batch := db.NewBatch()
		for _, c := range changes {
			if c.value == nil {
				checkError(batch.Delete(c.key[:], nil))
			} else {
				checkError(batch.Set(c.key[:], c.value, nil))
			}
		}
		checkError(batch.Commit(pebble.Sync))
	}, func() (count int) {
		iterator := requireValue(db.NewIter(nil))
		for iterator.First(); iterator.Valid(); iterator.Next() {
			count += len(iterator.Value()) / valueBytes
		}
		return count
	}}
}

func openBolt(directory string) engine {
	db, name := requireValue(bbolt.Open(directory+"/bolt", 0o600, &bbolt.Options{FreelistType: bbolt.FreelistMapType})), []byte("index")
	return engine{func(changes []change) {
		transaction := requireValue(db.Begin(true))
		bucket := requireValue(transaction.CreateBucketIfNotExists(name))
		for _, c := range changes {
			if c.value == nil {
				checkError(bucket.Delete(c.key[:]))
			} else {
				checkError(bucket.Put(c.key[:], c.value))
			}
		}
		checkError(transaction.Commit())
	}, func() (count int) {
		cursor := requireValue(db.Begin(false)).Bucket(name).Cursor()
		for k, value := cursor.First(); k != nil; k, value = cursor.Next() {
			count += len(value) / valueBytes
		}
		return count
	}}
}

func fillEngine(e engine, entryCount int) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	order := random.Perm(shuffleCount)
	var live []key
	var changes []change
	for position := range 2 * entryCount {
		added := change{value: make([]byte, valueBytes)}
		binary.BigEndian.PutUint64(added.key[8:], uint64(position-position%shuffleCount+order[position%shuffleCount]))
		requireValue(source.Read(added.value[:valueBytes/2]))
		if changes = append(changes, added); len(live) < entryCount {
			live = append(live, added.key)
		} else {
			index := random.IntN(entryCount)
			changes, live[index] = append(changes, change{key: live[index]}), added.key
		}
		if (position+1)%batchCount == 0 {
			e.commitChanges(changes)
			changes = nil
		}
	}
}

func main() {
	name, phase, directory, entryCount := os.Args[1], os.Args[2], os.Args[3], requireValue(strconv.Atoi(os.Args[4]))
	startTime := time.Now()
	e := map[string]func(string) engine{"recordlog": openLog, "pebble": openPebble, "bbolt": openBolt}[name](directory)
	if phase == "fill" {
		fillEngine(e, entryCount)
	} else if count := e.countEntries(); count != entryCount {
		panic(fmt.Sprintf("%d entries, expected %d", count, entryCount))
	}
	var usage syscall.Rusage
	checkError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	fmt.Printf("%s %s wall=%.2f cpu=%.2f rss_mib=%d written_mb=%d\n", name, phase, time.Since(startTime).Seconds(),
		float64(usage.Utime.Nano()+usage.Stime.Nano())/1e9, usage.Maxrss>>10, usage.Oublock*512/1e6)
}
