package daemon

import (
	"context"
	"crypto/sha256"
	"encoding/hex"

	"courier/internal/api"
	"courier/internal/monitor"
	"courier/internal/monitor/statuspage"
	"courier/internal/relay"
)

// driver implements [statuspage.Driver].
type driver struct {
	*relay.Service
	monitor *monitor.Monitor
}

// GetKey needs no state: a signature is a constant of the relay's key, and no peer gets one of this message.
func (d driver) GetKey() string {
	digest := sha256.Sum256(d.Identity.Sign([]byte("courier driver page\x00")))
	return hex.EncodeToString(digest[:12])
}

func (d driver) SignalReady(context.Context) (api.Departure, error) {
	return d.monitor.SignalReady(), nil
}

// getDriver returns nil unless the node is a relay.
func (d *daemon) getDriver() statuspage.Driver {
	if service, isRelay := d.Service.(*relay.Service); isRelay {
		return driver{service, d.monitor}
	}
	return nil
}

func (d *daemon) signalReady(ctx context.Context, _ api.Empty) (api.Departure, error) {
	if driver := d.getDriver(); driver != nil {
		return driver.SignalReady(ctx)
	}
	return api.Departure{}, d.GetCore().NewRoleError("stay", "a relay")
}
