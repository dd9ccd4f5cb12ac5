// Package netlabtest creates namespaces and links that end with a test.
package netlabtest

import (
	"errors"
	"io/fs"
	"os/exec"
	"testing"

	"courier/internal/evaluation/netlab"
)

// CreateNamespace returns a new namespace, or skips the test if the host does not allow one.
func CreateNamespace(test testing.TB) *netlab.Namespace {
	test.Helper()
	if _, err := exec.LookPath("nsenter"); err != nil {
		test.Skip(err)
	}
	namespace, err := netlab.CreateNamespace()
	checkSetup(test, err)
	test.Cleanup(namespace.Close)
	return namespace
}

// OpenLink returns a new link, or skips the test if the host has no usable TUN device.
func OpenLink(test testing.TB, first, second *netlab.Namespace, conditions netlab.Conditions) *netlab.Link {
	test.Helper()
	link, err := netlab.OpenLink(first, second, conditions)
	checkSetup(test, err)
	test.Cleanup(func() { link.Close() })
	return link
}

func checkSetup(test testing.TB, err error) {
	test.Helper()
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, errors.ErrUnsupported) {
		test.Skip(err)
	} else if err != nil {
		test.Fatal(err)
	}
}
