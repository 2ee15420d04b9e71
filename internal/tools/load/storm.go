package load

import (
	"context"
	"sync"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/tools/load/tally"
	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/mix"
)

const (
	// consolePoll is how often a console that polls asks again about a provisional verdict.
	consolePoll = 2 * time.Second
	// A console that waits does so for consoleWait at a time. With consoleCrowd witnesses to a decided verdict, it waits only for the status.
	consoleWait, consoleCrowd = 10 * time.Second, 1000
	// waitingPermille of the consoles wait, as today's does. The others poll, like that of release 4.0.0 and callers' own programs.
	waitingPermille = 500
	// Any other caller asks again after firstRetry, and then waits half as long again each time, up to longestRetry.
	firstRetry, longestRetry = 2 * time.Second, 15 * time.Second
	// impatientRetry is how soon a caller that ignores Retry-After follows up a refusal.
	impatientRetry = 500 * time.Millisecond
	// arrivalTime is what reports are given to be saved, once their link lets them go.
	arrivalTime = 2 * time.Second
)

// stormTicket is a complaint, and the calls that were made about it.
type stormTicket struct {
	mix.Complaint
	caller caller
	calls  []*ticket
	// Grading sets these. leftOut says that a bad link kept the person's reports on the span from the service, or the faulty sender's.
	// several says that more than one answer is right.
	leftOut, several bool
}

// caller is the program through which a ticket is asked.
type caller struct {
	// A console follows the verdict until it is final, and may load the timeline once. The others stop at the first verdict that decides.
	console, timeline bool
	// waits says that a console has its calls held. Servers that ignore that get its calls as often as those of one that polls.
	waits bool
	// impatient says that it ignores Retry-After.
	impatient bool
}

// callerShares are in permille: of all callers, and for timeline of the consoles.
type callerShares struct{ console, timeline, impatient int64 }

func anyCallerShares(seed uint64, twist mix.Twist) callerShares {
	d := dice.Key(seed).Named("callers").Roll()
	shares := callerShares{console: d.Between(20, 40), timeline: d.Between(300, 700), impatient: d.Between(200, 400)}
	if twist == mix.Consoles {
		shares.console = mix.TwistedPermille
	}
	return shares
}

func (s callerShares) draw(key dice.Key) caller {
	d := key.Roll()
	console := d.Chance(s.console)
	return caller{
		console: console, timeline: console && d.Chance(s.timeline), impatient: !console && d.Chance(s.impatient),
		waits: console && d.Chance(waitingPermille),
	}
}

// askStorm asks this part's share of the storm's tickets, each at its own time, and follows them up until the measured time ends.
func (c *conductor) askStorm(ctx context.Context) {
	shares := anyCallerShares(c.plan.Seed, c.plan.Twist)
	var callers sync.WaitGroup
	for n, complaint := range c.rooms.Room(0).Complaints(c.plan.TicketsPerMinute) {
		if n%c.plan.Parts != c.plan.Part || !tally.Sleep(ctx, time.UnixMilli(complaint.Due)) {
			continue
		}
		t := &stormTicket{Complaint: complaint, caller: shares.draw(complaint.Key)}
		callers.Go(func() {
			c.follow(ctx, t)
			c.count(func() { c.storm, c.asked = append(c.storm, t), append(c.asked, t.calls[0]) })
		})
	}
	callers.Wait()
}

// follow makes a ticket's first call, and all that come of it.
func (c *conductor) follow(ctx context.Context, t *stormTicket) {
	for due, text := time.UnixMilli(t.Due), t.Text; ; {
		call := &ticket{
			room: t.Room, participant: t.Participant, span: clock.Span{From: t.From, To: t.To}, text: text,
			due: due.UnixMilli(), drawn: t.AsOf(due.UnixMilli()), options: t.nextOptions(c.plan.End().Sub(due)),
		}
		c.call(ctx, call, due)
		t.calls = append(t.calls, call)
		if call.verdict != nil {
			text = "" // the caller now knows the person and the span
		}
		if t.caller.timeline && call.verdict != nil {
			t.caller.timeline = false
			c.loadTimeline(ctx, t.Room, call.span, time.Now())
		}
		var again bool
		due, again = t.nextCall(time.Now())
		if !again || !due.Before(c.plan.End()) || !tally.Sleep(ctx, due) {
			return
		}
	}
}

// nextOptions returns what the caller's next call asks to wait for, with some of the measured time left.
func (t *stormTicket) nextOptions(left time.Duration) (opt apiclient.Options) {
	if !t.caller.waits || len(t.calls) == 0 {
		return opt
	}
	v := t.calls[len(t.calls)-1].verdict
	if v == nil {
		return opt
	}
	opt.Wait = min(consoleWait, left)
	if v.Side == verdict.Inconclusive || v.WitnessCount < consoleCrowd {
		opt.Since = v.Digest
	}
	return opt
}

// nextCall returns when the caller asks again, if it does.
func (t *stormTicket) nextCall(now time.Time) (due time.Time, again bool) {
	last := t.calls[len(t.calls)-1]
	backoff := firstRetry
	for range t.calls[1:] {
		backoff = min(backoff*3/2, longestRetry)
	}
	switch v := last.verdict; {
	case v == nil && t.caller.impatient:
		return now.Add(impatientRetry), true
	case v == nil:
		return now.Add(max(backoff, last.retryAfter)), true
	case v.Status != verdict.Provisional:
		return now, false
	case t.caller.waits && last.wait >= apiclient.FollowEvery:
		return now, true
	case t.caller.console:
		return now.Add(consolePoll), true
	case v.Side == verdict.Inconclusive:
		return now.Add(backoff), true
	}
	// A verdict that was decided without the person's own reports is asked once more when they have come, to learn when it is right.
	held := t.OwnReportsAt()
	return time.UnixMilli(held).Add(arrivalTime), held > last.due
}

// stormFinals returns the calls of the storm that got a final verdict.
func (c *conductor) stormFinals() (finals []*ticket) {
	for _, t := range c.storm {
		if last := t.calls[len(t.calls)-1]; last.verdict != nil && last.verdict.Status == verdict.Final {
			finals = append(finals, last)
		}
	}
	return finals
}
