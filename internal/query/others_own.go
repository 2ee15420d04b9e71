package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/freezeframe/internal/diagnosis/relayvote"
)

// A survey and a control count the ticket's own room among the others. It differs from them in two ways.
//
// A provisional verdict may read other rooms some seconds behind, but must have all of its own. So its votes on a relay come from its own
// lanes. In the totals of all relays it cannot be told from the rest, so those are read anew unless it weighs next to nothing in them.
//
// And its reports are late only by its own watermark. Until that had passed there was no final, whatever the relay's watermark was.

const (
	// Among more than fewRooms, one room hardly moves the totals, and to add them all up for each ticket would cost too much.
	fewRooms = 256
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
		if want.Relay != relayvote.AllRelays {
			onRelays = append(onRelays, want)
		} else if o.gap == nil && relayvote.RoomsIn(tallies, want.Seconds) <= fewRooms {
			totals, o.amongFew = append(totals, want), true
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

// latest asks the shards themselves. If some do not answer, it notes the gap and returns nothing.
func (o *others) latest(q *VotesQuestion) []relayvote.Evidence {
	if len(q.Wants) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(o.ctx, ownWait)
	defer cancel()
	q.Whole, q.Passive = true, true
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
