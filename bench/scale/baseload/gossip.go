package main

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"

	"courier/internal/custody"
	"courier/internal/custody/archive"
	"courier/internal/custody/catalogue"
	"courier/internal/daemon"
	"courier/internal/evaluation/emulator/link"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/identity"
	"courier/internal/storage/vfs"
)

// The size of one of the absent regions, each of which has one station. The resulting gossip is at
// least as large as that of the base in an emulation of tenfold-shared.
const (
	regionRelayCount  = 60
	pendingFileCount  = 40 * custody.ChunkSize
	heldChunkCount    = 20 // by each relay
	heldFilesPerChunk = 64
	absentEpoch       = 1
)

// preloadingNetwork is [link.Loopback], except that the base starts with the gossip of a tenfold fleet.
type preloadingNetwork struct {
	link.Loopback
	outputDirectory string
}

// AttachNode implements [link.Network].
func (n preloadingNetwork) AttachNode(name, listenAddress string, command *exec.Cmd) error {
	if name == baseName {
		if err := preloadGossip(n.outputDirectory); err != nil {
			return fmt.Errorf("preload the gossip of the base: %w", err)
		}
	}
	return n.Loopback.AttachNode(name, listenAddress, command)
}

// absentFleet enrolls nodes that never run, and gives their signed records to the base.
type absentFleet struct {
	authority  *identity.Fleet
	directory  string
	baseLedger *custody.Ledger
}

// preloadGossip writes the gossip archive of the enrolled base in outputDirectory.
func preloadGossip(outputDirectory string) (err error) {
	authority, err := identity.OpenFleet(filepath.Join(outputDirectory, "fleet"))
	if err != nil {
		return err
	}
	baseDirectory := filepath.Join(outputDirectory, "nodes", baseName)
	base, err := identity.Load(baseDirectory)
	if err != nil {
		return err
	}
	ledger := custody.NewLedger(base.ID, absentEpoch, base)
	archiveDirectory := filepath.Join(baseDirectory, daemon.StoreDirectoryName, "gossip")
	archive, err := archive.Open(vfs.OS, archiveDirectory, ledger, identity.NewKeyring(base))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, archive.Close()) }()
	absent := absentFleet{authority, filepath.Join(outputDirectory, "absent"), ledger}
	for index := range stationCount {
		if err := absent.addRegion(fmt.Sprint("absent-", index)); err != nil {
			return err
		}
	}
	return archive.Save(archive.CollectChanges(ledger))
}

func (f absentFleet) addRegion(stationName string) error {
	station, err := f.enrollNode(stationName, fleet.RoleStation)
	if err != nil {
		return err
	}
	stationHints, err := buildCatalogue(station)
	if err != nil {
		return err
	}
	f.publishHints(station, stationHints)
	relayHints := buildRelayHints(station.ID)
	for index := range regionRelayCount {
		relay, err := f.enrollNode(fmt.Sprint(stationName, "-relay-", index), fleet.RoleRelay)
		if err != nil {
			return err
		}
		f.publishHints(relay, relayHints)
	}
	return nil
}

func (f absentFleet) enrollNode(name string, role fleet.Role) (*identity.Identity, error) {
	return f.authority.Enroll(filepath.Join(f.directory, name), identity.Enrollment{Name: name, Role: role})
}

func (f absentFleet) publishHints(author *identity.Identity, hints []custody.Hint) {
	ledger := custody.NewLedger(author.ID, absentEpoch, author)
	ledger.Merge(archive.NewCertificateRecord(&author.Certificate))
	for _, hint := range hints {
		ledger.Publish(hint)
	}
	for record := range ledger.Records() {
		f.baseLedger.Merge(record)
	}
}

func buildCatalogue(station *identity.Identity) ([]custody.Hint, error) {
	entries := make([]catalogue.Entry, pendingFileCount)
	for index := range entries {
		entries[index] = catalogue.Entry{
			State: fleet.FileAccepted,
			ID:    manifest.FileID{Station: station.ID, Epoch: absentEpoch, Sequence: uint32(index)},
			Path:  fmt.Sprintf("seismic/%05d.bin", index), SizeBytes: meanFileBytes + int64(index), K: 16,
		}
	}
	var hints []custody.Hint
	for group := range slices.Chunk(entries, catalogue.RangeSize) {
		sealed, err := catalogue.SealRange(group, station.BasePublicKey)
		if err != nil {
			return nil, err
		}
		hints = append(hints, sealed)
	}
	return hints, nil
}

// buildRelayHints returns a profile with a full contact history, and heldChunkCount holdings.
func buildRelayHints(station fleet.NodeID) []custody.Hint {
	visit := custody.Visit{Peer: station, PeerRole: fleet.RoleStation, DurationSeconds: 600, LinkBytes: 2e10}
	hints := []custody.Hint{&custody.Profile{
		Role: fleet.RoleRelay, Stations: []fleet.NodeID{station}, Visits: slices.Repeat([]custody.Visit{visit}, custody.MaxVisitCount),
	}}
	files := make([]custody.Holding, heldFilesPerChunk)
	for offset := range files {
		files[offset] = custody.Holding{Offset: uint8(offset), Indexes: piece.NewIndexRange(0, 16), Outline: custody.Outline{K: 16}}
	}
	for index := range uint32(heldChunkCount) {
		chunk := custody.Chunk{Station: station, Epoch: absentEpoch, Sequence: index * custody.ChunkSize}
		hints = append(hints, custody.NewHoldings(chunk, files))
	}
	return hints
}
