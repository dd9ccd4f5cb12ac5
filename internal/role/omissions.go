package role

import (
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
)

// Omission is a period, or one Date, of which [Service.ListFiles] may lack undelivered files.
type Omission struct {
	// Date, unless empty, replaces the period.
	Date string
	// A zero Since or Until is unbounded.
	Since, Until time.Time
	// IsCertain states that data is missing, and makes the day incomplete unless a pattern selects the files.
	IsCertain bool
	// IsNamed states that the list has the files, but possibly on other dates. A pattern then decides without the omission.
	IsNamed bool
	Reason  string
}

func (o Omission) includesDay(start time.Time) bool {
	if o.Date != "" {
		return o.Date == api.FormatDate(start)
	}
	return o.Since.Before(start.AddDate(0, 0, 1).Add(api.ClosingTime)) && (o.Until.IsZero() || !o.Until.Before(start))
}

// OmissionLister is a [Service] that knows more about the days than it lists.
type OmissionLister interface {
	// ListOmissions returns the omissions by station.
	ListOmissions() map[fleet.NodeID][]Omission
}

func listOmissions(service Service) map[fleet.NodeID][]Omission {
	if lister, isLister := service.(OmissionLister); isLister {
		return lister.ListOmissions()
	}
	return nil
}
