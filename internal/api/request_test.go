package api

import (
	"context"
	"strings"
	"sync"
	"testing"
)

func TestFilteredRequestFailsAtADaemonThatWouldIgnoreTheFilter(t *testing.T) {
	directory, server := t.TempDir(), NewServer(fakeNode{})
	RequestEndpoint.Handle(server, func(context.Context, FileRequest) ([]RequestedFile, error) { return nil, nil })
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), directory) }) // A failure shows in the calls below.
	t.Cleanup(serving.Wait)
	client := NewClient(directory)
	if err := client.Wait(t.Context(), ConditionReady); err != nil {
		t.Fatal(err)
	}
	if _, err := client.ChangeRequests(t.Context(), FileRequest{Action: RequestResend}); err != nil {
		t.Errorf("a request without a filter failed: %v", err)
	}
	for _, request := range []FileRequest{{Action: RequestResend, IsUnarchived: true}, {Action: RequestResend, IDs: []string{"id"}}} {
		if _, err := client.ChangeRequests(t.Context(), request); err == nil || !strings.Contains(err.Error(), "does not support") {
			t.Errorf("request %+v returned %v, expected a refusal", request, err)
		}
	}
}
