package test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/contact"
	"courier/internal/fleet"
	"courier/internal/identity/identitytest"
	"courier/internal/role/roletest"
	"courier/internal/transport"
)

// BenchmarkManyContacts connects 1,100 relays, which run in this process, to the daemon of a base at once.
func BenchmarkManyContacts(b *testing.B) {
	const relayCount = 1100
	directories := clitest.NewFleet(b)
	nodes := roletest.JoinFleet(b, identitytest.OpenFleet(b, directories.Directory))
	base := directories.Base.Start()
	var dialers []*transport.Transport
	for index := range relayCount {
		relay := nodes.StartNode(fmt.Sprint("relay-", index), fleet.RoleRelay, 1e9).GetCore()
		dialer, err := transport.Listen(transport.Options{
			Address: "127.0.0.1:0", Peers: []string{base.Address}, Versions: contact.ListVersions(), Identity: relay.Identity, Keyring: relay.Node.Keyring,
			Handle: func(ctx context.Context, conn *transport.Conn) {
				_ = contact.New(relay.Node, conn.Peer, conn, contact.Options{Timeout: 10 * time.Second}).Run(ctx) // The base's status shows the result.
			},
		})
		requireSuccess(b, err)
		dialers = append(dialers, dialer)
	}
	ctx, cancel := context.WithCancel(b.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	b.ResetTimer()
	for _, dialer := range dialers {
		group.Go(func() { dialer.Run(ctx) })
	}
	clitest.WaitUntil(b, "all relays are connected", func() bool { return len(base.GetStatus().Contacts) == relayCount })
	base.Wait(api.ConditionContactDone)
	b.StopTimer()
	residentBytes, err := base.ReadPeakResidentBytes()
	requireSuccess(b, err)
	b.ReportMetric(float64(residentBytes>>20), "base-MiB")
	b.ReportMetric(float64(strings.Count(base.ReadLog(), "contact started")), "contacts")
}
