package check

import (
	"context"
	"iter"
	"math/rand/v2"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

// A verdict that accuses a fleet's relay reads a control: the votes of every room of the run, on all relays, in the seconds around its episode.
// Some room nearly always has a report in flight, so to wait until all are quiet would leave these verdicts unchecked.
// The oracle instead takes the votes that the answer had to read, and some choice of those that it was free to read. One choice must give
// the whole answer. If no vote is in doubt, as in the closing audit, there is only one.

// presence says whether an answer read a vote.
type presence uint8

const (
	absent presence = iota
	inDoubt
	present
)

// A sight returns the votes of a ballot that an answer surely read, and those that are in doubt.
type sight func(b *ballot) (sure relayvote.Counts, doubtful []vote)

func (b *ballot) sort(presenceOf func(vote) presence) (sure relayvote.Counts, doubtful []vote) {
	for _, v := range b.votes {
		switch presenceOf(v) {
		case present:
			sure[v.sign]++
		case inDoubt:
			doubtful = append(doubtful, v)
		case absent:
		}
	}
	return sure, doubtful
}

// sightOf goes by the promise that an answer reads all that was acknowledged before it, but that a provisional one may lag in rooms other than its own.
func sightOf(own *room, e *record.Event) sight {
	return func(b *ballot) (relayvote.Counts, []vote) {
		since, erasing := e.Start, b.room.erasure.mayShow(e)
		if b.room != own {
			since -= lagOf(e)
		}
		switch {
		case b.room.erasure.acked < since:
			return relayvote.Counts{}, nil
		case b.acked < since && !erasing:
			return b.counts, nil
		}
		return b.sort(func(v vote) presence {
			switch {
			case !v.mayShow(e):
				return absent
			case erasing || v.acked >= since:
				return inDoubt
			}
			return present
		})
	}
}

// firstSightOf is what the same question may have read when it was first final: with any rooms that are erased since and, if it counts late reports, without any of another room that can be late.
func (h *history) firstSightOf(own *room, e *record.Event) sight {
	return func(b *ballot) (relayvote.Counts, []vote) {
		return b.sort(func(v vote) presence {
			switch {
			case !v.mayShow(e):
				return absent
			case b.room.erasure.mayShow(e) || !v.mustShow(e):
				return inDoubt
			case e.Verdict.Late > 0 && b.room != own && h.mayBeBehindItsRelay(b.second*1000, v.registered, v.acked):
				return inDoubt
			}
			return present
		})
	}
}

// A choice says which of the votes in doubt were read.
type choice func(*room, vote) bool

// choices yields none of them, all, those up to each moment at which the answer may have read, and then some by chance, as each shard is read at a moment of its own.
func choices(e *record.Event) iter.Seq[choice] {
	const momentEvery, draws = 200, 200
	return func(yield func(choice) bool) {
		if !yield(func(*room, vote) bool { return false }) || !yield(func(*room, vote) bool { return true }) {
			return
		}
		for at := e.End; at > e.Start-lagOf(e); at -= momentEvery {
			if !yield(func(r *room, v vote) bool { return v.acked < at && r.erasure.acked >= at }) {
				return
			}
		}
		for draw := range uint64(draws) {
			rng, shares := rand.New(rand.NewPCG(draw, 0)), map[*room]float64{}
			if !yield(func(r *room, _ vote) bool {
				if _, drawn := shares[r]; !drawn {
					shares[r] = 3*rng.Float64() - 1 // A third of the rooms are read whole, and a third not at all.
				}
				return rng.Float64() < shares[r]
			}) {
				return
			}
		}
	}
}

// surrounded is a room or a fleet, whose controls read the whole run.
type surrounded struct {
	*offline.Rooms
	poll   poll
	sight  sight
	choice choice
	// read says that a control was asked for, and chose that some of its votes were in doubt.
	read, chose bool
}

func (s *surrounded) service() *query.Service { return query.New(s, s.End) }

// Votes replaces their own totals.
func (s *surrounded) Votes(ctx context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	votes, err := s.Rooms.Votes(ctx, q)
	if err != nil {
		return nil, err
	}
	for i, want := range q.Wants {
		if want.Relay == relayvote.AllRelays {
			votes.Evidence[i].Tallies, s.read = s.pieces(want.Seconds), true
		}
	}
	return votes, nil
}

func (s *surrounded) pieces(seconds relayvote.Seconds) (pieces []relayvote.Tally) {
	for second := seconds.First; second < seconds.Next; second++ {
		for _, b := range s.poll[second] {
			counts, doubtful := s.sight(b)
			s.chose = s.chose || len(doubtful) > 0
			for _, v := range doubtful {
				if s.choice(b.room, v) {
					counts[v.sign]++
				}
			}
			if counts.Total() > 0 {
				pieces = append(pieces, b.tally(relayvote.PieceID(b.relay, b.id), counts))
			}
		}
	}
	return pieces
}

// someDigest reports whether some choice of the votes that a sight leaves in doubt gives a fleet's ticket its own digest or, without same, another.
func (h *history) someDigest(r *room, e *record.Event, sight sight, same bool) bool {
	o, err := h.oracleAt(r, e.End+1, map[*made]*report.Report{})
	if err != nil {
		return false // The replay reports the error.
	}
	for view, err := range o.views(e, sight) {
		if err == nil && (view.Fields["digest"] == e.View.Fields["digest"]) == same {
			return true
		}
	}
	return false
}

// controlExplains reports whether a digest is that of the fleet's reports with the control as it stood then, and the control has changed since.
// A digest that differs from the one on all reports is then right.
func (h *history) controlExplains(r *room, e *record.Event) bool {
	closing := &record.Event{Start: never - 1, End: never - 1}
	return h.someDigest(r, e, sightOf(r, closing), false) && h.someDigest(r, e, sightOf(r, e), true)
}

// controlMayRevise reports whether late votes or erased rooms on other relays can have changed a ticket's digest.
func (h *history) controlMayRevise(r *room, e *record.Event) bool {
	return h.someDigest(r, e, h.firstSightOf(r, e), false)
}
