package rpc

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"example.com/freezeframe/internal/lib/apierr"
)

// edgePrefix starts a secret that is good for an edge only. The edge's seed and the nodes' public key follow.
const edgePrefix = "ff_edge_"

// identity is what one secret gives: the key that its holder presents, and those that nodes and edges present.
type identity struct {
	own        ed25519.PrivateKey
	node, edge ed25519.PublicKey
}

func identityOf(secret string) (id identity, err error) {
	if text, ok := strings.CutPrefix(secret, edgePrefix); ok {
		parts, err := hex.DecodeString(text)
		if err != nil || len(parts) != ed25519.SeedSize+ed25519.PublicKeySize {
			return id, fmt.Errorf("a secret that starts with %s is damaged", edgePrefix)
		}
		return identity{own: ed25519.NewKeyFromSeed(parts[:ed25519.SeedSize]), node: parts[ed25519.SeedSize:]}, nil
	}
	if len(secret) < MinSecretBytes {
		return id, fmt.Errorf("a cluster secret needs at least %d bytes", MinSecretBytes)
	}
	id.own = derive(secret, "freezeframe peer key")
	id.node, id.edge = public(id.own), public(edgeKey(secret))
	return id, nil
}

func derive(secret, purpose string) ed25519.PrivateKey {
	seed, _ := hkdf.Key(sha256.New, []byte(secret), nil, purpose, ed25519.SeedSize) // fails only for a length of thousands
	return ed25519.NewKeyFromSeed(seed)
}

func edgeKey(secret string) ed25519.PrivateKey { return derive(secret, "freezeframe edge key") }

func public(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

// EdgeSecret derives from a cluster secret one that cannot pass for a node's. Nodes hold its bearer to ServerConfig.EdgeMay.
func EdgeSecret(secret string) (string, error) {
	id, err := identityOf(secret)
	if err != nil || id.edge == nil {
		return secret, err
	}
	return edgePrefix + hex.EncodeToString(slices.Concat(edgeKey(secret).Seed(), id.node)), nil
}

// isEdge reports whether a connection's other end presented an edge's key.
func (s *Server) isEdge(c *conn) bool {
	theirs := peerKey(c.tls.ConnectionState())
	return slices.ContainsFunc(s.identities, func(id identity) bool { return theirs.Equal(id.edge) })
}

// checkEdge refuses a frame that an edge may not send.
func (s *Server) checkEdge(edge bool, f frame) error {
	if !edge || f.method == "" || s.edgeMay != nil && s.edgeMay(f.method, f.body) {
		return nil
	}
	return apierr.New(apierr.Forbidden, "an edge may not do this (%s); send an operator's requests to a node", f.method)
}
