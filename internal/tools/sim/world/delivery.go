package world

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
