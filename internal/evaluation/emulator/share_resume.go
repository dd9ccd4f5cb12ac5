package emulator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"
	"slices"

	"courier/internal/config"
	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/part"
	"courier/internal/evaluation/scenario"
)

// readEarlierPart returns the part of an earlier launch of this share, or nil if there was none.
func (s *share) readEarlierPart() (*part.Part, error) {
	if _, err := os.Stat(s.PartPath); errors.Is(err, fs.ErrNotExist) || len(s.Machines) == 0 {
		return nil, nil
	}
	plan, err := part.ReadPlan(s.PartPath)
	if err != nil {
		return nil, err
	}
	if err := comparePlans(plan, s.plan); err != nil {
		return nil, fmt.Errorf("cannot resume from %q: %w", s.PartPath, err)
	}
	earlier, err := part.Read(s.PartPath, s.Scenario)
	if err == nil && earlier.Launches[0].MachineIndex != s.MachineIndex {
		err = fmt.Errorf("cannot resume from %q: it is of machine %d, expected %d", s.PartPath, earlier.Launches[0].MachineIndex, s.MachineIndex)
	}
	return earlier, err
}

// comparePlans returns an error that names the first field in which the plans differ.
func comparePlans(actual, expected part.Plan) error {
	actualFields, expectedFields := reflect.ValueOf(actual), reflect.ValueOf(expected)
	for index := range actualFields.NumField() {
		if a, b := fmt.Sprint(actualFields.Field(index)), fmt.Sprint(expectedFields.Field(index)); a != b {
			return fmt.Errorf("it is of another run: %s is %s, expected %s", actualFields.Type().Field(index).Tag.Get("json"), a, b)
		}
	}
	return nil
}

// resumeNodes restores each node's offers and faults from the events of earlier, and starts its daemon.
// A file whose acceptance was not recorded is offered again, and the station recognizes it if it has it.
func (s *share) resumeNodes(ctx context.Context, earlier *part.Part) error {
	eventsByNode := map[string][]audit.Event{}
	for _, event := range earlier.Events {
		eventsByNode[event.Node] = append(eventsByNode[event.Node], event)
	}
	return s.forEachNode(ctx, func(n *node, ctx context.Context) (err error) {
		if err := n.createControlPage(); err != nil {
			return err
		}
		n.setTime(s.getSeconds())
		n.settings = config.Default() // Only its directories matter until it is loaded.
		if isDestroyed := n.replayEvents(eventsByNode[n.Name]); isDestroyed {
			return nil
		}
		if n.settings, err = config.Load(n.directory); err != nil {
			return err
		}
		if _, err := n.instrument.createWatches(); err != nil {
			return err
		}
		return n.enforceFaults(ctx)
	})
}

func (n *node) replayEvents(events []audit.Event) (isDestroyed bool) {
	acceptedPaths := map[string]bool{}
	for _, event := range events {
		switch {
		case event.Accepted != nil:
			acceptedPaths[event.Accepted.Path] = true
			n.followAck(event.Accepted.ID)
		case event.Delivered != nil:
			if n.uplink.recordedCount.Add(1); n.emulation.KeepDelivered {
				n.uplink.keptPaths[n.uplink.locateFile(event.Delivered.Path)] = true
			}
		case event.Acked != nil:
			n.acks.removePending([]string{event.Acked.ID})
		case event.Fault != nil || event.Recovery != nil:
			if n.skipFaultAction() == scenario.FaultDestroy {
				return true
			}
		}
	}
	n.faults.actions = slices.DeleteFunc(n.faults.actions, func(action faultAction) bool {
		_, err := os.Stat(n.getSnapshotDirectory(action))
		return action.phase == phaseSnapshot && err == nil
	})
	n.offers.future = slices.DeleteFunc(n.offers.future, func(o *offer) bool {
		return acceptedPaths[audit.GetOutputPath(n.emulation.Scenario, o.fileIndex)]
	})
	n.instrument.future = slices.DeleteFunc(n.instrument.future, func(f *growingFile) bool { return acceptedPaths[f.outputPath] })
	return false
}

// skipFaultAction applies only the lasting effects of the next beginning or end of a fault, and returns its kind.
func (n *node) skipFaultAction() scenario.FaultKind {
	index := slices.IndexFunc(n.faults.actions, func(action faultAction) bool { return action.phase != phaseSnapshot })
	action := n.faults.actions[index]
	n.faults.actions = n.faults.actions[index+1:]
	if action.phase == phaseEnd {
		n.faults.addInForce(action.fault.Kind, -1)
	} else {
		n.faults.addInForce(action.fault.Kind, 1)
		n.applyLastingEffects(action.fault)
	}
	return action.fault.Kind
}
