// Package netlab builds packet-level test networks on one Linux host: a network namespace per node,
// joined by pairs of TUN devices. Packets cross a shaper in this process, so the kernel needs no
// netem, and the nodes' own TCP stacks see real delay, queueing and loss.
//
// It needs CAP_SYS_ADMIN and CAP_NET_ADMIN, which "unshare --map-root-user" provides without root,
// and nsenter from util-linux. Nothing that it creates is visible to the host or outlives the process.
package netlab

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"runtime"
)

// Namespace is a network namespace with its loopback interface up. It is safe for concurrent use.
type Namespace struct {
	path   string
	calls  chan func()
	closed chan struct{}
}

// CreateNamespace returns a new namespace. The error wraps [os.ErrPermission] if the process lacks
// the capabilities, and [errors.ErrUnsupported] on systems other than Linux.
func CreateNamespace() (*Namespace, error) {
	namespace := &Namespace{calls: make(chan func()), closed: make(chan struct{})}
	go namespace.serveCalls()
	err := namespace.Do(func() (err error) {
		namespace.path, err = unshareNetwork()
		return err
	})
	if err != nil {
		namespace.Close()
		return nil, fmt.Errorf("create network namespace: %w", err)
	}
	return namespace, nil
}

// serveCalls owns the one thread that is inside the namespace. The thread is never unlocked, so the
// runtime discards it instead of running other goroutines there.
func (n *Namespace) serveCalls() {
	runtime.LockOSThread()
	for {
		select {
		case call := <-n.calls:
			call()
		case <-n.closed:
			return
		}
	}
}

// Do runs call inside the namespace, one call at a time. Sockets that call opens stay in the
// namespace; goroutines that it starts are outside.
func (n *Namespace) Do(call func() error) error {
	result := make(chan error)
	select {
	case n.calls <- func() { result <- call() }:
		return <-result
	case <-n.closed:
		return net.ErrClosed
	}
}

// DialContext is [net.Dialer.DialContext] inside the namespace. The host must be an IP address.
func (n *Namespace) DialContext(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = n.Do(func() error {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

// WrapCommand makes an unstarted command run inside the namespace, with the same process ID.
func (n *Namespace) WrapCommand(command *exec.Cmd) error {
	nsenter, err := exec.LookPath("nsenter")
	if err != nil {
		return err
	}
	command.Args = append([]string{nsenter, "--net=" + n.path, "--", command.Path}, command.Args[1:]...)
	command.Path = nsenter
	return nil
}

// Close releases the namespace. The kernel removes it when its last process and socket are gone.
func (n *Namespace) Close() { close(n.closed) }
