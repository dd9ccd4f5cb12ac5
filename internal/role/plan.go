package role

import (
	"context"
	"fmt"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/scheduler"
	"courier/internal/scheduler/forecast"
)

func (c *Core) importPlan(ctx context.Context, request api.PlanRequest) (response api.PlanResponse, _ error) {
	var now fleet.Time
	c.Node.WithState(func(state *node.State) { now = state.Now() })
	start, err := api.ParseMoment(request.Start, now.UTC())
	if err != nil {
		return response, err
	}
	plan, err := scheduler.BuildPlan(request.Contacts, fleet.Time(start.Unix()))
	if err != nil {
		return response, api.MarkError(err, api.ErrInvalidRequest)
	}
	if len(request.Contacts) == 0 {
		if err := c.checkOwnPlan(ctx); err != nil {
			return response, err
		}
	} else if max(plan.Start-now, now-plan.Start) > 2*custody.MaxPlanSeconds {
		return response, api.MarkError(fmt.Errorf("the plan starts at %s, over 20 years from this node's time, %s",
			plan.Start.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339)), api.ErrInvalidRequest)
	}
	isChecked := map[string]bool{}
	for _, contact := range request.Contacts {
		for _, name := range [2]string{contact.NameA, contact.NameB} {
			if _, isKnown := c.Node.Keyring.GetCertificate(fleet.ComputeNodeID(name)); !isKnown && !isChecked[name] {
				response.UnknownNodes = append(response.UnknownNodes, name)
			}
			isChecked[name] = true
		}
	}
	slices.Sort(response.UnknownNodes)
	c.Node.WithState(func(state *node.State) { state.Scheduler.ImportPlan(now, plan) })
	response.Plan = c.describePlan(c.Identity.ID, plan)
	return response, c.Node.Flush()
}

// checkOwnPlan returns an error if this node knows plans of which none was imported here, because it cannot withdraw those.
func (c *Core) checkOwnPlan(ctx context.Context) error {
	plans, err := c.listPlans(ctx, api.Empty{})
	if err != nil || len(plans) == 0 || slices.ContainsFunc(plans, func(p api.Plan) bool { return p.ImportedBy == c.Identity.Name }) {
		return err
	}
	return fmt.Errorf("no plan was imported at %q; clear the plan of %q at that node", c.Identity.Name, plans[0].ImportedBy)
}

func (c *Core) listPlans(context.Context, api.Empty) ([]api.Plan, error) {
	var verdicts []forecast.PlanVerdict
	c.Node.WithState(func(state *node.State) {
		state.Scheduler.Publish(state.Now()) // A forecast needs this node's own profile.
		verdicts = forecast.JudgePlans(state.Scheduler, state.Now())
	})
	plans := make([]api.Plan, len(verdicts))
	for index, verdict := range verdicts {
		plan := c.describePlan(verdict.Author, verdict.Plan)
		plan.JudgedCalls, plan.KeptCalls, plan.Trust = verdict.JudgedCount, verdict.KeptCount, float64(verdict.Trust)
		plans[index] = plan
	}
	return plans, nil
}

func (c *Core) describePlan(author fleet.NodeID, plan *custody.Plan) api.Plan {
	description := api.Plan{ImportedBy: c.GetNodeName(author), ImportedAt: plan.ImportedAt.UTC(), ContactCount: len(plan.Contacts)}
	var endSeconds int32
	for _, contact := range plan.Contacts {
		endSeconds = max(endSeconds, contact.StartSeconds+contact.DurationSeconds)
	}
	if len(plan.Contacts) > 0 {
		description.StartsAt, description.EndsAt = plan.Start.UTC(), (plan.Start + fleet.Time(endSeconds)).UTC()
	}
	return description
}
