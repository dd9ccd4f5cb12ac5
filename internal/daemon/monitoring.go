package daemon

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/api"
	"courier/internal/monitor"
	"courier/internal/monitor/hook"
	"courier/internal/monitor/statuspage"
	"courier/internal/role"
)

const (
	contactHookTimeout      = 10 * time.Second
	statusPageRetryInterval = 2 * time.Second
)

// monitoring is the daemon's monitor and the state of its status page.
type monitoring struct {
	monitor    *monitor.Monitor
	pages      *statuspage.Handler
	statusPage atomic.Pointer[listenResult] // nil if the page is disabled
}

type listenResult struct {
	listener net.Listener
	err      error
}

// prepareMonitoring precedes the first contact and the first request. The caller must then call runMonitoring.
func (d *daemon) prepareMonitoring() {
	d.monitor = monitor.New(monitor.Options{
		Node: d.node, Files: d.Service, Clock: d.Clock, GetStoreStatus: d.getStoreStatus, ListContacts: d.contacts.list, IsOnTrial: d.GetCore().IsOnTrial,
		ContactHook:      hook.Command{Arguments: d.Config.ContactHook, Directory: d.Directory, Timeout: contactHookTimeout},
		ContactHookGuard: hook.OpenRestartGuard(d.FS, d.Directory, "contact_hook"),
	})
	d.pages = statuspage.NewHandler(d, d.getDriver(), d.Config.StatusListen)
	if d.Config.StatusListen != "" {
		d.bindStatusPage()
	}
}

// runMonitoring runs the monitor, the status page and the systemd notifications until ctx ends.
func (d *daemon) runMonitoring(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { d.monitor.Run(ctx) })
	if d.member == nil {
		group.Go(func() { d.notifySystemd(ctx) })
	}
	if d.Config.StatusListen != "" {
		group.Go(func() { d.serveStatusPage(ctx, d.pages) })
	}
	group.Wait()
	d.pages.Close()
}

func (d *daemon) bindStatusPage() {
	listener, err := net.Listen("tcp", d.Config.StatusListen)
	if previous := d.statusPage.Swap(&listenResult{listener, err}); err == nil {
		d.Logger.Info("status page started", "url", formatStatusURL(listener))
	} else if previous == nil || previous.err == nil {
		d.Logger.Warn("status page unavailable", "error", err)
	}
}

// serveStatusPage retries instead of failing: a vehicle's Wi-Fi address may appear after the node
// has started, and the node must carry data without it.
func (d *daemon) serveStatusPage(ctx context.Context, handler http.Handler) {
	for {
		if listener := d.statusPage.Load().listener; listener != nil {
			if err := api.ServeHTTP(ctx, listener, handler); err != nil {
				d.Logger.Warn("status page stopped", "error", err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(statusPageRetryInterval):
			d.bindStatusPage()
		}
	}
}

func (d *daemon) addStatusPage(status *api.Status) {
	switch page := d.statusPage.Load(); {
	case page == nil:
	case page.err == nil:
		status.StatusURL = formatStatusURL(page.listener)
		if driver := d.getDriver(); driver != nil {
			status.DriverURL = status.StatusURL + "drive?key=" + driver.GetKey()
		}
	default:
		status.AddWarning("status_page_unavailable", "status page: %v", page.err)
	}
}

func formatStatusURL(listener net.Listener) string { return "http://" + listener.Addr().String() + "/" }

func (d *daemon) GetStatus(context.Context) (api.Status, error) {
	status := d.monitor.GetStatus()
	d.pushes.AddFleetStatus(&status)
	return status, nil
}

func (d *daemon) GetLocalStatus(context.Context) (api.Status, error) {
	return d.monitor.GetStatusWithInventory(), nil
}

func (d *daemon) ListVisits(_ context.Context, emit func(api.Visit) error) error {
	return d.monitor.ListVisits(emit)
}

func (d *daemon) ListDays(ctx context.Context, query api.FileQuery) ([]api.Day, error) {
	return role.ListDays(ctx, d.Service, query)
}

func (d *daemon) ReadDayGrid(ctx context.Context) (api.DayGrid, error) {
	return role.ReadDayGrid(ctx, d.Service)
}
