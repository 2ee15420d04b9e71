package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash"
	"sync"
	"time"
)

// purpose is the first byte of a sealed value, so that one kind can never pass for another.
// A new layout of a kind takes a new number, unless its length tells it from the old one.
type purpose byte

const (
	sessionToken  purpose = 1
	signInState   purpose = 3
	shareToken    purpose = 4
	consoleCookie purpose = 5 // 2 had no id, and so could not be signed out
	owedSignOut   purpose = 6
)

const (
	tagBytes  = 16 // of HMAC-SHA-256
	headBytes = 5  // the purpose, and the expiry in Unix minutes
	// maxSealed is the most that a browser keeps in a cookie.
	maxSealed = 4096
)

var (
	errForged  = errors.New("not signed by this cluster")
	errExpired = errors.New("expired")

	sealEncoding = base64.RawURLEncoding.Strict()
)

type signer struct {
	from time.Time
	// Keying an HMAC costs more than using it, and JSON reports check a token each.
	macs sync.Pool
}

func newSigner(key Key) *signer {
	s := &signer{from: key.Created.Add(SigningDelay)}
	s.macs.New = func() any { return hmac.New(sha256.New, []byte(key.Secret)) }
	return s
}

func (s *signer) appendTag(dst, message []byte) []byte {
	mac := s.macs.Get().(hash.Hash)
	defer s.macs.Put(mac)
	mac.Reset()
	mac.Write(message)
	return mac.Sum(dst)[:len(dst)+tagBytes]
}

// signerAt returns the newest key that every process has had time to learn.
func (r *ring) signerAt(now time.Time) *signer {
	chosen := r.signers[0]
	for _, s := range r.signers[1:] {
		if !s.from.After(now) {
			chosen = s
		}
	}
	return chosen
}

// seal signs a payload, which stays readable. It is good until the first whole minute at or after expires.
func (k *Keys) seal(kind purpose, payload []byte, now, expires time.Time) string {
	b := append(make([]byte, 0, headBytes+len(payload)+sha256.Size), byte(kind))
	b = append(binary.BigEndian.AppendUint32(b, uint32((expires.Unix()+59)/60)), payload...)
	return sealEncoding.EncodeToString(k.ring.Load().signerAt(now).appendTag(b, b))
}

func (k *Keys) unseal(kind purpose, text string, now time.Time) (payload []byte, expires time.Time, err error) {
	if len(text) > maxSealed {
		return nil, expires, errForged
	}
	// The spare room is where the expected tag is worked out.
	b, err := sealEncoding.AppendDecode(make([]byte, 0, len(text)+sha256.Size), []byte(text))
	if err != nil || len(b) < headBytes+tagBytes || purpose(b[0]) != kind {
		return nil, expires, errForged
	}
	message, tag := b[:len(b)-tagBytes], b[len(b)-tagBytes:]
	for _, s := range k.ring.Load().signers {
		if !hmac.Equal(tag, s.appendTag(b[len(b):], message)) {
			continue
		}
		expires = time.Unix(60*int64(binary.BigEndian.Uint32(message[1:])), 0)
		if !now.Before(expires) {
			return nil, expires, errExpired
		}
		return message[headBytes:], expires, nil
	}
	return nil, expires, errForged
}
