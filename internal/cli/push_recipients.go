package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/identity"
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
	return &pushPlan{plan, command, client, authority, selectors, recipients}, nil
}

// findRecipient returns the index of the named node in p.recipients, or -1.
func (p *pushPlan) findRecipient(name string) int {
	return slices.IndexFunc(p.recipients, func(c *identity.Certificate) bool { return strings.EqualFold(c.Name, name) })
}

// selectFirstRelay returns the active relay among the recipients that has had the latest contact. It
// considers only relays that have reported their settings, because disks and older releases try no binary.
func (p *pushPlan) selectFirstRelay() (string, error) {
	status, err := p.client.GetStatus(p.command.Context())
	if err != nil {
		return "", err
	}
	slices.SortStableFunc(status.Fleet, func(a, b api.Member) int { return b.LastSeenAt.Compare(a.LastSeenAt) })
	var names []string
	for _, member := range status.Fleet {
		if member.Role == fleet.RoleRelay.String() && member.State == api.MemberActive && p.findRecipient(member.Name) >= 0 {
			names = append(names, member.Name)
		}
	}
	documents, err := api.SettingsEndpoint.Call(p.command.Context(), p.client, names)
	for _, name := range names {
		if _, isKnown := documents[name]; isKnown {
			return name, nil
		}
	}
	return "", cmp.Or(err, addHint(errors.New("nothing was pushed: no recipient is an active relay that is known to support the trial of a binary"),
		`pass --first NODE to select the node for the trial, or --first "" to upgrade all recipients at once`))
}

// copyDesiredPushes gives a new node the stored pushes whose selectors match it. An existing courier.toml
// may be newer than any pushed settings, so it takes their place.
func copyDesiredPushes(source desired.Store, authority *identity.Fleet, planned *plannedNode) error {
	pushes, err := source.ListPushes()
	if err != nil || len(pushes) == 0 {
		return err
	}
	enrolled, err := listEnrolled(authority)
	if err != nil {
		return err
	}
	self := &identity.Certificate{Name: planned.enrollment.Name, Role: planned.enrollment.Role, Kind: planned.enrollment.Kind}
	enrolled = slices.Insert(enrolled, 0, self)
	selectsNode := func(selector string) bool {
		return slices.Contains(matchNodes(enrolled, strings.TrimSpace(selector)), self)
	}
	target := desired.Store{FS: source.FS, Directory: planned.directory}
	for _, push := range pushes {
		switch isSettings := push.Kind != bundle.KindFiles; {
		case isSettings && planned.hasEditedSettings:
			err = target.RemovePush(push.ID) // An earlier enrollment may have stored it.
		case isSettings && planned.hasConfigFile:
		case slices.ContainsFunc(push.Selectors, selectsNode):
			err = source.ReadPayload(push.ID, func(payload io.Reader) error { return target.AddPush(push, payload) })
		}
		if err != nil {
			return err
		}
	}
	return nil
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
