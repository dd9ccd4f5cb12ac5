// Package identitytest enrolls nodes in temporary directories for tests.
package identitytest

import (
	"testing"

	"courier/internal/fleet"
	"courier/internal/identity"
)

// Fleet is a fleet whose methods fail the test instead of returning errors.
type Fleet struct {
	*identity.Fleet
	test testing.TB
}

// NewFleet creates an empty fleet.
func NewFleet(test testing.TB) Fleet {
	test.Helper()
	authority, err := identity.CreateFleet(test.TempDir())
	if err != nil {
		test.Fatal(err)
	}
	return Fleet{authority, test}
}

// OpenFleet returns the fleet whose keys are in directory.
func OpenFleet(test testing.TB, directory string) Fleet {
	test.Helper()
	authority, err := identity.OpenFleet(directory)
	if err != nil {
		test.Fatal(err)
	}
	return Fleet{authority, test}
}

// EnrollNode enrolls name, or replaces it if it is already enrolled.
func (f Fleet) EnrollNode(name string, role fleet.Role) *identity.Identity {
	f.test.Helper()
	_, err := f.ListCertificates(name)
	node, err := f.Enroll(f.test.TempDir(), identity.Enrollment{Name: name, Role: role, Replace: err == nil})
	if err != nil {
		f.test.Fatal(err)
	}
	return node
}
