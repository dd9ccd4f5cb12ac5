package role

import (
	"context"
	"time"

	"courier/internal/api"
	"courier/internal/custody/catalogue"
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
	// PendingCount is the number of files of Date whose names will not come before their data.
	PendingCount int
	Reason       string
}

func (o *Omission) includesDay(start time.Time, date string) bool {
	if o.Date != "" {
		return o.Date == date
	}
	return o.Since.Before(start.Add(24*time.Hour+api.ClosingTime)) && (o.Until.IsZero() || !o.Until.Before(start))
}

// OmissionLister is a [Service] that knows more about the days than it lists.
type OmissionLister interface {
	// ListOmissions returns the omissions by station.
	ListOmissions(ctx context.Context) map[fleet.NodeID][]Omission
}

func listOmissions(ctx context.Context, service Service) map[fleet.NodeID][]Omission {
	if lister, isLister := service.(OmissionLister); isLister {
		return lister.ListOmissions(ctx)
	}
	return nil
}

// ListUnacceptedDates returns the dates of an exception that names a file which its station has not accepted, or else nil.
func ListUnacceptedDates(entry *catalogue.Entry) []string {
	if entry.ModTime == 0 || entry.State != fleet.FileRefused && entry.State != fleet.FileFailed && entry.State != fleet.FileChanging {
		return nil
	}
	file := api.File{ModifiedAt: fleet.ClampTime(entry.ModTime.UTC())}
	if entry.AcceptedAt != 0 {
		file.GrowingSince = entry.AcceptedAt.UTC()
	}
	return file.ListDates()
}
