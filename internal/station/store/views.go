package store

import (
	"context"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/station/store/backlog"
	"courier/internal/station/store/deferral"
	"courier/internal/station/store/exports"
	"courier/internal/storage/history"
)

// MemberView is the part of [backlog.Backlog] that needs no change of the store's inventory.
type MemberView interface {
	GetPendingIDs() custody.IDSet
	GetWaitingIDs() custody.IDSet
	GetHeldIDs() custody.IDSet
	ApproveMembers(ids custody.IDSet)
	GetMembers(bundleID manifest.FileID) custody.IDSet
	ListBundles() []backlog.Bundle
	ListGroups() []backlog.Group
	VisitSpans(ctx context.Context, ids custody.IDSet, visit func(backlog.Span)) error
	MatchMembers(ctx context.Context, ids custody.IDSet, filter history.Filter) (custody.IDSet, error)
}

// Members returns the files that travel in bundles.
func (s *Station) Members() MemberView { return s.backlog }

// HistoryView is the part of [history.History] that needs no other state of the store.
type HistoryView interface {
	CollectIDs() custody.IDSet
	ListDayTotals() []history.DayTotal
	ListUnfinished() ([]*history.Entry, error)
}

// History returns the settled files.
func (s *Station) History() HistoryView { return s.history }

// Exports returns the payloads with rows for a restored base.
func (s *Station) Exports() *exports.Table { return s.exports }

// Deferrals returns the expiries that the ledger lacks.
func (s *Station) Deferrals() *deferral.Tracker { return s.deferrals }
