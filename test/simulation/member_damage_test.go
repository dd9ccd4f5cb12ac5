package simulation

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"courier/internal/station/spool"
	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

// damageVersionTable deletes the station's database or its log, or flips bytes in them. It reports whether there was one.
func (m *machine) damageVersionTable() bool {
	m.cancelCrash()
	m.recordListing()
	m.stopProcess()
	paths := m.listStoredFiles("versions.db", "versions.db-wal")
	if len(paths) > 0 {
		m.recordFault(rules.FaultEvent{Kind: rules.FaultIndexDamage})
		if path := workload.SelectOne(m.trial.random, paths); m.trial.drawChance(3) {
			m.trial.requireSuccess(m.disk.Remove(path))
		} else {
			for range 8 {
				m.flipByte(path)
			}
		}
	}
	m.recordListing()
	return len(paths) > 0
}

// eraseMembers overwrites the first half of a spool file, which its parity cannot repair. It reports whether there was one.
// It follows a clean stop, because the table is then the only record of the names, and a power loss can undo its last second.
func (m *machine) eraseMembers() bool {
	m.cancelCrash()
	m.recordListing()
	m.stopProcess()
	defer m.recordListing()
	paths := m.listStoredFiles("*.spool")
	if len(paths) == 0 {
		return false
	}
	file, err := m.disk.OpenFile(workload.SelectOne(m.trial.random, paths), os.O_RDWR, 0)
	m.trial.requireSuccess(err)
	sizeBytes, sizeErr := file.Size()
	m.recordFault(rules.FaultEvent{Kind: rules.FaultCorrupt, ExceedsParity: true})
	_, err = file.WriteAt(slices.Repeat([]byte{0xa5}, int(max(sizeBytes/2, 2*spool.PageBytes))), 0)
	m.trial.requireSuccess(sizeErr, err, file.Sync(), file.Close())
	return true
}

// The ordinary random steps already expire and expedite single members.
func TestScenarioRandomHistoriesWithDamagedTablesAndMembers(test *testing.T) {
	const historyCount, stepCount = 6, 50
	features := []feature{featureBundles, featureRequest, featureCrash, featureLinkFault, featureLargeFiles}
	var tableCount, memberCount int
	for index := range uint64(historyCount) {
		test.Run(fmt.Sprint(index), func(test *testing.T) {
			runScenario(test, features, func(t *trial) {
				t.random = rand.New(rand.NewPCG(t.seed, index))
				station := t.stations[0]
				choices := slices.Repeat([]func(){station.sendRandomFiles, station.makeRequest, func() {
					if index%2 == 0 && station.damageVersionTable() {
						tableCount++
					} else if index%2 == 1 && station.eraseMembers() {
						memberCount++
					}
				}}, 10)
				for _, s := range t.listSteps() {
					if s.feature == "" || t.hasFeature(s.feature) {
						choices = append(choices, slices.Repeat([]func(){s.run}, s.weight)...)
					}
				}
				for range stepCount {
					workload.SelectOne(t.random, choices)()
					t.passTime(t.drawDuration(time.Second))
				}
			})
		})
	}
	if tableCount == 0 || memberCount == 0 {
		test.Errorf("%d tables and %d spool files were damaged, expected some of each", tableCount, memberCount)
	}
}
