package identity

import (
	"bytes"
	"encoding/asn1"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"courier/internal/fleet"
)

// must returns value, and panics if a step of a test's setup failed.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// findCollidingNames returns two names with the same node ID.
func findCollidingNames() (string, string) {
	nameByID := map[fleet.NodeID]string{}
	for number := 0; ; number++ {
		name := fmt.Sprint("n", number)
		if other, found := nameByID[fleet.ComputeNodeID(name)]; found {
			return other, name
		}
		nameByID[fleet.ComputeNodeID(name)] = name
	}
}

func TestCreateFleetKeepsExistingKeys(t *testing.T) {
	directory := t.TempDir()
	expected := must(CreateFleet(directory)).GetFingerprint()
	if _, err := CreateFleet(directory); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second CreateFleet error = %v, expected %v", err, fs.ErrExist)
	}
	if actual := must(OpenFleet(directory)).GetFingerprint(); actual != expected {
		t.Errorf("fingerprint = %s, expected %s", actual, expected)
	}
}

func TestEnrollRefusesConflicts(t *testing.T) {
	authority, baseDirectory := must(CreateFleet(t.TempDir())), t.TempDir()
	enrolledName, collidingName := findCollidingNames()
	must(authority.Enroll(baseDirectory, Enrollment{Name: "base", Role: fleet.RoleBase}))
	must(authority.Enroll(t.TempDir(), Enrollment{Name: enrolledName, Role: fleet.RoleRelay}))
	for expectedText, enrollment := range map[string]Enrollment{
		"already enrolled":   {Name: "base", Role: fleet.RoleBase},
		"one base":           {Name: "base2", Role: fleet.RoleBase},
		"letter case":        {Name: "BASE", Role: fleet.RoleRelay},
		"same 32-bit ID":     {Name: collidingName, Role: fleet.RoleRelay},
		"cannot be replaced": {Name: "base", Role: fleet.RoleRelay, Replace: true},
		"is not enrolled":    {Name: "typo", Role: fleet.RoleRelay, Replace: true},
		"invalid node name":  {Name: "../x", Role: fleet.RoleStation},
		"invalid kind":       {Name: "x", Role: fleet.RoleRelay, Kind: "a\nb"},
		"invalid role":       {Name: "x", Role: fleet.RoleAuthority},
	} {
		if _, err := authority.Enroll(t.TempDir(), enrollment); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("Enroll(%+v) error = %v, expected %q", enrollment, err, expectedText)
		}
	}
	if _, err := authority.Enroll(baseDirectory, Enrollment{Name: "x", Role: fleet.RoleRelay}); err == nil {
		t.Error("Enroll overwrote the identity of another node")
	}
	if names := must(authority.ListNames()); len(names) != 2 {
		t.Errorf("enrolled names = %v, expected 2", names)
	}
}

func TestConcurrentEnrollmentIssuesOneKey(t *testing.T) {
	directory := t.TempDir()
	must(CreateFleet(directory))
	var successCount atomic.Int32
	var calls sync.WaitGroup
	for range 6 {
		calls.Go(func() {
			if _, err := must(OpenFleet(directory)).Enroll(t.TempDir(), Enrollment{Name: "truck", Role: fleet.RoleRelay}); err == nil {
				successCount.Add(1)
			}
		})
	}
	calls.Wait()
	if count := successCount.Load(); count != 1 {
		t.Errorf("%d enrollments of one name succeeded, expected 1", count)
	}
}

func TestOnlyBaseReceivesDecryptionKey(t *testing.T) {
	authority := must(CreateFleet(t.TempDir()))
	for _, role := range []fleet.Role{fleet.RoleBase, fleet.RoleStation, fleet.RoleRelay} {
		directory := t.TempDir()
		must(authority.Enroll(directory, Enrollment{Name: role.String(), Role: role}))
		var contents []byte
		for _, block := range must(readPEMFile(filepath.Join(directory, FileName))) {
			contents = append(contents, block.Bytes...)
		}
		if hasKey := bytes.Contains(contents, authority.keys.getBlock(blockBasePrivateKey)); hasKey != (role == fleet.RoleBase) {
			t.Errorf("identity of a %s contains the decryption key: %t", role, hasKey)
		}
		if bytes.Contains(contents, authority.privateKey.Seed()) {
			t.Errorf("identity of a %s contains the fleet key", role)
		}
	}
}

func TestBitFlipInAnyKeyIsDetected(t *testing.T) {
	authority, directory := must(CreateFleet(t.TempDir())), t.TempDir()
	must(authority.Enroll(directory, Enrollment{Name: "base", Role: fleet.RoleBase}))
	nodeKeys := must(readPEMFile(filepath.Join(directory, FileName)))
	for _, block := range append(nodeKeys, authority.keys...) {
		block.Bytes[20] ^= 1
		_, nodeError := decodeIdentity(nodeKeys)
		if _, fleetError := decodeFleetKey(authority.keys); nodeError == nil && fleetError == nil {
			t.Errorf("a bit flip in block %q was not detected", block.Type)
		}
		block.Bytes[20] ^= 1
	}
}

func TestCertificateWithUnsignedSuffixIsRefused(t *testing.T) {
	node := must(must(CreateFleet(t.TempDir())).Enroll(t.TempDir(), Enrollment{Name: "truck", Role: fleet.RoleRelay}))
	var sequence asn1.RawValue
	must(asn1.Unmarshal(bytes.Clone(node.DER), &sequence))
	sequence.Bytes, sequence.FullBytes = append(sequence.Bytes, asn1.NullBytes...), nil
	if _, err := verifyCertificate(node.fleetKey, must(asn1.Marshal(sequence))); err == nil || !strings.Contains(err.Error(), "unsigned") {
		t.Errorf("verifyCertificate error = %v, expected unsigned extra bytes", err)
	}
}

func FuzzDecodeIdentity(f *testing.F) {
	directory := f.TempDir()
	must(must(CreateFleet(f.TempDir())).Enroll(directory, Enrollment{Name: "base", Role: fleet.RoleBase}))
	f.Add(must(os.ReadFile(filepath.Join(directory, FileName))))
	f.Fuzz(func(t *testing.T, text []byte) {
		if node, err := decodeIdentity(decodePEM(text)); err == nil && (node.Name != "base" || node.Role != fleet.RoleBase) {
			t.Errorf("decoded %s %q, which was never enrolled", node.Role, node.Name)
		}
	})
}

func FuzzDecodeRevocation(f *testing.F) {
	f.Add(Revocation{Node: 7, Generation: 2}.Encode())
	f.Fuzz(func(t *testing.T, statement []byte) {
		if revocation, err := DecodeRevocation(statement); err == nil && !bytes.Equal(revocation.Encode(), statement) {
			t.Errorf("%x was encoded again as %x", statement, revocation.Encode())
		}
	})
}
