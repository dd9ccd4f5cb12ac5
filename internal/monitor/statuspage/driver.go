package statuspage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/display"
)

const maxFormBytes = 4096

// Driver receives what a driver says on a relay's page. Both are hints, which cost at most time if they are wrong.
type Driver interface {
	AnnounceTrip(ctx context.Context, request api.TripRequest) (api.TripResponse, error)
	SignalReady(ctx context.Context) (api.Departure, error)
}

// tripForm is the content of the page on which a driver announces the next stop.
type tripForm struct {
	api.Status
	// Stops are the names of the fixed nodes.
	Stops   []string
	Request api.TripRequest
	Error   string
}

// addDriverRoutes adds the only requests that change anything. Another site's page cannot make them.
func (h *handler) addDriverRoutes(mux *http.ServeMux, driver Driver) {
	handleForm := func(pattern string, submit http.HandlerFunc) {
		mux.Handle(pattern, http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(submit, maxFormBytes)))
	}
	mux.Handle("GET /trip", h.serveStatus("text/html; charset=utf-8", func(_ *http.Request, output io.Writer, status api.Status) error {
		return h.renderTripForm(output, tripForm{Status: status, Request: api.TripRequest{Departure: "now"}})
	}))
	handleForm("POST /trip", func(response http.ResponseWriter, request *http.Request) { h.submitTrip(response, request, driver) })
	handleForm("POST /ready", func(response http.ResponseWriter, request *http.Request) {
		if _, err := driver.SignalReady(request.Context()); err != nil {
			http.Error(response, err.Error(), http.StatusInternalServerError)
			return
		}
		redirectToDriverPage(response)
	})
}

// redirectToDriverPage uses a relative address, which also holds behind a proxy.
func redirectToDriverPage(response http.ResponseWriter) {
	response.Header().Set("Location", "drive")
	response.WriteHeader(http.StatusSeeOther)
}

func (h *handler) submitTrip(response http.ResponseWriter, request *http.Request, driver Driver) {
	if err := request.ParseForm(); err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	trip := api.TripRequest{Next: request.PostForm.Get("next"), Departure: request.PostForm.Get("depart"), Arrival: request.PostForm.Get("arrive")}
	_, tripErr := driver.AnnounceTrip(request.Context(), trip)
	if tripErr == nil {
		redirectToDriverPage(response)
		return
	}
	var body bytes.Buffer
	status, err := h.source.GetStatus(request.Context())
	if err == nil {
		err = h.renderTripForm(&body, tripForm{Status: status, Request: trip, Error: tripErr.Error()})
	}
	if err != nil || !errors.Is(tripErr, api.ErrInvalidRequest) {
		http.Error(response, cmp.Or(err, tripErr).Error(), http.StatusInternalServerError)
		return
	}
	response.Header().Set("Content-Type", "text/html; charset=utf-8")
	response.WriteHeader(http.StatusBadRequest)
	_, _ = body.WriteTo(response) // Fails only if the client is gone.
}

func (h *handler) renderTripForm(output io.Writer, form tripForm) error {
	for _, member := range form.Fleet {
		if member.Role != fleet.RoleRelay.String() || fleet.IsFixedKind(member.Kind) {
			form.Stops = append(form.Stops, member.Name)
		}
	}
	slices.Sort(form.Stops)
	return h.templates.ExecuteTemplate(output, "trip.html", form)
}

// formatExtraMinutes rounds seconds up, as in "3 more minutes".
func formatExtraMinutes(seconds int64) string {
	return display.FormatCount(int((seconds+59)/60), "more minute")
}
