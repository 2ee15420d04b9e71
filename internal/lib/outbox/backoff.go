package outbox

import "math/rand/v2"

const (
	// firstBackoff spreads the clients of a dead server, in ms. longestBackoff keeps a client's return
	// well inside the lateness allowance.
	firstBackoff   = 500
	longestBackoff = 5000
	// longestRetryAfter bounds, in ms, how long a mistaken server can keep a client away.
	longestRetryAfter = 300_000
)

// Backoff counts a client's failures in a row. Set it to zero at an ack: a server that
// welcomes clients and then saves nothing must not be hammered.
type Backoff int

// Fail counts a failure, and returns how many ms to wait: what the server asked for, plus jitter.
func (b *Backoff) Fail(retryAfter int64) int64 {
	ceiling := min(int64(firstBackoff)<<min(*b, 8), longestBackoff)
	*b++
	return min(retryAfter, longestRetryAfter) + rand.Int64N(ceiling)
}
