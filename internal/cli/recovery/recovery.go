// Package recovery implements "courier recover". It keeps no state: each run derives the remaining steps
// from the node directory or from the running node, and each step is an operation that the node already has.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/identity"
	"courier/internal/push"
)

// maxListedFiles limits each list of files in the report.
const maxListedFiles = 20

// Step names an action that needs the operator's approval.
type Step string

// The steps. The explanation of each is where it is proposed.
const (
	StepNewKey         Step = "new-key"
	StepSalvage        Step = "salvage"
	StepNewStore       Step = "new-store"
	StepReplaceStore   Step = "replace-store"
	StepLeaveGroup     Step = "leave-group"
	StepReissue        Step = "reissue"
	StepExpire         Step = "expire"
	StepResume         Step = "resume"
	StepResend         Step = "resend"
	StepAcceptVersions Step = "accept-versions"
	StepAcceptHistory  Step = "accept-history"
)

// Steps lists every [Step].
var Steps = []Step{
	StepNewKey, StepSalvage, StepNewStore, StepReplaceStore, StepLeaveGroup, StepReissue, StepExpire, StepResume, StepResend, StepAcceptVersions, StepAcceptHistory,
}

// ErrUnfinished reports that a step lacks approval, or that the node waits for a contact or a repair.
var ErrUnfinished = errors.New("the recovery is not finished")

// Options configures [Run].
type Options struct {
	// Directory is the node directory.
	Directory string
	// Client, unless nil, replaces the socket in Directory.
	Client *api.Client
	// Output receives the report.
	Output io.Writer
	// IsApproved is called after Output has received the explanation of a step.
	IsApproved func(Step) bool
	// IsDiskImage states that Directory was restored in a way that the node cannot detect.
	IsDiskImage bool
	// SalvageDirectory, unless empty, is the base's node directory that a backup has replaced.
	SalvageDirectory string
	// Since, unless zero, limits the base's verification to the files accepted from then on.
	Since time.Time
	// IgnoresMissing states that an uplink moves delivered files away.
	IgnoresMissing bool
	// Authority, Name and EnrollNode are needed only for a new key. Authority may be nil.
	Authority  *identity.Fleet
	Name       string
	EnrollNode func(identity.Enrollment) error
}

// recovery is the state of one call of [Run].
type recovery struct {
	Options
	client       *api.Client
	status       api.Status
	isUnfinished bool
}

// Run reports the state of a node and takes the approved steps. It returns nil if a stopped node is ready
// to start, or a running node needs nothing more.
func Run(ctx context.Context, options Options) error {
	r := &recovery{Options: options, client: cmp.Or(options.Client, api.NewClient(options.Directory))}
	err := r.refreshStatus(ctx)
	if errors.Is(err, api.ErrNotRunning) {
		return r.recoverStoppedNode()
	} else if err != nil {
		return err
	}
	if err := r.checkFleetOfRunningNode(); err != nil {
		return err
	}
	return r.recoverRunningNode(ctx)
}

func (r *recovery) recoverRunningNode(ctx context.Context) (err error) {
	if r.IsDiskImage || r.SalvageDirectory != "" {
		return fmt.Errorf("%s is running: --disk-image and --salvage require a stopped node", r.status.Name)
	}
	r.printLine("node", "%s (%s) is running", r.status.Name, r.status.Role)
	for _, warning := range r.status.Warnings {
		r.printLine("found", "%s", strings.TrimSuffix(warning.Message, ": run 'courier recover'"))
	}
	switch {
	case r.hasWarning("store_missing"):
		r.deferWork("mount the node's disk; if it has failed, stop the node, mount a new one and repeat this command")
		return ErrUnfinished
	case r.hasWarning("group_no_quorum") || r.hasWarning("group_removed"):
		r.deferWork("start or repair the other members; if a majority is gone for good, stop this one and repeat this command")
		return ErrUnfinished
	case r.hasWarning("delivery_blocked"):
		r.deferWork("mount, empty or repair the output disk; if it is new, stop the node and repeat this command")
	case r.hasWarning("key_refused") || r.hasRevokedKey():
		if err = r.replaceKey(r.status.Name); err == nil {
			r.deferWork("restart the node and repeat this command")
		}
	case r.status.Role == fleet.RoleStation.String():
		err = r.recoverStation(ctx)
	case r.status.Role == fleet.RoleBase.String():
		err = r.recoverBase(ctx)
	default:
		r.printLine("lost", "%s", lossesByRole[fleet.RoleRelay])
	}
	if err != nil {
		return err
	}
	if r.hasWarning("store_error") || r.hasWarning("spool_unreadable") || r.hasWarning("growing_file_damaged") {
		r.deferWork("check the disk and the files named above; to replace the disk, stop the node and repeat this command")
	}
	if r.hasWarning("key_refused_by_relay") && !r.isUnfinished {
		r.deferWork("if the key is revoked, repeat this command with --fleet and the directory that has revoked it; otherwise let another relay call")
	}
	if r.hasWarning("push_blocked") {
		r.deferWork("the node applies no push; correct the cause above, or delete a damaged %s and restart the node", push.StateFileName)
	}
	if r.isUnfinished {
		return ErrUnfinished
	}
	r.printLine("done", "%s needs no further recovery", r.status.Name)
	return nil
}

func (r *recovery) refreshStatus(ctx context.Context) (err error) {
	r.status, err = r.client.GetStatus(ctx)
	return err
}

func (r *recovery) hasWarning(code string) bool {
	return slices.ContainsFunc(r.status.Warnings, func(warning api.Warning) bool { return warning.Code == code })
}

// proposeStep explains step and reports whether the operator approves it.
func (r *recovery) proposeStep(step Step, format string, arguments ...any) bool {
	r.printLine("step", "%s: %s", step, fmt.Sprintf(format, arguments...))
	isApproved := r.IsApproved(step)
	if !isApproved {
		r.deferWork("to take that step, repeat this command with --approve %s", step)
	}
	return isApproved
}

// deferWork reports what must happen before the recovery can finish.
func (r *recovery) deferWork(format string, arguments ...any) {
	r.isUnfinished = true
	r.printLine("next", format, arguments...)
}

func (r *recovery) printLine(label, format string, arguments ...any) {
	fmt.Fprintf(r.Output, "%-6s %s\n", label, display.EscapeControl(fmt.Sprintf(format, arguments...)))
}

// printFiles prints nothing if files is empty. format has one verb, for the number of files.
func (r *recovery) printFiles(label, format string, files []api.File) {
	if len(files) == 0 {
		return
	}
	r.printLine(label, format+":", display.FormatCount(len(files), "file"))
	for _, file := range files[:min(len(files), maxListedFiles)] {
		line := file.ID
		if file.Path != "" {
			line += "  " + file.Path.Quote()
		}
		if file.Reason != "" {
			line += "  (" + file.Reason + ")"
		}
		r.printLine("", "%s", line)
	}
	if len(files) > maxListedFiles {
		r.printLine("", "and %d more", len(files)-maxListedFiles)
	}
}

func listIDs(files []api.File) (ids []string) {
	for _, file := range files {
		ids = append(ids, file.ID)
	}
	return ids
}
