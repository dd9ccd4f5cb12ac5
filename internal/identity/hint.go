package identity

import (
	"errors"
	"slices"

	"github.com/hdevalence/ed25519consensus"

	"courier/internal/fleet"
)

// The signatures of hints follow the rules of ZIP 215, under which a batch accepts exactly what single checks accept. Only
// the owner of a key can make a signature that those rules accept and crypto/ed25519 refuses.

// maxBatchCount bounds the work that one invalid signature wastes. Larger batches are no faster.
const maxBatchCount = 64

// SignedHint is a statement about the present state of its author.
type SignedHint struct {
	Author             fleet.NodeID
	Message, Signature []byte
}

// HintVerdict is the role of the author of a hint, or the reason why the hint is invalid.
type HintVerdict struct {
	Role fleet.Role
	Err  error
}

// VerifyHints is [Keyring.Verify] for each of hints, in about half the time. An error wraps
// [ErrSuperseded] for the replaced key of a relay, whose pieces no contact can fetch. The hints of a replaced
// station or base stay valid, because its successor recovers the catalogue and the requests from them.
func (k *Keyring) VerifyHints(hints ...SignedHint) (verdicts []HintVerdict) {
	for batch := range slices.Chunk(hints, maxBatchCount) {
		if signers := k.findNewestSigners(batch); signers != nil {
			for _, signer := range signers {
				verdicts = append(verdicts, k.checkHintSigner(signer))
			}
			continue
		}
		for _, hint := range batch {
			if signer, err := k.findSigner(hint.Author, hint.Message, hint.Signature, ed25519consensus.Verify); err != nil {
				verdicts = append(verdicts, HintVerdict{Err: err})
			} else {
				verdicts = append(verdicts, k.checkHintSigner(signer))
			}
		}
	}
	return verdicts
}

// findNewestSigners returns the newest certificate of each author, or nil unless there are several hints and those keys signed all.
func (k *Keyring) findNewestSigners(hints []SignedHint) (signers []*Certificate) {
	if len(hints) < 2 {
		return nil
	}
	verifier := ed25519consensus.NewPreallocatedBatchVerifier(len(hints))
	for _, hint := range hints {
		signer, isKnown := k.GetCertificate(hint.Author)
		if !isKnown {
			return nil
		}
		verifier.Add(signer.PublicKey, hint.Message, hint.Signature)
		signers = append(signers, signer)
	}
	if !verifier.Verify() {
		return nil
	}
	return signers
}

func (k *Keyring) checkHintSigner(signer *Certificate) HintVerdict {
	err := k.CheckPeer(signer)
	// A relay merges its predecessor's hints in order to publish above them.
	if errors.Is(err, ErrSuperseded) && (signer.Role != fleet.RoleRelay || signer.ID == k.self) {
		err = nil
	}
	return HintVerdict{signer.Role, err}
}
