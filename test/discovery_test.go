package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/evaluation/netlab"
	"courier/internal/evaluation/netlab/netlabtest"
)

var lossyRadio = netlab.Conditions{BytesPerSecond: 5e6, RoundTripTime: 30 * time.Millisecond, LossPercent: 1}

func hasContact(t *testing.T, node, peer *clitest.Node, requiresDone bool) bool {
	contacts, err := node.Client.GetContacts(t.Context())
	requireSuccess(t, err)
	return slices.ContainsFunc(contacts, func(c api.Contact) bool { return c.Peer == peer.Name && (c.Done || !requiresDone) })
}

func TestDiscoveryDeliversWithoutConfiguration(t *testing.T) {
	t.Parallel()
	for name, sysctl := range map[string][2]string{
		"IPv4 and IPv6": {},
		"IPv4 only":     {"ipv6/conf/default/disable_ipv6", "1"},
		"IPv6 only":     {"ipv4/igmp_max_memberships", "0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := clitest.NewFleet(t)
			station, relay := fleet.AddNode("station", "station").Start(), fleet.AddNode("relay", "relay")
			source := clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "event"), 1_000_000)
			station.Send(source)
			station.Stop()
			namespaces := map[*clitest.Node]*netlab.Namespace{}
			for _, node := range []*clitest.Node{station, relay, fleet.Base} {
				namespace := netlabtest.CreateNamespace(t)
				if sysctl[0] != "" {
					requireSuccess(t, namespace.Do(func() error { return os.WriteFile("/proc/sys/net/"+sysctl[0], []byte(sysctl[1]), 0) }))
				}
				namespaces[node] = namespace
				node.StartInNamespace(namespace)
			}
			for _, peer := range []*clitest.Node{station, fleet.Base} {
				link, start := netlabtest.OpenLink(t, namespaces[relay], namespaces[peer], lossyRadio), time.Now()
				clitest.WaitUntil(t, "the relay discovers "+peer.Name, func() bool { return hasContact(t, relay, peer, false) })
				t.Logf("link up to contact: %.2f s", time.Since(start).Seconds())
				clitest.WaitUntil(t, "the contact is done", func() bool { return hasContact(t, relay, peer, true) })
				requireSuccess(t, link.Close())
			}
			clitest.CompareTrees(t, fleet.Base.GetDeliveredPath("station", "event"), source)
		})
	}
}

func TestPacketLevelEmulationDelivers(t *testing.T) {
	t.Parallel()
	netlabtest.OpenLink(t, netlabtest.CreateNamespace(t), netlabtest.CreateNamespace(t), lossyRadio) // skips where unsupported
	scenario := t.TempDir()
	for name, content := range map[string]string{
		"nodes.csv":    "name,role,disk_bytes\nridge,station,1000000000\ntruck,relay,1000000000\nbase,base,1000000000\n",
		"contacts.csv": "start_s,end_s,node_a,node_b,mbit_s,rtt_ms,loss_percent\n1,150,truck,ridge,50,30,1\n2,150,truck,base,50,30,1\n",
		"files.csv":    "time_s,station,path,size_bytes\n0,ridge,event,3000000\n",
	} {
		requireSuccess(t, os.WriteFile(filepath.Join(scenario, name), []byte(content), 0o644))
	}
	output := clitest.MustRun(t, "emulate", scenario, "--output-directory", t.TempDir(), "--packet-level", "--json")
	if result := clitest.DecodeLines[map[string]any](t, output)[0]; result["delivered_files"] != 1.0 {
		t.Errorf("result = %s, expected 1 delivered file", output)
	}
}
