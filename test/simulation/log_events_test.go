package simulation

import (
	"context"
	"log/slog"

	"courier/internal/custody"
	"courier/test/promises/rules"
)

// eventHandler records what only a station's log tells: the kept copies that it drops, and the bundles that it offers and
// expires between two listings.
type eventHandler struct {
	slog.Handler
	trial *trial
}

func (h eventHandler) Handle(ctx context.Context, record slog.Record) error {
	getValue := func(key string) (value slog.Value) {
		for attribute := range record.Attrs {
			if attribute.Key == key {
				value = attribute.Value
			}
		}
		return value
	}
	switch record.Message {
	case "dropped a kept copy":
		h.trial.recordEvent(rules.CopyDropEvent{ID: getValue("file_id").String()})
	case "offering a bundle":
		event := rules.BundleEvent{ID: getValue("bundle_id").String()}
		for id := range getValue("members").Any().(custody.IDSet).All() {
			event.MemberIDs = append(event.MemberIDs, id.String())
		}
		h.trial.recordEvent(event)
	case "expiring a retired bundle":
		h.trial.recordEvent(rules.BundleExpiryEvent{ID: getValue("bundle_id").String(), IsUseful: getValue("is_useful").Bool()})
	}
	return h.Handler.Handle(ctx, record)
}
