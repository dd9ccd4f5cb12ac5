package api

import (
	"bytes"
	"context"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"courier/internal/daemon/version"
	"courier/internal/storage/concurrency"
)

const (
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 50 * time.Millisecond
)

var httpClient = newHTTPClient((&net.Dialer{}).DialContext)

// Client calls the daemon of one node directory. It reads the access file for
// each request, so it stays valid across restarts of the daemon. Its methods
// return an error wrapping [ErrNotRunning] when there is no daemon. It is safe
// for concurrent use.
type Client struct {
	nodeDirectory string
	httpClient    *http.Client
	readAccess    func(nodeDirectory string) (access, error)
}

// NewClient returns a client for nodeDirectory without contacting the daemon.
func NewClient(nodeDirectory string) *Client {
	return &Client{nodeDirectory, httpClient, readAccessFile}
}

// NewInProcessClient returns a client whose requests transport passes to [Server.GetHandler].
func NewInProcessClient(nodeName string, transport http.RoundTripper) *Client {
	return &Client{nodeName, &http.Client{Transport: transport}, func(string) (access, error) { return access{}, nil }}
}

// WithDialer returns a client that connects through dial, for a daemon in another network namespace.
func (c *Client) WithDialer(dial DialFunc) *Client {
	return &Client{c.nodeDirectory, newHTTPClient(dial), c.readAccess}
}

// GetStatus calls [Node.GetStatus].
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return statusEndpoint.Call(ctx, c, statusRequest{})
}

// GetLocalStatus calls [Node.GetLocalStatus].
func (c *Client) GetLocalStatus(ctx context.Context) (Status, error) {
	return statusEndpoint.Call(ctx, c, statusRequest{IsLocal: true})
}

// GetContacts calls [Node.GetContacts].
func (c *Client) GetContacts(ctx context.Context) ([]Contact, error) {
	return contactsEndpoint.Call(ctx, c, Empty{})
}

// ListFiles calls [Node.ListFiles].
func (c *Client) ListFiles(ctx context.Context, query FileQuery, visit func(File) error) error {
	return filesEndpoint.Stream(ctx, c, query, visit)
}

// SendFiles offers files to a station. Unless it returns an error, visit
// receives exactly one event with File or Error set for each source, in any order.
func (c *Client) SendFiles(ctx context.Context, request SendRequest, visit func(SendEvent) error) error {
	return sendEndpoint.Stream(ctx, c, request, visit)
}

// Connect calls [Node.Connect].
func (c *Client) Connect(ctx context.Context, address string) (peerName string, err error) {
	return connectEndpoint.Call(ctx, c, address)
}

// Disconnect calls [Node.Disconnect].
func (c *Client) Disconnect(ctx context.Context, peerName string) error {
	_, err := disconnectEndpoint.Call(ctx, c, peerName)
	return err
}

// ExpireFiles calls [Node.ExpireFiles].
func (c *Client) ExpireFiles(ctx context.Context, ids []string) ([]File, error) {
	return expireEndpoint.Call(ctx, c, ids)
}

// Wait blocks until condition holds or ctx ends. While no daemon runs it
// retries, and if ctx ends in that state the error also wraps [ErrNotRunning].
func (c *Client) Wait(ctx context.Context, condition Condition) error {
	backoff := concurrency.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for {
		_, err := waitEndpoint.Call(ctx, c, condition)
		if !errors.Is(err, ErrNotRunning) {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		case <-time.After(backoff.NextDelay()):
		}
	}
}

func (c *Client) postRequest(ctx context.Context, endpointName string, request any) (*http.Response, error) {
	credentials, err := c.readAccess(c.nodeDirectory)
	if err != nil {
		return nil, err
	}
	marshal, contentType := func() ([]byte, error) { return json.Marshal(request) }, "application/json"
	if binary, hasBinary := request.(encoding.BinaryMarshaler); hasBinary && credentials.Release == version.String() {
		marshal, contentType = binary.MarshalBinary, binaryType
	}
	body, err := marshal()
	if err != nil {
		return nil, fmt.Errorf("encode %s request: %w", endpointName, err)
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, credentials.formatURL(endpointName), bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("create %s request: %w", endpointName, err)
	}
	httpRequest.Header.Set("Authorization", "Bearer "+credentials.Token)
	httpRequest.Header.Set("Content-Type", contentType)
	httpRequest.Header.Set("Accept", gobType)
	httpRequest.Header.Set(clientHeader, "1")
	response, err := c.httpClient.Do(httpRequest)
	if err != nil {
		return nil, c.wrapConnectionError(ctx, errors.Unwrap(err)) // Unwrap drops the URL.
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	err = fmt.Errorf("the running node does not support the %s request (%s): check its role and version", endpointName, response.Status)
	return nil, errors.Join(err, response.Body.Close())
}

func (c *Client) wrapConnectionError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return fmt.Errorf("%w in %q: %w", ErrNotRunning, c.nodeDirectory, err)
}
