package query

import (
	"cmp"
	"context"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
)

// mostLoneSearches bounds the work of a relay's timeline.
const mostLoneSearches = 8

// loneMargin, in ms, takes in a fault that drove a room off its relay.
const loneMargin = 30_000

// longLonePage, in ms, is the span beyond which a page finds a small room's episodes from a headcount, as the room's own pages do, at half the cost.
// A shorter page may have been opened from an incident, so it finds them as incidents do, and shows the very same seconds.
const longLonePage = 10 * 60_000

// markLoneRooms has the rooms that had a relay to themselves vote as their shared episodes are judged, as in its incidents.
// Their votes show neither an outage, which looks like a pause, nor the loss of one track among several.
// It reports whether it has searched them all.
func (d *Service) markLoneRooms(ctx context.Context, relay string, votes *relayVotes, span clock.Span) (all bool, _ error) {
	alone, searches := incident.WhenAlone(votes.table), 0
	all = true
	for i, room := range votes.table.Rooms {
		id, during := votes.Names[room.Room], alone[i].Widen(loneMargin, loneMargin).Intersect(span)
		if id == "" || alone[i].Empty() || during.Empty() {
			continue
		}
		searches++
		if searches > mostLoneSearches {
			return false, nil
		}
		episodes, searched, err := d.affordableEpisodes(ctx, id, during, span.Length() > longLonePage)
		if err != nil && !apierr.Is(err, apierr.UnknownRoom) && !apierr.Is(err, apierr.TooLarge) {
			return false, err
		}
		all = all && searched
		for _, e := range episodes {
			if e.Side == verdict.Relay && e.Culprit == relay {
				markHit(votes.table, i, &e)
			}
		}
	}
	return all, nil
}

func (d *Service) affordableEpisodes(ctx context.Context, room string, span clock.Span, byHeadcount bool) (_ []verdict.Shared, searched bool, _ error) {
	v, err := d.visit(ctx, room, View{Span: span})
	if err != nil {
		return nil, false, err
	}
	needs := withSearch | withoutHeadcount
	if byHeadcount {
		needs = withSearch
	}
	s, err := v.look(needs)
	if err != nil {
		return nil, false, err
	}
	if !s.Affords(s.Stretches(s.senders, s.Leads())) {
		return nil, false, nil
	}
	found, alone, err := s.faults()
	return found.Episodes(), err == nil && !alone, err
}

// markHit counts a room as hit during a fault. Viewers who have fled a dead relay still count on it.
func markHit(table *relayvote.Table, room int, fault *verdict.Shared) {
	counts, viewers := table.Rooms[room].Counts, 0
	during := relayvote.SecondsOver(clock.Span{From: fault.Start, To: fault.End}).Intersect(table.Seconds)
	if during.Len() == 0 {
		return
	}
	for _, c := range counts[:during.Next-table.Seconds.First] {
		if c.Total() > 0 {
			viewers = c.Total()
		}
	}
	for ; during.Len() > 0; during.First++ {
		i := during.First - table.Seconds.First
		vote, result, here := &table.Votes[room][i], &table.Results[i], max(counts[i].Total(), viewers)
		switch *vote {
		case relayvote.WasHit:
			continue
		case relayvote.WasFine:
			result.Add(relayvote.Result{Rooms: -1, Compared: -counts[i].Total(), Affected: -int(counts[i][relayvote.Hit])})
		case relayvote.Abstains:
		}
		*vote = relayvote.WasHit
		result.Add(relayvote.Result{Rooms: 1, RoomsHit: 1, Compared: here, Affected: min(here, cmp.Or(fault.AffectedThere, fault.Affected))})
	}
}
