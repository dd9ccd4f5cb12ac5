package custody

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

const (
	recordFormatVersion = 1
	// MaxRecordBytes limits the encoded size of a record.
	MaxRecordBytes = 4 << 20
)

// Kind is the type of a record's body. Facts are sent in the order of their kinds, so that a
// certificate or a revocation precedes the records that it affects.
type Kind uint8

// The kinds. Their values are part of the wire and disk formats.
const (
	KindCertificate    Kind = 1
	KindRevocation     Kind = 2
	KindAck            Kind = 3
	KindExpiry         Kind = 4
	KindMark           Kind = 5
	KindRunOrder       Kind = 6
	KindPushSettlement Kind = 7
	KindPush           Kind = 8
	KindTakeover       Kind = 9
	KindClearance      Kind = 10
	KindVersionList    Kind = 11
	KindArchival       Kind = 12
	KindRecorded       Kind = 13

	KindProfile          Kind = 16
	KindHoldings         Kind = 17
	KindCatalogue        Kind = 18
	KindExceptions       Kind = 19
	KindRequest          Kind = 20
	KindHealth           Kind = 21
	KindClaims           Kind = 22
	KindPushReport       Kind = 23
	KindStranded         Kind = 24
	KindResendQueries    Kind = 28
	KindStandingPatterns Kind = 30
	KindPatternMatches   Kind = 31
	KindBasisAllowance   Kind = 32
	KindBasisList        Kind = 33
	KindStagedFiles      Kind = 34
	KindRestoredRuns     Kind = 35
	KindPushResults      Kind = 40
	KindPushReplay       Kind = 41
	KindSettings         Kind = 42
	KindLog              Kind = 43
	KindPieceQuery       Kind = 50
	KindPieceReport      Kind = 51
	KindTrips            Kind = 60
	KindPlan             Kind = 61
	KindStayAccount      Kind = 62
	KindBacklogOrder     Kind = 63
	KindUplink           Kind = 64
)

var bodyReaders = map[Kind]func(*wire.Decoder) Body{
	KindCertificate:    readCertificate,
	KindRevocation:     readRevocation,
	KindAck:            readAck,
	KindExpiry:         readExpiry,
	KindMark:           readMark,
	KindRunOrder:       readRunOrder,
	KindPushSettlement: readPushSettlement,
	KindPush:           readPush,
	KindTakeover:       readTakeover,
	KindClearance:      readClearance,
	KindVersionList:    readVersionList,
	KindArchival:       readArchival,
	KindRecorded:       readRecorded,

	KindProfile:          readProfile,
	KindHoldings:         readHoldings,
	KindCatalogue:        readCatalogue,
	KindExceptions:       readExceptions,
	KindRequest:          readRequest,
	KindHealth:           readHealth,
	KindClaims:           readClaims,
	KindPushReport:       readPushReport,
	KindStranded:         readStranded,
	KindStagedFiles:      readStagedFiles,
	KindResendQueries:    readResendQueries,
	KindStandingPatterns: readStandingPatterns,
	KindPatternMatches:   readPatternMatches,
	KindBasisAllowance:   readBasisAllowance,
	KindBasisList:        readBasisList,
	KindRestoredRuns:     readRestoredRuns,
	KindPushResults:      readPushResults,
	KindPushReplay:       readPushReplay,
	KindSettings:         newReadbackReader(KindSettings),
	KindLog:              newReadbackReader(KindLog),
	KindPieceQuery:       readPieceQuery,
	KindPieceReport:      readPieceReport,
	KindTrips:            readTrips,
	KindPlan:             readPlan,
	KindStayAccount:      readStayAccount,
	KindBacklogOrder:     readBacklogOrder,
	KindUplink:           readUplink,
}

// Body is the immutable content of a record: a [Fact] or a [Hint].
type Body interface {
	Kind() Kind
	// IsAuthorized reports whether an author with this role may state the body.
	IsAuthorized(author fleet.NodeID, role fleet.Role) bool
	appendTo(b []byte) []byte
}

// Fact is a permanent statement. It has no version, so an author that lost its state cannot
// withdraw it.
type Fact interface {
	Body
	// implies reports whether the fact makes another of the same author redundant.
	implies(other Body) bool
}

// Hint is a statement about the present, which its author's next version replaces.
type Hint interface {
	Body
	// Subject distinguishes the hints of one author and kind. Only nodes that serve its station
	// receive the hint. The zero subject concerns no particular station.
	Subject() Chunk
	// isObsolete reports whether this and every earlier version concern only settled files.
	isObsolete(settled IDSet) bool
}

// Incarnation is one run of an author's daemon. A newer incarnation withdraws every hint of the
// older ones.
type Incarnation struct {
	Generation uint64
	Epoch      fleet.Epoch
}

func (i Incarnation) compare(other Incarnation) int {
	return cmp.Or(cmp.Compare(i.Generation, other.Generation), cmp.Compare(i.Epoch, other.Epoch))
}

func appendIncarnation(b []byte, i Incarnation) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(b, i.Generation), i.Epoch)
}

func readIncarnation(d *wire.Decoder) Incarnation {
	return Incarnation{d.ReadBounded(math.MaxInt64), readEpoch(d)}
}

func readEpoch(d *wire.Decoder) fleet.Epoch {
	return fleet.Epoch(d.ReadBounded(uint64(fleet.MaxEpoch)))
}

// Version orders the hints of one author. It is zero in a fact.
type Version struct {
	Incarnation
	Counter uint64
}

// Record is a signed body. It is immutable, so ledgers may share it.
type Record struct {
	Author  fleet.NodeID
	Version Version
	Body    Body

	// encoded ends with the signature. In the holdings of a ledger it has nothing else.
	encoded   []byte
	sizeBytes int32
	// packedBytes is 0 unless [Record.Pack] differs from [Record.Encode].
	packedBytes int32
	// factID and subject are set in a fact.
	factID  factID
	subject fleet.NodeID
	kind    Kind
}

// factID is a hash of a fact without its signature.
type factID uint64

// NewFact returns a record of fact. With a nil signer, the signature is zero.
func NewFact(author fleet.NodeID, fact Fact, signer manifest.Signer) *Record {
	return newRecord(author, Version{}, fact, signer)
}

func newRecord(author fleet.NodeID, version Version, body Body, signer manifest.Signer) *Record {
	record := &Record{Author: author, Version: version, Body: body}
	record.encoded = append(record.appendUnsigned(nil), make([]byte, manifest.SignatureBytes)...)
	record.sizeBytes = int32(len(record.encoded))
	if signer != nil {
		message, signature := record.SplitSignature()
		copy(signature, signer.Sign(message))
	}
	record.setKeys()
	return record
}

// DecodeRecord parses a result of [Record.Encode] or [Record.Pack], and may retain it. It does not check the signature.
func DecodeRecord(encoded []byte) (*Record, error) {
	d := wire.NewDecoder(encoded)
	formatVersion, kind := d.ReadUint8(), Kind(d.ReadUint8())
	readBody := bodyReaders[kind]
	isPacked := formatVersion == packedFormatVersion && kind == KindHoldings
	if isPacked {
		readBody = readPackedHoldings
	}
	if formatVersion != recordFormatVersion && !isPacked || readBody == nil || len(encoded) > MaxRecordBytes {
		return nil, fmt.Errorf("decode record: %w: version %d, kind %d, %d bytes",
			wire.ErrMalformed, formatVersion, kind, len(encoded))
	}
	record := &Record{
		Author:  fleet.NodeID(d.ReadUint32()),
		Version: Version{readIncarnation(d), d.ReadUvarint()},
		Body:    readBody(d),
		encoded: encoded, sizeBytes: int32(len(encoded)),
	}
	if signature := d.ReadFixed(manifest.SignatureBytes); isPacked {
		record.encoded = append(record.appendUnsigned(make([]byte, 0, 8*len(encoded))), signature...)
		if record.sizeBytes = int32(len(record.encoded)); !isPackingValid(len(encoded), record.SizeBytes()) {
			d.Failf("%d packed bytes expand to %d", len(encoded), record.sizeBytes)
		}
	}
	if record.IsFact() != (record.Version == Version{}) {
		d.Failf("version %v does not fit the kind", record.Version)
	}
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("decode record of kind %d: %w", kind, err)
	}
	record.setKeys()
	return record, nil
}

func (r *Record) appendHeader(b []byte, formatVersion byte) []byte {
	b = wire.AppendUint32(append(b, formatVersion, byte(r.Body.Kind())), r.Author)
	return wire.AppendUvarint(appendIncarnation(b, r.Version.Incarnation), r.Version.Counter)
}

func (r *Record) appendUnsigned(b []byte) []byte {
	return r.Body.appendTo(r.appendHeader(b, recordFormatVersion))
}

// Encode returns the form that is stored and sent, which the caller must not modify.
func (r *Record) Encode() []byte {
	if r.isCompact() {
		return append(r.appendUnsigned(make([]byte, 0, r.sizeBytes)), r.encoded...)
	}
	return r.encoded
}

// SizeBytes returns the length of [Record.Encode].
func (r *Record) SizeBytes() int { return int(r.sizeBytes) }

func (r *Record) isCompact() bool { return len(r.encoded) < r.SizeBytes() }

// compact returns a copy of r that keeps only the signature of its encoding. body equals r.Body.
func (r *Record) compact(body Body) *Record {
	compacted := *r
	compacted.Body, compacted.encoded = body, bytes.Clone(r.encoded[len(r.encoded)-manifest.SignatureBytes:])
	if packedBytes := len(compacted.appendPacked(nil)); isPackingValid(packedBytes, r.SizeBytes()) {
		compacted.packedBytes = int32(packedBytes)
	}
	return &compacted
}

// IsFact reports whether the body is a [Fact].
func (r *Record) IsFact() bool {
	_, isFact := r.Body.(Fact)
	return isFact
}

// SplitSignature returns the message that the author signs, and the signature.
func (r *Record) SplitSignature() (message, signature []byte) {
	encoded := r.Encode()
	offset := len(encoded) - manifest.SignatureBytes
	return append([]byte("courier record\x00"), encoded[:offset]...), encoded[offset:]
}

func (r *Record) setKeys() {
	if r.kind = r.Body.Kind(); r.IsFact() {
		digest := sha256.Sum256(r.encoded[:len(r.encoded)-manifest.SignatureBytes])
		r.factID, r.subject = factID(binary.BigEndian.Uint64(digest[:])), findFactSubject(r.Author, r.Body)
	}
}
