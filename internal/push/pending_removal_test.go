package push

import (
	"testing"

	"courier/internal/config"
	"courier/internal/push/bundle"
)

func TestObsoleteWatchOfAPendingPushRemovesNoSource(t *testing.T) {
	for laterPatch, expected := range map[string]bool{formatWatch("a", "never"): false, "unwatch = ['/data']": false, "quota = 4000": true} {
		authority, s := startStation(t)
		first := sealPush(t, authority, s.core.Identity, bundle.KindConfig, 1, config.FileName, formatWatch("a", "accepted"))
		second := sealPush(t, authority, s.core.Identity, bundle.KindConfig, 2, config.FileName, laterPatch)
		_, err := s.core.Node.MergeRecords(second.record)
		requireSuccess(t, err, s.receivePush(first), s.receivePush(second))
		tried := s.acceptTrials(t)
		if len(tried) != 2 || len(tried[0].Watches) != 1 {
			t.Fatalf("before %q the node has tried %+v, expected both pushes", laterPatch, tried)
		}
		if removesSources := tried[0].Watches[0].RemoveWhen == config.RemoveWhenAccepted; removesSources != expected {
			t.Errorf("before %q push 1 removes sources: %t, expected %t", laterPatch, removesSources, expected)
		}
	}
}
