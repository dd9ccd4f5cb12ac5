// Package statuspage serves a node's web pages, its status as JSON and its metrics.
// Pages are rendered on the server and load nothing from another host.
package statuspage

import (
	"bytes"
	"context"
	"embed"
	"encoding/json"
	"html/template"
	"io"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"courier/internal/api"
	"courier/internal/format/display"
	"courier/internal/monitor/metrics"
)

// Source provides the content of the pages.
type Source interface {
	GetStatus(ctx context.Context) (api.Status, error)
	ListFiles(ctx context.Context, query api.FileQuery, visit func(api.File) error) error
	ListDays(ctx context.Context, query api.FileQuery) ([]api.Day, error)
	ReadDayGrid(ctx context.Context) (api.DayGrid, error)
	ListVisits(ctx context.Context, visit func(api.Visit) error) error
}

var (
	//go:embed assets
	assetFiles embed.FS
	//go:embed templates
	templateFiles embed.FS
)

// Handler serves the pages of one node.
type Handler struct {
	http.Handler
	source      Source
	driver      Driver // nil except at a relay
	templates   *template.Template
	overview    cache[overview]
	days        cache[dayGrid]
	tasks       background
	cancelTasks context.CancelFunc
}

// Close returns when the handler uses its source only during requests.
func (h *Handler) Close() {
	h.tasks.mutex.Lock()
	h.cancelTasks()
	h.tasks.mutex.Unlock()
	h.tasks.group.Wait()
}

// NewHandler returns the handler of "/", "/stations", "/fleet", "/files", "/drive", "/status.json" and "/metrics".
// listenAddress is the HOST:PORT of the setting status_listen. A driver, unless nil, adds the forms "/trip" and "/ready".
func NewHandler(source Source, driver Driver, listenAddress string) *Handler {
	functions := template.FuncMap{
		"formatBytes":   display.FormatBytes,
		"formatCount":   display.FormatCount,
		"formatAge":     display.FormatAge,
		"formatMinutes": formatExtraMinutes,
		"formatSeconds": func(seconds int64) string { return display.FormatDuration(time.Duration(seconds) * time.Second) },
		"joinNames":     display.JoinNames,
		"list":          func(items ...string) []string { return items },
		"last":          func(items []string) string { return items[len(items)-1] },
		"formatDays":    display.FormatDays,
		"formatMinute":  func(t time.Time) string { return t.UTC().Format("2006-01-02 15:04") },
		"formatTime":    func(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05 UTC") },
	}
	h := &Handler{source: source, driver: driver, templates: template.Must(template.New("").Funcs(functions).ParseFS(templateFiles, "templates/*"))}
	h.tasks.ctx, h.cancelTasks = context.WithCancel(context.Background())
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", h.serveStatus("text/html; charset=utf-8", h.renderDashboard))
	mux.Handle("GET /stations", h.serveStatus("text/html; charset=utf-8", h.renderStations))
	mux.Handle("GET /fleet", h.serveStatus("text/html; charset=utf-8", h.renderFleet))
	mux.Handle("GET /files", h.serveStatus("text/html; charset=utf-8", h.renderSearch))
	mux.Handle("GET /drive", h.serveStatus("text/html; charset=utf-8", func(request *http.Request, output io.Writer, status api.Status) error {
		return h.templates.ExecuteTemplate(output, "drive.html", driverPage{status, h.findKey(request)})
	}))
	mux.Handle("GET /status.json", gzhttp.GzipHandler(h.serveStatus("application/json", func(_ *http.Request, output io.Writer, status api.Status) error {
		return json.NewEncoder(output).Encode(status)
	})))
	mux.Handle("GET /metrics", metrics.NewHandler(source.GetStatus))
	mux.Handle("GET /assets/", http.FileServerFS(assetFiles))
	if driver != nil {
		h.addDriverRoutes(mux)
	}
	h.Handler = protectHandler(mux, newHostPolicy(listenAddress))
	return h
}

// serveStatus renders into a buffer, so that a failure never produces half a page.
func (h *Handler) serveStatus(contentType string, render func(*http.Request, io.Writer, api.Status) error) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		var body bytes.Buffer
		status, err := h.source.GetStatus(request.Context())
		if status.DriverURL = ""; err == nil { // Only the local API reveals the key.
			err = render(request, &body, status)
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusInternalServerError)
			return
		}
		response.Header().Set("Content-Type", contentType)
		_, _ = body.WriteTo(response) // Fails only if the client is gone.
	}
}

// protectHandler sets the security headers, and rejects the requests that hosts does not accept.
func protectHandler(next http.Handler, hosts hostPolicy) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if !hosts.acceptsRequest(request) {
			http.Error(response, "unknown name in the Host header: use this node's IP address, or put the name in its status_listen", http.StatusMisdirectedRequest)
			return
		}
		response.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'self'")
		response.Header().Set("Referrer-Policy", "same-origin")
		response.Header().Set("X-Content-Type-Options", "nosniff")
		response.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(response, request)
	}
}
