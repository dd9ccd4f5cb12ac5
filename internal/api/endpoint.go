package api

import (
	"context"
	"encoding"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"courier/internal/daemon/version"
)

const (
	pathPrefix      = "/v1/"
	maxRequestBytes = 256 << 20
	// flushDelay bounds how long a streamed item stays in the server's buffer.
	flushDelay = 20 * time.Millisecond
)

// Empty is the request or response of an endpoint that has none.
type Empty struct{}

// Endpoint declares one operation for both client and server. The response is
// one Item ([Endpoint.Call], [Endpoint.Handle]) or a sequence of them
// ([Endpoint.Stream], [Endpoint.HandleStream]).
type Endpoint[Request, Item any] struct {
	Name string
	// isBulk lets a client of the same release get the items in gob, which decodes several times faster than JSON.
	// gob identifies fields by their Go names, and drops a pointer to a zero number.
	isBulk bool
}

// gobType is the media type of such a response.
var gobType = "application/x-gob; release=" + strconv.Quote(version.String())

// binaryType is the media type of a request that is an [encoding.BinaryMarshaler].
const binaryType = "application/octet-stream"

// frame is one line of a response. The last frame has End set, which
// distinguishes a complete response from that of a daemon that was killed.
type frame[Item any] struct {
	Item  Item   `json:"item,omitzero"`
	End   bool   `json:"end,omitempty"`
	Error *Error `json:"error,omitempty"`
}

// Call sends request and returns the response.
func (e Endpoint[Request, Item]) Call(ctx context.Context, client *Client, request Request) (Item, error) {
	var response Item
	err := e.Stream(ctx, client, request, func(item Item) error {
		response = item
		return nil
	})
	return response, err
}

// Stream sends request and calls visit for each item, up to visit's first error.
func (e Endpoint[Request, Item]) Stream(ctx context.Context, client *Client, request Request, visit func(Item) error) error {
	response, err := client.postRequest(ctx, e.Name, request)
	if err != nil {
		return err
	}
	body := response.Body
	defer body.Close()
	var decoder interface{ Decode(any) error } = json.NewDecoder(body)
	if response.Header.Get("Content-Type") == gobType {
		decoder = gob.NewDecoder(body)
	}
	for {
		var next frame[Item]
		if err := decoder.Decode(&next); err != nil {
			return client.wrapConnectionError(ctx, fmt.Errorf("read %s response: %w", e.Name, err))
		}
		if next.Error != nil {
			return next.Error
		}
		if next.End {
			_, _ = io.Copy(io.Discard, body) // Reaching EOF lets the connection be reused.
			return nil
		}
		if err := visit(next.Item); err != nil {
			return err
		}
	}
}

// Handle registers handler on server.
func (e Endpoint[Request, Item]) Handle(server *Server, handler func(context.Context, Request) (Item, error)) {
	e.HandleStream(server, func(ctx context.Context, request Request, emit func(Item) error) error {
		response, err := handler(ctx, request)
		if err != nil {
			return err
		}
		return emit(response)
	})
}

// HandleStream registers handler on server. The emit function is safe for
// concurrent use until handler returns.
func (e Endpoint[Request, Item]) HandleStream(server *Server, handler func(ctx context.Context, request Request, emit func(Item) error) error) {
	server.mux.HandleFunc("POST "+pathPrefix+e.Name, func(response http.ResponseWriter, httpRequest *http.Request) {
		ctx := httpRequest.Context()
		writer := &frameWriter{response: response}
		defer writer.close()
		if e.isBulk && httpRequest.Header.Get("Accept") == gobType {
			response.Header().Set("Content-Type", gobType)
			writer.encoder = gob.NewEncoder(response)
		}
		request, err := readRequest[Request](response, httpRequest)
		if err == nil {
			err = handler(ctx, request, func(item Item) error { return writer.writeFrame(frame[Item]{Item: item}) })
		}
		if err != nil && ctx.Err() != nil {
			err = fmt.Errorf("%w: it stopped during the %s request", ErrNotRunning, e.Name)
		}
		_ = writer.writeFrame(frame[Item]{End: true, Error: encodeError(err)}) // Fails only if the client is gone.
	})
}

// readRequest reads the body to EOF, after which net/http cancels the
// request's context when the client disconnects.
func readRequest[Request any](response http.ResponseWriter, httpRequest *http.Request) (Request, error) {
	var request Request
	body, err := io.ReadAll(http.MaxBytesReader(response, httpRequest.Body, maxRequestBytes))
	if binary, hasBinary := any(&request).(encoding.BinaryUnmarshaler); err == nil && hasBinary && httpRequest.Header.Get("Content-Type") == binaryType {
		err = binary.UnmarshalBinary(body)
	} else if err == nil {
		err = json.Unmarshal(body, &request)
	}
	if err != nil {
		return request, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return request, nil
}

// frameWriter serializes concurrent writes to a response and coalesces their flushes.
type frameWriter struct {
	mutex          sync.Mutex
	response       http.ResponseWriter
	encoder        *gob.Encoder // nil for JSON
	isFlushPending bool
}

func (w *frameWriter) writeFrame(value any) (err error) {
	var encoded []byte
	if w.encoder == nil {
		if encoded, err = json.Marshal(value); err != nil {
			return err
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isFlushPending {
		w.isFlushPending = true
		time.AfterFunc(flushDelay, w.flush)
	}
	if w.encoder != nil {
		return w.encoder.Encode(value)
	}
	_, err = w.response.Write(append(encoded, '\n'))
	return err
}

func (w *frameWriter) flush() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isFlushPending {
		w.isFlushPending = false
		_ = http.NewResponseController(w.response).Flush() // The next write reports a broken connection.
	}
}

// close cancels the pending flush, because the response is invalid after its handler returns.
func (w *frameWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isFlushPending = false
}
