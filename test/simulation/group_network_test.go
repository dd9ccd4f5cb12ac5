package simulation

import (
	"context"
	"net"
	"slices"
	"syscall"
	"time"

	"courier/internal/identity"
)

// maxQueuedChunks stands for the buffers of a socket.
const maxQueuedChunks = 64

// memberListener implements [net.Listener].
type memberListener struct {
	conns    chan net.Conn
	lifetime context.Context
	close    context.CancelFunc
}

func (l *memberListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *memberListener) Close() error {
	l.close()
	return nil
}

func (l *memberListener) Addr() net.Addr { return &net.TCPAddr{} }

func (p *process) GetMemberKey() *identity.Member { return p.machine.memberKey }

// GetRetainedLogBytes lets a few seconds of changes outrun an absent member in half of the trials.
func (p *process) GetRetainedLogBytes() uint64 { return p.machine.trial.seed % 2 * 4096 }

func (p *process) ListenForMembers() net.Listener {
	p.members = &memberListener{conns: make(chan net.Conn)}
	p.members.lifetime, p.members.close = context.WithCancel(context.Background())
	return p.members
}

func (p *process) DialMember(ctx context.Context, _, address string) (net.Conn, error) {
	members := p.machine.trial.group.members
	var target *process
	if index := slices.IndexFunc(members, func(m *machine) bool { return m.memberKey.Address == address }); index >= 0 {
		target = members[index].process
	}
	if target == nil || target.members == nil || p.isKilled.Load() || target.isKilled.Load() {
		return nil, syscall.ECONNREFUSED
	}
	client, clientEnd := net.Pipe()
	server, serverEnd := net.Pipe()
	select {
	case target.members.conns <- server:
	case <-target.members.lifetime.Done():
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	go carryBytes(p, target, clientEnd, serverEnd)
	go carryBytes(target, p, serverEnd, clientEnd)
	return client, nil
}

// carryBytes is one direction of a connection. A partition delays the bytes, and also the end of the stream.
func carryBytes(sender, receiver *process, source, destination net.Conn) {
	chunks := make(chan []byte, maxQueuedChunks)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 16<<10); ; {
			readBytes, err := source.Read(buffer)
			if err != nil || sender.isKilled.Load() {
				return
			}
			chunks <- slices.Clone(buffer[:readBytes])
		}
	}()
	for isOpen := true; isOpen; {
		var chunk []byte
		chunk, isOpen = <-chunks
		for addLatency(time.Millisecond); time.Now().Before(sender.machine.mutedUntil) || time.Now().Before(receiver.machine.deafUntil); {
			time.Sleep(groupPollInterval)
		}
		if !isOpen {
			_, _ = destination.Close(), source.Close()
		} else if _, err := destination.Write(chunk); err != nil {
			_ = source.Close()
		}
	}
}
