package observation

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// person is the one who complains, or a sender whom they took in.
type person struct {
	participant, name string
	accounts          []account.Account
	complains         bool
}

// personOf picks one participant's accounts. They go by the name of their latest session that has one.
func personOf(participant string, accounts []account.Account, complains bool) person {
	p, joined := person{participant: participant, complains: complains}, clock.Always.From
	for _, a := range accounts {
		if a.Session.Participant != participant {
			continue
		}
		p.accounts = append(p.accounts, a)
		if a.Session.Name != "" && a.Session.JoinedAt > joined {
			p.name, joined = a.Session.Name, a.Session.JoinedAt
		}
	}
	p.name = cmp.Or(p.name, participant)
	return p
}

// test is a question to one report.
type test func(*account.Placed) bool

// when returns the parts of a span on which a report of any of the person's sessions passes a test.
func (p *person) when(span clock.Span, passes test) times {
	var spans []clock.Span
	for _, a := range p.accounts {
		for i := range a.Reports {
			r := &a.Reports[i]
			switch part, last := r.Interval().Intersect(span), len(spans)-1; {
			case part.Empty() || !passes(r):
			case last >= 0 && spans[last].Widen(0, seamMs).Contains(part.From):
				spans[last] = spans[last].Cover(part)
			default:
				spans = append(spans, part)
			}
		}
	}
	return timesOf(spans...)
}

// longest returns the longest of those parts.
func (p *person) longest(span clock.Span, passes test) clock.Span {
	return p.when(span, passes).longest()
}

// ever reports whether any report on a span passes a test.
func (p *person) ever(span clock.Span, passes test) bool {
	for _, a := range p.accounts {
		for i := range a.Reports {
			if r := &a.Reports[i]; r.Interval().Overlaps(span) && passes(r) {
				return true
			}
		}
	}
	return false
}

// latestBy returns the last of the person's reports that ends by a time and passes a test, or nil.
func (p *person) latestBy(t int64, passes test) (latest *account.Placed) {
	for _, a := range p.accounts {
		for i := range a.Reports {
			if r := &a.Reports[i]; r.At.End <= t && (latest == nil || r.At.End > latest.At.End) && passes(r) {
				latest = r
			}
		}
	}
	return latest
}

func anyReport(*account.Placed) bool { return true }

// extent is the time that a session's reports tell of.
func extent(a *account.Account) clock.Span {
	if len(a.Reports) == 0 {
		return clock.Span{}
	}
	return a.Reports[0].Interval().Cover(a.Reports[len(a.Reports)-1].Interval())
}

// linked reports whether the session's connection was up, as far as its client says.
func linked(r *account.Placed) bool { return r.Connection == 0 || r.Connection == report.Connected }

// arrives reports whether a track brought anything. One that is not counted is taken to.
func arrives(t *report.Received) bool { return !t.Packets.Known() || t.Packets.Int() > 0 }

func receives(r *account.Placed) bool {
	for i := range r.Received {
		if arrives(&r.Received[i]) {
			return true
		}
	}
	return false
}

// cutOff reports whether the relay was out of the session's reach.
func cutOff(r *account.Placed) bool { return !linked(r) || r.UnheardMs.Int() >= noticedMs }

// sendersIn returns, in order, whose tracks a report was taking in.
func sendersIn(r *account.Placed, but string) (senders []string) {
	for i := range r.Received {
		if t := &r.Received[i]; !t.Paused.On() && t.From != but {
			senders = append(senders, t.From)
		}
	}
	slices.Sort(senders)
	return slices.Compact(senders)
}
