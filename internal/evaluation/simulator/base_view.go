package simulator

import (
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// BaseView is what the base knows at one instant. It is valid only during [Options.ObserveBase].
type BaseView struct {
	Now fleet.Time
	// Files has the delivered files and those that the base has heard of.
	Files []KnownFile
	// Visits are the base's recent contacts.
	Visits []custody.Visit
}

// KnownFile is a file in a [BaseView].
type KnownFile struct {
	manifest.Header
	// DeliveredAt is 0 while the file is pending.
	DeliveredAt fleet.Time
}

// buildBaseView assumes that a station's catalogue travels with its profile, as it does in a daemon.
func (n *node) buildBaseView() BaseView {
	view := BaseView{Now: n.getTime(), Visits: n.scheduler.Visits()}
	for _, f := range n.sim.observedFiles {
		if f == nil {
			break
		}
		if f.isDelivered() {
			view.Files = append(view.Files, KnownFile{f.header, view.Now - fleet.Time(n.getSeconds()-f.deliverySeconds)})
		} else if report := n.ledger.GetProfile(f.header.ID.Station); report != nil && f.header.AcceptedAt <= report.Time {
			view.Files = append(view.Files, KnownFile{Header: f.header})
		}
	}
	return view
}
