package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/push"
	"courier/internal/push/bundle"
	"courier/internal/push/desired"
)

// planPush finds the newest certificates of the nodes that selectors name, without those that the base
// knows to be revoked.
func planPush(command *cobra.Command, client *api.Client, selectors []string) (*pushPlan, error) {
	authority, err := openFleet(command)
	if err != nil {
		return nil, err
	}
	if len(selectors) == 0 {
		return nil, newUsageError("no recipient: pass --to NODE, --to KIND or --to all")
	}
	enrolled, err := listEnrolled(authority)
	if err != nil {
		return nil, err
	}
	var recipients []*identity.Certificate
	var certificates [][]byte
	for _, selector := range selectors {
		matches := matchNodes(enrolled, strings.TrimSpace(selector))
		if len(matches) == 0 {
			return nil, fmt.Errorf("nothing was pushed: no enrolled node has the name, kind or role %q", selector)
		}
		for _, match := range matches {
			if !slices.Contains(recipients, match) {
				recipients = append(recipients, match)
				certificates = append(certificates, match.DER)
			}
		}
	}
	plan, err := api.PreparePushEndpoint.Call(command.Context(), client, certificates)
	if err != nil {
		return nil, err
	}
	for _, name := range plan.RevokedNodes {
		fmt.Fprintf(command.ErrOrStderr(), "%s is revoked, and is not a recipient\n", name)
	}
	recipients = slices.DeleteFunc(recipients, func(c *identity.Certificate) bool { return slices.Contains(plan.RevokedNodes, c.Name) })
	if len(recipients) == 0 {
		return nil, errors.New("nothing was pushed: every selected node is revoked")
	}
	if index := slices.IndexFunc(recipients, func(c *identity.Certificate) bool { return c.Role == fleet.RoleBase }); index >= 0 && plan.IsGroup {
		if recipients = slices.Delete(recipients, index, index+1); len(recipients) == 0 {
			return nil, addHint(errors.New("nothing was pushed: "+push.GroupRefusal), `see "Maintain it" in docs/group.md`)
		}
		fmt.Fprintf(command.ErrOrStderr(), "%s, so it is not a recipient\n", push.GroupRefusal)
	}
	return &pushPlan{PushPlan: plan, command: command, client: client, authority: authority, selectors: selectors, recipients: recipients}, nil
}

// findRecipient returns the recipient with name, or nil.
func (p *pushPlan) findRecipient(name string) *identity.Certificate {
	for _, recipient := range p.recipients {
		if strings.EqualFold(recipient.Name, name) {
			return recipient
		}
	}
	return nil
}

// copyDesiredPushes copies the content of the pushes in source whose selectors match a new node to target, and
// returns them. An existing courier.toml may be newer than any pushed settings, so it takes their place.
func copyDesiredPushes(target, source desired.Store, authority *identity.Fleet, planned *plannedNode) ([]desired.Push, error) {
	pushes, sourceErr := source.ListPushes()
	earlierPushes, err := target.ListPushes()
	if err := errors.Join(sourceErr, err); err != nil || len(pushes)+len(earlierPushes) == 0 {
		return nil, err
	}
	enrolled, err := listEnrolled(authority)
	if err != nil {
		return nil, err
	}
	self := &identity.Certificate{Name: planned.enrollment.Name, Role: planned.enrollment.Role, Kind: planned.enrollment.Kind}
	enrolled = slices.Insert(enrolled, 0, self)
	selectsNode := func(selector string) bool {
		return slices.Contains(matchNodes(enrolled, strings.TrimSpace(selector)), self)
	}
	pushes = slices.DeleteFunc(pushes, func(push desired.Push) bool {
		// An unedited courier.toml beside a stored push is from an earlier attempt at this enrollment.
		hasOwnSettings := planned.hasEditedSettings || planned.hasConfigFile && !target.HasPush(push.ID)
		return !slices.ContainsFunc(push.Selectors, selectsNode) || push.Kind != bundle.KindFiles && hasOwnSettings
	})
	for _, earlier := range earlierPushes {
		if !slices.ContainsFunc(pushes, func(push desired.Push) bool { return push.ID == earlier.ID }) {
			err = errors.Join(err, target.RemovePush(earlier.ID))
		}
	}
	for _, push := range pushes {
		err = errors.Join(err, target.CopyBlocks(source, push.ID))
	}
	return pushes, err
}

func listEnrolled(authority *identity.Fleet) (enrolled []*identity.Certificate, err error) {
	names, err := authority.ListNames()
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		certificates, err := authority.ListCertificates(name)
		if err != nil {
			return nil, err
		}
		enrolled = append(enrolled, certificates[len(certificates)-1])
	}
	return enrolled, nil
}

// matchNodes returns the nodes that selector names. A node's name takes precedence over a group's, so
// that a push for one node cannot reach others.
func matchNodes(enrolled []*identity.Certificate, selector string) (matches []*identity.Certificate) {
	for _, certificate := range enrolled {
		if strings.EqualFold(certificate.Name, selector) {
			return []*identity.Certificate{certificate}
		}
		isInGroup := strings.EqualFold(certificate.Kind, selector) && selector != "" || strings.EqualFold(certificate.Role.String(), selector)
		if isInGroup || strings.EqualFold(selector, "all") && certificate.Role != fleet.RoleBase {
			matches = append(matches, certificate)
		}
	}
	return matches
}
