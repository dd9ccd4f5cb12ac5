package role

import (
	"courier/internal/api"
	"courier/internal/node"
)

// minShortContactCount keeps one vehicle that passes at the edge of the range from raising a warning.
const minShortContactCount = 2

// GetStoreStatus returns the part of the status that comes from service and its store. Its cost is
// independent of the number of files.
func GetStoreStatus(service Service) api.Status {
	c := service.GetCore()
	c.mergeRoster()
	usage := c.Node.Store.GetUsage()
	status := api.Status{
		Name: c.Identity.Name, Role: c.Identity.Role.String(), Kind: c.Identity.Kind,
		UsedBytes: usage.UsedBytes, QuotaBytes: usage.QuotaBytes, IsLimitedByDisk: usage.QuotaBytes < int64(c.Config.Quota),
	}
	c.Node.WithState(func(state *node.State) {
		status.Time, status.DeliveredFiles = state.Now().UTC(), int(state.Ledger.Delivered().CountFiles())
		if state.ShortContactCount >= minShortContactCount {
			status.AddWarning("contacts_too_short", "the last %d contacts each ended before one block of data had arrived; "+
				"make them longer or the link faster", state.ShortContactCount)
		}
	})
	// Open files hide an unplugged disk from a node that has nothing to write.
	if _, err := c.FS.Stat(LocateStore(c.Directory, c.Identity.Role)); err != nil {
		status.AddFault("store_missing", "the store is gone; check that its disk is connected and mounted: %v", err)
	}
	service.AddStatus(&status)
	return status
}
