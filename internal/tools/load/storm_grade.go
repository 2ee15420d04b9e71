package load

import (
	"fmt"
	"slices"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/tools/load/tally"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/truth"
)

const (
	// gatheredFor is how long, in ms, a client may keep a healthy report, and the server may then put off its ack.
	gatheredFor = 15_000
	// aftermath is the ms after a shared fault in which people still reload, and reports on it still come.
	aftermath = 10_000
)

// trueAnswers is what a storm's verdict is held against. Every ticket has a freeze in its span, so `none` is never right.
type trueAnswers struct {
	// worst is the truth of the person's worst episode.
	worst truth.Truth
	// right also has the culprits of the episodes that come close to it, as any may be called the worst.
	right []truth.Blame
	// guilty lists all who cost the person anything.
	guilty func() []truth.Blame
}

func answersTo(t mix.Ticket) *trueAnswers {
	worst, _ := t.Truth()
	return &trueAnswers{worst: worst, right: t.Contenders(), guilty: t.Guilty}
}

func among(blames []truth.Blame, v *verdict.Verdict) bool {
	return (&truth.Truth{Also: blames}).Accepts(string(v.Side), v.Culprit)
}

// grade holds a verdict against the truth. Only one that lacks reports which a bad link holds back may name a lesser episode.
func (a *trueAnswers) grade(v *verdict.Verdict, held bool) tally.Outcome {
	switch {
	case among(a.right, v):
		return tally.Right
	case v.Side == verdict.Inconclusive && !a.worst.Decidable:
		return tally.Ungraded
	case v.Side == verdict.Inconclusive && v.Status == verdict.Provisional:
		return tally.Undecided
	case v.Side == verdict.Inconclusive:
		return tally.Unproven
	case held && v.Status == verdict.Provisional && among(a.guilty(), v):
		return tally.Lesser
	}
	return tally.Wrong
}

// reportsAt returns when the links let go of the person's reports on the span, and of those of any sender who is to blame.
func (t *stormTicket) reportsAt(a *trueAnswers) int64 {
	at := t.OwnReportsAt()
	for _, blame := range a.right {
		at = max(at, t.SendersReportsAt(blame.Culprit))
	}
	return at
}

// gradeStormTicket grades a ticket's first answer, and for one that is left out finds its first right one.
func (c *conductor) gradeStormTicket(t *stormTicket) {
	first := t.calls[0]
	answers := answersTo(first.drawn)
	reportsAt := t.reportsAt(answers)
	t.leftOut, t.several = reportsAt > t.Due, len(answers.right) > 1
	if first.verdict != nil {
		first.outcome = answers.grade(first.verdict, t.leftOut)
		c.explain(t, answers)
	}
	if !t.leftOut {
		return
	}
	right, last := t.firstRight(answers), t.calls[len(t.calls)-1]
	c.count(func() {
		switch storm := &c.result.Storm; {
		case right != nil:
			storm.UntilRight.Add(time.Duration(right.due-t.Due)*time.Millisecond + right.wait)
		case last.due < reportsAt+arrivalTime.Milliseconds():
			storm.StillHeld++
		default:
			storm.NeverRight++
		}
	})
}

// firstRight returns the first call that got a right answer, or nil. It is given the answers for the first call.
func (t *stormTicket) firstRight(answers *trueAnswers) *ticket {
	for _, call := range t.calls {
		v := call.verdict
		if v == nil || v.Side == verdict.Inconclusive {
			continue
		}
		// A span in words may have been open at the first call, and have had a worse episode since.
		grown := call.drawn.To > t.Due
		if among(answers.right, v) || grown && among(call.drawn.Contenders(), v) {
			return call
		}
	}
	return nil
}

// explain counts why a ticket's first verdict was not right, if it was not.
func (c *conductor) explain(t *stormTicket, answers *trueAnswers) {
	first := t.calls[0]
	v, side := first.verdict, answers.worst.Side
	switch {
	case first.outcome == tally.Wrong:
		whose, what := "online", "somebody innocent"
		if t.leftOut {
			whose = "left out"
		}
		if v.Side == verdict.None {
			what = "nobody"
		} else if among(answers.guilty(), v) {
			what = "a lesser episode's culprit"
		}
		c.count(func() {
			c.result.Shortfalls.Add(fmt.Sprintf("%s: %s rule %s blamed %s, for a true side of %s", whose, v.Status, v.Rule, what, side), 1)
		})
		c.noteWrong(first, answers.worst)
	case !t.leftOut && (first.outcome == tally.Undecided || first.outcome == tally.Unproven):
		c.count(func() {
			c.result.Storm.Undecided.Add(fmt.Sprintf("%s; rule %s, for a true side of %s", t.lacked(), v.Rule, side), 1)
		})
	}
}

// lacked says which of the person's reports an online ticket's first verdict may have lacked.
func (t *stormTicket) lacked() string {
	waiting := t.calls[0].verdict.Waiting
	awaited := waiting != nil && slices.ContainsFunc(waiting.People, func(p verdict.Awaited) bool { return p.Participant == t.Participant })
	switch {
	case t.LeftSilently():
		return "a reload with no last report"
	case awaited && !t.ownReportsAcknowledged():
		return "the person's newest reports were still gathered"
	case t.Person.Clock.Unsynced:
		return "no time exchanges"
	}
	return "the person's reports were in"
}

// ownReportsAcknowledged reports whether the span ended so long before the ticket that a cluster which keeps up has acknowledged them all.
func (t *stormTicket) ownReportsAcknowledged() bool {
	return max(t.To, t.OwnReportsAt())+gatheredFor <= t.Due
}

// countStorm counts the tickets, whose outcomes are now known.
func (c *conductor) countStorm(to *tally.Result) {
	storm := &to.Storm
	for _, t := range c.storm {
		first := t.calls[0]
		if t.leftOut {
			storm.LeftOut.Add(first.outcome, 1)
		} else {
			storm.AddOnline(first.outcome, first.wait, t.several)
		}
		for _, kind := range c.kindsOf(t) {
			storm.Waits(kind).Add(first.waitOrNever())
		}
		for _, call := range t.calls {
			to.StormCall(call.due, call.waitOrNever(), call == first, call.verdict != nil)
		}
	}
}

// waitOrNever is the call's wait beyond what it asked for, which is endless if it got no verdict, or one that differs from diagnose.
func (t *ticket) waitOrNever() time.Duration {
	if t.verdict == nil || t.outcome == tally.Differs {
		return tally.Never
	}
	return t.wait - t.options.Wait
}

// kindsOf names the kinds of ticket among which a first wait is counted. They have targets of their own, or show why the slowest are slow.
func (c *conductor) kindsOf(t *stormTicket) []string {
	kinds := []string{tally.AllTickets, "on " + string(t.Question), "prompted by " + t.Cause}
	if t.In().Troubled(t.Due, aftermath) {
		kinds = append(kinds, "while a shared fault is on or just over")
	}
	if t.ownReportsAcknowledged() {
		kinds = append(kinds, tally.Acknowledged)
	}
	if c.away.Contains(t.Due) {
		kinds = append(kinds, tally.ServerAway)
	}
	return kinds
}
