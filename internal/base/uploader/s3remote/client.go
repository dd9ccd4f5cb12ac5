// Package s3remote uploads to a bucket of an S3 server.
//
// A new file takes one request: a PUT on the condition that its key is free. Everything else starts with the refusal of that.
package s3remote

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"courier/internal/base/uploader/transfer"
	"courier/internal/config"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	maxKeyBytes     = 1024
	// attemptCount repeats a request at once after a reset connection or a request to slow down.
	attemptCount = 2
)

// Remote implements [transfer.Remote].
type Remote struct {
	settings       config.Upload
	environment    transfer.Environment
	bucket, prefix string
	session        atomic.Pointer[session]
	displaceMutex  sync.Mutex
}

// A session has the credentials and the abilities that [Remote.Prepare] has found.
type session struct {
	*Remote
	client    *minio.Core
	transport *http.Transport
	// hasConditions reports that the server refuses a PUT whose If-None-Match fails.
	hasConditions bool
}

// New does no I/O.
func New(settings config.Upload, target *url.URL, environment transfer.Environment) *Remote {
	r := &Remote{settings: settings, environment: environment, bucket: target.Host}
	if prefix := strings.Trim(target.Path, "/"); prefix != "" {
		r.prefix = prefix + "/"
	}
	return r
}

// loadCredentials reads the variables and files of the AWS command line. It never asks a metadata service.
func loadCredentials() (*credentials.Credentials, error) {
	value, _ := new(credentials.EnvAWS).RetrieveWithCredContext(nil) // It cannot fail.
	var err error
	if value.AccessKeyID == "" && value.SecretAccessKey == "" {
		value, err = new(credentials.FileAWSCredentials).RetrieveWithCredContext(nil)
	}
	if value.AccessKeyID != "" && value.SecretAccessKey != "" && err == nil {
		return credentials.NewStaticV4(strings.TrimSpace(value.AccessKeyID), strings.TrimSpace(value.SecretAccessKey), strings.TrimSpace(value.SessionToken)), nil
	}
	reason := ""
	if pathErr, isPathErr := errors.AsType[*fs.PathError](err); isPathErr {
		reason = " (" + pathErr.Error() + ")"
	} else if err != nil { // Its text can quote a line with a secret.
		reason = fmt.Sprintf(" (the files are malformed, or profile %q is absent or unusable)", cmp.Or(os.Getenv("AWS_PROFILE"), "default"))
	}
	return nil, fmt.Errorf("no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or write ~/.aws/credentials%s", reason)
}

func loadTLSConfig() (*tls.Config, error) {
	path := os.Getenv("AWS_CA_BUNDLE")
	if path == "" {
		return &tls.Config{ClientSessionCache: tls.NewLRUClientSessionCache(0)}, nil
	}
	certificates, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read AWS_CA_BUNDLE: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(bytes.TrimPrefix(certificates, []byte("\ufeff"))) {
		return nil, fmt.Errorf("AWS_CA_BUNDLE %s has no certificate in PEM format", path)
	}
	return &tls.Config{RootCAs: roots, ClientSessionCache: tls.NewLRUClientSessionCache(0)}, nil
}

func (r *Remote) newSession() (*session, error) {
	endpoint, err := config.ParseEndpoint(cmp.Or(r.settings.Endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL: %w", err)
	}
	keys, err := loadCredentials()
	tlsConfig, tlsErr := loadTLSConfig()
	if err := cmp.Or(err, tlsErr); err != nil {
		return nil, err
	}
	// HTTP/1.1 gives each request a congestion window of its own, which a long round trip needs.
	s := &session{Remote: r, transport: &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: r.environment.Dialer.DialContext, TLSClientConfig: tlsConfig, DisableCompression: true,
		MaxIdleConnsPerHost: 2 * config.MaxUploadConcurrency, IdleConnTimeout: transfer.MinStallTimeout / 2, WriteBufferSize: 32 << 10,
	}}
	s.client, err = minio.NewCore(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", Transport: conditionalTransport{s.transport}, MaxRetries: attemptCount,
		Region: cmp.Or(r.settings.Region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	return s, err
}

// Prepare implements [transfer.Remote]. It reads the credentials again, which may have been renewed.
func (r *Remote) Prepare(ctx context.Context) error {
	s, err := r.newSession()
	if err != nil {
		return err
	}
	if s.hasConditions, err = s.probeConditions(ctx); err != nil {
		s.transport.CloseIdleConnections()
		return fmt.Errorf("write a probe to the bucket %q: %w", r.bucket, err)
	}
	r.Close()
	r.session.Store(s)
	return nil
}

// probeConditions writes an object twice, because some servers ignore a condition silently.
func (s *session) probeConditions(ctx context.Context) (hasConditions bool, err error) {
	key := s.prefix + "partial/probe-" + s.environment.FleetID
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	for range 2 {
		_, err = s.client.PutObject(ctx, s.bucket, key, strings.NewReader(""), 0, emptyMD5, "", withoutStreaming(options))
		if hasConditions = isConditionFailure(err); hasConditions {
			break
		} else if minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented && len(options.Header().Values("If-None-Match")) > 0 {
			options = minio.PutObjectOptions{}
		} else if err != nil {
			return false, err
		}
	}
	if err != nil && !hasConditions {
		return false, err
	}
	_ = s.client.RemoveObject(ctx, s.bucket, key, minio.RemoveObjectOptions{}) // An append-only bucket keeps it.
	return hasConditions, nil
}

// Remove implements [transfer.Remote].
func (r *Remote) Remove(ctx context.Context, name string) error {
	if key := r.getKey(name); len(key) <= maxKeyBytes {
		return r.session.Load().client.RemoveObject(ctx, r.bucket, key, minio.RemoveObjectOptions{})
	}
	return nil
}

// Abort implements [transfer.Remote].
func (r *Remote) Abort(ctx context.Context, name, uploadID string) {
	_ = r.session.Load().client.AbortMultipartUpload(ctx, r.bucket, r.getKey(name), uploadID)
}

// Close implements [transfer.Remote].
func (r *Remote) Close() {
	if s := r.session.Load(); s != nil {
		s.transport.CloseIdleConnections()
	}
}

// getKey makes name valid UTF-8 as rclone does: U+201B precedes the hexadecimal digits of any other byte, and itself.
func (r *Remote) getKey(name string) string {
	const quote = "\u201b"
	key := []byte(r.prefix)
	for name != "" {
		character, size := utf8.DecodeRuneInString(name)
		switch {
		case character == utf8.RuneError && size == 1:
			key = fmt.Appendf(key, "%s%02X", quote, name[0])
		case name[:size] == quote:
			key = append(key, quote+quote...)
		default:
			key = append(key, name[:size]...)
		}
		name = name[size:]
	}
	return string(key)
}

// withoutStreaming signs a request by the hashes that it is given, in place of hashing it in chunks.
func withoutStreaming(options minio.PutObjectOptions) minio.PutObjectOptions {
	options.DisableContentSha256 = true
	return options
}

func isConditionFailure(err error) bool {
	return minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed
}

type ifMatchKey struct{}

// conditionalTransport adds the If-Match of a request's context, for which the library has no option in a DELETE.
type conditionalTransport struct{ http.RoundTripper }

func (t conditionalTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if etag, isSet := request.Context().Value(ifMatchKey{}).(string); isSet {
		request = request.Clone(request.Context())
		request.Header.Set("If-Match", `"`+etag+`"`)
	}
	return t.RoundTripper.RoundTrip(request)
}
