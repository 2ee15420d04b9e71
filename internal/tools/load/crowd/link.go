package crowd

import (
	"context"
	"errors"
	"math/rand/v2"

	"example.com/freezeframe/internal/lib/outbox"
	"example.com/freezeframe/internal/tools/load/socket"
	"example.com/freezeframe/internal/tools/load/tally"
)

// link is the connection of one session, or of several if they are packed. It outlives failures.
type link struct {
	conn     *socket.Conn // nil while it is down
	address  int
	lot      int // from 0 to 99: it is cut if a higher percentage is
	backoff  outbox.Backoff
	sessions []*session // by channel; nil for one that is done
	members  int
	queue    []*session // those with something to say
	enlisted bool       // it is among the loop's talkers
	spoken   bool
	talked   int64
	// newcomer says that a first dial is no part of the ramp, and so should cost the server a full handshake.
	newcomer bool
}

func (l *loop) attach(s *session) {
	k := l.filling
	if k == nil || k.members == 0 || k.members >= l.plan.Pack {
		k = &link{address: s.Seat, lot: rand.IntN(100), newcomer: s.joins >= l.plan.Measured().UnixMilli()}
		if l.filling != nil {
			k.address = l.filling.address + 1
		}
		l.filling = k
		l.redials.add(max(l.ms, s.connects), k)
	}
	s.link, s.channel, s.resting = k, uint64(len(k.sessions)), max(l.ms, s.connects)
	k.sessions = append(k.sessions, s)
	k.members++
}

// detach ends a session. On a packed link it says Bye.
func (l *loop) detach(s *session) {
	k := s.link
	k.sessions[s.channel] = nil
	k.members--
	if k.members > 0 {
		l.queue(s)
	}
	s.link, s.box = nil, outbox.Outbox{}
	l.active--
}

func (l *loop) dial(ctx context.Context, k *link) {
	l.tally.Dials++
	l.dialer.start(ctx, k, k.address, !k.newcomer)
	k.newcomer = false
}

func (l *loop) connected(d dialed) {
	k := d.link
	if d.err != nil {
		l.fail(k, d.err, 0)
		return
	}
	k.conn, k.spoken = d.conn, false
	l.open++
	if err := l.poller.Add(k.conn, k); err != nil {
		l.fail(k, err, 0)
		return
	}
	for _, s := range k.sessions {
		if s != nil {
			s.resting = max(l.ms, s.connects)
			l.queue(s)
		}
	}
}

var errCut = errors.New("cut on purpose")

// cut closes a percentage of the connections, as a proxy does when it is deployed.
func (l *loop) cut(percent int) {
	for _, s := range l.sessions {
		if k := s.link; k != nil && k.conn != nil && k.lot < percent {
			l.fail(k, errCut, 0)
		}
	}
}

// fail gives up the link's connection, and has it try another address after a wait.
func (l *loop) fail(k *link, err error, retryAfter int64) {
	if !errors.Is(err, errSentAway) {
		l.tally.Complain("stream: %s", tally.Reason(err))
	}
	l.hangUp(k)
	// Any other address, not the next: the clients of a dead edge must not all fall on one neighbour.
	k.address += 1 + rand.IntN(max(l.dialer.preferred-1, 1))
	l.redials.add(l.ms+k.backoff.Fail(retryAfter), k)
}

func (l *loop) hangUp(k *link) {
	if k.conn == nil {
		return
	}
	l.poller.Drop(k.conn)
	l.open--
	k.conn, k.queue = nil, nil
	for _, s := range k.sessions {
		if s != nil {
			s.box.Hangup()
			s.queued = false
		}
	}
}
