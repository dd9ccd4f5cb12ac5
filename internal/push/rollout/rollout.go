// Package rollout divides a push into stages, so that no binary reaches a second node before it has passed its
// trial at a first one. It does no I/O.
package rollout

import (
	"errors"
	"fmt"
	"slices"

	"courier/internal/fleet"
)

// ErrNoTrialNode is returned if no recipient is suitable for the first trial.
var ErrNoTrialNode = errors.New("no recipient is an active relay that is known to support the trial of a binary")

// Node is a recipient.
type Node struct {
	Name string
	Role fleet.Role
	// Platform is empty unless the node has reported it. Disks, which try no binary, report none.
	Platform string
	IsActive bool
	// IsSelected is set if the operator has selected the node for a trial.
	IsSelected bool
}

// Stage is one push. It contains only the binary of Platform.
type Stage struct {
	Platform string
	// Recipients is empty if the stage is only for nodes that are enrolled later.
	Recipients []string
	IsTrial    bool
	// Prerequisite, unless nil, is the trial that must succeed before the base sends this stage.
	Prerequisite *Stage
}

// PlanStages returns the stages of an upgrade with binaries for platforms, each after its prerequisite. A push
// without a binary has the one platform "". nodes are in descending order of preference for a trial.
//
// The base, if it is a recipient, and then one relay try the upgrade alone, so that a fault in all binaries
// stops at one node. One node of each other platform follows. A binary that no node can try gets no stage.
func PlanStages(platforms []string, nodes []Node) ([]*Stage, error) {
	trialNodes, err := selectTrialNodes(platforms, nodes)
	if err != nil {
		return nil, err
	}
	var stages []*Stage
	var prerequisite *Stage
	var hasFirstTrial bool
	trialByPlatform := map[string]*Stage{}
	for _, node := range trialNodes {
		trial := &Stage{Platform: node.Platform, Recipients: []string{node.Name}, IsTrial: true, Prerequisite: prerequisite}
		stages = append(stages, trial)
		trialByPlatform[node.Platform] = trial
		if !hasFirstTrial {
			prerequisite = trial
			hasFirstTrial = node.Role != fleet.RoleBase || node.IsSelected
		}
	}
	for _, platform := range platforms {
		if trialByPlatform[platform] == nil {
			continue
		}
		stage := &Stage{Platform: platform, Prerequisite: trialByPlatform[platform]}
		for _, node := range nodes {
			hasTrial := slices.ContainsFunc(trialNodes, func(other Node) bool { return other.Name == node.Name })
			if !hasTrial && (node.Platform == platform || node.Platform == "" || len(platforms) == 1) {
				stage.Recipients = append(stage.Recipients, node.Name)
			}
		}
		stages = append(stages, stage)
	}
	return stages, nil
}

// selectTrialNodes returns the nodes that try a binary, in the order of their trials. The Platform of each is
// that of its binary.
func selectTrialNodes(platforms []string, nodes []Node) (trialNodes []Node, err error) {
	untried := slices.Clone(platforms)
	addTrial := func(node Node) {
		trialNodes = append(trialNodes, node)
		untried = slices.DeleteFunc(untried, func(platform string) bool { return platform == node.Platform })
	}
	for _, node := range nodes {
		if len(platforms) == 1 {
			node.Platform = platforms[0] // If the node cannot run this binary, its trial fails.
		}
		switch {
		case !node.IsSelected:
		case slices.Contains(untried, node.Platform):
			addTrial(node)
		case slices.Contains(platforms, node.Platform):
			return nil, fmt.Errorf("%s and another first node would try the same files", node.Name)
		case node.Platform == "":
			return nil, fmt.Errorf("the first node %s has not reported its platform, so push only its binary", node.Name)
		default:
			return nil, fmt.Errorf("the first node %s runs on %s, for which the upgrade has no binary", node.Name, node.Platform)
		}
	}
	for _, role := range []fleet.Role{fleet.RoleRelay, fleet.RoleStation} {
		for _, node := range nodes {
			if node.Role == role && node.IsActive && slices.Contains(untried, node.Platform) {
				addTrial(node)
			}
		}
		if len(trialNodes) == 0 {
			return nil, ErrNoTrialNode // Only the operator may risk a station first.
		}
	}
	for _, node := range nodes {
		if node.Role == fleet.RoleBase && !node.IsSelected && slices.Contains(platforms, node.Platform) {
			trialNodes = slices.Insert(trialNodes, 0, node)
		}
	}
	return trialNodes, nil
}
