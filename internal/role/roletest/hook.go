package roletest

import (
	"context"

	"courier/internal/config"
)

// SetDeliveryHook restarts a base with run in place of the program of its delivery hook.
func (n *Node) SetDeliveryHook(run func(variables map[string]string) error) {
	n.RestartWith(func(settings *config.Config) {
		settings.DeliveryHook = []string{"substitute"}
		n.options.HookSubstitute = func(_ context.Context, _ []string, variables map[string]string) error { return run(variables) }
	})
}
