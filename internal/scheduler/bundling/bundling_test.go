package bundling

import (
	"slices"
	"testing"
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
)

func TestIsDue(t *testing.T) {
	policy, few := NewPolicy(), Queue{MemberCount: 10, PayloadBytes: 1e4}
	for name, test := range map[string]struct {
		priority       manifest.Priority
		waiting        Queue
		contact        Contact
		sinceLastClose time.Duration
		expected       bool
	}{
		"an empty queue":                   {contact: Contact{IsOpen: true, IsStarting: true}, sinceLastClose: time.Hour},
		"no contact":                       {waiting: few, sinceLastClose: time.Hour},
		"urgent files without a contact":   {priority: manifest.PriorityUrgent, waiting: few, sinceLastClose: time.Hour},
		"full by count without a contact":  {waiting: Queue{MemberCount: policy.MaxMemberCount}, expected: true},
		"full by size without a contact":   {waiting: Queue{MemberCount: 17, PayloadBytes: policy.MaxBundleBytes}, expected: true},
		"a contact starts":                 {waiting: few, contact: Contact{IsOpen: true, IsStarting: true}, expected: true},
		"a trickle within the interval":    {waiting: few, contact: Contact{IsOpen: true}, sinceLastClose: policy.MinUrgentInterval},
		"a trickle after the interval":     {waiting: few, contact: Contact{IsOpen: true}, sinceLastClose: policy.MinInterval, expected: true},
		"urgent files within the interval": {priority: manifest.PriorityUrgent, waiting: few, contact: Contact{IsOpen: true}, sinceLastClose: policy.MinUrgentInterval, expected: true},
	} {
		t.Run(name, func(t *testing.T) {
			if isDue := policy.IsDue(Class{Priority: test.priority}, test.waiting, test.contact, test.sinceLastClose); isDue != test.expected {
				t.Errorf("IsDue(%+v) = %t, expected %t", test, isDue, test.expected)
			}
		})
	}
}

func TestSmallestRelayLimitsBundlesAndMembers(t *testing.T) {
	policy := NewPolicy().LimitToRelay(2e12).LimitToRelay(8 << 20).LimitToRelay(1).LimitToRelay(1e9)
	if policy.MaxBundleBytes != 1<<20 {
		t.Fatalf("MaxBundleBytes = %d, expected an eighth of 8 MiB", policy.MaxBundleBytes)
	}
	if !policy.IsMember(512<<10, policy.MaxSingleCount) || policy.IsMember(512<<10+1, policy.MaxSingleCount) {
		t.Errorf("MaxMemberBytes = %d, expected half of a bundle", policy.MaxMemberBytes)
	}
	if policy.IsMember(1, policy.MaxSingleCount-1) {
		t.Error("a file of a short backlog is a member")
	}
	if !policy.HasRoom(Queue{}, 4<<20) || !policy.HasRoom(Queue{1, 1 << 19}, 1<<19) || policy.HasRoom(Queue{1, 1 << 19}, 1<<19+1) {
		t.Error("HasRoom must admit any first member, and others up to MaxBundleBytes")
	}
	fitting := manifest.Header{SizeBytes: 64 << 20, K: 16, BlockBytes: manifest.DefaultBlockBytes}
	if smaller := policy.LimitToRelay(7 << 20); policy.IsOversize(fitting, 2) || !smaller.IsOversize(fitting, 2) || smaller.IsOversize(fitting, 1) {
		t.Error("pieces of 4 MiB must be oversize exactly for relays below 8 MiB, and unless the bundle has one member")
	}
}

func TestShortContactsLimitBundles(t *testing.T) {
	cut, done := func(linkBytes int64) custody.Visit { return custody.Visit{LinkBytes: linkBytes, IsCut: true} }, custody.Visit{LinkBytes: 2000}
	for name, test := range map[string]struct {
		visits        []custody.Visit
		expectedBytes int64
	}{
		"no contact":                     {nil, 64 << 20},
		"contacts with little to send":   {[]custody.Visit{done, done, cut(1e5)}, 64 << 20},
		"short contacts and an open one": {[]custody.Visit{cut(8e5), cut(1e5), done, {}}, 1e5},
		"very short contacts":            {[]custody.Visit{cut(1000)}, MinRelayBytes / 8},
		"short ones after a long one":    {append([]custody.Visit{cut(1e9)}, slices.Repeat([]custody.Visit{cut(1e5)}, 20)...), 64 << 20},
	} {
		policy := NewPolicy().LimitToContacts(test.visits)
		if isLimited := test.expectedBytes < 64<<20; policy.MaxBundleBytes != test.expectedBytes || isLimited != (policy.MaxOfferedCount > 0) {
			t.Errorf("%s: policy = %+v, expected bundles of %d bytes", name, policy, test.expectedBytes)
		}
	}
}

func TestOneCutContactMakesBundlesStartSmaller(t *testing.T) {
	done, cut := custody.Visit{LinkBytes: 1e9}, custody.Visit{LinkBytes: 1e9, IsCut: true}
	if before, after := NewPolicy().LimitToContacts([]custody.Visit{done, done}), NewPolicy().LimitToContacts([]custody.Visit{cut, done, done}); before.FullBytes != 1<<20 || after.FullBytes != 256<<10 {
		t.Errorf("FullBytes = %d before a cut and %d after it, expected 1 MiB and 256 KiB", before.FullBytes, after.FullBytes)
	}
}

func TestBundlesGrowWithTheBacklog(t *testing.T) {
	for offeredBytes, expectedBytes := range map[int64]int64{0: 1 << 20, 64 << 20: 1 << 20, 640 << 20: 10 << 20, 1 << 40: 64 << 20} {
		policy := NewPolicy().FitToBacklog(offeredBytes, 1)
		if !policy.HasRoom(Queue{1, expectedBytes - 1}, 1) || policy.HasRoom(Queue{1, expectedBytes}, 1) || !policy.IsDue(Class{}, Queue{1, expectedBytes}, Contact{}, 0) {
			t.Errorf("FitToBacklog(%d) = %+v, expected bundles that are full at %d bytes", offeredBytes, policy, expectedBytes)
		}
		if policy.IsOversize(manifest.Header{SizeBytes: 64 << 20, K: 16, BlockBytes: manifest.DefaultBlockBytes}, 2) {
			t.Errorf("FitToBacklog(%d) retires the bundles of an earlier, longer backlog", offeredBytes)
		}
	}
}

func TestBundlesAreSmallerWhileMostContactsAreCut(t *testing.T) {
	done, cut := custody.Visit{LinkBytes: 1e9}, custody.Visit{LinkBytes: 1e9, IsCut: true}
	for name, test := range map[string]struct {
		visits                      []custody.Visit
		offeredBytes, expectedBytes int64
	}{
		"one cut, long backlog":   {[]custody.Visit{cut, done, done}, 256 << 20, 4 << 20},
		"most cut, long backlog":  {[]custody.Visit{cut, cut, done}, 256 << 20, 1 << 20},
		"most cut, short backlog": {[]custody.Visit{cut, cut, done}, 0, 64 << 10},
	} {
		if policy := NewPolicy().LimitToContacts(test.visits).FitToBacklog(test.offeredBytes, 1); policy.FullBytes != test.expectedBytes {
			t.Errorf("%s: FullBytes = %d, expected %d", name, policy.FullBytes, test.expectedBytes)
		}
	}
}
