package auth

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"strings"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
)

// DefaultTokenLife outlasts any meeting. Registering the session again renews its token.
const DefaultTokenLife = 24 * time.Hour

// handOverTime is for how long after its expiry a token can be seconded. Clients keep stored reports for as long.
const handOverTime = time.Hour

const (
	addressBytes = 20
	originBytes  = 8
	personBytes  = 8
)

// ServeCluster sets which clusters' tokens the keys give and take. Call it before the first token.
func (k *Keys) ServeCluster(m *placement.Map) {
	k.Origin, k.Trial = m.Tokens()
	k.FormerOrigin = m.Lineage.FormerTokenOrigin
}

func (k *Keys) takes(origin uint64) bool {
	return placement.SameLine(origin, k.Origin) || k.FormerOrigin != 0 && origin == k.FormerOrigin
}

// Token returns the credential with which a participant's session at the address reports.
func (k *Keys) Token(at command.Address, participant string, now time.Time) string {
	person := sha256.Sum256([]byte(participant))
	b := make([]byte, 0, addressBytes+originBytes+personBytes)
	b = binary.BigEndian.AppendUint32(b, at.Shard)
	b = binary.BigEndian.AppendUint64(b, at.Lane)
	b = binary.BigEndian.AppendUint32(b, at.Slot)
	b = binary.BigEndian.AppendUint32(b, at.Check)
	b = binary.BigEndian.AppendUint64(b, k.Origin)
	b = append(b, person[:personBytes]...)
	// Expiry moves in steps, so that a repeated registration gets the same token.
	step := min(time.Hour, k.TokenLife)
	return k.seal(sessionToken, b, now, now.Truncate(step).Add(step+k.TokenLife))
}

// ErrTokenExpired is Session's error for a token that is this cluster's, and too old.
var ErrTokenExpired = apierr.New(apierr.Unauthorized, "the session's token has expired; register the session again for a new one")

// errOtherCluster must not end the session, as the token may be good and this process the mistake. The client keeps its reports and tries elsewhere.
var errOtherCluster = apierr.New(apierr.Unavailable, "this token is of another cluster than the one that this process serves")

var errNoToken = apierr.New(apierr.Unauthorized, "this is not a session's token of this cluster")

// Session returns the address that a token reports to, and when the token expires.
// Its error is apierr.Unauthorized, or apierr.Unavailable for the token of another cluster with the same signing key.
//
// Nobody renews the token of a session that has ended, but its client may have stored reports for the next one to deliver.
// So a token may be followed by a dot and a valid token of the same participant, which seconds it for a while after its expiry.
func (k *Keys) Session(token string, now time.Time) (at command.Address, expires time.Time, err error) {
	token, second, seconded := strings.Cut(token, ".")
	if !seconded {
		own, err := k.readToken(token, now)
		return own.at, own.expires, err
	}
	earlier, err := k.readToken(token, now.Add(-handOverTime))
	if err != nil {
		return at, earlier.expires, err
	}
	present, err := k.readToken(second, now)
	if err != nil {
		return at, earlier.expires, err
	}
	if len(earlier.person) == 0 || !bytes.Equal(earlier.person, present.person) {
		return at, earlier.expires, apierr.New(apierr.Unauthorized, "the two tokens are not of one participant")
	}
	return earlier.at, now.Add(min(earlier.expires.Sub(now)+handOverTime, present.expires.Sub(now))), nil
}

// tokenFields is what one token says.
type tokenFields struct {
	at      command.Address
	expires time.Time
	// person is a hash of the participant. The tokens of earlier releases have none.
	person []byte
}

func (k *Keys) readToken(token string, now time.Time) (fields tokenFields, err error) {
	var b []byte
	b, fields.expires, err = k.unseal(sessionToken, token, now)
	switch {
	case errors.Is(err, errExpired):
		return fields, ErrTokenExpired
	case err != nil:
		return fields, errNoToken
	case len(b) == addressBytes && k.Trial:
		return fields, errOtherCluster
	case len(b) == addressBytes: // Releases before 4.0.0 named no cluster.
	case len(b) != addressBytes+originBytes && len(b) != addressBytes+originBytes+personBytes:
		return fields, errNoToken
	case !k.takes(binary.BigEndian.Uint64(b[addressBytes:])):
		return fields, errOtherCluster
	default:
		fields.person = b[addressBytes+originBytes:]
	}
	fields.at = command.Address{
		Shard: binary.BigEndian.Uint32(b),
		Lane:  binary.BigEndian.Uint64(b[4:]),
		Slot:  binary.BigEndian.Uint32(b[12:]),
		Check: binary.BigEndian.Uint32(b[16:]),
	}
	return fields, nil
}
