package store

import "courier/internal/station/store/ingest"

// Request offers one file to the station.
type Request = ingest.Request

// The errors of [Station.Accept] that concern the source.
var (
	ErrChanged      = ingest.ErrChanged
	ErrTooLarge     = ingest.ErrTooLarge
	ErrDatabaseBusy = ingest.ErrDatabaseBusy
)
