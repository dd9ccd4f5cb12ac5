package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"path/filepath"
	"slices"
	"time"
)

// MemberFileName is the name of the key file of a member of a base group in its node directory.
const MemberFileName = "member.pem"

// memberOrganization is no role, so no node accepts a member's certificate for a contact, and no member a node's.
const memberOrganization = "base group member"

// MemberCertificate describes one machine of a base group.
type MemberCertificate struct {
	// GroupID is random. A group that starts again after the loss of its quorum has a new one.
	GroupID string
	// ID is random, positive and below 2^63.
	ID            uint64
	Name, Address string
}

// Member is the key with which the members of a base group authenticate each other.
type Member struct {
	MemberCertificate
	der        []byte
	privateKey ed25519.PrivateKey
	fleetKey   ed25519.PublicKey
}

// IssueMember generates the key of a new member. An empty groupID starts a new group.
func (f *Fleet) IssueMember(groupID, name, address string) (*Member, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate the key of member %q: %w", name, err)
	}
	id, err := rand.Int(rand.Reader, big.NewInt(1<<63-1))
	if err != nil {
		return nil, err
	}
	if groupID == "" {
		groupID = rand.Text()
	}
	template := &x509.Certificate{
		SerialNumber: id.Add(id, big.NewInt(1)),
		Subject:      pkix.Name{CommonName: name, Organization: []string{memberOrganization}, OrganizationalUnit: []string{groupID}, Locality: []string{address}},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature,
	}
	fleetKey := getPublicKey(f.privateKey)
	der, err := x509.CreateCertificate(rand.Reader, template, &x509.Certificate{Subject: pkix.Name{CommonName: formatIssuerName(fleetKey)}}, publicKey, f.privateKey)
	if err != nil {
		return nil, fmt.Errorf("sign the certificate of member %q: %w", name, err)
	}
	return &Member{MemberCertificate{groupID, id.Uint64(), name, address}, der, privateKey, fleetKey}, nil
}

// Save durably writes the key to nodeDirectory.
func (m *Member) Save(nodeDirectory string) error {
	file := pemFile{{Type: blockCertificate, Bytes: m.der}, {Type: blockMemberPrivateKey, Bytes: m.privateKey.Seed()}}
	return file.writeTo(filepath.Join(nodeDirectory, MemberFileName))
}

// LoadMember reads the member key of the base in nodeDirectory. The error wraps [io/fs.ErrNotExist] if it is in no group.
func (i *Identity) LoadMember(nodeDirectory string) (*Member, error) {
	path := filepath.Join(nodeDirectory, MemberFileName)
	file, err := readPEMFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the member key: %w", err)
	}
	m := &Member{der: file.getBlock(blockCertificate), fleetKey: i.fleetKey}
	parsed, err := x509.ParseCertificate(m.der)
	if err = errors.Join(err, file.requireKeys(blockMemberPrivateKey)); err == nil {
		m.privateKey = ed25519.NewKeyFromSeed(file.getBlock(blockMemberPrivateKey))
		m.MemberCertificate, err = verifyMember(i.fleetKey, parsed)
	}
	if err == nil && !getPublicKey(m.privateKey).Equal(parsed.PublicKey) {
		err = errors.New("the private key does not match the certificate")
	}
	if err != nil {
		return nil, fmt.Errorf("member key %q is damaged: %w", path, err)
	}
	return m, nil
}

func verifyMember(fleetKey ed25519.PublicKey, parsed *x509.Certificate) (MemberCertificate, error) {
	subject := parsed.Subject
	if !ed25519.Verify(fleetKey, parsed.RawTBSCertificate, parsed.Signature) {
		return MemberCertificate{}, fmt.Errorf("%w: %q has issuer %q", ErrOtherFleet, subject.CommonName, parsed.Issuer.CommonName)
	}
	if !slices.Equal(subject.Organization, []string{memberOrganization}) || len(subject.OrganizationalUnit) != 1 || len(subject.Locality) != 1 {
		return MemberCertificate{}, fmt.Errorf("the certificate of %q is not that of a member of a base group", subject.CommonName)
	}
	return MemberCertificate{subject.OrganizationalUnit[0], parsed.SerialNumber.Uint64(), subject.CommonName, subject.Locality[0]}, nil
}

// VerifyPeer returns the other end of a connection, unless that is no other member of m's group.
func (m *Member) VerifyPeer(state tls.ConnectionState) (MemberCertificate, error) {
	if len(state.PeerCertificates) == 0 {
		return MemberCertificate{}, errors.New("the peer has sent no certificate")
	}
	peer, err := verifyMember(m.fleetKey, state.PeerCertificates[0])
	switch {
	case err != nil:
	case peer.GroupID != m.GroupID:
		err = fmt.Errorf("member %q belongs to group %s, expected %s", peer.Name, peer.GroupID, m.GroupID)
	case peer.ID == m.ID:
		err = fmt.Errorf("the peer has the key of this member, %q", m.Name)
	}
	return peer, err
}

// NewTLSConfig returns the settings of both ends of a connection to the member peerID, or to any if that is 0.
func (m *Member) NewTLSConfig(peerID uint64) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{m.der}, PrivateKey: m.privateKey}},
		ClientAuth:             tls.RequireAnyClientCert,
		InsecureSkipVerify:     true, // VerifyConnection checks the fleet key's signature, and no clock.
		SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := m.VerifyPeer(state)
			if err == nil && peerID != 0 && peer.ID != peerID {
				return fmt.Errorf("member %q has answered with the ID %d, expected %d", peer.Name, peer.ID, peerID)
			}
			return err
		},
	}
}
