package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"courier/internal/storage/vfs"
)

// The schemes of [Upload.URL].
const SchemeS3, SchemeSFTP = "s3", "sftp"

// The default and the limit of [Upload.Concurrency].
const DefaultUploadConcurrency, MaxUploadConcurrency = 256, 1024

// Upload is the base's built-in uploader. It has no secret, because settings are reported and pushed.
type Upload struct {
	URL string `toml:"url"`
	// RemoveLocal deletes the base's copy of each archived file.
	RemoveLocal bool `toml:"remove_local,omitempty"`
	// Concurrency limits the files that are uploaded at once. Zero selects the default.
	Concurrency int `toml:"concurrency,omitempty"`

	Endpoint string `toml:"endpoint,omitempty"`
	Region   string `toml:"region,omitempty"`

	IdentityFile   string `toml:"identity_file,omitempty"`
	PasswordFile   string `toml:"password_file,omitempty"`
	KnownHostsFile string `toml:"known_hosts_file,omitempty"`
}

// GetConcurrency applies the default.
func (u *Upload) GetConcurrency() int { return cmp.Or(u.Concurrency, DefaultUploadConcurrency) }

// ResolvePaths returns u with its files relative to nodeDirectory, or to the home directory after "~/".
func (u Upload) ResolvePaths(nodeDirectory string) Upload {
	for _, path := range []*string{&u.IdentityFile, &u.PasswordFile, &u.KnownHostsFile} {
		if rest, isInHome := strings.CutPrefix(*path, "~/"); isInHome {
			home, _ := os.UserHomeDir() // Without one, the file is not found.
			*path = filepath.Join(home, rest)
		} else if *path != "" {
			*path = ResolvePath(nodeDirectory, *path)
		}
	}
	return u
}

func (u Upload) checkFiles(fileSystem vfs.FS) error {
	for _, setting := range [][2]string{{"identity_file", u.IdentityFile}, {"password_file", u.PasswordFile}, {"known_hosts_file", u.KnownHostsFile}} {
		if _, err := fileSystem.Stat(setting[1]); setting[1] != "" && err != nil {
			return newKeyError("upload."+setting[0], "%v", err)
		}
	}
	return nil
}

// ParseURL takes the path as it is written, as the AWS command line does. No error quotes the URL, which may have a password.
func (u *Upload) ParseURL() (*url.URL, error) {
	scheme, rest, _ := strings.Cut(strings.TrimSpace(u.URL), "://")
	authority, path, hasPath := strings.Cut(rest, "/")
	target, err := url.Parse(scheme + "://" + authority)
	switch {
	case strings.Contains(rest[:max(strings.IndexByte(rest, '@'), 0)], ":"):
		return nil, errors.New("the URL must not have a password: use AWS_SECRET_ACCESS_KEY for S3, and identity_file or password_file for SFTP")
	case err != nil || target.Scheme != SchemeS3 && target.Scheme != SchemeSFTP || target.Hostname() == "" || strings.ContainsAny(authority, "?#") || strings.HasSuffix(authority, ":"):
		return nil, errors.New("expected s3://BUCKET/PREFIX or sftp://USER@HOST[:PORT]/PATH")
	case target.Scheme == SchemeS3 && (target.User != nil || target.Port() != ""):
		return nil, errors.New("expected s3://BUCKET/PREFIX; the server's address belongs in endpoint")
	case target.Scheme == SchemeSFTP && target.User.Username() == "":
		return nil, errors.New("the user is missing: expected sftp://USER@HOST[:PORT]/PATH")
	}
	if hasPath {
		target.Path = "/" + path
	}
	return target, nil
}

// ParseEndpoint parses the address of an S3 server. No error quotes text.
func ParseEndpoint(text string) (*url.URL, error) {
	endpoint, err := url.Parse(strings.TrimSuffix(strings.TrimSpace(text), "/"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Hostname() == "" ||
		*endpoint != (url.URL{Scheme: endpoint.Scheme, Host: endpoint.Host}) {
		return nil, errors.New("expected https://HOST[:PORT] or http://HOST[:PORT], without credentials or a bucket")
	}
	return endpoint, nil
}

func (c *Config) validateUpload() error {
	u := c.Upload
	if u == nil {
		return nil
	}
	target, err := u.ParseURL()
	switch {
	case u.URL == "":
		return newKeyError("upload", "url is required")
	case err != nil:
		return newKeyError("upload.url", "%v", err)
	case len(c.DeliveryHook) > 0:
		return newKeyError("delivery_hook", "it cannot be set together with [upload], because each archives the files; run a program on 'courier events' instead")
	case u.Concurrency < 0 || u.Concurrency > MaxUploadConcurrency:
		return newKeyError("upload.concurrency", "%d is not between 1 and %d", u.Concurrency, MaxUploadConcurrency)
	}
	for _, setting := range [][3]string{
		{"endpoint", u.Endpoint, SchemeS3}, {"region", u.Region, SchemeS3},
		{"identity_file", u.IdentityFile, SchemeSFTP}, {"password_file", u.PasswordFile, SchemeSFTP}, {"known_hosts_file", u.KnownHostsFile, SchemeSFTP},
	} {
		if key, value, scheme := setting[0], setting[1], setting[2]; value != "" && target.Scheme != scheme {
			return newKeyError(fmt.Sprint("upload.", key), "it applies only to a url that starts with %s://", scheme)
		}
	}
	if _, err := ParseEndpoint(u.Endpoint); u.Endpoint != "" && err != nil {
		return newKeyError("upload.endpoint", "%v", err)
	}
	return nil
}

// IsArchiving reports whether a delivery hook or the uploader is set.
func (c *Config) IsArchiving() bool { return len(c.DeliveryHook) > 0 || c.Upload != nil }
