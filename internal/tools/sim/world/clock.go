package world

import "example.com/freezeframe/report"

// Clock is a device's wall clock, and its way to the time server.
type Clock struct {
	// Offset is how far ahead the clock is when the session joins, in ms.
	Offset   int64
	DriftPPM int64
	// At StepAt, unless that is zero, the clock jumps by StepBy ms.
	StepAt, StepBy int64
	// Bloat delays every question to the time server by so many ms, or if negative every answer.
	Bloat int64
	// Unsynced says that no exchange ever succeeds.
	Unsynced bool
}

// reads is what p's clock shows at time t.
func (p *Person) reads(t int64) int64 {
	c := &p.Clock
	shown := t + c.Offset + (t-p.JoinedAt)*c.DriftPPM/1_000_000
	if c.StepAt != 0 && t >= c.StepAt {
		shown += c.StepBy
	}
	return shown
}

// A client asks the time in a burst when it joins, wakes or sees a step, and then
// replaces one of the exchanges that it keeps about as often as the captured ones did.
const (
	burstGap    = 150
	exchangeGap = 12_000
)

// exchanges appends the time exchanges that p holds at time t.
func (p *Person) exchanges(dst []report.Exchange, t int64) []report.Exchange {
	if p.Clock.Unsynced {
		return dst
	}
	key := p.Key.With(keyExchange)
	since, pause := p.JoinedAt, key.Between(1000, 6000)
	if step := p.Clock.StepAt; step != 0 && t >= step {
		since = step + pause
	}
	for i := range p.Spells {
		if s := &p.Spells[i]; s.Kind == Asleep && t >= s.To {
			since = max(since, s.To+pause)
		}
	}
	up, down := p.RTT/2+max(p.Clock.Bloat, 0), p.RTT/2+max(-p.Clock.Bloat, 0)
	const spread, round = 8, exchangeGap * report.MaxExchanges
	latest := t - up - down - 2*spread
	for i := range int64(report.MaxExchanges) {
		asked := since + i*burstGap
		if first := since + (i+1)*exchangeGap; latest >= first {
			asked = latest - (latest-first)%round
		}
		for asked >= since && p.linkFails(asked) {
			asked -= round
		}
		if asked > latest || asked < since {
			continue
		}
		noise := key.With(asked)
		answered := asked + up + int64(noise%spread)
		dst = append(dst, report.Exchange{Sent: p.reads(asked), Server: answered, Received: p.reads(answered + down + int64(noise>>8%spread))})
	}
	return dst
}

// linkFails reports whether p's own link is too poor at time t for an exchange worth keeping.
func (p *Person) linkFails(t int64) bool {
	for _, f := range p.Faults {
		if f.Site <= Access && f.Effect != Loss && !f.MediaOnly && f.Contains(t) {
			return true
		}
	}
	return false
}
