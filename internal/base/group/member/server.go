package member

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"courier/internal/base/group"
)

// The paths of the requests between members.
const (
	messagesPath  = "/v1/messages"
	mirrorPath    = "/v1/mirror"
	forwardedPath = "/v1/forwarded"
)

// formatVersion covers the messages, the commands and the replicated files. See "Releases" in docs/formats/group.md.
const formatVersion = 1

// maxBodyBytes limits a message, and a request of package mirror.
const maxBodyBytes = 2 * group.MaxCommandBytes

// A report is what a member says about itself to one peer.
type report struct {
	Version string `json:"version"`
	// Format is the newest format of the group that the sender can use, and MinFormat the oldest.
	Format    int `json:"format"`
	MinFormat int `json:"min_format"`
	// Members is sent to a peer that is no source. Two members that have lost their logs would otherwise never dial each other.
	Members  []reportedMember `json:"members,omitempty"`
	IsLeader bool             `json:"is_leader"`
	// ContactAddress is where the base accepts contacts, while it runs on this member.
	ContactAddress string `json:"contact_address,omitempty"`
	// ListsPeer reports that the receiver is among the sender's members.
	ListsPeer bool `json:"lists_peer"`
	IsSource  bool `json:"is_source"`
	// IsStale reports that the member has lost its log, and has not caught up since.
	IsStale       bool   `json:"is_stale"`
	IsCopying     bool   `json:"is_copying"`
	CompleteIndex uint64 `json:"complete_index"`
	FileCount     int64  `json:"file_count"`
	PinnedBytes   int64  `json:"pinned_bytes"`
	FreeBytes     int64  `json:"free_bytes"`
	Error         string `json:"error,omitempty"`
}

type reportedMember struct {
	ID      group.MemberID `json:"id"`
	Name    string         `json:"name"`
	Address string         `json:"address"`
}

// checkFormat fails unless the sender of r shares a format with this release.
func (r *report) checkFormat() error {
	if r.MinFormat > formatVersion {
		return fmt.Errorf("it runs courier %s, which needs the group's format %d, and this member has %d; upgrade this member", r.Version, r.MinFormat, formatVersion)
	}
	return nil
}

// describeSelf requires mutex.
func (m *Member) describeSelf(to group.MemberID) report {
	progress := m.mirror.GetProgress()
	r := report{
		Version: m.options.Version, Format: formatVersion, MinFormat: formatVersion, IsLeader: m.view.Leader == m.id, ListsPeer: m.view.hasMember(to),
		IsSource: m.view.isSource && !progress.IsCopying && progress.Err == nil, IsCopying: progress.IsCopying, IsStale: m.view.IsStale,
		CompleteIndex: progress.CompleteIndex, FileCount: progress.FileCount, PinnedBytes: progress.PinnedBytes, FreeBytes: m.freeBytes,
	}
	if peerReport := m.getReport(to); r.ListsPeer && (peerReport == nil || !peerReport.IsSource) {
		for _, member := range m.view.Members {
			r.Members = append(r.Members, reportedMember{member.ID, member.Name, member.Address})
		}
	}
	if m.view.term != nil && m.view.term.GetLifetime().Err() == nil {
		r.ContactAddress = m.contactAddress
	}
	if m.view.err != nil {
		r.Error = m.view.err.Error()
	} else if progress.Err != nil {
		r.Error = progress.Err.Error()
	}
	return r
}

type incomingMessage struct {
	group.Message
	// stream ends when the sender has opened another.
	stream context.Context
}

// serveMembers returns once the lifetime and every handler have ended.
func (m *Member) serveMembers() {
	var handlers sync.RWMutex
	server := &http.Server{
		Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if handlers.TryRLock() {
				defer handlers.RUnlock()
				m.serveRequest(response, request)
			}
		}),
		BaseContext: func(net.Listener) context.Context { return m.lifetime }, ReadHeaderTimeout: silenceTimeout, IdleTimeout: 2 * idleConnTimeout,
		ErrorLog: slog.NewLogLogger(m.logger.Handler(), slog.LevelDebug),
	}
	defer handlers.Lock()
	defer server.Close()
	m.tasks.Go(func() { _ = server.Serve(tls.NewListener(m.options.Listener, m.options.Key.NewTLSConfig(0))) }) // It retries temporary errors.
	<-m.lifetime.Done()
}

func (m *Member) serveRequest(response http.ResponseWriter, request *http.Request) {
	certificate, err := m.options.Key.VerifyPeer(*request.TLS)
	if err != nil {
		http.Error(response, err.Error(), http.StatusForbidden)
		return
	}
	sender := ConvertMember(certificate)
	m.mutex.Lock()
	isMember := m.view.hasMember(sender.ID)
	m.mutex.Unlock()
	switch path := request.URL.Path; {
	case path == messagesPath: // This member's list may be old.
		m.receiveMessages(sender, response, request)
	case !isMember:
		http.Error(response, sender.Name+" is no member of the base group", http.StatusForbidden)
	case path == mirrorPath:
		m.serveMirror(response, request)
	case strings.HasPrefix(path, forwardedPath+"/"):
		http.StripPrefix(forwardedPath, m.options.Handler).ServeHTTP(response, request)
	default:
		http.NotFound(response, request)
	}
}

// countingWriter notes whether a response has begun.
type countingWriter struct {
	io.Writer
	hasWritten bool
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	return w.Writer.Write(data)
}

func (m *Member) serveMirror(response http.ResponseWriter, request *http.Request) {
	output, controller := &countingWriter{Writer: response}, http.NewResponseController(response)
	body, err := io.ReadAll(http.MaxBytesReader(response, request.Body, maxBodyBytes))
	if err == nil {
		err = m.mirror.Serve(request.Context(), body, output, controller.Flush)
	}
	if err != nil && output.hasWritten {
		panic(http.ErrAbortHandler) // The receiver must not take a part for the whole.
	} else if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	}
}

// receiveMessages ends any earlier stream of the sender, and answers with reports.
func (m *Member) receiveMessages(sender group.Member, response http.ResponseWriter, request *http.Request) {
	controller := http.NewResponseController(response)
	stream, closeStream := context.WithCancel(request.Context())
	defer closeStream()
	m.mutex.Lock()
	p := m.ensurePeer(sender)
	if p == nil || controller.EnableFullDuplex() != nil {
		m.mutex.Unlock()
		return
	}
	if p.closeIncoming != nil {
		p.closeIncoming()
	}
	p.closeIncoming, p.incoming = closeStream, stream
	if p.report == nil {
		p.dialNow.Notify()
	}
	m.mutex.Unlock()

	var reader sync.WaitGroup
	reader.Go(func() {
		defer closeStream()
		m.readMessages(stream, sender.ID, bufio.NewReader(request.Body))
	})
	for encoder := json.NewEncoder(response); stream.Err() == nil; {
		m.mutex.Lock()
		own, changed := m.describeSelf(sender.ID), m.changed
		m.mutex.Unlock()
		if controller.SetWriteDeadline(time.Now().Add(silenceTimeout)) != nil || encoder.Encode(own) != nil || controller.Flush() != nil {
			break
		}
		select {
		case <-stream.Done():
		case <-changed:
		case <-time.After(reportInterval):
		}
	}
	closeStream()
	_ = controller.SetReadDeadline(time.Now()) // It ends the reader.
	reader.Wait()
	m.mutex.Lock()
	if p.incoming == stream {
		p.closeIncoming, p.incoming = nil, nil
	}
	m.mutex.Unlock()
	panic(http.ErrAbortHandler) // The server would otherwise read the rest of the body.
}

func (m *Member) readMessages(stream context.Context, from group.MemberID, body io.Reader) {
	for {
		var sizeBytes uint32
		if binary.Read(body, binary.BigEndian, &sizeBytes) != nil || sizeBytes > maxBodyBytes {
			return
		}
		message := incomingMessage{group.Message{From: from, To: m.id, Body: make([]byte, sizeBytes)}, stream}
		if _, err := io.ReadFull(body, message.Body); err != nil {
			return
		}
		select {
		case <-stream.Done():
			return
		case m.inbox <- message:
		}
	}
}
