package daemon

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/transport"
	"courier/internal/transport/link"
)

// linkDirectoryName is the directory of the links' accounts in the store.
const linkDirectoryName = "links"

// linkState is the daemon's part of metered links.
type linkState struct {
	set *link.Set
	// unaffordable is the latest urgent file that a contact has found too large for its budget.
	unaffordable atomic.Pointer[unaffordableFile]
}

type unaffordableFile struct {
	header  manifest.Header
	session *link.Session
}

// openLinks reads the accounts, and lets the diagnosis of files know the budgets.
func (d *daemon) openLinks() {
	var configured []link.Options
	if d.ApplyFlags != nil { // A node that runs only for one command dials no link.
		configured = d.Config.ListLinkOptions()
	}
	set, err := link.Open(d.FS, filepath.Join(d.Directory, role.StoreDirectoryName, linkDirectoryName), d.Clock, configured)
	if err != nil {
		d.Logger.Warn("the count of a link starts again", "error", err)
	}
	d.links.set = set
	d.node.WithState(func(s *node.State) { s.Scheduler.SetLinks(set) })
}

// runLinks saves the accounts periodically, and has the links dialed when an urgent file arrives, until ctx ends.
func (d *daemon) runLinks(ctx context.Context) {
	saves, urgentCount := time.Tick(link.SaveInterval), 0
	for {
		var changed <-chan struct{}
		if links := d.links.set.ListLinks(); len(links) > 0 && d.identity.Role != fleet.RoleBase {
			previousCount := urgentCount
			d.node.WithState(func(s *node.State) { urgentCount, changed = s.Scheduler.CountUrgentArrivals(), s.Changed() })
			for _, l := range links {
				if urgentCount != previousCount {
					l.RequestUrgentDial()
				}
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-saves:
			d.links.set.Save()
		}
	}
}

func (d *daemon) connectLink(ctx context.Context, options link.Options) (string, error) {
	dialer, canLimit := d.transport.(*transport.Transport)
	if !canLimit {
		return "", fmt.Errorf("%w: a simulated network has no links", api.ErrInvalidRequest)
	}
	peer, err := dialer.ConnectLink(ctx, options)
	if err != nil {
		return "", err
	}
	return peer.Name, nil
}

// addLinkStatus reports the use of each link, and an urgent file that does not fit. The health report takes that warning to the base.
func (d *daemon) addLinkStatus(status *api.Status) {
	for _, used := range d.links.set.ListStatuses() {
		described := api.Link{
			Address: used.Address, Peer: used.PeerName, IsPeerOwned: used.IsGuest, IsConnected: used.IsConnected, MinPriority: used.MinPriority.String(),
			MaxBytesPerDay: used.MaxBytesPerDay, DialIntervalSeconds: int64(used.DialInterval.Seconds()), UsedBytes: used.UsedBytes,
		}
		if used.MaxBytesPerDay > 0 {
			described.FileBytes = &used.FileBytes
		}
		status.Links = append(status.Links, described)
		if used.SaveErr != nil && !slices.Contains(api.ListWarningCodes(status.Warnings), "link_count_unsaved") {
			status.AddWarning("link_count_unsaved", "the bytes of a link cannot be saved, so after a restart only its peer enforces the budget: %v", used.SaveErr)
		}
	}
	file := d.links.unaffordable.Load()
	if file == nil {
		return
	}
	isWaiting := false
	d.node.WithState(func(s *node.State) {
		isWaiting = s.Scheduler.IsUrgent(file.header.ID) && !s.Scheduler.IsOnLimitedLink(file.header.ID)
	})
	if leftBytes := max(file.session.GetFileBytes(), 0); isWaiting && link.EstimateTransferBytes(file.header.SizeBytes) > leftBytes {
		status.AddWarning("link_budget", "the urgent file %s needs %s of the link, which has %s left for files; it goes by relay, or when the budget has refilled",
			file.header.ID, display.FormatBytes(link.EstimateTransferBytes(file.header.SizeBytes)), display.FormatBytes(leftBytes))
	}
}
