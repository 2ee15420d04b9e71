package world

import "example.com/freezeframe/internal/tools/sim/dice"

// Delivery says when a report is written and when it reaches the service.
type Delivery struct {
	// End is the true end of the report's interval.
	End int64
	// At is when it is sent. It never goes back within a session.
	At int64
	// Twice says that the client misses the acknowledgement and sends the report again.
	Twice bool
}

const (
	twicePermille = 20
	// A straggler sends, once in batchGap ms, all that is at least leastLate ms old.
	leastLate = 30_000
	batchGap  = 60_000
)

// Backlog is how far an overloaded service is behind with a room's reports. The zero value is not at all.
// It has nothing to do with anybody's link, so senders wait as long as viewers, and the healthy as long as those who were hit.
type Backlog struct {
	// All sessions are Least ms behind, and Permille of them up to Most ms more.
	Least, Permille, Most int64
}

// AnyBacklog draws any share of sessions, late by anything from a second to the lateness allowance.
func AnyBacklog(key dice.Key) Backlog {
	d := key.Named("backlog").Roll()
	return Backlog{
		Least:    dice.Pick(d, 0, 0, d.Between(0, 20_000)),
		Permille: dice.Pick(d, 1000, d.Between(100, 1000), d.Between(500, 1000)),
		Most:     dice.Pick(d, d.Between(1000, 15_000), d.Between(10_000, 50_000), d.Between(30_000, 100_000)),
	}
}

// Of is how late a session's reports are saved, in ms.
func (b *Backlog) Of(p *Person) int64 {
	if b.Permille == 0 {
		return b.Least
	}
	d := p.Key.Named("backlog").Roll()
	if !d.Chance(b.Permille) {
		return b.Least
	}
	return b.Least + d.Between(0, b.Most)
}

// delivery is that of the stream's report that ends at a time.
func (s *Stream) delivery(end int64) Delivery {
	d := s.Person.deliver(end)
	d.At += s.Room.Backlog.Of(s.Person)
	return d
}

func (p *Person) deliver(end int64) Delivery {
	at := end
	if p.Straggles {
		phase := p.Key.With(keyBatch).Between(0, batchGap-1)
		at = (end+leastLate+phase+batchGap-1)/batchGap*batchGap - phase
	}
	for held := true; held; {
		held = false
		for i := range p.Spells {
			if s := &p.Spells[i]; (s.Kind == Offline || s.Kind == Asleep) && s.From < at && at < s.To {
				at, held = s.To, true
			}
		}
		for _, f := range p.Faults {
			if f.Site <= Access && f.Effect == Blackout && !f.MediaOnly && f.Contains(at) {
				at, held = f.To, true
			}
		}
	}
	return Delivery{End: end, At: at, Twice: p.Key.With(keyBatch).With(end).Chance(twicePermille)}
}
