package manifest

import (
	"bytes"
	"crypto/sha256"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"courier/internal/format/wire"
)

// extendedSecret has every optional field, at its largest.
var extendedSecret = Secret{
	Path:         strings.Repeat("p", MaxPathBytes/2),
	Version:      math.MaxUint64,
	ModTime:      time.Unix(1<<40, 999_999_999),
	Checkpoints:  strings.Repeat("c", (DefaultK-1)*sha256.Size),
	ResendOf:     FileID{Station: math.MaxUint32, Epoch: 1<<40 - 1, Sequence: math.MaxUint32},
	Replaces:     FileID{Station: math.MaxUint32, Epoch: 1<<40 - 1, Sequence: math.MaxUint32},
	Again:        true,
	Encoding:     Encoding{ContentBytes: 1 << 56, TableBytes: math.MaxInt32, Checksum: 7, RecodedChunkCount: 1 << 36, HasLightModel: true},
	IsUnfinished: true,
	HasSuccessor: true,
	IsExport:     true,
	Delta:        &Delta{Kind: DeltaVersion, IsChained: true, Basis: FileID{Sequence: math.MaxUint32}, KnownBytes: 1 << 56, PartBytes: 1 << 56, Patches: encodeLongestPatches()},

	Correction:       Correction{CorrectedDigest: math.MaxUint64, PredatesStore: true},
	MemberTableBytes: 1 << 56,
	DataSet:          strings.Repeat("s", MaxPathBytes/2), // It shares the room of the path.
}

func encodeLongestPatches() string {
	var patches []Extent
	for index := range int64(MaxPatchCount) {
		patches = append(patches, Extent{(2*index + 1) << 49, (2*index + 2) << 49})
	}
	return EncodePatches(patches)
}

func TestEveryOptionalFieldFitsInAManifest(t *testing.T) {
	if flags, expected := extendedSecret.getFlags(), uint64(1)<<len(secretExtensions)-1; flags != expected {
		t.Fatalf("extendedSecret has the flags %#x, expected %#x", flags, expected)
	}
	baseKey := generateBaseKey(t)
	withLongestPath := extendedSecret
	withLongestPath.Path, withLongestPath.DataSet = strings.Repeat("p", MaxPathBytes), ""
	for _, expected := range []Secret{extendedSecret, withLongestPath} {
		m, err := Seal(testHeader, expected, baseKey.PublicKey(), stationKey)
		if err != nil {
			t.Fatal(err)
		}
		if secret, err := m.Open(baseKey); err != nil || !reflect.DeepEqual(secret, expected) {
			t.Errorf("Open = %+v, %v, expected %+v", secret, err, expected)
		}
	}
}

func TestSecretOfTheFirstReleaseKeepsItsEncoding(t *testing.T) {
	zeros := strings.Repeat("\x00", 32)
	for lastByte, again := range map[string]bool{"\x00": false, "\x01": true} {
		secret := Secret{Path: "a", Version: 3, ModTime: time.Unix(2, 5), Again: again}
		expected := "\x01a\x03\x04\x05" + zeros + "\x00" + zeros + lastByte
		if encoded := AppendSecret(nil, secret); string(encoded) != expected {
			t.Errorf("AppendSecret(%+v) = %x, expected %x", secret, encoded, expected)
		}
	}
}

func TestUnknownOptionalFieldAsksForAnUpgrade(t *testing.T) {
	encoded := AppendSecret(nil, testSecret)
	d := wire.NewDecoder(wire.AppendUvarint(encoded[:len(encoded)-1], uint64(1)<<len(secretExtensions)))
	ReadSecret(d)
	if err := d.Finish(); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("error = %v, expected a request to upgrade", err)
	}
}

func FuzzReadSecret(f *testing.F) {
	f.Add(AppendSecret(nil, testSecret))
	f.Add(AppendSecret(nil, extendedSecret))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		d := wire.NewDecoder(encoded)
		if again := AppendSecret(nil, ReadSecret(d)); d.Finish() == nil && !bytes.Equal(again, encoded) {
			t.Errorf("%x encodes back to %x", encoded, again)
		}
	})
}
