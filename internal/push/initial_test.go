package push

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/identity"
	"courier/internal/push/bundle"
	"courier/internal/push/desired"
	"courier/internal/storage/vfs"
)

// enrollmentInputs are the arguments with which a push is stored in a node directory.
type enrollmentInputs struct {
	manifestSigner, recordSigner manifest.Signer
	recipient                    *identity.Identity
	editBlocks                   func([]byte) []byte
}

// storeInitialPush does what "courier push" and "courier init node" do with a push of one file.
func storeInitialPush(t *testing.T, s *Service, inputs enrollmentInputs, fileContent []byte) {
	var payload bytes.Buffer
	archive := bundle.NewWriter(&payload)
	requireSuccess(t, archive.AddFile(bundle.Entry{Path: "file", SizeBytes: int64(len(fileContent))}, bytes.NewReader(fileContent)), archive.Close())
	stored := desired.Push{Key: bundle.GenerateKey()}
	draft := bundle.Draft{Kind: bundle.KindFiles, Sequence: 1, Key: stored.Key, Payload: io.NewSectionReader(bytes.NewReader(payload.Bytes()), 0, int64(payload.Len()))}
	var blocks []byte
	push, err := bundle.Seal(draft, inputs.manifestSigner, func(sealed bundle.Piece) error {
		stored.Manifest = sealed.Manifest
		blocks = append(blocks, slices.Concat(sealed.Blocks...)...)
		return nil
	})
	requireSuccess(t, err)
	stored.ID = push.ID
	source, target := desired.Store{FS: vfs.NewMemory(), Directory: "/fleet"}, s.getInitialStore()
	requireSuccess(t, source.AddPush(stored, bytes.NewReader(inputs.editBlocks(blocks))), target.CopyBlocks(source, stored.ID),
		target.SignPush(stored, &inputs.recipient.Certificate, inputs.recordSigner))
}

func TestNodeAppliesOnlySignedPushesFromItsEnrollment(t *testing.T) {
	authority, earlierKey, _ := startRecipient(t)
	self, base := authority.EnrollNode(earlierKey.Name, fleet.RoleRelay), authority.EnrollNode("base", fleet.RoleBase)
	fileContent := make([]byte, 200_000) // three pieces
	_, _ = rand.NewChaCha8([32]byte{}).Read(fileContent)
	flipBit := func(blocks []byte) []byte {
		blocks[len(blocks)/2] ^= 1
		return blocks
	}
	const unsigned, invalid = "the fleet key has not signed it for this node", "its content is invalid"
	for name, test := range map[string]struct {
		inputs          enrollmentInputs
		expectedFailure string
	}{
		"signed with the fleet key":   {enrollmentInputs{authority, authority, self, bytes.Clone}, ""},
		"record signed by the base":   {enrollmentInputs{authority, base, self, bytes.Clone}, unsigned},
		"record without a signature":  {enrollmentInputs{authority, nil, self, bytes.Clone}, unsigned},
		"record for another node":     {enrollmentInputs{authority, authority, base, bytes.Clone}, unsigned},
		"record for an earlier key":   {enrollmentInputs{authority, authority, earlierKey, bytes.Clone}, "it was sealed to another key of this node"},
		"manifest signed by the base": {enrollmentInputs{base, authority, self, bytes.Clone}, "its stored manifest is forged"},
		"changed content":             {enrollmentInputs{authority, authority, self, flipBit}, invalid},
		"truncated content":           {enrollmentInputs{authority, authority, self, func(blocks []byte) []byte { return blocks[:len(blocks)-1] }}, invalid},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMemory()
			requireSuccess(t, createNodeDirectory(disk))
			s := openService(t, self, disk)
			_, err := s.core.Node.Keyring.AddCertificate(base.DER)
			storeInitialPush(t, s, test.inputs, fileContent)
			requireSuccess(t, err, s.Commit(), s.errorsByCode[codeApplyFailed])
			expectedContent := ""
			if test.expectedFailure == "" {
				expectedContent = string(fileContent)
			}
			if failure, content := s.state.get().Failure, s.readInbox("file"); failure != test.expectedFailure || content != expectedContent {
				t.Errorf("the failure is %q and the inbox has %d bytes, expected %q and %d", failure, len(content), test.expectedFailure, len(expectedContent))
			}
		})
	}
}
