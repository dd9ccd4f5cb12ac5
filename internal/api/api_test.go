package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"unicode/utf8"
)

// fakeNode accepts files according to their path, and is only ever ready.
type fakeNode struct {
	Node
	waiting chan struct{}
}

func (n fakeNode) Wait(ctx context.Context, condition Condition) error {
	if condition != ConditionReady {
		close(n.waiting)
		<-ctx.Done()
	}
	return ctx.Err()
}

func (fakeNode) AcceptShortFiles(context.Context, SendRequest, func(SendEvent)) {}

func (fakeNode) AcceptFile(_ context.Context, source Source, _ SendOptions, reportProgress func(int64)) (File, error) {
	if source.Path == "large" {
		return File{}, MarkError(errors.New("5 GB required"), ErrQuotaExceeded)
	}
	reportProgress(progressStepBytes)
	return File{Path: source.Path}, nil
}

func startServer(t *testing.T, directory string, node Node) (stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- NewServer(node).Serve(ctx, directory) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	if err := NewClient(directory).Wait(ctx, ConditionReady); err != nil {
		t.Fatal(err)
	}
	return stop
}

func TestSendReportsProgressAndEachResult(t *testing.T) {
	directory := t.TempDir()
	startServer(t, directory, fakeNode{})
	events := map[int][]SendEvent{}
	err := NewClient(directory).SendFiles(t.Context(), SendRequest{Sources: []Source{{Path: "large"}, {Path: "caf\xe9"}}}, func(event SendEvent) error {
		events[event.Index] = append(events[event.Index], event)
		return nil
	})
	if err != nil || len(events[0]) != 1 || len(events[1]) != 2 {
		t.Fatalf("SendFiles = %v with events %+v, expected 1 and 2 events", err, events)
	}
	if refusal := events[0][0].Error; !errors.Is(refusal, ErrQuotaExceeded) || refusal.Message != "5 GB required" {
		t.Errorf("refusal = %#v, expected the node's message marked with ErrQuotaExceeded", refusal)
	}
	if events[1][0].ReadBytes != progressStepBytes || events[1][1].File.Path != "caf\xe9" {
		t.Errorf("events = %+v, expected progress and then the file", events[1])
	}
}

func TestServerRequiresThePrivateToken(t *testing.T) {
	directory := t.TempDir()
	startServer(t, directory, fakeNode{})
	if info, err := os.Stat(filepath.Join(directory, AccessFileName)); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("access file: %v, %v; expected mode 0600", info, err)
	}
	credentials, err := readAccessFile(directory)
	if err != nil {
		t.Fatal(err)
	}
	response, err := httpClient.Post(credentials.formatURL("status"), "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusUnauthorized {
		t.Errorf("response without a token = %+v, expected 401", response)
	}
}

// requireNotRunning serves handler on listener, and requests the status with an access file that has serverKey.
func requireNotRunning(t *testing.T, listener net.Listener, serverKey string, handler http.HandlerFunc) {
	t.Helper()
	go func() { _ = ServeHTTP(t.Context(), listener, handler) }()
	directory := t.TempDir()
	if err := writeAccessFile(directory, access{Port: listener.Addr().(*net.TCPAddr).Port, Token: "token", ServerKey: serverKey}); err != nil {
		t.Fatal(err)
	}
	if _, err := NewClient(directory).GetStatus(t.Context()); !errors.Is(err, ErrNotRunning) {
		t.Errorf("GetStatus error = %v, expected ErrNotRunning", err)
	}
}

func TestStaleAccessFileSendsNoRequestToAnotherProcess(t *testing.T) {
	plainListener, plainErr := net.Listen("tcp", "127.0.0.1:0")
	otherDaemon, keyedErr := listenWithNewKey()
	if err := errors.Join(plainErr, keyedErr); err != nil {
		t.Fatal(err)
	}
	for _, listener := range []net.Listener{plainListener, otherDaemon} {
		requireNotRunning(t, listener, strings.Repeat("ab", 32), func(response http.ResponseWriter, request *http.Request) {
			t.Errorf("the %T received %s with %v", listener, request.URL, request.Header)
			fmt.Fprint(response, `{"item":{"name":"x"}} {"end":true}`)
		})
	}
}

func TestClientRejectsTruncatedResponse(t *testing.T) {
	listener, err := listenWithNewKey()
	if err != nil {
		t.Fatal(err)
	}
	requireNotRunning(t, listener, listener.serverKey, func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(response, `{"item":{"name":"x"}}`)
	})
}

func TestWaitContinuesAcrossRestart(t *testing.T) {
	directory := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- NewClient(directory).Wait(ctx, ConditionDelivered) }()
	for range 2 {
		node := fakeNode{waiting: make(chan struct{})}
		stop := startServer(t, directory, node)
		select {
		case <-node.waiting:
			stop()
		case err := <-result:
			t.Fatalf("Wait = %v before its condition held", err)
		}
	}
	cancel()
	if err := <-result; !errors.Is(err, context.Canceled) {
		t.Errorf("Wait = %v, expected context.Canceled", err)
	}
}

func FuzzPathRoundTrip(f *testing.F) {
	for _, seed := range []string{"", "a/b", "caf\xe9", `\udce9`, "\U0001F4A9\xa9", "<\n\"\u2028\uFFFD>", "\xed\xb3\xa9"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, path string) {
		encoded, err := json.Marshal(Path(path))
		var decoded Path
		var standard string
		if err := errors.Join(err, json.Unmarshal(encoded, &decoded), json.Unmarshal(encoded, &standard)); err != nil {
			t.Fatal(err)
		}
		if string(decoded) != path || (utf8.ValidString(path) && standard != path) {
			t.Errorf("%q encodes as %s, which decodes to %q as a Path and %q as a string", path, encoded, decoded, standard)
		}
	})
}
