// Package roletest runs the services of a fleet in one process, each on its own [vfs.Memory], with a
// clock that the test advances and contacts over in-memory pipes.
package roletest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/base"
	"courier/internal/clock"
	"courier/internal/config"
	"courier/internal/contact"
	"courier/internal/custody"
	"courier/internal/daemon/version"
	"courier/internal/fleet"
	"courier/internal/identity/identitytest"
	"courier/internal/monitor"
	"courier/internal/node"
	"courier/internal/relay"
	"courier/internal/role"
	"courier/internal/station"
	"courier/internal/storage/vfs"
)

const (
	nodeDirectory = "/node"
	// timeout bounds every wait. It is long because the machine may be loaded.
	timeout = time.Minute
)

// Clock is a [clock.Source] that moves only when the test advances it.
type Clock struct {
	start  time.Time
	uptime atomic.Int64
}

// Now implements [clock.Source].
func (c *Clock) Now() time.Time { return c.start.Add(c.Uptime()) }

// Uptime implements [clock.Source].
func (c *Clock) Uptime() time.Duration { return time.Duration(c.uptime.Load()) }

// Advance moves the clock, backward if duration is negative.
func (c *Clock) Advance(duration time.Duration) { c.uptime.Add(int64(duration)) }

// Fleet enrolls and starts nodes. Its methods fail the test instead of returning errors.
type Fleet struct {
	Clock     *Clock
	test      testing.TB
	authority identitytest.Fleet
}

// NewFleet returns an empty fleet. The first node must be the base.
func NewFleet(test testing.TB) *Fleet { return JoinFleet(test, identitytest.NewFleet(test)) }

// JoinFleet returns a fleet that enrolls its nodes with authority.
func JoinFleet(test testing.TB, authority identitytest.Fleet) *Fleet {
	return &Fleet{Clock: &Clock{start: time.Now().Truncate(time.Second)}, test: test, authority: authority}
}

// GetFleetKey returns the signer of the records that need the fleet key.
func (f *Fleet) GetFleetKey() identitytest.Fleet { return f.authority }

// Node is a running service with its monitor.
type Node struct {
	role.Service
	Disk    *vfs.Memory
	Monitor *monitor.Monitor
	Version string // of the software, as the node reports it
	test    testing.TB
	options role.Options
	stop    func()
	// contacts is what the status reports as open.
	contacts []api.Contact
}

// StartNode enrolls and starts a node with the default settings and this quota.
func (f *Fleet) StartNode(name string, nodeRole fleet.Role, quotaBytes int64) *Node {
	n := &Node{Disk: vfs.NewMemory(), Version: version.Release, test: f.test}
	settings := config.Default()
	settings.Quota, settings.MinFreeSpace = config.Size(quotaBytes), 0
	n.options = role.Options{
		Directory: nodeDirectory, Identity: f.authority.EnrollNode(name, nodeRole), Config: settings,
		FS: n.Disk, Clock: f.Clock, Logger: slog.New(slog.DiscardHandler),
	}
	n.requireSuccess(vfs.MkdirAllSynced(n.Disk, filepath.Join(nodeDirectory, role.StoreDirectoryName), 0o700))
	switch nodeRole {
	case fleet.RoleStation:
		n.requireSuccess(station.Initialize(n.Disk, nodeDirectory, true))
	case fleet.RoleBase:
		n.requireSuccess(base.Initialize(n.Disk, nodeDirectory, settings, true))
	default:
		n.requireSuccess(relay.Initialize(n.Disk, nodeDirectory))
	}
	n.startService()
	f.test.Cleanup(func() { n.stop() })
	return n
}

// RestartAtSpeed restarts the node with a clock that is [clock.Accelerated].
func (n *Node) RestartAtSpeed(speed float64) {
	n.RestartWith(func(*config.Config) { n.options.Clock = clock.Accelerated{Source: n.options.Clock, Speed: speed} })
}

func (n *Node) requireSuccess(err error) {
	n.test.Helper()
	if err != nil {
		n.test.Fatalf("%s: %v", n.options.Identity.Name, err)
	}
}

func (n *Node) startService() {
	var err error
	switch n.options.Identity.Role {
	case fleet.RoleStation:
		n.Service, err = station.Open(n.options)
	case fleet.RoleBase:
		n.Service, err = base.Open(n.options)
	default:
		n.Service, err = relay.Open(n.options)
	}
	n.requireSuccess(err)
	service, self := n.Service, n.GetCore().Node
	n.Monitor = monitor.New(monitor.Options{
		Node: self, Files: service, Clock: n.options.Clock, GetStoreStatus: n.getStoreStatus,
		ListContacts: func() ([]api.Contact, api.Traffic) { return n.contacts, api.Traffic{} },
	})
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { self.Run(ctx, func() bool { return false }) })
	group.Go(func() { service.Run(ctx) })
	n.stop = func() {
		cancel()
		group.Wait()
		n.requireSuccess(self.Close())
	}
	// The first scan would otherwise run at an arbitrary step of the test.
	if stationService, isStation := service.(*station.Service); isStation {
		WaitUntil(n.test, "the first scan has ended", stationService.HasScannedWatches)
	}
}

func (n *Node) getStoreStatus() api.Status {
	status := role.GetStoreStatus(n.Service)
	status.Version, status.Contacts = n.Version, slices.Clone(n.contacts)
	return status
}

// Restart stops the service and opens it again.
func (n *Node) Restart() {
	n.stop()
	n.startService()
}

// Send makes a station accept sizeBytes of incompressible content under path.
func (n *Node) Send(path string, sizeBytes int, options api.SendOptions) api.File {
	n.test.Helper()
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(path))).Read(content) // It cannot fail.
	n.requireSuccess(vfs.WriteFileAtomic(n.Disk, "/input", content, 0o600))
	options.Priority = cmp.Or(options.Priority, "normal")
	file, err := n.AcceptFile(n.test.Context(), api.Source{SourcePath: "/input", Path: api.Path(path)}, options, func(int64) {})
	n.requireSuccess(err)
	return file
}

// QueryFiles returns the files that match query.
func (n *Node) QueryFiles(query api.FileQuery) (files []api.File) {
	n.test.Helper()
	n.requireSuccess(n.ListFiles(n.test.Context(), query, func(file api.File) error {
		files = append(files, file)
		return nil
	}))
	return files
}

// GetFile returns the only file with this path.
func (n *Node) GetFile(path string) api.File {
	n.test.Helper()
	files := n.QueryFiles(api.FileQuery{Pattern: api.Path(path)})
	if len(files) != 1 {
		n.test.Fatalf("%s lists %d files for %q, expected 1", n.options.Identity.Name, len(files), path)
	}
	return files[0]
}

// FindWarning returns the message of the warning with this code, or "" if there is none.
func (n *Node) FindWarning(code string) string {
	for _, warning := range n.Monitor.GetStatus().Warnings {
		if warning.Code == code {
			return warning.Message
		}
	}
	return ""
}

// MarkRelay publishes an operator's mark.
func (n *Node) MarkRelay(marked *Node, mark custody.RelayState) {
	n.GetCore().Node.WithState(func(state *node.State) { state.Ledger.MarkRelay(marked.options.Identity.ID, mark, state.Now(), 0) })
}

// pipeConn is a [contact.Conn] without encryption.
type pipeConn struct{ net.Conn }

func (c pipeConn) ReadRaw(buffer []byte) (int, error) { return c.Read(buffer) }
func (c pipeConn) WriteRaw(data []byte) (int, error)  { return c.Write(data) }

// Connect returns once a contact with peer is done. The contact lasts until disconnect is called.
func (n *Node) Connect(peer *Node) (disconnect func()) {
	n.test.Helper()
	ctx, cancel := context.WithCancel(n.test.Context())
	var group sync.WaitGroup
	startSide := func(self, other *Node, conn net.Conn) *contact.Contact {
		certificate := &other.options.Identity.Certificate
		self.contacts = []api.Contact{{Peer: certificate.Name, PeerRole: certificate.Role.String(), Done: true}}
		side := contact.New(self.GetCore().Node, certificate, pipeConn{conn}, contact.Options{
			Timeout: timeout, IsPreparingFiles: self.IsPreparingFiles, GetAcceptance: self.GetAcceptance, OnStoreError: self.Monitor.PublishHealth,
		})
		group.Go(func() { _ = side.Run(ctx) }) // It always returns the reason for its end.
		return side
	}
	for _, side := range []*Node{n, peer} {
		side.Monitor.PublishHealth()
		side.PrepareContact(ctx)
	}
	ownConn, peerConn := net.Pipe()
	ownSide, peerSide := startSide(n, peer, ownConn), startSide(peer, n, peerConn)
	disconnect = sync.OnceFunc(func() {
		cancel()
		group.Wait()
		for _, side := range []*Node{n, peer} {
			side.contacts = nil
			side.FinishContact()
		}
	})
	n.test.Cleanup(disconnect)
	WaitUntil(n.test, "the contact is done", func() bool { return ownSide.GetStatus().IsDone && peerSide.GetStatus().IsDone })
	return disconnect
}

// Visit has a complete contact with each of peers in turn.
func (n *Node) Visit(peers ...*Node) {
	n.test.Helper()
	for _, peer := range peers {
		n.Connect(peer)()
	}
}

// WaitUntil polls isMet, and fails the test if it stays false.
func WaitUntil(test testing.TB, description string, isMet func() bool) {
	test.Helper()
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			test.Fatalf("timed out waiting until %s", description)
		}
	}
}
