package statuspage

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/klauspost/compress/gzhttp"

	"courier/internal/api"
	"courier/internal/monitor/metrics"
)

// NewMemberHandler is [NewHandler] for a member of a base group. It serves "/status.json" and "/metrics", which need no
// leader, and passes the other requests to forward under a name that every node accepts.
func NewMemberHandler(getStatus func(context.Context) (api.Status, error), forward http.Handler, listenAddress string) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", metrics.NewHandler(getStatus))
	mux.Handle("GET /status.json", gzhttp.GzipHandler(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		status, err := getStatus(request.Context())
		if err != nil {
			http.Error(response, err.Error(), http.StatusInternalServerError)
			return
		}
		response.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(response).Encode(status) // Fails only if the client is gone.
	})))
	mux.HandleFunc("GET /", func(response http.ResponseWriter, request *http.Request) {
		request = request.Clone(request.Context())
		request.Host = "localhost"
		clear(response.Header()) // The leader's handler sets them again.
		forward.ServeHTTP(response, request)
	})
	return protectHandler(mux, newHostPolicy(listenAddress))
}
