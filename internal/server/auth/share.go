package auth

import (
	"strings"
	"time"
)

// ShareToken returns the secret of a customer's link, which opens one note of one room until it expires. The id has no space.
func (k *Keys) ShareToken(room, id string, now, expires time.Time) string {
	return k.seal(shareToken, []byte(id+" "+room), now, expires)
}

// Shared returns the note that a customer's link opens, if it is this cluster's and has not expired.
func (k *Keys) Shared(token string, now time.Time) (room, id string, ok bool) {
	payload, _, err := k.unseal(shareToken, token, now)
	id, room, ok = strings.Cut(string(payload), " ")
	return room, id, ok && err == nil
}
