package custody

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// sendGossip passes at most limit records through their wire formats, and returns their number.
func sendGossip(t *testing.T, from, to *Ledger, limit int) int {
	t.Helper()
	summary, err := DecodeSummary(to.self.id, AppendSummary(nil, to.Summarize()))
	if err != nil {
		t.Fatal(err)
	}
	records := slices.Concat(from.ListMissing(summary))
	records = records[:min(len(records), limit)]
	for _, record := range records {
		decoded, err := DecodeRecord(record.Encode())
		if err != nil {
			t.Fatal(err)
		}
		to.Merge(decoded)
	}
	return len(records)
}

const noLimit = 1 << 20

func listEncoded(l *Ledger) []string {
	var encoded []string
	for record := range l.Records() {
		encoded = append(encoded, string(record.Encode()))
	}
	slices.Sort(encoded)
	return encoded
}

func holdPiece(l *Ledger, id manifest.FileID, index uint8) {
	chunk, offset := LocateFile(id)
	l.PublishHoldings(chunk, []Holding{{Offset: offset, Indexes: piece.NewIndexSet(index)}})
}

func changeLedger(random *rand.Rand, l *Ledger) {
	id := manifest.FileID{Station: fleet.NodeID(100 + random.IntN(2)), Sequence: random.Uint32N(8)*ChunkSize + random.Uint32N(2)}
	switch random.IntN(8) {
	case 0:
		l.Acknowledge(NewIDSet(id))
	case 1:
		l.Expire(NewIDSet(id))
	case 2:
		l.Publish(&Profile{Role: fleet.RoleRelay, Time: fleet.Time(random.IntN(1000))})
	default:
		holdPiece(l, id, uint8(random.IntN(256)))
	}
}

func TestMergeIsCommutativeAndIdempotent(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 1))
		var records []*Record
		for run := range 6 { // three authors that each lose their state once
			author := NewLedger(fleet.NodeID(1+run%3), fleet.Epoch(random.Uint32()), nil)
			author.Watch(func(_, added *Record) {
				if added != nil {
					records = append(records, added, added)
				}
			})
			for range 20 {
				changeLedger(random, author)
			}
		}
		var results [2][]string
		for i := range results {
			l := NewLedger(9, 0, nil)
			for _, position := range random.Perm(len(records)) {
				l.Merge(records[position])
			}
			if slices.ContainsFunc(records, l.Merge) {
				t.Fatalf("seed %d: a repeated merge changed the ledger", seed)
			}
			results[i] = listEncoded(l)
		}
		if !slices.Equal(results[0], results[1]) {
			t.Fatalf("seed %d: two merge orders give %d and %d different records", seed, len(results[0]), len(results[1]))
		}
	}
}

func TestGossipConvergesAcrossCutsAndLostStores(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 2))
		ledgers := make([]*Ledger, 5)
		for step := range 400 {
			i := step % len(ledgers)
			if ledgers[i] == nil || random.IntN(40) == 0 {
				ledgers[i] = NewLedger(fleet.NodeID(1+i), fleet.Epoch(random.Uint32()), nil)
				ledgers[i].Publish(&Profile{Role: fleet.RoleRelay})
			}
			changeLedger(random, ledgers[i])
			if peer := ledgers[random.IntN(len(ledgers))]; peer != nil && peer != ledgers[i] {
				sendGossip(t, ledgers[i], peer, random.IntN(30))
			}
		}
		for round := range 4 {
			for _, from := range ledgers {
				for _, to := range ledgers {
					if count := sendGossip(t, from, to, noLimit); count > 0 && round == 3 {
						t.Fatalf("seed %d: converged ledgers still exchange %d records", seed, count)
					}
				}
			}
		}
		for _, l := range ledgers {
			if !slices.Equal(listEncoded(l), listEncoded(ledgers[0])) {
				t.Fatalf("seed %d: ledger %s differs from the first", seed, l.self.id)
			}
		}
	}
}

// mergeSubset merges a random half of the records of from, as a relay that withholds the others would.
func mergeSubset(random *rand.Rand, from, to *Ledger) {
	for record := range from.Records() {
		if random.IntN(2) == 0 {
			to.Merge(record)
		}
	}
}

func TestHonestPeerSuppliesWithheldHints(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 3))
		author, honest, deceived, neighbor := NewLedger(1, 1, nil), NewLedger(2, 1, nil), NewLedger(3, 1, nil), NewLedger(4, 1, nil)
		neighborSummary := neighbor.Summarize() // of a contact that stays open
		updateNeighbor := func() {
			for _, record := range slices.Concat(deceived.ListMissing(neighborSummary)) {
				neighbor.Merge(record)
			}
		}
		for range 3 {
			for range 20 {
				changeLedger(random, author)
			}
			mergeSubset(random, author, deceived)
			updateNeighbor()
		}
		sendGossip(t, author, honest, noLimit)
		for range 2 { // The first contact may only bring the ack that removes the newest hint.
			sendGossip(t, honest, deceived, noLimit)
		}
		updateNeighbor()
		for _, l := range []*Ledger{deceived, neighbor} {
			if actual, expected := listEncoded(l), listEncoded(author); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: the %d records of ledger %s differ from the author's %d", seed, len(actual), l.self.id, len(expected))
			}
		}
	}
}

func TestWipedRelayWithdrawsItsCustodyInEitherEpochOrder(t *testing.T) {
	id := manifest.FileID{Station: 1}
	for _, newEpoch := range []fleet.Epoch{4, 6} {
		station, relay := NewLedger(1, 0, nil), NewLedger(2, 5, nil)
		holdPiece(relay, id, 0)
		if sendGossip(t, relay, station, noLimit); len(station.ListHolders(Chunk(id))) != 1 {
			t.Fatal("the station did not learn of the custody")
		}
		relay = NewLedger(2, newEpoch, nil)
		relay.Publish(&Profile{Role: fleet.RoleRelay})
		sendGossip(t, station, relay, noLimit)
		if sendGossip(t, relay, station, noLimit); len(station.ListHolders(Chunk(id))) != 0 {
			t.Errorf("epoch %d after epoch 5: the station still counts the wiped relay", newEpoch)
		}
	}
}

func TestBaseSendsHoldingsOnlyOnceARelayHasAStation(t *testing.T) {
	id := manifest.FileID{Station: 1}
	base, holder, relay := NewLedger(2, 1, nil), NewLedger(3, 1, nil), NewLedger(4, 1, nil)
	base.Publish(&Profile{Role: fleet.RoleBase})
	holder.Publish(&Profile{Role: fleet.RoleRelay})
	holdPiece(holder, id, 0)
	sendGossip(t, holder, base, noLimit)
	for _, stations := range [][]fleet.NodeID{nil, {id.Station}} {
		relay.Publish(&Profile{Role: fleet.RoleRelay, Stations: stations})
		sendGossip(t, base, relay, noLimit)
		if count := len(relay.ListHolders(Chunk(id))); count != len(stations) || relay.GetProfile(holder.self.id) == nil {
			t.Errorf("a relay with the stations %v knows %d holders, expected %d and the profile", stations, count, len(stations))
		}
	}
	if count := len(listEncoded(base)); count != 3 {
		t.Errorf("the base archives %d records, expected both profiles and the holdings", count)
	}
}

func TestAckRemovesHoldingsWithoutATombstone(t *testing.T) {
	l, id := NewLedger(1, 0, nil), manifest.FileID{Station: 3}
	holdPiece(l, id, 0)
	l.Acknowledge(NewIDSet(id))
	if count := len(listEncoded(l)); count != 1 {
		t.Errorf("the ledger has %d records, expected only the ack", count)
	}
}

func TestOnlyTheRightRoleMaySettleAFile(t *testing.T) {
	const station = 3
	files := NewIDSet(manifest.FileID{Station: station})
	for name, test := range map[string]struct {
		body     Body
		author   fleet.NodeID
		role     fleet.Role
		expected bool
	}{
		"ack by the base":           {&Ack{files}, 1, fleet.RoleBase, true},
		"ack by a relay":            {&Ack{files}, 2, fleet.RoleRelay, false},
		"ack by the station":        {&Ack{files}, station, fleet.RoleStation, false},
		"expiry by the station":     {&Expiry{files}, station, fleet.RoleStation, true},
		"expiry by the fleet key":   {&Expiry{files}, fleet.Authority, fleet.RoleAuthority, true},
		"expiry by another station": {&Expiry{files}, 4, fleet.RoleStation, false},
		"expiry by a relay":         {&Expiry{files}, 2, fleet.RoleRelay, false},
		"revocation by a relay":     {&Revocation{Node: station}, 2, fleet.RoleRelay, false},
		"relay posing as the base":  {&Profile{Role: fleet.RoleBase}, 2, fleet.RoleRelay, false},
	} {
		if actual := test.body.IsAuthorized(test.author, test.role); actual != test.expected {
			t.Errorf("%s: IsAuthorized = %t, expected %t", name, actual, test.expected)
		}
	}
}

func generateLedger() *Ledger {
	l, random := NewLedger(1, 5, nil), rand.New(rand.NewPCG(7, 8))
	l.Merge(NewFact(fleet.Authority, &Certificate{1, []byte("DER")}, nil))
	l.Merge(NewFact(fleet.Authority, &Revocation{2, []byte("key")}, nil))
	for range 30 {
		changeLedger(random, l)
	}
	return l
}

func FuzzDecodeRecord(f *testing.F) {
	seeds, files := generateLedger(), NewIDSet(manifest.FileID{Station: 1})
	seeds.MarkRelay(2, RelayAway, 100, 200)
	seeds.Merge(NewFact(fleet.Authority, &Push{manifest.Header{K: 1, BlockBytes: 16}, []PushRecipient{{2, []byte("key")}}}, nil))
	seeds.Merge(NewFact(fleet.Authority, &PushSettlement{files}, nil))
	seeds.DeclareRun(5)
	seeds.PublishTakeover(7)
	seeds.PublishClearance(TakeoverID{Token: 7}, NewEpochSet(1, 5))
	seeds.PublishArchival(Archival{HasHook: true, Archived: files})
	seeds.Merge(NewFact(1, &versionList{rest: []byte("list")}, nil))
	seeds.PublishRecorded(Recorded{TakeoverID{Token: 7}, files, files})
	seeds.Publish(&ResendQueries{Station: 1, Queries: []ResendQuery{{SealedToBase: []byte("sealed")}}})
	for _, hint := range []Hint{
		&Profile{Stations: []fleet.NodeID{1}, Visits: []Visit{{Peer: 2, IsCut: true}}},
		&Catalogue{manifest.FileID{Station: 1}, files, []byte("sealed")},
		&Exceptions{1, []byte("sealed")},
		&StagedFiles{Station: 1, Files: files},
		&PushReport{files, files, PushOutcome{1, 2, 3, 4, "failure"}},
		&PushResults{[]PushResult{{State: PushFailed, Failure: "failure"}}, 5},
		&Readback{KindSettings, []byte("sealed")},
		&Readback{KindLog, []byte("sealed")},
		&PushReplay{[]*Push{{manifest.Header{K: 1, BlockBytes: 16}, []PushRecipient{{2, []byte("key")}}}}, 6},
		&Request{Station: 1, Expedite: files, Resend: files},
		&StandingPatterns{Recipient: 1, SourceDigest: []byte("digest")},
		&PatternMatches{1, files},
		&Stranded{SizeBytes: 9, ExceedsBase: true},
		&Trips{[]Trip{{Next: 7}}}, &Plan{Nodes: []fleet.NodeID{1, 2}, Contacts: []PlannedContact{{Ends: [2]uint16{1, 0}}}}, &StayAccount{}, &BacklogOrder{}, &Uplink{},
		&RestoredRuns{9, []fleet.Epoch{3, 1}},
		&PieceQuery{7, NewIDSet(manifest.FileID{Station: 1, Epoch: 2, Sequence: 3})},
		&PieceReport{1, 7, []fleet.NodeID{4}, PieceTable{{Station: 1, Epoch: 2, Sequence: 3}: {4, piece.NewIndexRange(1, 3)}}, nil},
		&PieceReport{1, 8, []fleet.NodeID{4}, PieceTable{}, []WaitingDelta{{manifest.FileID{Station: 1, Epoch: 2, Sequence: 3}, manifest.FileID{}, true}}},
		&BasisAllowance{SizeBytes: 9},
		&BasisList{Station: 7, Contents: NewEpochSet(7, 1)},
		&Claims{Time: 7, Files: []Claim{{SizeBytes: 9}}, Split: Split{State: SplitActive, Assignments: []Assignment{{Relay: 2}}}},
		&Health{SoftwareVersion: "1.0", WarningCodes: []string{"a", "b"}, Backlog: &Backlog{}},
	} {
		seeds.Publish(hint)
	}
	kinds := map[Kind]bool{}
	for record := range seeds.Records() {
		f.Add(record.Encode())
		if record.Body.Kind() == KindHoldings {
			f.Add(record.appendPacked(nil))
		}
		kinds[record.Body.Kind()] = true
	}
	if len(kinds) != len(bodyReaders) {
		f.Fatalf("the seeds have the kinds %v, expected all %d", kinds, len(bodyReaders))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		record, err := DecodeRecord(encoded)
		if err != nil {
			return
		}
		again, err := DecodeRecord(newRecord(record.Author, record.Version, record.Body, nil).Encode())
		if err != nil || !bytes.Equal(again.Body.appendTo(nil), record.Body.appendTo(nil)) {
			t.Fatalf("%+v does not survive encoding: %v", record.Body, err)
		}
		l := generateLedger()
		if stored := l.compactHoldings(record); !bytes.Equal(stored.Encode(), record.Encode()) {
			t.Errorf("a ledger changes the signed bytes of %+v", record.Body)
		}
		if l.Merge(record); l.Merge(record) {
			t.Errorf("merging %+v is not idempotent", record.Body)
		}
	})
}

func FuzzDecodeSummary(f *testing.F) {
	l := generateLedger()
	f.Add(AppendSummary(nil, l.Summarize()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if summary, err := DecodeSummary(2, encoded); err == nil {
			l.ListMissing(summary)
			if repeated := slices.Concat(l.ListMissing(summary)); len(repeated) > 0 {
				t.Errorf("%d records are sent twice", len(repeated))
			}
		}
	})
}
