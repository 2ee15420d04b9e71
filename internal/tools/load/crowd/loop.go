package crowd

import (
	"context"
	"errors"
	"time"

	"example.com/freezeframe/internal/lib/outbox"
	"example.com/freezeframe/internal/lib/prefetch"
	"example.com/freezeframe/internal/tools/load/socket"
	"example.com/freezeframe/internal/tools/load/tally"
	"example.com/freezeframe/report"
	"example.com/freezeframe/wire"
)

const (
	// One session in promptEvery asks for its acks at once, which shows how long saving takes.
	promptEvery = 100
	// askTimeEvery is how many reports lie between a session's time exchanges, as in package client.
	askTimeEvery = 10
	// lookEvery is the longest, in ms, that a session goes without a look at its server's silence.
	lookEvery = 2000
	// packedMessageBytes is the size at which a message of several sessions is closed.
	packedMessageBytes = 64 << 10
	// packedGap is how long, in ms, a packed link gathers its sessions' reports, as a gateway would.
	packedGap = 100
	// staleMillis is the delay from which a report raises no alarm, as in package outbox.
	staleMillis = 10_000
	// ticksPerTurn bounds catching up, so that a worker that has fallen behind still reads its acks.
	ticksPerTurn = 8
)

var (
	errNoWelcome = errors.New("the server went silent: no Welcome came")
	errNoAck     = errors.New("the server went silent: no Ack came")
)

// loop drives all of a worker's WebSockets from one goroutine.
type loop struct {
	*crowd
	dialer  *dialer
	poller  *socket.Poller[*link]
	alarms  *wheel[*session]
	redials *wheel[*link]
	filling *link   // the newest link, which may take further sessions
	talkers []*link // those with something to send in this turn
	open    int64
	active  int  // sessions that have arrived and are not done
	upset   bool // the plan's connections have been cut

	now     time.Time
	ms      int64
	buffers socket.Buffers
	scratch outbox.Scratch
	report  report.Report
	message []byte
}

func (c *crowd) streamAll(ctx context.Context, arrivals <-chan *session) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := time.Now().UnixMilli()
	l := &loop{crowd: c, report: Blank(), alarms: newWheel[*session](start), redials: newWheel[*link](start)}
	var err error
	l.dialer, err = newDialer(c.plan.Target.ReportURLs(), c.plan.Target.SpareURLs(), c.trust)
	if err != nil {
		return err
	}
	l.poller, err = socket.NewPoller[*link]()
	if err != nil {
		return err
	}
	defer l.poller.Close()
	for ctx.Err() == nil && err == nil && (arrivals != nil || l.active > 0) {
		time.Sleep(time.Until(time.UnixMilli(l.alarms.next * tickMillis)))
		c.count(func() {
			l.now = time.Now()
			l.ms = l.now.UnixMilli()
			arrivals = l.admit(arrivals)
			err = l.turn(ctx)
		})
	}
	for _, s := range c.sessions {
		if s.link != nil {
			l.hangUp(s.link)
		}
	}
	cancel()
	l.dialer.close()
	return err
}

// admit gives each newly registered session a link. It returns nil once there will be no more.
func (l *loop) admit(arrivals <-chan *session) <-chan *session {
	for {
		select {
		case s, ok := <-arrivals:
			if !ok {
				return nil
			}
			l.active++
			l.attach(s)
			l.wake(s)
		default:
			return arrivals
		}
	}
}

func (l *loop) turn(ctx context.Context) error {
	if slice := l.tally.At(l.ms); slice != nil {
		l.tally.Lag.Add(l.now.Sub(time.UnixMilli(l.alarms.next * tickMillis)))
		slice.Connections = l.open
	}
	if !l.upset && !l.now.Before(l.plan.Upset()) {
		l.upset = true
		l.cut(l.plan.Reconnect)
	}
	err := l.poller.Poll(l.read)
	for _, d := range l.dialer.finished() {
		l.connected(d)
	}
	for l.redials.step(l.ms, func(_ int64, k *link) { l.dial(ctx, k) }) {
	}
	for range ticksPerTurn {
		fetch(l.alarms.coming(l.ms))
		if !l.alarms.step(l.ms, l.ring) {
			break
		}
	}
	talkers := l.talkers
	l.talkers = l.talkers[len(talkers):]
	for _, k := range talkers {
		l.talk(k)
	}
	return err
}

// fetch asks for the memory of all the sessions that are about to wake. Each has been idle for a second or more,
// and one after another they would wait for it for longer than their reports take to make.
func fetch(waking []alarm[*session]) {
	for _, a := range waking {
		prefetch.Of(a.who).Fetch()
	}
	for _, a := range waking {
		prefetch.Of(a.who.stream).Fetch()
	}
	for _, a := range waking {
		prefetch.Of(a.who.stream.Person).Fetch()
	}
}

func (l *loop) ring(at int64, s *session) {
	if at == s.alarm && s.link != nil {
		s.alarm = 0
		switch silent := s.box.Silent(l.ms); {
		case silent && s.box.Open():
			l.fail(s.link, errNoAck, 0)
		case silent:
			l.fail(s.link, errNoWelcome, 0)
		}
		l.wake(s)
	}
}

// wake makes the session's due reports, queues it to talk, and sets its next alarm.
func (l *loop) wake(s *session) {
	next := l.ms + lookEvery
	for s.box.Open() && s.box.Len() < outbox.Window && s.nextDue != never {
		if s.nextDue > l.ms {
			s.putOffUntil = l.nextTurn(s, s.nextDue)
			next = max(min(next, s.nextDue), s.putOffUntil)
			break
		}
		l.makeReport(s)
	}
	if s.resting > l.ms {
		next = min(next, s.resting)
	}
	if s.link.conn != nil && (l.greets(s) || s.box.Ready(l.pace(s))) {
		l.queue(s)
	}
	if s.alarm == 0 || next < s.alarm {
		s.alarm = next
		l.alarms.add(next, s)
	}
}

// nextTurn returns until when a session will only gather, if its next report is due at a time.
// Its reports are then made in one go, since fetching a session's state from memory costs more than making a report does.
func (l *loop) nextTurn(s *session, due int64) int64 {
	ahead := s.box.UntilTurn(s.made)
	if l.plan.PerMessage > 0 || ahead == 0 {
		return 0
	}
	return min(due+ahead*report.DefaultDur, s.stream.SteadyUntil(), l.closes)
}

func (l *loop) makeReport(s *session) {
	r := &l.report
	d, _ := s.stream.Next(r)
	due := l.due(s, d)
	l.offer(s, due)
	s.made, s.nextDue = r.Seq+1, l.nextDue(s)
	// A report that was held up for long is old news, and its alarm would have lapsed.
	if l.plan.PerMessage == 0 && max(due, d.At)-d.End < staleMillis {
		s.box.Gather(&l.scratch, r, due)
	} else {
		s.box.Add(&l.scratch, r, due)
	}
	if d.Twice {
		s.box.Add(&l.scratch, r, due)
	}
	// A page that is closed with no last report sends what it has gathered all the same, so that the checks know what the cluster has.
	s.vanishes = s.nextDue == never && !r.Last.On()
	if s.nextDue == never || d.At > d.End {
		s.box.Hurry()
	}
	// A duplicate can fill a message before its turn. That report is late because its making was put off, which says nothing of the service.
	if s.prompt() && due+report.DefaultDur/2 > s.putOffUntil && s.box.Ready(l.pace(s)) {
		s.unheld = append(s.unheld, r.Seq)
	}
	s.askTime = s.askTime || (r.Seq+int64(s.Seat))%askTimeEvery == 0
}

func (l *loop) pace(s *session) int {
	if l.plan.PerMessage > 0 {
		return l.plan.PerMessage
	}
	return s.box.Pace()
}

// greets reports whether the session should say Hello.
func (l *loop) greets(s *session) bool { return s.resting != 0 && s.resting <= l.ms }

func (l *loop) queue(s *session) {
	if !s.queued {
		s.queued = true
		s.link.queue = append(s.link.queue, s)
	}
	l.enlist(s.link)
}

func (l *loop) enlist(k *link) {
	if !k.enlisted {
		k.enlisted = true
		l.talkers = append(l.talkers, k)
	}
}

// talk sends what the link's queued sessions have to say.
func (l *loop) talk(k *link) {
	k.enlisted = false
	if k.conn == nil {
		return
	}
	if l.plan.Pack > 1 && l.ms < k.talked+packedGap {
		l.enlist(k)
		return
	}
	k.talked = l.ms
	for _, s := range k.queue {
		prefetch.Of(s).Fetch()
	}
	flushed, err := k.conn.Flush()
	for flushed && err == nil && len(k.queue) > 0 {
		if message := l.compose(k); len(message) > 0 {
			err = k.conn.Send(&l.buffers, message)
			if err == nil {
				flushed, err = k.conn.Flush()
			}
		}
	}
	if err != nil {
		l.fail(k, err, 0)
	} else if !flushed {
		l.enlist(k)
	}
}

// compose returns the link's next message.
func (l *loop) compose(k *link) []byte {
	message, channel := l.message[:0], uint64(0)
	for len(k.queue) > 0 && len(message) < packedMessageBytes {
		s := k.queue[len(k.queue)-1]
		greets, done := l.greets(s), s.link == nil
		if !greets && !done && !s.box.Ready(l.pace(s)) {
			s.queued, k.queue = false, k.queue[:len(k.queue)-1]
			continue
		}
		if s.channel != channel {
			channel = s.channel
			message = (&wire.Frame{Kind: wire.Channel, Number: channel}).Append(message)
		}
		switch {
		case done:
			message, k.queue = (&wire.Frame{Kind: wire.Bye}).Append(message), k.queue[:len(k.queue)-1]
		case greets:
			message, s.resting = s.box.Hello(message, s.token, l.ms), 0
		default:
			message = s.box.Append(message, s.prompt() || s.vanishes, l.ms)
			if slice := l.tally.At(l.ms); slice != nil {
				slice.Messages++
			}
			if s.askTime {
				message, s.askTime = (&wire.Frame{Kind: wire.AskTime, Number: uint64(l.ms)}).Append(message), false
			}
		}
		if !k.spoken {
			k.spoken = true
			break // a connection's first message must be small
		}
	}
	l.message = message
	return message
}

func (s *session) prompt() bool { return s.Seat%promptEvery == 0 }

// read takes in what the server has sent on a link.
func (l *loop) read(k *link) {
	var retryAfter int64
	err := k.conn.Receive(&l.buffers, func(message []byte) (err error) {
		var f wire.Frame
		for channel := uint64(0); len(message) > 0 && err == nil; {
			message, err = f.Decode(message)
			if f.Kind == wire.Channel {
				channel = f.Number
			} else if err == nil && channel < uint64(len(k.sessions)) && k.sessions[channel] != nil {
				err = l.handle(k.sessions[channel], &f)
				retryAfter = int64(f.Millis)
			}
		}
		return err
	})
	switch {
	case k.members == 0:
		l.hangUp(k)
	case errors.Is(err, errSentAway):
		l.fail(k, err, retryAfter)
	case err != nil:
		l.fail(k, err, 0)
	}
}

var errSentAway = errors.New("sent elsewhere")

func (l *loop) handle(s *session, f *wire.Frame) error {
	if f.Kind == wire.SetPace {
		l.wake(s) // the reports that were put off belong to the old pace
	}
	err := s.box.Handle(f, l.ms, func(seq, due int64) {
		s.link.backoff = 0
		prompt := len(s.unheld) > 0 && s.unheld[0] == seq
		if prompt {
			s.unheld = s.unheld[1:]
		}
		l.ack(s, seq, due, l.now, prompt)
	})
	if err != nil {
		return err
	}
	if f.Kind == wire.Refusal {
		l.refused(l.ms)
		l.tally.Complain("stream: %s: %s", f.Code, tally.General(string(f.Bytes)))
		switch f.Action {
		case wire.Retry:
			s.resting = l.ms + s.backoff.Fail(int64(f.Millis))
		case wire.Stop:
			l.detach(s)
			return nil
		default:
			return errSentAway
		}
	}
	if s.nextDue != never || s.box.Len() > 0 {
		l.wake(s)
	} else {
		l.detach(s)
	}
	return nil
}
