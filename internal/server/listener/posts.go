package listener

import (
	"context"
	"net/http"
	"time"
)

const (
	postPath = "/v1/reports"
	// restedAfter is the pause between an answer and a connection's next post that shows a client with time to spare.
	restedAfter = 250 * time.Millisecond
	// A connection is batched from its batchFrom'th such post in a row, if that is small enough to come in one piece.
	batchFrom, batchBytes = 2, 32 << 10
)

// rhythm is what a connection's requests, which come in turn, know of each other.
type rhythm struct {
	answered time.Time // zero unless the last request was a post
	rested   int       // posts in a row
}

// Rested tells the post of a client that sends by the clock from that of one that sends as fast as it is answered.
// Only the second is held up by a wait. The context is a request's.
func Rested(ctx context.Context) bool { return socketOf(ctx).rested > 0 }

// arrive notes a request, and moves its connection to where it is best watched.
func (s *socket) arrive(r *http.Request) (post bool) {
	post = r.Method == http.MethodPost && r.URL.Path == postPath
	if s.rested++; !post || s.answered.IsZero() || time.Since(s.answered) < restedAfter {
		s.rhythm = rhythm{}
	}
	// With a body still to be read, net/http has no read of its own under way.
	if d, ok := s.Conn.(interface{ setBatched(bool) }); ok {
		d.setBatched(s.rested >= batchFrom && r.ContentLength > 0 && r.ContentLength <= batchBytes)
	}
	return post
}
