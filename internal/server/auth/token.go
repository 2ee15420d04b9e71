package auth

import (
	"encoding/binary"
	"errors"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
)

// DefaultTokenLife outlasts any meeting. Registering the session again renews its token.
const DefaultTokenLife = 24 * time.Hour

const addressBytes = 20

// Token returns the credential with which the session at the address reports.
func (k *Keys) Token(at command.Address, now time.Time) string {
	b := make([]byte, 0, addressBytes)
	b = binary.BigEndian.AppendUint32(b, at.Shard)
	b = binary.BigEndian.AppendUint64(b, at.Lane)
	b = binary.BigEndian.AppendUint32(b, at.Slot)
	b = binary.BigEndian.AppendUint32(b, at.Check)
	// Expiry moves in steps, so that a repeated registration gets the same token.
	step := min(time.Hour, k.TokenLife)
	return k.seal(sessionToken, b, now, now.Truncate(step).Add(step+k.TokenLife))
}

// ErrTokenExpired is Session's error for a token that is this cluster's, and too old.
var ErrTokenExpired = apierr.New(apierr.Unauthorized, "the session's token has expired; register the session again for a new one")

// Session returns the address that a token reports to, and when the token expires.
// Its error is apierr.Unauthorized.
func (k *Keys) Session(token string, now time.Time) (at command.Address, expires time.Time, err error) {
	b, expires, err := k.unseal(sessionToken, token, now)
	if errors.Is(err, errExpired) {
		return at, expires, ErrTokenExpired
	}
	if err != nil || len(b) != addressBytes {
		return at, expires, apierr.New(apierr.Unauthorized, "this is not a session's token of this cluster")
	}
	return command.Address{
		Shard: binary.BigEndian.Uint32(b),
		Lane:  binary.BigEndian.Uint64(b[4:]),
		Slot:  binary.BigEndian.Uint32(b[12:]),
		Check: binary.BigEndian.Uint32(b[16:]),
	}, expires, nil
}
