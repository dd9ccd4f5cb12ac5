package sftpremote

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/crypto/ssh"

	"courier/internal/knownbug"
)

// checkHostCertificate verifies a certificate of host at address, whose authority known_hosts has for pattern.
func checkHostCertificate(t *testing.T, pattern, address string) {
	signer, err := ssh.NewSignerFromKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err != nil {
		t.Fatal(err)
	}
	certificate := &ssh.Certificate{Key: signer.PublicKey(), CertType: ssh.HostCert, ValidPrincipals: []string{"host"}, ValidBefore: ssh.CertTimeInfinity}
	path, line := filepath.Join(t.TempDir(), "known_hosts"), "@cert-authority "+pattern+" "+string(ssh.MarshalAuthorizedKey(signer.PublicKey()))
	var l login
	if err := errors.Join(certificate.SignCert(rand.Reader, signer), os.WriteFile(path, []byte(line), 0o600), l.loadHostKeys([]string{path}, address)); err != nil {
		t.Fatal(err)
	}
	if err := l.HostKeyCallback(address, &net.TCPAddr{}, certificate); err != nil {
		t.Errorf("pattern %q at %s: %v, expected no error", pattern, address, err)
	}
}

func TestHostCertificateOfAKnownAuthorityIsAccepted(t *testing.T) {
	checkHostCertificate(t, "*", "host:22")
	checkHostCertificate(t, "[host]:2222", "host:2222")
}

func TestWildcardAuthorityCoversEveryPort(t *testing.T) {
	knownbug.Expect(t, "wildcard-authority-ignores-ports", "no authorities for hostname")
	checkHostCertificate(t, "*", "host:2222")
}
