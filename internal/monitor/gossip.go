package monitor

import (
	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/node"
)

func (m *Monitor) getNodeName(id fleet.NodeID) string {
	if certificate, isKnown := m.Node.Keyring.GetCertificate(id); isKnown {
		return certificate.Name
	}
	return id.String()
}

// listGossipWarnings reports the limits at which this node drops records.
func (m *Monitor) listGossipWarnings() (warnings []api.Warning) {
	var (
		refused        []fleet.NodeID
		oversizedCount int
	)
	m.Node.WithState(func(s *node.State) {
		refused, oversizedCount = s.Ledger.ListRefusedAuthors(), s.Ledger.CountOversizedRecords()
	})
	names := make([]string, len(refused))
	for index, id := range refused {
		names[index] = m.getNodeName(id)
	}
	if len(names) > 0 {
		warnings = append(warnings, api.NewWarning("hints_refused",
			"this node has no memory for all that %s reported about pending files, so its lists of files and holders are incomplete", display.JoinNames(names)))
	}
	if oversizedCount > 0 {
		warnings = append(warnings, api.NewWarning("record_too_large",
			"a request, or the answer to a restored base, names too many scattered files to travel whole"))
	}
	return warnings
}
