package catalogue

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

const stationID, baseID = 1, 2

var baseKey, _ = hpke.DHKEM(ecdh.X25519()).DeriveKeyPair(make([]byte, 32))

// generateEntries returns files of 20 cameras with timestamped names and log-normal sizes.
func generateEntries(count int) []Entry {
	random := rand.New(rand.NewPCG(1, 1))
	entries := make([]Entry, count)
	now := fleet.Time(1_800_000_000)
	for i := range entries {
		now += fleet.Time(random.IntN(18))
		modTime, sizeBytes := now-60-fleet.Time(random.IntN(10)), int64(1e7*math.Exp(1.7*random.NormFloat64()))
		entries[i] = Entry{
			State:     fleet.FileAccepted,
			ID:        manifest.FileID{Station: stationID, Epoch: fleet.MaxEpoch, Sequence: uint32(i)},
			Path:      fmt.Sprintf("images/camera%02d/%s.jpg", random.IntN(20), modTime.UTC().Format("2006/01/02/20060102T150405")),
			SizeBytes: sizeBytes, ModTime: modTime, AcceptedAt: now,
			K: manifest.ChooseK(sizeBytes, manifest.DefaultMinPieceBytes),
		}
	}
	return entries
}

func publishEntries(t testing.TB, ledger *custody.Ledger, entries []Entry) {
	record, err := SealRange(entries, baseKey.PublicKey())
	if err != nil {
		t.Fatal(err)
	}
	ledger.Publish(record)
}

// copyRecords merges the encoded records of one ledger into another, and returns their size.
func copyRecords(t testing.TB, destination, origin *custody.Ledger) (sizeBytes int) {
	for record := range origin.Records() {
		decoded, err := custody.DecodeRecord(record.Encode())
		if err != nil {
			t.Fatal(err)
		}
		destination.Merge(decoded)
		sizeBytes += record.SizeBytes()
	}
	return sizeBytes
}

func TestCatalogueReachesTheBaseAndEndsWithTheAck(t *testing.T) {
	station, base := custody.NewLedger(stationID, 1, nil), custody.NewLedger(baseID, 1, nil)
	expected := generateEntries(2 * RangeSize)
	var ids []manifest.FileID
	for i, entry := range expected {
		publishEntries(t, station, expected[i/RangeSize*RangeSize:i+1])
		ids = append(ids, entry.ID)
	}
	if sizeBytes := copyRecords(t, base, station); sizeBytes > 25*len(ids) {
		t.Errorf("%d files take %d bytes, expected at most 25 each", len(ids), sizeBytes)
	}

	expected[5].State = fleet.FileSourceLost
	for _, path := range []string{"a", "b\xff"} {
		expected = append(expected, Entry{ID: manifest.FileID{Station: stationID}, Path: path, State: fleet.FileRefused, AcceptedAt: 2e9})
	}
	exceptions, err := sealExceptions(stationID, slices.Concat([]Entry{{ID: ids[5], State: fleet.FileSourceLost}}, expected[len(ids):]), baseKey.PublicKey())
	if err != nil {
		t.Fatal(err)
	}
	station.Publish(exceptions)
	copyRecords(t, base, station)
	reader := Reader{BaseKey: baseKey, Logger: slog.Default()}
	if actual := reader.ListEntries(base.ListCatalogueRecords(), history.Filter{}); !slices.Equal(actual, expected) {
		t.Errorf("ListEntries() = %v, expected %v", actual, expected)
	}

	base.Acknowledge(custody.NewIDSet(ids[1:]...))
	if !IsPublished(base, ids[0]) || IsPublished(base, ids[RangeSize]) {
		t.Error("expected the ack to remove exactly the range without a pending file")
	}
}

func TestEmptiedStationInheritsItsCatalogue(t *testing.T) {
	entries := generateEntries(1)
	for _, newEpoch := range []fleet.Epoch{4, 6} {
		before, base := custody.NewLedger(stationID, 5, nil), custody.NewLedger(baseID, 1, nil)
		publishEntries(t, before, entries)
		copyRecords(t, base, before)
		emptied := custody.NewLedger(stationID, newEpoch, nil)
		urgent, other := base.ListMissing(emptied.Summarize())
		for _, record := range append(urgent, other...) {
			emptied.Merge(record)
		}
		if !IsPublished(emptied, entries[0].ID) {
			t.Errorf("epoch %d after epoch 5: the catalogue was not returned to the station", newEpoch)
		}
	}
}

func FuzzDecodeEntries(f *testing.F) {
	f.Add(encodeEntries(generateEntries(3)))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		entries, _ := decodeEntries(stationID, plaintext)
		if again, err := decodeEntries(stationID, encodeEntries(entries)); err != nil || !slices.Equal(again, entries) {
			t.Errorf("round trip = %v, %v, expected %v", again, err, entries)
		}
	})
}

// BenchmarkRangeSize reports the bytes per file that a node receives if it gets the newest records
// after every filesPerContact files.
func BenchmarkRangeSize(b *testing.B) {
	entries := generateEntries(10_240)
	for _, filesPerContact := range []int{10, 100, len(entries)} {
		for _, rangeSize := range []int{1, 16, 64, 256} {
			b.Run(fmt.Sprintf("files_per_contact=%d/range=%d", filesPerContact, rangeSize), func(b *testing.B) {
				sizeBytes := 0
				for b.Loop() {
					for count := 1; count <= len(entries); count++ {
						if count%rangeSize == 0 || count%filesPerContact == 0 {
							station := custody.NewLedger(stationID, fleet.MaxEpoch, nil)
							publishEntries(b, station, entries[(count-1)/rangeSize*rangeSize:count])
							sizeBytes += copyRecords(b, custody.NewLedger(baseID, 1, nil), station)
						}
					}
				}
				b.ReportMetric(float64(sizeBytes)/float64(b.N*len(entries)), "bytes/file")
			})
		}
	}
}

func TestUnavailableEntryDoesNotHideTheOldestFile(t *testing.T) {
	station, entries := custody.NewLedger(stationID, 1, nil), generateEntries(1)
	publishEntries(t, station, entries)
	expected := []Entry{{ID: entries[0].ID, State: StateUnavailable}, entries[0]}
	exceptions, err := sealExceptions(stationID, expected[:1], baseKey.PublicKey())
	if err != nil {
		t.Fatal(err)
	}
	station.Publish(exceptions)
	reader := Reader{BaseKey: baseKey, Logger: slog.Default()}
	if actual := reader.ListEntries(station.ListCatalogueRecords(), history.Filter{}); !slices.Equal(actual, expected) {
		t.Errorf("ListEntries() = %v, expected %v", actual, expected)
	}
}

// sealExceptions returns the record of a station of release 0.4.0, which has no coverage.
func sealExceptions(station fleet.NodeID, entries []Entry, baseKey hpke.PublicKey) (*custody.Exceptions, error) {
	sealed, err := sealEntries(station, entries, baseKey)
	return &custody.Exceptions{Station: station, Sealed: sealed}, err
}
