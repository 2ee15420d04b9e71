package outbox

import "math/rand/v2"

// Rota takes a client's servers in turn. One that has asked for a long wait, as a site does that is down for maintenance,
// is left out for that long, and keeps the client from no other.
type Rota struct {
	turn int
	// freeAt has a time, in ms, for each server.
	freeAt []int64
}

// NewRota begins at a random one of so many servers.
func NewRota(servers int) Rota { return Rota{turn: rand.IntN(servers), freeAt: make([]int64, servers)} }

// Turn returns the number of the server to use.
func (r *Rota) Turn() int { return r.turn }

// Leave moves on from a server that may have asked for a wait, and returns how many ms to wait before the next.
// A short wait holds for all, since they may be as overloaded.
func (r *Rota) Leave(retryAfter, now int64) (wait int64) {
	left := r.turn
	r.freeAt[left] = now + min(retryAfter, longestRetryAfter)
	for step := len(r.freeAt); step > 0; step-- {
		if next := (left + step) % len(r.freeAt); max(r.freeAt[next], now) <= max(r.freeAt[r.turn], now) {
			r.turn = next
		}
	}
	return max(r.freeAt[r.turn]-now, min(retryAfter, longestBackoff))
}
