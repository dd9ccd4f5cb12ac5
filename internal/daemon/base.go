package daemon

import (
	"context"
	"encoding/hex"
	"path/filepath"
	"strconv"
	"strings"

	"courier/internal/api"
	basestore "courier/internal/base/store"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/format/piece"
	"courier/internal/monitor/hook"
	"courier/internal/node"
	"courier/internal/storage/history"
)

func (d *daemon) openBase(self *node.Node) (piece.Store, error) {
	directory, err := filepath.Abs(d.Directory) // clients and hooks have other working directories
	if err != nil {
		return nil, err
	}
	options := basestore.Options{
		FS: d.FS, Layout: locateBase(directory, d.Config), QuotaBytes: int64(d.Config.Quota), FileMode: d.Config.FileMode.FileMode,
		Key: d.identity.BasePrivateKey, Observer: self, Logger: d.Logger,
		Now: func() fleet.Time { return fleet.ConvertTime(d.Clock.Now()) },
		GetStationName: func(id fleet.NodeID) (string, bool) {
			if certificate, ok := self.Keyring.GetCertificate(id); ok {
				return certificate.Name, true
			}
			return "", false
		},
		CompareRuns: func(station fleet.NodeID, a, b fleet.Epoch) (order int) {
			self.WithState(func(s *node.State) { order = s.Ledger.CompareRuns(station, a, b) })
			return order
		},
	}
	if len(d.Config.DeliveryHook) > 0 {
		command := hook.Command{Arguments: d.Config.DeliveryHook, Directory: directory, Timeout: d.Config.DeliveryHookTimeout.Duration}
		options.Notify = func(ctx context.Context, entry *history.Entry) error {
			return command.Run(ctx, buildHookVariables(options.Layout, entry))
		}
	}
	d.base, err = basestore.Open(options)
	return d.base, err
}

// handleUnknownAck stops a base that learns of a delivery from another node: either its history is
// old, or a second machine delivers under its name.
func (d *daemon) handleUnknownAck() {
	if d.base == nil {
		return
	}
	if err := d.base.SuspendDelivery("a peer has an ack of files that this base did not deliver"); err != nil {
		d.Logger.Error("delivery is suspended only until the next start", "error", err)
	}
}

func buildHookVariables(layout basestore.Layout, entry *history.Entry) map[string]string {
	return map[string]string{
		"COURIER_FILE_ID":     entry.ID.String(),
		"COURIER_STATION":     entry.StationName,
		"COURIER_PATH":        strings.ReplaceAll(entry.Path, "\x00", "_"), // an environment cannot hold NUL
		"COURIER_DESTINATION": layout.LocateFile(entry),
		"COURIER_SHA256":      hex.EncodeToString(entry.SHA256[:]),
		"COURIER_SIZE_BYTES":  strconv.FormatInt(entry.SizeBytes, 10),
	}
}

func (d *daemon) registerBaseEndpoints(server *api.Server) {
	api.ChecksumsEndpoint.HandleStream(server, d.exportChecksums)
	api.VerifyEndpoint.HandleStream(server, d.verifyDelivered)
	api.ConfirmEndpoint.Handle(server, func(context.Context, api.Empty) (bool, error) {
		if d.base == nil {
			return false, d.newRoleError("confirm", "the base")
		}
		return d.base.ConfirmHistoryLoss()
	})
}

func (d *daemon) addBaseStatus(status *api.Status) {
	summary := d.base.GetSummary()
	status.DeliveredBytes = summary.DeliveredBytes
	d.node.WithState(func(s *node.State) { status.ExpiredFiles = int(s.Ledger.Settled().Len() - s.Ledger.Delivered().Len()) })
	if summary.IsUnconfirmed {
		status.AddFault("history_lost",
			"nothing is delivered, because the history of deliveries is lost or old, or a second base is running: see 'courier confirm --help'")
	}
	if summary.DeliveryErr != nil {
		status.AddFault("delivery_blocked", "%v", summary.DeliveryErr)
	}
	if summary.MismatchedFiles > 0 {
		status.AddWarning("hash_mismatch",
			"extra pieces are needed for %s whose SHA-256 did not match", display.FormatCount(summary.MismatchedFiles, "file"))
	}
	if summary.ConflictFiles > 0 {
		status.AddWarning("path_conflict",
			"since the start, %s went to the versions directory because of an unavailable path", display.FormatCount(summary.ConflictFiles, "file"))
	}
	if summary.NotifyErr != nil {
		status.AddWarning("delivery_hook_failed",
			"the delivery hook is pending for %s: %v", display.FormatCount(summary.UnnotifiedFiles, "file"), summary.NotifyErr)
	}
}
