package station_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

func TestRefusalIsReportedOnlyWhileItsSourceExists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		station := roletest.NewFleet(t).StartNode("station", fleet.RoleStation, 100_000)
		content := make([]byte, 200_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It cannot fail.
		if err := vfs.WriteFileAtomic(station.Disk, "/survey", content, 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := station.AcceptFile(t.Context(), api.Source{SourcePath: "/survey", Path: "survey"}, api.SendOptions{Priority: "normal"}, func(int64) {})
		if !errors.Is(err, api.ErrQuotaExceeded) {
			t.Fatalf("AcceptFile() = %v, expected %v", err, api.ErrQuotaExceeded)
		}
		station.Restart()
		for _, paths := range [][2]string{{"/survey", "/unmounted"}, {"/unmounted", "/survey"}} {
			if err := station.Disk.Rename(paths[0], paths[1]); err != nil {
				t.Fatal(err)
			}
			time.Sleep(3 * time.Second)
			if warning := station.FindWarning("files_refused"); (warning != "") != (paths[1] == "/survey") {
				t.Errorf("warning = %q after /survey is at %s", warning, paths[1])
			}
		}
	})
}

func TestRepeatedSendRenewsItsRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := roletest.NewFleet(t)
		station := nodes.StartNode("station", fleet.RoleStation, 100_000)
		content := make([]byte, 200_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It cannot fail.
		if err := vfs.WriteFileAtomic(station.Disk, "/survey", content, 0o600); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			_, err := station.AcceptFile(t.Context(), api.Source{SourcePath: "/survey", Path: "survey"}, api.SendOptions{Priority: "normal"}, func(int64) {})
			if !errors.Is(err, api.ErrQuotaExceeded) {
				t.Fatalf("AcceptFile() = %v, expected %v", err, api.ErrQuotaExceeded)
			}
			nodes.Clock.Advance(20 * 24 * time.Hour)
			station.Restart()
		}
		if station.FindWarning("files_refused") == "" {
			t.Error("no warning files_refused 20 days after the last refusal")
		}
	})
}
