package simulation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"courier/internal/api"
	"courier/internal/base"
	"courier/internal/cli/recovery"
	"courier/internal/daemon"
	"courier/internal/storage/vfs"
	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

const backupDirectory = "/backup"

// takeLiveBackup does what "courier backup" does. The base keeps writing between its operations.
func (t *trial) takeLiveBackup() {
	m := t.base
	m.ensureProcess()
	t.archive.observeDeliveries()
	t.trace.addEvent("backup of the running base")
	m.backup, m.backupIndex = vfs.NewMemory(), t.history.GetLastIndex()
	defer m.useReservedSpace()()
	slowDisk := vfs.Inject(m.disk, func(vfs.Op, string) error {
		addLatency(2 * time.Millisecond)
		return nil
	})
	_, err := base.WriteBackup(slowDisk, nodeDirectory, m.loadSettings(), backupDirectory)
	if t.requireSuccess(err); err != nil {
		m.backup = nil // A base without settings would open a real listener, which stops the simulated time.
		return
	}
	t.copyTree(m.disk, m.backup, backupDirectory)
	t.removeTree(m.disk, backupDirectory)
	t.requireSuccess(m.disk.SyncDirectory("/"), m.backup.Rename(backupDirectory, nodeDirectory))
	t.requireSuccess(daemon.InitializeStore(m.backup, nodeDirectory, m.Role, m.loadSettings(), false)) // for loseState
}

func (t *trial) loseBaseDisk() {
	if t.drawChance(2) { // which leaves an upload backlog
		t.failHook()
		t.makeRoundTrip()
	}
	t.replaceBaseDisk(t.drawChance(2))
}

// replaceBaseDisk destroys the base's disk with every delivered file. The operator then restores the node
// directory from the backup, or enrolls a new base with the initial settings.
func (t *trial) replaceBaseDisk(prefersBackup bool) {
	m := t.base
	m.recordListing()
	m.killProcess()
	m.freeDisk()
	fault := rules.FaultEvent{Kind: rules.FaultDiskLoss}
	if m.backup != nil && (prefersBackup || !m.replaceKey()) {
		fault.SnapshotIndex = m.backupIndex
	}
	m.recordFault(fault)
	if m.backup != nil {
		m.disk = vfs.NewMemory()
		m.disk.SetCapacity(diskCapacityBytes)
		t.copyTree(m.backup, m.disk, nodeDirectory)
		m.initializeStore(false)
	} else {
		m.createDisk(false)
		t.writeRoster()
	}
	t.runsRecover = true
	m.recordListing()
}

// recoverBase runs "courier recover" at the running base. The operator always approves a resend, resumes
// delivery only if mayConfirm, and dismisses no warning.
func (t *trial) recoverBase(mayConfirm bool) (requestedIDs []string) {
	if !t.runsRecover {
		return nil
	}
	var event rules.RecoveryEvent
	var report strings.Builder
	t.openContacts.Wait() // No request may end before it is recorded.
	t.base.cancelCrash()
	ctx, client := context.Background(), t.base.getClient()
	checkedClient := api.NewInProcessClient(t.base.Name, resendChecker{t.base.process, &event})
	err := recovery.Run(ctx, recovery.Options{Client: checkedClient, Output: &report, IsApproved: func(step recovery.Step) bool {
		switch {
		case step == recovery.StepAcceptVersions || step == recovery.StepAcceptHistory:
			event.IsFinished = true // They follow the steps that restore files.
			return false
		case step == recovery.StepResend:
			return true
		case mayConfirm:
			t.recordEvent(rules.ConfirmationEvent{})
		}
		return mayConfirm
	}})
	t.trace.addEvent("courier recover: error %v\n%s", err, report.String())
	event.IsFinished = event.IsFinished || err == nil
	if !errors.Is(err, recovery.ErrUnfinished) {
		t.base.requireAnswer(err)
	}
	requests, err := api.RequestEndpoint.Call(ctx, client, api.FileRequest{Action: api.RequestList})
	t.base.requireAnswer(err)
	for _, request := range requests {
		if request.Request == api.RequestResend {
			event.RequestedIDs = append(event.RequestedIDs, request.ID)
		}
	}
	t.recordEvent(event)
	return event.RequestedIDs
}

// resendChecker requires that no request to its process names a file that the base has.
type resendChecker struct {
	*process
	event *rules.RecoveryEvent // receives RequestIndex
}

func (c resendChecker) RoundTrip(request *http.Request) (*http.Response, error) {
	t := c.machine.trial
	var requested api.FileRequest
	if path.Base(request.URL.Path) == api.RequestEndpoint.Name {
		body, err := request.GetBody()
		t.requireSuccess(err, json.NewDecoder(body).Decode(&requested))
	}
	if requested.IsUnarchived || len(requested.IDs) > 0 {
		lines, _ := listFiles(api.NewInProcessClient(c.machine.Name, c.process), api.FileQuery{}) // The request would fail too.
		for _, line := range lines {
			mayHaveTakenPath := func(other rules.FileLine) bool { // Its rename precedes its entry in the history.
				return other.State != rules.StateDelivered && other.Station == line.Station && other.Path == line.Path && other.SizeBytes == line.SizeBytes
			}
			if slices.Contains(requested.IDs, line.ID) && !slices.ContainsFunc(lines, mayHaveTakenPath) {
				if content, err := vfs.ReadFile(c.machine.disk, line.Destination); err == nil && workload.ComputeSHA256(content) == line.SHA256 {
					t.requireSuccess(fmt.Errorf("recover requests %s, which is intact at %s", line.ID, line.Destination))
				}
			}
		}
		if requested.Action == api.RequestResend && c.event.RequestIndex == 0 {
			t.archive.observeDeliveries()
			c.event.RequestIndex = t.history.GetLastIndex()
		}
	}
	return c.process.RoundTrip(request)
}

func (t *trial) formatHookSettings() string {
	document := "delivery_hook = ['upload']\n"
	if t.hasFeature(featureConcurrentHook) {
		document += "delivery_hook_concurrency = 4\n"
	}
	if t.hasFeature(featureGrowingHook) {
		document += fmt.Sprintf("growing_upload_interval = %q\n", growingUploadInterval)
	}
	return document
}

func (t *trial) hasHook() bool { return len(t.base.loadSettings().DeliveryHook) > 0 }

// setHook edits the settings of the stopped base.
func (t *trial) setHook(hasHook bool) {
	content, err := vfs.ReadFile(t.base.disk, settingsPath)
	t.requireSuccess(err)
	document := strings.Replace(string(content), t.formatHookSettings(), "", 1)
	if hasHook {
		document += t.formatHookSettings()
	}
	t.base.writeFile(settingsPath, []byte(document), time.Now())
}

// toggleHook restarts the base without its delivery hook, or with it again.
func (t *trial) toggleHook() {
	if t.hasHook() && !t.base.ensureProcess().waitUntilReady() {
		return // A new base that has never finished a start with its hook has never had one.
	}
	t.base.stopProcess()
	if t.hasHook() {
		t.base.recordFault(rules.FaultEvent{Kind: rules.FaultHookRemoval})
	}
	t.setHook(!t.hasHook())
	t.base.ensureProcess()
}

// restoreHook lets the stations hear that the base has no delivery hook, and then sets it again.
func (t *trial) restoreHook() {
	if t.hasHook() {
		return
	}
	for range 3 {
		t.runContactRound(time.Second)
	}
	if t.recordFleet() {
		t.recordEvent(rules.HookAbsenceEvent{AwaitsArchive: t.hasFeature(featureRemoveWhen)})
	}
	t.toggleHook()
}
