package observation

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
)

// slowRoundTripMs is the round trip above which people talk over each other.
const slowRoundTripMs = 1000

func slow(r *account.Placed) bool { return r.RTT.Int() > slowRoundTripMs && tripIsFresh(r) }

// tripIsFresh reports whether the relay was heard. In an outage the round trip goes stale.
func tripIsFresh(r *account.Placed) bool {
	return r.UnheardMs.Int() <= 0 && (len(r.Received) == 0 || receives(r))
}

func (o *observer) ownDelay() error { return o.delayOf(o.self) }

// delayOf observes a slow round trip. That has two ends, so only others on the same relay show whose it is.
func (o *observer) delayOf(p person) error {
	span, least := p.longest(o.Span, slow), int64(lastingMs)
	if o.complainsOf(verdict.OfDelay) {
		least = noticedMs
	}
	if span.Length() < least {
		return nil
	}
	var trips []int64
	var relay string
	for _, a := range p.accounts {
		for i := range a.Reports {
			if r := &a.Reports[i]; r.Interval().Overlaps(span) && r.RTT.Int() > slowRoundTripMs {
				trips, relay = append(trips, r.RTT.Int()), r.Relay
			}
		}
	}
	slices.Sort(trips)
	others, err := o.delayBeside(p, relay, span, trips[len(trips)/2])
	if err != nil {
		return err
	}
	others.relayBlamed = o.verdict.Side == verdict.Relay && o.verdict.Culprit == relay
	o.note(verdict.Delay, span, delayWords(p, trips[len(trips)/2], span, others), verdict.OfDelay)
	return nil
}

// delayed is how a few others on a relay fared while somebody's round trip to it was slow.
type delayed struct {
	compared, slow int
	// relayBlamed says that the verdict blames that relay for an episode.
	relayBlamed bool
}

func (d delayed) shared() bool { return 2*d.slow > d.compared }

func (o *observer) delayBeside(p person, relay string, span clock.Span, tripMs int64) (d delayed, _ error) {
	neighbours, err := o.room.OnRelay(relay, span.From+span.Length()/2, mostSenders+1)
	if err != nil {
		return d, err
	}
	witnesses, err := o.witnesses(neighbours, p.participant)
	// A witness who has most of the delay shares it, on whichever side of slowRoundTripMs they fall.
	asSlow := func(r *account.Placed) bool { return slow(r) || 2*r.RTT.Int() > tripMs && tripIsFresh(r) }
	for _, w := range witnesses {
		measured := w.when(span, func(r *account.Placed) bool { return r.Relay == relay && r.RTT.Known() })
		if measured == nil {
			continue
		}
		d.compared++
		if 2*w.when(span, asSlow).totalMs() > measured.totalMs() {
			d.slow++
		}
	}
	return d, err
}
