package api

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
)

// NewMemberServer returns the server of a member of a base group. It answers for the status and the readiness itself,
// which need no leader, and passes every other request to forward.
func NewMemberServer(getStatus func(ctx context.Context, isLocal bool) (Status, error), forward http.Handler) *Server {
	server := &Server{mux: http.NewServeMux()}
	server.mux.Handle("/", forward)
	statusEndpoint.Handle(server, func(ctx context.Context, request statusRequest) (Status, error) {
		return getStatus(ctx, request.IsLocal)
	})
	server.mux.HandleFunc("POST "+pathPrefix+waitEndpoint.Name, func(response http.ResponseWriter, request *http.Request) {
		condition, err := readRequest[Condition](response, request)
		if err != nil || condition == ConditionReady {
			WriteResult(response, err)
			return
		}
		body, _ := json.Marshal(condition) // It is a string.
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		forward.ServeHTTP(response, request)
	})
	return server
}

// WriteResult answers a request to any endpoint with err and no item.
func WriteResult(response http.ResponseWriter, err error) {
	_ = json.NewEncoder(response).Encode(frame[Empty]{End: true, Error: encodeError(err)}) // Fails only if the client is gone.
}
