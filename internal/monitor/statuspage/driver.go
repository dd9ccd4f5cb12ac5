package statuspage

import (
	"bytes"
	"cmp"
	"context"
	"crypto/subtle"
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
	// GetKey returns the secret that the address of the driver's page must have for its forms.
	GetKey() string
	AnnounceTrip(ctx context.Context, request api.TripRequest) (api.TripResponse, error)
	SignalReady(ctx context.Context) (api.Departure, error)
}

// driverPage is the data of drive.html.
type driverPage struct {
	api.Status
	// Key is empty unless the request had the right one.
	Key string
}

// tripForm is the content of the page on which a driver announces the next stop.
type tripForm struct {
	driverPage
	// Stops are the names of the fixed nodes.
	Stops   []string
	Request api.TripRequest
	Error   string
}

// findKey returns the driver's key if request has it, or else "".
func (h *Handler) findKey(request *http.Request) string {
	if key := request.URL.Query().Get("key"); h.driver != nil && subtle.ConstantTimeCompare([]byte(key), []byte(h.driver.GetKey())) == 1 {
		return key
	}
	return ""
}

// addDriverRoutes adds the only requests that change anything. They need the key, and another site's page cannot make them.
func (h *Handler) addDriverRoutes(mux *http.ServeMux) {
	handleForm := func(pattern string, serve http.HandlerFunc) {
		mux.Handle(pattern, http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if h.findKey(request) == "" {
				http.Error(response, "this form needs the address of the driver's page that 'courier status' prints on the relay", http.StatusForbidden)
				return
			}
			serve(response, request)
		}), maxFormBytes)))
	}
	handleForm("GET /trip", h.serveStatus("text/html; charset=utf-8", func(request *http.Request, output io.Writer, status api.Status) error {
		return h.renderTripForm(output, tripForm{driverPage: driverPage{status, h.findKey(request)}, Request: api.TripRequest{Departure: "now"}})
	}))
	handleForm("POST /trip", h.submitTrip)
	handleForm("POST /ready", func(response http.ResponseWriter, request *http.Request) {
		if _, err := h.driver.SignalReady(request.Context()); err != nil {
			http.Error(response, err.Error(), http.StatusInternalServerError)
			return
		}
		h.redirectToDriverPage(response)
	})
}

// redirectToDriverPage uses a relative address, which also holds behind a proxy.
func (h *Handler) redirectToDriverPage(response http.ResponseWriter) {
	response.Header().Set("Location", "drive?key="+h.driver.GetKey())
	response.WriteHeader(http.StatusSeeOther)
}

func (h *Handler) submitTrip(response http.ResponseWriter, request *http.Request) {
	if err := request.ParseForm(); err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	trip := api.TripRequest{Next: request.PostForm.Get("next"), Departure: request.PostForm.Get("depart"), Arrival: request.PostForm.Get("arrive")}
	_, tripErr := h.driver.AnnounceTrip(request.Context(), trip)
	if tripErr == nil {
		h.redirectToDriverPage(response)
		return
	}
	var body bytes.Buffer
	status, err := h.source.GetStatus(request.Context())
	if err == nil {
		err = h.renderTripForm(&body, tripForm{driverPage: driverPage{status, h.findKey(request)}, Request: trip, Error: tripErr.Error()})
	}
	if err != nil || !errors.Is(tripErr, api.ErrInvalidRequest) {
		http.Error(response, cmp.Or(err, tripErr).Error(), http.StatusInternalServerError)
		return
	}
	response.Header().Set("Content-Type", "text/html; charset=utf-8")
	response.WriteHeader(http.StatusBadRequest)
	_, _ = body.WriteTo(response) // Fails only if the client is gone.
}

func (h *Handler) renderTripForm(output io.Writer, form tripForm) error {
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
