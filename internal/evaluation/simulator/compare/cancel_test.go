package compare

import (
	"context"
	"errors"
	"testing"
)

func TestBoundEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	_, err := awaitBound(ctx, func() int {
		cancel()
		<-t.Context().Done()
		return 0
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("awaitBound returned %v, expected %v", err, context.Canceled)
	}
}
