package api

import (
	"context"
	"net/http"
)

// clientHeader is absent from the requests of release 0.3.0 and earlier.
const clientHeader = "Courier-Client"

type outdatedClientKey struct{}

func markOutdatedClients(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		ctx := context.WithValue(request.Context(), outdatedClientKey{}, request.Header.Get(clientHeader) == "")
		next.ServeHTTP(response, request.WithContext(ctx))
	})
}

// IsOutdatedClient reports whether ctx belongs to a request from a command of release 0.3.0 or earlier. A pushed
// upgrade leaves such a command installed.
func IsOutdatedClient(ctx context.Context) bool {
	isOutdated, _ := ctx.Value(outdatedClientKey{}).(bool)
	return isOutdated
}
