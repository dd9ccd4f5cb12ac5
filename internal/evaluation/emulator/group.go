package emulator

import (
	"archive/zip"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/placement"
	"courier/internal/evaluation/scenario"
	"courier/internal/storage/vfs"
)

const (
	// groupArchiveName is the file in a fleet directory that has the node directories of a base group's members.
	groupArchiveName = "emulated-group.zip"
	// catchUpTimeout is how long, in real time, a member may take at the end to get what the leader has.
	catchUpTimeout = time.Minute
)

// ErrGroupNotEnrolled reports a run on several machines whose fleet directory lacks the result of [EnrollGroup].
var ErrGroupNotEnrolled = errors.New("the fleet directory has no enrolled base group")

// addMemberNodes returns s with a node for each other member of a base group, after its own nodes. They have no contacts.
func addMemberNodes(s *scenario.Scenario) *scenario.Scenario {
	expanded := *s
	expanded.Nodes, expanded.Group.OtherMembers = slices.Concat(s.Nodes, s.Group.OtherMembers), nil
	return &expanded
}

// listBaseIndexes returns the index of the base, or of each member, in a result of addMemberNodes.
func listBaseIndexes(s *scenario.Scenario) (indexes []int) {
	for index, node := range s.Nodes {
		if node.Role == scenario.RoleBase {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (e *emulation) hasGroup() bool { return len(e.baseIndexes) > 1 }

func (n *node) isMember() bool { return n.Role == scenario.RoleBase && n.emulation.hasGroup() }

// listFaults returns the faults of all nodes and members, by the index of their node.
func (e *emulation) listFaults() []scenario.Fault {
	faults := slices.Clone(e.Scenario.Faults)
	for _, fault := range e.Scenario.Group.Faults {
		fault.Node = e.baseIndexes[fault.Node]
		faults = append(faults, fault)
	}
	return faults
}

// EnrollGroup creates the node directories of the base group of a run on several machines, in its fleet directory. The members
// share keys, so their machines cannot enroll them independently.
func EnrollGroup(ctx context.Context, options Options) (err error) {
	e, err := newEmulation(options)
	if err != nil {
		return err
	} else if !e.hasGroup() {
		return errors.New("the scenario has a single base, expected a base group")
	}
	slots, err := placement.PlaceNodes(e.Scenario, e.Machines)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "courier-group-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if err := e.enrollMembers(ctx, e.FleetDirectory, directory, e.listGroupAddresses(slots)); err != nil {
		return err
	}
	return vfs.FillFileAtomic(vfs.OS, filepath.Join(e.FleetDirectory, groupArchiveName), 0o600, func(file vfs.File) error {
		archive := zip.NewWriter(io.NewOffsetWriter(file, 0))
		return errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close())
	})
}

// listGroupAddresses returns the group_listen of each member. Its port follows that for contacts.
func (e *emulation) listGroupAddresses(slots []placement.Slot) (addresses []string) {
	for _, index := range e.baseIndexes {
		addresses = append(addresses, net.JoinHostPort(e.Machines[slots[index].MachineIndex].Host, strconv.Itoa(slots[index].Port+1)))
	}
	return addresses
}

// enrollMembers creates a node directory below nodesDirectory for each member, as an operator would.
func (e *emulation) enrollMembers(ctx context.Context, fleetDirectory, nodesDirectory string, addresses []string) error {
	first := e.Scenario.Nodes[e.baseIndexes[0]]
	firstDirectory := filepath.Join(nodesDirectory, first.Name)
	if err := enrollNode(ctx, e.Executable, first, fleetDirectory, firstDirectory); err != nil {
		return err
	}
	settings, err := config.Load(firstDirectory)
	settings.GroupListen = addresses[0]
	err = cmp.Or(err, config.Write(firstDirectory, settings))
	for position := 1; position < len(addresses) && err == nil; position++ {
		name := e.Scenario.Nodes[e.baseIndexes[position]].Name
		err = runCommand(ctx, e.Executable, "group", "add", filepath.Join(nodesDirectory, name),
			"--node-directory", firstDirectory, "--fleet", fleetDirectory, "--name", name, "--address", addresses[position])
	}
	return err
}

// createMemberDirectories enrolls the members of a single machine, or else extracts those of this machine.
func (e *emulation) createMemberDirectories(ctx context.Context) error {
	if len(e.Machines) == 0 {
		addresses, err := findFreeAddresses(2 * len(e.baseIndexes))
		if err != nil {
			return err
		}
		for position, index := range e.baseIndexes {
			e.nodes[index].listenAddress.Store(&addresses[len(e.baseIndexes)+position])
		}
		return e.enrollMembers(ctx, e.getFleetDirectory(), e.getNodesDirectory(), addresses[:len(e.baseIndexes)])
	}
	archive, err := zip.OpenReader(filepath.Join(e.FleetDirectory, groupArchiveName))
	if errors.Is(err, fs.ErrNotExist) {
		return ErrGroupNotEnrolled
	} else if err != nil {
		return err
	}
	defer archive.Close()
	for position, address := range e.listGroupAddresses(e.share.slots) {
		if n := e.nodes[e.baseIndexes[position]]; n != nil {
			if err := n.extractDirectory(archive, address); err != nil {
				return fmt.Errorf("extract member %s from %s: %w", n.Name, groupArchiveName, err)
			}
		}
	}
	return nil
}

func (n *node) extractDirectory(archive fs.FS, expectedAddress string) error {
	source, err := fs.Sub(archive, n.Name)
	if err := cmp.Or(err, os.MkdirAll(n.directory, 0o700), os.CopyFS(n.directory, source)); err != nil {
		return err
	}
	settings, err := config.Load(n.directory)
	if err == nil && settings.GroupListen != expectedAddress {
		err = fmt.Errorf("it was enrolled for other machines: group_listen is %s, expected %s", settings.GroupListen, expectedAddress)
	}
	return cmp.Or(err, walkFiles(n.directory, syncFile))
}

// findFreeAddresses returns distinct loopback addresses.
func findFreeAddresses(count int) (addresses []string, err error) {
	host := chooseLoopbackHost()
	for range count {
		listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

// pollGroup returns once the member's view of its group satisfies isExpected.
func (n *node) pollGroup(ctx context.Context, isExpected func(api.Group) bool) error {
	for {
		group, err := api.GroupStatusEndpoint.Call(ctx, n.client, api.Empty{})
		if err == nil && isExpected(group) {
			return nil
		}
		select {
		case <-time.After(maxPollInterval):
		case <-ctx.Done():
			return cmp.Or(err, context.Cause(ctx))
		}
	}
}

func (n *node) isLeader(ctx context.Context) bool {
	if !n.isMember() || !n.isUp() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, contactQueryTimeout)
	defer cancel()
	group, err := api.GroupStatusEndpoint.Call(ctx, n.client, api.Empty{})
	return err == nil && group.Leader == n.Name
}

// waitForVoters returns once every member has joined the group.
func (n *node) waitForVoters(ctx context.Context) error {
	if !n.isMember() {
		return nil
	}
	return n.callDaemon(ctx, "form the base group", func(ctx context.Context) error {
		err := n.pollGroup(ctx, func(group api.Group) bool {
			return len(group.Members) == len(n.emulation.baseIndexes) && !slices.ContainsFunc(group.Members, func(m api.GroupMember) bool { return !m.IsVoter })
		})
		return cmp.Or(err, n.client.Wait(ctx, api.ConditionReady))
	})
}

// recordFinalMemberState records the member's tree once that has every delivered file. The checker reports what it lacks after
// the timeout. On several machines the leader may stop meanwhile, so each member first waits for the others.
func (n *node) recordFinalMemberState(ctx context.Context) error {
	if !n.isUp() || n.faults.fullDiskCount > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	status, statusErr := n.client.GetLocalStatus(ctx)
	_ = n.pollGroup(ctx, func(group api.Group) bool {
		return !slices.ContainsFunc(group.Members, func(m api.GroupMember) bool {
			return m.IsReachable && (m.LagCommands > 0 || m.LackingFiles > 0 || m.IsCopying)
		})
	})
	for ; ; time.Sleep(maxPollInterval) {
		if err := n.uplink.collectDeliveries(n.nowSeconds); err != nil {
			return err
		}
		if n.uplink.recordedCount.Load() >= int64(status.DeliveredFiles) || n.faults.hasLostStore || ctx.Err() != nil {
			break
		}
	}
	if statusErr == nil {
		n.recordStatus(status)
	}
	n.recordEvent(audit.Event{FinalTree: true})
	return nil
}

// markReplicas turns each delivery of ordered events into a replica, unless it is the first of its file.
func markReplicas(events []audit.Event) {
	isDelivered := map[string]bool{}
	for index := range events {
		if event := &events[index]; event.Delivered != nil && isDelivered[event.Delivered.Path] {
			event.Delivered, event.Replica = nil, event.Delivered
		} else if event.Delivered != nil {
			isDelivered[event.Delivered.Path] = true
		}
	}
}
