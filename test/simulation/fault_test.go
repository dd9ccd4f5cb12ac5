package simulation

import (
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"courier/internal/fleet"
	"courier/internal/storage/vfs"
	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

const diskCapacityBytes = 1 << 40

// faultState is what the faults of one machine remember.
type faultState struct {
	backup      *vfs.Memory
	backupIndex int // the last event before the backup
	// hasDamagedBackup reports that the backup may have a flipped byte.
	hasDamagedBackup           bool
	hadIndexDamage             bool
	damagedPaths               []string
	fullUntil                  time.Time
	isFull                     bool
	mutationsUntilRecoveryKill int64
}

func (m *machine) getRole() string { return m.Role.String() }

func (m *machine) recordFault(fault rules.FaultEvent) {
	fault.Node, fault.Role = m.Name, m.getRole()
	m.trial.archive.observeDeliveries()
	m.trial.recordEvent(fault)
}

// scheduleCrash kills the node before one of its next writes, and sometimes again during its recovery.
func (m *machine) scheduleCrash() {
	m.ensureProcess().mutationsUntilKill.Store(1 + m.trial.random.Int64N(40))
	if m.trial.drawChance(4) {
		m.mutationsUntilRecoveryKill = 1 + m.trial.random.Int64N(20)
	}
}

func (m *machine) cancelCrash() {
	m.mutationsUntilRecoveryKill = 0
	if m.process != nil {
		m.process.mutationsUntilKill.Store(0)
	}
}

// sharedDisk keeps its size when a fault lowers its capacity, as if another program had filled it.
type sharedDisk struct {
	vfs.FS
	canPunchHoles bool
}

func (d sharedDisk) GetSpace(path string) (vfs.Space, error) {
	space, err := d.FS.GetSpace(path)
	space.TotalBytes = diskCapacityBytes
	return space, err
}

func (d sharedDisk) OpenFile(path string, flags int, mode fs.FileMode) (vfs.File, error) {
	file, err := d.FS.OpenFile(path, flags, mode)
	if err != nil || !d.canPunchHoles {
		return file, err
	}
	return sparseFile{file}, nil
}

// sparseFile loses the bytes of a hole, but another program takes their space at once.
type sparseFile struct{ vfs.File }

func (f sparseFile) PunchHole(offset, holeBytes int64) error {
	sizeBytes, err := f.Size()
	if err == nil && offset < sizeBytes {
		_, err = f.WriteAt(make([]byte, min(holeBytes, sizeBytes-offset)), offset)
	}
	return err
}

// fillDisk leaves no space, or too little for most files, for some seconds.
func (m *machine) fillDisk() {
	m.limitDisk(m.trial.random.IntN(2) * m.trial.random.IntN(m.trial.getMaxFileBytes()))
}

func (m *machine) limitDisk(freeBytes int) {
	t := m.trial
	space, err := m.disk.GetSpace("/")
	t.requireSuccess(err)
	m.recordFault(rules.FaultEvent{Kind: rules.FaultDiskFull})
	m.disk.SetCapacity(space.TotalBytes - space.FreeBytes + int64(freeBytes))
	m.isFull, m.fullUntil = true, time.Now().Add(t.drawDuration(30*time.Second))
	if end := m.fullUntil; m.memberKey != nil { // The trial may be waiting for a commit that needs this member.
		time.AfterFunc(time.Until(end), func() {
			if m.fullUntil.Equal(end) {
				m.disk.SetCapacity(diskCapacityBytes)
			}
		})
	}
}

func (m *machine) freeDisk() {
	m.trial.trace.addEvent("the disk of %s has space", m.Name)
	m.disk.SetCapacity(diskCapacityBytes)
	m.isFull = false
}

// listStoredFiles returns the files in the store and the staging directory that are not empty and match a pattern.
func (m *machine) listStoredFiles(patterns ...string) (paths []string) {
	for _, root := range []string{storeDirectory, stagingDirectory} {
		walkFiles(m.disk, root, func(path string, info fs.FileInfo) {
			for _, pattern := range patterns {
				if isMatch, _ := filepath.Match(pattern, info.Name()); isMatch && info.Size() > 0 {
					paths = append(paths, path)
				}
			}
		})
	}
	return paths
}

// corruptPayload flips one byte. A running base may be between a file's hash check and its rename, where
// a flip damages a verified file, so it is killed first.
func (m *machine) corruptPayload() {
	m.recordListing()
	if m.Role == fleet.RoleBase {
		m.killProcess()
	}
	if paths := m.listStoredFiles("*.pack", "*.spool", "*.parity", "*.part", "*.encoded"); len(paths) > 0 {
		path := workload.SelectOne(m.trial.random, paths)
		m.flipByte(path)
		m.recordFault(rules.FaultEvent{Kind: rules.FaultCorrupt, FlippedBytes: 1, FlippedPaths: []string{path}, ExceedsParity: slices.Contains(m.damagedPaths, path)})
		m.damagedPaths = append(m.damagedPaths, path)
	}
}

// damageIndex deletes each of the store's indexes, or flips a byte in it. It follows a clean stop, because
// damage to a commit that a crash has interrupted is a limit of P4.
func (m *machine) damageIndex() {
	m.cancelCrash()
	m.recordListing()
	m.stopProcess()
	m.trial.requireSuccess(m.disk.SyncFileSystem("/"))
	m.recordFault(rules.FaultEvent{Kind: rules.FaultIndexDamage})
	m.hadIndexDamage = true
	for _, path := range m.listStoredFiles("index.log") {
		if m.trial.drawChance(3) {
			if m.trial.requireSuccess(m.disk.Remove(path)); m.memberKey != nil {
				m.trial.group.isDeleted[path] = true
			}
		} else {
			m.flipByte(path)
		}
	}
	m.recordListing()
}

// skewClock makes the wall clock wrong by up to 10 years.
func (m *machine) skewClock() {
	const maxSeconds = 10 * 365 * 24 * 3600
	random := m.trial.random
	offset := time.Duration(workload.DrawLogUniform(random, maxSeconds)*workload.SelectOne(random, []int{-1, 1})) * time.Second
	m.recordFault(rules.FaultEvent{Kind: rules.FaultClockSkew, ClockStep: offset - time.Duration(m.clockOffset.Swap(int64(offset)))})
}

// failHook lets deliveries queue for the hook, as while the remote of an uplink is down.
func (t *trial) failHook() {
	t.base.recordFault(rules.FaultEvent{Kind: rules.FaultHookFailure})
	t.hookFailsUntil.Store(new(time.Now().Add(t.drawDuration(time.Minute))))
}

// injectBlackout lets up to five weeks pass without a contact, with all nodes either running or off.
func (t *trial) injectBlackout() {
	t.openContacts.Wait()
	t.recordEvent(rules.FaultEvent{Role: rules.RoleLink, Kind: rules.FaultBlackout})
	duration := t.drawDuration(35 * day)
	if t.drawChance(2) {
		t.skipTime(duration)
		return
	}
	t.stopMachines()
	time.Sleep(duration)
}

func (m *machine) listStateDirectories() []string {
	if m.Role == fleet.RoleBase {
		return []string{nodeDirectory, stagingDirectory, deliveryLogDirectory}
	}
	return []string{nodeDirectory}
}

// takeBackup follows docs/runbook.md.
func (m *machine) takeBackup() {
	t := m.trial
	m.stopProcess()
	t.archive.observeDeliveries()
	t.trace.addEvent("backup of %s", m.Name)
	m.backup, m.backupIndex, m.hasDamagedBackup = vfs.NewMemory(), t.history.GetLastIndex(), len(m.damagedPaths) > 0
	for _, directory := range m.listStateDirectories() {
		t.copyTree(m.disk, m.backup, directory)
	}
	m.ensureProcess()
}

func (m *machine) loseRandomState() {
	kinds := []rules.FaultKind{rules.FaultWipe, rules.FaultRollback, rules.FaultRestore}
	if m.Role == fleet.RoleBase { // whose delivery log repairs the other two
		kinds = append(kinds, rules.FaultRestore, rules.FaultRestore, rules.FaultRestore)
	}
	if m.backup == nil {
		kinds = kinds[:1]
	}
	m.loseState(workload.SelectOne(m.trial.random, kinds))
}

// loseState empties the store, or replaces it or the whole node directory by the backup.
func (m *machine) loseState(kind rules.FaultKind) {
	t := m.trial
	m.recordListing()
	m.killProcess()
	m.freeDisk()
	t.requireSuccess(m.disk.SyncFileSystem("/")) // A file that the killed base has renamed appears before the fault.
	if kind == rules.FaultWipe {
		m.recordFault(rules.FaultEvent{Kind: kind})
		t.removeTree(m.disk, storeDirectory)
		m.initializeStore(false)
		if m.hasDamagedBackup { // A wipe ends what earlier damage excuses.
			m.backup = nil
		}
	} else {
		m.recordFault(rules.FaultEvent{Kind: kind, SnapshotIndex: m.backupIndex})
		directories := []string{storeDirectory}
		if kind == rules.FaultRestore {
			directories = m.listStateDirectories()
		}
		for _, directory := range directories {
			t.removeTree(m.disk, directory)
			t.copyTree(m.backup, m.disk, directory)
		}
	}
	t.requireSuccess(m.disk.SyncFileSystem("/"))
	m.recordListing()
	if m.Role == fleet.RoleStation {
		m.recordWait(rules.WaitEvent{IsIsolated: true})
	}
}

// abandonStation destroys the first station for good.
func (t *trial) abandonStation() {
	station := t.stations[0]
	station.recordListing()
	station.killProcess()
	station.recordFault(rules.FaultEvent{Kind: rules.FaultAbandon})
	t.stations = t.stations[1:]
}

// endFaults repairs every machine, except that a station may be destroyed for good.
func (t *trial) endFaults() {
	t.hookFailsUntil.Store(nil)
	if t.hasFeature(featureStationDeath) && t.drawChance(2) {
		t.abandonStation()
	}
	for _, m := range t.listMachines() {
		m.freeDisk()
		m.finishGrowingFiles()
		m.cancelCrash()
	}
	if t.group != nil {
		t.group.endFaults()
	}
	t.openContacts.Wait()
}
