package test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"

	"courier/internal/cli/clitest"
)

func TestNodeOfAnotherFleetIsRefused(t *testing.T) {
	t.Parallel()
	station, relay, _ := startChain(t)
	station.Send(clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "file"), 1000))
	// The foreign relay has the name, and therefore the ID, of an enrolled one.
	foreign := clitest.NewFleet(t).AddNode(relay.Name, "relay").Start()

	requireExit(t, foreign.Run("connect", station.Address), 1, "fleet")
	requireExit(t, station.Run("connect", foreign.Address), 1, "fleet")

	if status := foreign.GetStatus(); status.PieceCount != 0 || status.Totals.ReceivedControlBytes != 0 {
		t.Errorf("status of the foreign relay = %+v, expected no piece and no traffic", status)
	}
	if relay.Visit(station); relay.GetStatus().PieceCount == 0 {
		t.Error("the enrolled relay received no piece")
	}
}

func TestRelayDiskRevealsNoPathOrContent(t *testing.T) {
	t.Parallel()
	station, relay, _ := startChain(t)
	source := clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "embargoed", "eruption-forecast"), 4_800_000)
	content, err := os.ReadFile(source)
	requireSuccess(t, err)
	for offset := 0; offset < len(content); offset += 10_000 { // too rare to compress, which would hide it
		copy(content[offset:], "CONFIDENTIAL")
	}
	digest := sha256.Sum256(content)
	requireSuccess(t, os.WriteFile(source, content, 0o600))
	station.Send(filepath.Dir(source))
	relay.Visit(station)
	visible := []byte(relay.MustRun("files", "--json") + relay.MustRun("status", "--json") + relay.ReadLog())
	relay.Stop()

	for path := range clitest.SummarizeTree(t, relay.Directory) {
		stored, err := os.ReadFile(filepath.Join(relay.Directory, path))
		requireSuccess(t, err)
		visible = append(append(visible, path...), stored...)
	}
	if len(visible) < len(content) {
		t.Fatalf("the relay stores %d bytes, expected at least the file's %d", len(visible), len(content))
	}
	for _, secret := range []string{"CONFIDENTIAL", "embargoed", "eruption", string(digest[:]), hex.EncodeToString(digest[:])} {
		if bytes.Contains(visible, []byte(secret)) {
			t.Errorf("the relay reveals %q", secret)
		}
	}
}
