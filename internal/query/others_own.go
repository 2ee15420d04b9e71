package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
)

// A survey and a control count the ticket's own room among the others. It differs from them in two ways.
//
// A provisional verdict may read other rooms some seconds behind, but must have all of its own. So its votes on a relay come from its own
// lanes. In the totals of all relays it cannot be told from the rest, so those are read anew, or else made up again
// from the rooms on each of its relays.
//
// And its reports are late only by its own watermark. Until that had passed there was no final, whatever the relay's watermark was.

const (
	// To add up more than fewRooms on the other relays for each ticket would cost too much.
	fewRooms = 256
	// Among more, the room is put right on each of its relays, if it has up to fewRelays and an audience of up to smallAudience.
	fewRelays, smallAudience = 32, 2048
	// ownWait leaves a ticket the time to be answered with a gap.
	ownWait = 600 * time.Millisecond
)

// setOwnAside moves the tallies of the ticket's own room on a relay to ownVotes, and returns the rest.
func (o *others) setOwnAside(want relayvote.Want, tallies []relayvote.Tally) []relayvote.Tally {
	if o.ownVotes == nil {
		o.ownVotes = map[relayvote.Want][]relayvote.Tally{}
	}
	id := relayvote.IDOf(want.Relay, o.room)
	var own []relayvote.Tally
	rest := tallies[:0]
	for _, t := range tallies {
		if t.Room == id {
			t.Late = false
			own = append(own, t)
		} else {
			rest = append(rest, t)
		}
	}
	o.ownVotes[want] = own
	return rest
}

// allRoomsOn returns what has been read of a relay, with the ticket's own room.
func (o *others) allRoomsOn(want relayvote.Want) []relayvote.Tally {
	return slices.Concat(o.read[want], o.ownVotes[want])
}

// mayBeBehind reports whether the votes that have been read can lack reports that were acknowledged before the question.
// An open incident is judged again within seconds, and makes no promise about that.
func (o *others) mayBeBehind() bool { return o.room != "" && !o.incident && !o.final() && !o.revised }

// catchUp brings the ticket's own room up to date in some wants that have been read.
func (o *others) catchUp(wants []relayvote.Want) {
	if !o.mayBeBehind() {
		return
	}
	var onRelays, totals []relayvote.Want
	for _, want := range wants {
		tallies, wasRead := o.read[want]
		if !wasRead || slices.Contains(o.caughtUp, want) {
			continue
		}
		o.caughtUp = append(o.caughtUp, want)
		switch {
		case want.Relay != relayvote.AllRelays:
			onRelays = append(onRelays, want)
		case o.gap != nil:
		case relayvote.RoomsBeside(want.About, tallies, want.Seconds) <= fewRooms:
			totals, o.amongFew = append(totals, want), true
		case !want.Pooled: // In the sum of so many, one room moves no rate.
			o.readOwnRelays(want)
		}
	}
	for i, evidence := range o.latest(&VotesQuestion{Wants: onRelays, Room: o.room}) {
		o.setOwnAside(onRelays[i], evidence.Tallies)
	}
	for i, evidence := range o.latest(&VotesQuestion{Wants: totals, Pooled: allPooled(totals)}) {
		evidence.JoinErasedPieces()
		o.read[totals[i]] = evidence.Tallies
	}
}

// roomsOnRelay is the tallies of all of a relay's rooms.
type roomsOnRelay struct {
	relay   string
	tallies []relayvote.Tally
}

// readOwnRelays reads, for some totals, the rooms on the other relays that the ticket's own is on. It may be the only one there.
func (o *others) readOwnRelays(totals relayvote.Want) {
	if o.ownRelays == nil {
		return
	}
	relays, err := o.ownRelays(totals.Seconds.Span())
	q := VotesQuestion{Passive: true}
	for _, relay := range relays {
		if relay != totals.About && len(relays) <= fewRelays {
			q.Wants = append(q.Wants, relayvote.Want{Relay: relay, Seconds: totals.Seconds})
		}
	}
	if o.gap = cmp.Or(o.gap, err); len(q.Wants) == 0 {
		return
	}
	paged := o.briefly(&q)
	own := o.latest(&VotesQuestion{Wants: q.Wants, Room: o.room})
	if o.gap != nil {
		return
	}
	if o.onOwnRelays == nil {
		o.onOwnRelays = map[relayvote.Want][]roomsOnRelay{}
	}
	for i, want := range q.Wants {
		id := relayvote.IDOf(want.Relay, o.room)
		tallies := slices.Concat(
			slices.DeleteFunc(paged[i].Tallies, func(t relayvote.Tally) bool { return t.Room == id }),
			slices.DeleteFunc(own[i].Tallies, func(t relayvote.Tally) bool { return t.Room != id }))
		o.onOwnRelays[totals] = append(o.onOwnRelays[totals], roomsOnRelay{want.Relay, tallies})
	}
}

// relaysIn lists the relays on which a small room's people watched in a span. It lists none of a large room's.
func (h *hearing) relaysIn(ctx context.Context, span clock.Span) (relays []string, _ error) {
	if h.audience() > smallAudience {
		return nil, nil
	}
	answer, err := h.ask(ctx, &scan.Question{Windows: &window.Query{Grids: []window.Grid{{Span: span}}}})
	switch {
	case apierr.Is(err, apierr.TooLarge):
		return nil, nil
	case err != nil || answer.Windows == nil:
		return nil, err
	}
	for _, series := range answer.Windows.Grids[0].Series() {
		if series.Relay != "" {
			relays = append(relays, series.Relay)
		}
	}
	slices.Sort(relays)
	return slices.Compact(relays), nil
}

// latest asks the shards themselves.
func (o *others) latest(q *VotesQuestion) []relayvote.Evidence {
	q.Whole, q.Passive = true, true
	return o.briefly(q)
}

// briefly answers a question within ownWait. If part of it is out of reach, it notes the gap and returns nothing.
func (o *others) briefly(q *VotesQuestion) []relayvote.Evidence {
	if len(q.Wants) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(o.ctx, ownWait)
	defer cancel()
	votes, err := o.relays.Votes(ctx, q)
	if err == nil {
		err = votes.Gap
	}
	if err != nil {
		o.gap = cmp.Or(o.gap, err)
		return nil
	}
	return votes.Evidence
}

// takeOwnAsInTime does for the totals that have been read what setOwnAside does on a relay. A room with late votes is passed on
// there in pieces, and only its own lanes know which those are. That takes a round, so it is put off until late votes change a finding.
func (o *others) takeOwnAsInTime(want relayvote.Want) {
	if o.room == "" {
		return
	}
	own := map[relayvote.RoomID]bool{}
	for _, evidence := range o.latest(&VotesQuestion{Wants: []relayvote.Want{want}, Room: o.room}) {
		for _, piece := range evidence.Tallies {
			own[piece.Room] = true
		}
	}
	totals := o.read[want]
	for i := range totals {
		totals[i].Late = totals[i].Late && !own[totals[i].Room]
	}
}
