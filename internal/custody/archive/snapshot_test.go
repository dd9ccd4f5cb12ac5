package archive

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

func TestSnapshotKeepsTheCatalogueOfExpiredFiles(t *testing.T) {
	id := manifest.FileID{Station: 1, Epoch: 1}
	station, base := custody.NewLedger(1, 1, nil), custody.NewLedger(2, 1, nil)
	base.Publish(&custody.Profile{Role: fleet.RoleBase})
	station.Publish(&custody.Catalogue{First: id, Files: custody.NewIDSet(id)})
	mergeMissing(station, base)
	station.Expire(custody.NewIDSet(id))
	mergeMissing(station, base)
	restarted := custody.NewLedger(2, 2, nil)
	for _, record := range new(Archive).CollectChanges(base).records {
		restarted.Merge(record)
	}
	if count := len(restarted.ListExpiredCatalogues()); count != 1 {
		t.Errorf("the snapshot restores %d catalogue records of expired files, expected 1", count)
	}
}
