package push

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/identity"
	"courier/internal/push/bundle"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

// machine runs binaries whose content lists their faults. The installed binary has the content "installed".
type machine struct {
	*testing.T
	self *identity.Identity
	disk vfs.FS
	// pushedPath and binary describe the running binary.
	pushedPath, binary string
	isStoreConverted   bool
}

// replacement is the panic with which [machine.Execute] ends the running binary.
type replacement struct{}

func (*machine) GetDirectory() string    { return testDirectory + "/bin" }
func (m *machine) GetPushedPath() string { return m.pushedPath }

func (m *machine) DryRun(ctx context.Context, path string) error {
	content, _ := vfs.ReadFile(m.disk, path)
	switch string(content) {
	case "hangs":
		<-ctx.Done()
		return ctx.Err()
	case "invalid":
		return errors.New("dry run failed")
	}
	return nil
}

func (m *machine) Execute(path string) error {
	if err := m.loadBinary(path); err != nil {
		return err
	}
	panic(replacement{})
}

func (m *machine) loadBinary(path string) error {
	if path == "" {
		m.pushedPath, m.binary = "", "installed"
		_ = m.loadBinary(m.GetDirectory() + "/" + AcceptedBinaryName)
		return nil
	}
	content, err := vfs.ReadFile(m.disk, path)
	if err == nil {
		m.pushedPath, m.binary = path, string(content)
	}
	return err
}

// beginStart returns the service of the binary that is to serve.
func (m *machine) beginStart() (s *Service, isTrial bool, err error) {
	defer func() {
		if value := recover(); value == (replacement{}) {
			_ = s.Close()
			s, isTrial, err = m.beginStart()
		} else if value != nil {
			panic(value)
		}
	}()
	s = openService(m.T, m.self, m.disk)
	s.state.SetLauncher(m)
	isTrial, err = s.state.BeginStart(m.Context(), new(config.Config))
	if m.isStoreConverted && !strings.Contains(m.binary, "converts") {
		s.state.RetryTrialBinary(m.Context())
		return s, false, errors.New("the store has an unknown format")
	}
	s.FinishStart(isTrial)
	return s, isTrial, err
}

// runNode starts the installed binary as a supervisor does, and cuts the power after a minute.
func (m *machine) runNode() error {
	_ = m.loadBinary("")
	s, isTrial, err := m.beginStart()
	defer func() { _ = s.Close() }() // s is open even after an error.
	m.isStoreConverted = m.isStoreConverted || strings.Contains(m.binary, "converts")
	if err != nil || strings.Contains(m.binary, "crashes at once") {
		return err
	}
	uptime, totals := time.Minute, api.Traffic{ReceivedControlBytes: 1}
	if m.binary == "crashes in a contact" {
		uptime = binaryStableTime / 2
	} else if strings.Contains(m.binary, "has no contact") {
		totals = api.Traffic{}
	}
	ctx, cancel := context.WithTimeout(m.Context(), uptime)
	defer cancel()
	return s.RunTrial(ctx, isTrial, func() ([]api.Contact, api.Traffic) { return nil, totals })
}

// pushBinary has an inbox hook hand a pushed binary to the node.
func (m *machine) pushBinary(sealed sealedPush) error {
	s := openService(m.T, m.self, m.disk)
	s.state.SetLauncher(m)
	s.core.Config.InboxHook = []string{"upgrade"}
	s.core.HookSubstitute = func(_ context.Context, _ []string, variables map[string]string) error {
		return m.disk.Rename(variables["COURIER_DESTINATION"], variables["COURIER_NEW_BINARY"])
	}
	err := s.receivePush(sealed)
	ctx, cancel := context.WithTimeout(m.Context(), time.Minute)
	defer cancel()
	s.runHooks(ctx)
	return errors.Join(err, s.Close())
}

func TestNodeReturnsToTheLastGoodBinary(t *testing.T) {
	for binary, test := range map[string]struct{ expectedBinary, expectedOutcome string }{
		"works":                {"works", "files 2"},
		"converts":             {"converts", "files 2"},
		"invalid":              {"good", failureDryRun},
		"hangs":                {"good", failureDryRun},
		"crashes at once":      {"good", failureUnstable},
		"crashes in a contact": {"good", failureUnstable},
		"has no contact":       {"good", failureNoContact},
		// The previous binary could not serve at all.
		"converts and has no contact": {"converts and has no contact", "trying push 2"},
	} {
		t.Run(binary, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				authority, self, s := startRecipient(t)
				m := &machine{T: t, self: self, disk: s.core.FS}
				for index, content := range []string{"good", binary} {
					requireSuccess(t, m.pushBinary(sealPush(t, authority, self, bundle.KindFiles, uint32(index+1), "courier", content)))
					for range 2 * maxTrialStarts {
						_ = m.runNode()
						time.Sleep(minContactTimeout / 2)
					}
				}
				saved := LoadState(m.disk, testDirectory).get()
				outcome := api.PushOutcome(saved.getOutcome()).Describe()
				if m.binary != test.expectedBinary || !strings.HasSuffix(strings.TrimSuffix(outcome, binaryFailureSuffix+")"), test.expectedOutcome) {
					t.Errorf("the node runs %q and reports %q, expected %+v", m.binary, outcome, test)
				}
			})
		})
	}
}

func TestFirstStageIsAppliedOnlyAfterAContactWithItsBinary(t *testing.T) {
	for binary, expected := range map[string]custody.PushState{
		"works": custody.PushApplied, "has no contact": custody.PushOnTrial, "invalid": custody.PushFailed,
	} {
		synctest.Test(t, func(t *testing.T) {
			authority, self, s := startRecipient(t)
			m := &machine{T: t, self: self, disk: s.core.FS}
			requireSuccess(t, m.pushBinary(sealPush(t, authority, self, bundle.KindUpgrade, 1, "courier", binary)), m.runNode())
			if result := LoadState(m.disk, testDirectory).get().listResults(true).Results[0]; result.State != expected {
				t.Errorf("the binary %q has the result %+v, expected state %d", binary, result, expected)
			}
		})
	}
}

func TestFirstStageStaysPendingAfterTheHookIsRemoved(t *testing.T) {
	authority, self, s := startRecipient(t)
	s.core.Config.InboxHook = []string{"upgrade"}
	requireSuccess(t, s.receivePush(sealPush(t, authority, self, bundle.KindUpgrade, 1, "courier", "invalid")))
	if result := s.state.get().listResults(false).Results[0]; result.State != custody.PushHookPending {
		t.Errorf("the result without inbox_hook is %+v, expected state %d", result, custody.PushHookPending)
	}
}

func TestFaultsDuringAnUpgradeLeaveABinaryThatReadsTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, self, _ := startRecipient(t)
		sealed := sealPush(t, authority, self, bundle.KindFiles, 1, "courier", "converts")
		vfstest.Run(t, func() vfstest.Trial {
			m := &machine{T: t, self: self}
			runNode := func(disk vfs.FS) error {
				m.disk = disk
				return m.runNode()
			}
			pushBinary := func(disk vfs.FS) error {
				m.disk = disk
				return errors.Join(createNodeDirectory(disk), m.pushBinary(sealed))
			}
			return vfstest.Trial{Prepare: pushBinary, Run: runNode, Check: func(disk vfs.FS) error {
				err := errors.Join(runNode(disk), runNode(disk))
				saved := LoadState(disk, testDirectory).get()
				isUpgraded, isRolledBack := m.binary == "converts" && saved.Failure == "", !m.isStoreConverted && saved.Failure != ""
				if err != nil || saved.Trial != nil || !isUpgraded && !isRolledBack {
					return errors.Join(fmt.Errorf("the node runs %q and reports %+v", m.binary, saved.getOutcome()), err)
				}
				return nil
			}}
		})
	})
}
