package bundle

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

const testStation fleet.NodeID = 0x9f3a11c2

var testBundleID = manifest.FileID{Station: testStation, Epoch: 9, Sequence: manifest.FirstBundleSequence}

// generateMembers returns the compressed minute files of three channels of a logger.
func generateMembers(count int) []Member {
	random := rand.New(rand.NewPCG(1, 2))
	members := make([]Member, count)
	for index := range members {
		modTime := time.Unix(1_800_000_000+int64(index/3)*60, random.Int64N(1e9))
		members[index] = Member{
			ID:         manifest.FileID{Station: testStation, Epoch: 7, Sequence: uint32(index)},
			AcceptedAt: fleet.Time(modTime.Unix() + 30), PayloadBytes: 600 + random.Int64N(200),
			Secret: manifest.Secret{
				Path:    fmt.Sprintf("seismic/GV.GOV..HH%c/%s.mseed", "ZNE"[index%3], modTime.UTC().Format("2006/002/150405")),
				Version: uint64(modTime.UnixMilli()), ModTime: modTime, SHA256: sha256.Sum256([]byte{byte(index)}),
				Encoding: manifest.Encoding{ContentBytes: 1024, TableBytes: 3, Checksum: random.Uint32()},
			},
		}
	}
	return members
}

// encodePayload returns a bundle's payload and its manifest's fields. Each byte of a member is its index.
func encodePayload(members []Member) ([]byte, manifest.Header, *manifest.Secret) {
	b := &Bundle{members, AppendTable(nil, members)}
	payload := bytes.Clone(b.Table)
	for index, member := range members {
		payload = append(payload, bytes.Repeat([]byte{byte(index)}, int(member.PayloadBytes))...)
	}
	return payload, manifest.Header{ID: testBundleID, SizeBytes: b.CountPayloadBytes()}, new(b.NewSecret([manifest.KeyBytes]byte{}))
}

func TestReadLocatesEveryMember(t *testing.T) {
	members := generateMembers(6)
	members[1].PayloadBytes, members[1].Secret.Encoding = 0, manifest.Encoding{}
	members[2].Secret.Path, members[3].Secret.Path = "\xff\n/aa", "\xff\n/a"
	members[3].Secret.Version, members[3].AcceptedAt, members[3].Secret.ModTime = math.MaxUint64, math.MinInt64, time.Unix(-1<<40, 999_999_999)
	members[4].ID.Sequence, members[4].Secret.IsUnfinished = manifest.FirstPartSequence-1, true
	members[5].ID.Epoch, members[5].Secret.ResendOf = fleet.MaxEpoch, members[0].ID
	payload, header, secret := encodePayload(members)
	b, err := Read(bytes.NewReader(payload), header, secret)
	if err != nil || !reflect.DeepEqual(b.Members, members) {
		t.Fatalf("Read = %+v, %v, expected the members %+v", b, err, members)
	}
	var index byte
	for member, offset := range b.Offsets() {
		if count := bytes.Count(payload[offset:][:member.PayloadBytes], []byte{index}); int64(count) != member.PayloadBytes {
			t.Errorf("offset %d has %d bytes of member %d, expected %d", offset, count, index, member.PayloadBytes)
		}
		index++
	}
}

func TestTableKeepsItsEncoding(t *testing.T) {
	id := manifest.FileID{Station: 1, Epoch: 2, Sequence: 3}
	members := []Member{{ID: id, AcceptedAt: 4, PayloadBytes: 5, Secret: manifest.Secret{Path: "a1.x", Version: 6, ModTime: time.Unix(7, 8)}}}
	id.Sequence += 2
	members = append(members, Member{ID: id, AcceptedAt: 3, Secret: manifest.Secret{Path: "a22.x", Version: 6, ModTime: time.Unix(8, 0), Again: true}})
	hash := strings.Repeat("\x00", sha256.Size)
	expected := "\x02" + "\x00\x00\x00\x00\x01\x02\x03" + "\x00\x00\x04a1.x" + "\x05\x08\x0c\x0e\x08" + hash + "\x00" +
		"\x02" + "\x01\x02\x0222" + "\x00\x01\x00\x02\x00" + hash + "\x01"
	if table := AppendTable(nil, members); string(table) != expected {
		t.Errorf("AppendTable = %x, expected %x", table, expected)
	}
}

func TestInvalidMembersAreRefusedAtBothEnds(t *testing.T) {
	for name, change := range map[string]func([]Member) []Member{
		"no member":        func([]Member) []Member { return nil },
		"too many members": func([]Member) []Member { return generateMembers(MaxMemberCount + 1) },
		"repeated ID":      func(m []Member) []Member { m[1].ID = m[0].ID; return m[:2] },
		"two stations":     func(m []Member) []Member { m[1].ID.Station++; return m[:2] },
		"ID of a part":     func(m []Member) []Member { m[1].ID.Sequence = manifest.FirstPartSequence; return m[:2] },
		"nested bundle":    func(m []Member) []Member { m[0].Secret.MemberTableBytes = 1; return m },
		"long path":        func(m []Member) []Member { m[0].Secret.Path = strings.Repeat("p", manifest.MaxPathBytes+1); return m },
		"paths that expand beyond the limit": func(m []Member) []Member {
			for index := range m {
				m[index].Secret.Path = strings.Repeat("p", manifest.MaxPathBytes)
			}
			return m
		},
	} {
		t.Run(name, func(t *testing.T) {
			members := change(generateMembers(MaxTotalPathBytes/manifest.MaxPathBytes + 1))
			if _, err := New(members); !errors.Is(err, wire.ErrMalformed) {
				t.Errorf("New: error = %v, expected %v", err, wire.ErrMalformed)
			}
			payload, header, secret := encodePayload(members)
			if _, err := Read(bytes.NewReader(payload), header, secret); !errors.Is(err, wire.ErrMalformed) {
				t.Errorf("Read: error = %v, expected %v", err, wire.ErrMalformed)
			}
		})
	}
}

func TestReadComparesTheTableWithTheManifest(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(payload []byte, header *manifest.Header, secret *manifest.Secret)
		expected error
	}{
		"flipped bit":                {func(p []byte, _ *manifest.Header, _ *manifest.Secret) { p[20] ^= 1 }, ErrWrongHash},
		"members of another station": {func(_ []byte, h *manifest.Header, _ *manifest.Secret) { h.ID.Station++ }, wire.ErrMalformed},
		"ID of a version":            {func(_ []byte, h *manifest.Header, _ *manifest.Secret) { h.ID.Sequence = 0 }, wire.ErrMalformed},
		"longer payload":             {func(_ []byte, h *manifest.Header, _ *manifest.Secret) { h.SizeBytes++ }, wire.ErrMalformed},
		"table beyond the payload":   {func(_ []byte, _ *manifest.Header, s *manifest.Secret) { s.MemberTableBytes = 1 << 50 }, wire.ErrMalformed},
	} {
		t.Run(name, func(t *testing.T) {
			payload, header, secret := encodePayload(generateMembers(3))
			test.change(payload, &header, secret)
			if _, err := Read(bytes.NewReader(payload), header, secret); !errors.Is(err, test.expected) {
				t.Errorf("error = %v, expected %v", err, test.expected)
			}
		})
	}
}

func FuzzReadTable(f *testing.F) {
	f.Add(AppendTable(nil, generateMembers(4)))
	f.Fuzz(func(t *testing.T, table []byte) {
		members, err := decodeTable(table)
		if err != nil {
			return
		}
		if again, err := decodeTable(AppendTable(nil, members)); err != nil || !reflect.DeepEqual(again, members) {
			t.Errorf("%x decodes to %+v, and after another encoding to %+v, %v", table, members, again, err)
		}
	})
}

func BenchmarkTable(b *testing.B) {
	members := generateMembers(MaxMemberCount)
	for b.Loop() {
		built, err := New(members)
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(len(built.Table))/MaxMemberCount, "table-B/member")
	}
}
