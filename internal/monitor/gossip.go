package monitor

import (
	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/node"
)

func (m *Monitor) getNodeName(id fleet.NodeID) string {
	if certificate, isKnown := m.Node.Keyring.GetCertificate(id); isKnown {
		return certificate.Name
	}
	return id.String()
}

// listRefusalWarnings names the nodes whose hints exceed this node's memory for them.
func (m *Monitor) listRefusalWarnings() []api.Warning {
	var refused []fleet.NodeID
	m.Node.WithState(func(s *node.State) { refused = s.Ledger.ListRefusedAuthors() })
	if len(refused) == 0 {
		return nil
	}
	names := make([]string, len(refused))
	for index, id := range refused {
		names[index] = m.getNodeName(id)
	}
	return []api.Warning{api.NewWarning("hints_refused",
		"this node has no memory for all that %s reported about pending files, so its lists of files and holders are incomplete", joinNames(names))}
}
