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
)

// selectRecipients returns the newest certificates of the nodes that --to selects, without those that
// the base knows to be revoked.
func selectRecipients(command *cobra.Command, client *api.Client, authority *identity.Fleet) (recipients []*identity.Certificate, plan api.PushPlan, err error) {
	selectors, _ := command.Flags().GetStringSlice("to")
	if len(selectors) == 0 {
		return nil, plan, newUsageError("no recipient: pass --to NODE, --to KIND or --to all")
	}
	enrolled, err := listEnrolled(authority)
	if err != nil {
		return nil, plan, err
	}
	var certificates [][]byte
	for _, selector := range selectors {
		matches := matchNodes(enrolled, strings.TrimSpace(selector))
		if len(matches) == 0 {
			return nil, plan, fmt.Errorf("nothing was pushed: no enrolled node has the name, kind or role %q", selector)
		}
		for _, match := range matches {
			if !slices.Contains(recipients, match) {
				recipients = append(recipients, match)
				certificates = append(certificates, match.DER)
			}
		}
	}
	if plan, err = api.PreparePushEndpoint.Call(command.Context(), client, certificates); err != nil {
		return nil, plan, err
	}
	for _, name := range plan.RevokedNodes {
		fmt.Fprintf(command.ErrOrStderr(), "%s is revoked, and is not a recipient\n", name)
	}
	recipients = slices.DeleteFunc(recipients, func(c *identity.Certificate) bool { return slices.Contains(plan.RevokedNodes, c.Name) })
	if len(recipients) == 0 {
		return nil, plan, errors.New("nothing was pushed: every selected node is revoked")
	}
	return recipients, plan, nil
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
