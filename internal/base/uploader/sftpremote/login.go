package sftpremote

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
	"golang.org/x/crypto/ssh/knownhosts"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"courier/internal/config"
)

// A login has the keys of both ends.
type login struct {
	ssh.ClientConfig
	agentConn net.Conn // nil without an agent
}

// loadLogin reads the files of OpenSSH, or those that settings names.
func loadLogin(settings config.Upload, user, address string) (*login, error) {
	home, _ := os.UserHomeDir() // Without one, the errors below name the settings.
	l := &login{ClientConfig: ssh.ClientConfig{User: user}}
	hostFiles := selectFiles(settings.KnownHostsFile, filepath.Join(home, ".ssh/known_hosts"), "/etc/ssh/ssh_known_hosts")
	if err := l.loadHostKeys(hostFiles, address); err != nil {
		return nil, err
	}
	var signers []ssh.Signer
	for _, path := range selectFiles(settings.IdentityFile, filepath.Join(home, ".ssh/id_ed25519"), filepath.Join(home, ".ssh/id_ecdsa"), filepath.Join(home, ".ssh/id_rsa")) {
		content, err := readText(path)
		if err != nil {
			return nil, err
		}
		if signer, err := ssh.ParsePrivateKey(content); err == nil {
			signers = append(signers, signer)
		} else if settings.IdentityFile != "" {
			return nil, fmt.Errorf("identity_file %s is no private key without a passphrase: %w", path, err)
		}
	}
	if settings.PasswordFile != "" {
		content, err := readText(settings.PasswordFile)
		if err != nil {
			return nil, err
		}
		password := strings.TrimRight(string(content), "\r\n")
		l.Auth = append(l.Auth, ssh.Password(password), ssh.KeyboardInteractive(func(_, _ string, questions []string, _ []bool) ([]string, error) {
			return slices.Repeat([]string{password}, len(questions)), nil
		}))
	}
	if socket := os.Getenv("SSH_AUTH_SOCK"); socket != "" && settings.IdentityFile == "" && settings.PasswordFile == "" {
		if conn, err := net.Dial("unix", socket); err == nil { // As for ssh, a stale variable is no error.
			agentSigners, _ := agent.NewClient(conn).Signers()
			l.agentConn, signers = conn, append(signers, agentSigners...)
		}
	}
	if len(signers) > 0 {
		l.Auth = append(l.Auth, ssh.PublicKeys(signers...))
	} else if len(l.Auth) == 0 {
		l.close()
		return nil, fmt.Errorf("no credentials: set identity_file or password_file, or put a key without a passphrase in %s", filepath.Join(home, ".ssh"))
	}
	return l, nil
}

func readText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return content, err
}

// selectFiles returns configured, or else those of defaults that exist.
func selectFiles(configured string, defaults ...string) []string {
	if configured != "" {
		return []string{configured}
	}
	return slices.DeleteFunc(defaults, func(path string) bool {
		_, err := os.Stat(path)
		return errors.Is(err, fs.ErrNotExist)
	})
}

// loadHostKeys also limits the negotiation to the types of the known keys, since the server may prefer another.
func (l *login) loadHostKeys(paths []string, address string) error {
	check, err := knownhosts.New(paths...)
	if err != nil {
		return err
	}
	l.HostKeyCallback = func(address string, remote net.Addr, key ssh.PublicKey) error {
		err := check(address, remote, key)
		if mismatch, isKeyErr := errors.AsType[*knownhosts.KeyError](err); isKeyErr && len(mismatch.Want) > 0 {
			return fmt.Errorf("host key %s differs from that in %s:%d", ssh.FingerprintSHA256(key), mismatch.Want[0].Filename, mismatch.Want[0].Line)
		} else if index := slices.IndexFunc(paths, hasByteOrderMark); isKeyErr && index >= 0 {
			return fmt.Errorf("host key %s is unknown, and %s starts with a byte order mark, which invalidates its first line", ssh.FingerprintSHA256(key), paths[index])
		} else if isKeyErr {
			return fmt.Errorf("host key %s is unknown: verify it, and add this line to known_hosts_file or ~/.ssh/known_hosts: %s",
				ssh.FingerprintSHA256(key), knownhosts.Line([]string{address}, key))
		}
		return err
	}
	unknownKey, err := ssh.NewPublicKey(make(ed25519.PublicKey, ed25519.PublicKeySize))
	if err != nil {
		return err
	}
	if mismatch, isKeyErr := errors.AsType[*knownhosts.KeyError](check(address, &net.TCPAddr{}, unknownKey)); isKeyErr {
		for _, known := range mismatch.Want {
			if isAuthority(known) {
				l.HostKeyAlgorithms = nil // The default prefers certificates.
				break
			} else if known.Key.Type() == ssh.KeyAlgoRSA {
				l.HostKeyAlgorithms = append(l.HostKeyAlgorithms, ssh.KeyAlgoRSASHA512, ssh.KeyAlgoRSASHA256)
			} else {
				l.HostKeyAlgorithms = append(l.HostKeyAlgorithms, known.Key.Type())
			}
		}
	}
	return nil
}

func hasByteOrderMark(path string) bool {
	content, _ := os.ReadFile(path) // knownhosts.New has reported an error.
	return bytes.HasPrefix(content, []byte("\ufeff"))
}

func isAuthority(known knownhosts.KnownKey) bool {
	content, _ := os.ReadFile(known.Filename)
	lines := strings.Split(string(content), "\n")
	return known.Line <= len(lines) && strings.HasPrefix(strings.TrimSpace(lines[known.Line-1]), "@cert-authority")
}

func (l *login) close() {
	if l.agentConn != nil {
		_ = l.agentConn.Close()
	}
}
