package rpc

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"slices"
)

// MinSecretBytes is the length of the shortest cluster secret. Anyone who can
// connect sees the public key, and can try guesses against it at leisure.
const MinSecretBytes = 16

var errStranger = errors.New("the other side does not hold the cluster secret")

// tlsConfig serves both ends of a connection. Each proves that it holds the key
// derived from the first secret, and accepts the key of any of the secrets.
// Names and dates play no part, so a process with a wrong clock still connects.
func tlsConfig(secrets []string) (*tls.Config, error) {
	if len(secrets) == 0 {
		return nil, errors.New("no cluster secret is set")
	}
	keys := make([]ed25519.PrivateKey, len(secrets))
	for i, secret := range secrets {
		if len(secret) < MinSecretBytes {
			return nil, fmt.Errorf("a cluster secret needs at least %d bytes", MinSecretBytes)
		}
		seed, err := hkdf.Key(sha256.New, []byte(secret), nil, "freezeframe peer key", ed25519.SeedSize)
		if err != nil {
			return nil, err
		}
		keys[i] = ed25519.NewKeyFromSeed(seed)
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, keys[0].Public(), keys[0])
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{protocol, oldProtocol},
		Certificates:                []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: keys[0]}},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, //nolint:gosec // VerifyConnection pins the key instead.
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return errStranger
			}
			theirs, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
			if !slices.ContainsFunc(keys, func(k ed25519.PrivateKey) bool { return theirs.Equal(k.Public()) }) {
				return errStranger
			}
			return nil
		},
	}, nil
}
