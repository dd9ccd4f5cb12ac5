package uploader

import (
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh/knownhosts"
	"golang.org/x/text/encoding/unicode"

	"courier/internal/base/store/upload"
	"courier/internal/base/uploader/uploadertest"
)

// expectUnavailable uses a new uploader, as after a change of the settings.
func (x *remoteTest) expectUnavailable(expectedText string) {
	x.Helper()
	x.uploader = x.startUploader(func() error { return nil })
	err := x.uploader.UploadFile(x.Context(), x.deliver("a", "1"), false)
	if !errors.Is(err, upload.ErrUnavailable) || !strings.Contains(err.Error(), expectedText) || strings.Contains(err.Error(), "secret-key") {
		x.Errorf("the upload returned %v, expected ErrUnavailable with %q and no secret", err, expectedText)
	}
}

func TestSFTPRefusesAnUnverifiedHostAndExplainsEachMistake(t *testing.T) {
	x := newRemoteTest(t, uploadertest.StartOpenSSH(t))
	valid, otherPath := x.Settings, filepath.Join(t.TempDir(), "other")
	otherKey := uploadertest.WriteKey(t, otherPath)
	x.Settings.KnownHostsFile = filepath.Join(t.TempDir(), "known_hosts")
	x.expectUnavailable("no such file")
	requireSuccess(t, os.WriteFile(x.Settings.KnownHostsFile, nil, 0o600))
	x.expectUnavailable("is unknown")
	requireSuccess(t, os.WriteFile(x.Settings.KnownHostsFile, []byte("\ufeff"+knownhosts.Line([]string{x.proxy.Address}, otherKey)), 0o600))
	x.expectUnavailable("byte order mark")
	requireSuccess(t, os.WriteFile(x.Settings.KnownHostsFile, []byte(knownhosts.Line([]string{x.proxy.Address}, otherKey)), 0o600))
	x.expectUnavailable("differs from that in")
	x.Settings = valid
	x.Settings.IdentityFile = otherPath
	x.expectUnavailable("unable to authenticate")
	x.Settings.IdentityFile = valid.IdentityFile + ".pub"
	x.expectUnavailable("is no private key")
	x.Settings = valid
	x.Settings.URL += "/unmounted"
	x.expectUnavailable("find the directory")
	x.expectFiles()
}

func TestSFTPReadsACredentialFileInUTF16(t *testing.T) {
	x := newRemoteTest(t, uploadertest.StartOpenSSH(t))
	key, err := os.ReadFile(x.Settings.IdentityFile)
	requireSuccess(t, err)
	key, err = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(key)
	requireSuccess(t, errors.Join(err, os.WriteFile(x.Settings.IdentityFile, key, 0o600)))
	x.upload(x.deliver("a", "1"))
	x.expectFiles("files/north/a", "1")
}

func TestSFTPUsesAsFewConnectionsAndSessionsAsTheServerAllows(t *testing.T) {
	testConcurrency(newRemoteTest(t, uploadertest.StartOpenSSH(t, "MaxSessions 1")))
}

func (x *remoteTest) startFrontEnd(start func(http.Handler) *httptest.Server, intercept func(http.ResponseWriter, *http.Request) (isHandled bool)) *httptest.Server {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: x.proxy.Address})
	server := start(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !intercept(response, request) {
			proxy.ServeHTTP(response, request)
		}
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	x.Cleanup(server.Close)
	x.Settings.Endpoint = server.URL
	x.uploader = x.startUploader(func() error { return nil })
	return server
}

func TestS3VerifiesTheCertificateAndReadsTheUsualCredentials(t *testing.T) {
	x := newRemoteTest(t, uploadertest.StartMinIO(t))
	server := x.startFrontEnd(httptest.NewTLSServer, func(http.ResponseWriter, *http.Request) bool { return false })
	x.expectUnavailable("certificate")
	bundlePath, credentialsPath := filepath.Join(t.TempDir(), "ca.pem"), filepath.Join(t.TempDir(), "credentials")
	requireSuccess(t, os.WriteFile(bundlePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", bundlePath)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret-key")
	x.expectUnavailable("signature")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", credentialsPath)
	t.Setenv("AWS_PROFILE", "archive")
	x.expectUnavailable("no credentials")
	requireSuccess(t, os.WriteFile(credentialsPath, []byte("[archive]\n"+uploadertest.SecretKey+"\n"), 0o600))
	x.expectUnavailable("malformed")
	requireSuccess(t, os.WriteFile(credentialsPath,
		[]byte("\ufeff[archive]\r\naws_access_key_id = "+uploadertest.AccessKey+"\r\naws_secret_access_key = "+uploadertest.SecretKey+"\r\n"), 0o600))
	x.upload(x.deliver("a", "1"))
	x.expectFiles("files/north/a", "1")
}

func TestS3KeepsEveryVersionOnAServerWithoutConditions(t *testing.T) {
	server := uploadertest.StartMinIO(t)
	for _, statusCode := range []int{http.StatusOK, http.StatusNotImplemented} {
		x := newRemoteTest(t, server)
		x.startFrontEnd(httptest.NewServer, func(response http.ResponseWriter, request *http.Request) bool {
			// The header is signed, so the front end answers in place of a server that ignores it.
			isConditional := request.Header.Get("If-None-Match")+request.Header.Get("If-Match") != ""
			if isConditional {
				response.WriteHeader(statusCode)
			}
			return isConditional
		})
		x.upload(x.deliver("a", "1"), x.deliver("a", "2"))
		x.expectFiles("files/north/a", "2", "versions/*/a", "1")
	}
}
