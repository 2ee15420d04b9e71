package offline

import (
	"context"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/storage/recording"
)

// pageSeconds is the length of a room's tallies, so that a stray timestamp costs no more than one.
const pageSeconds = 64

// Votes returns what the recording's rooms, and its evidence lines, say of some relays.
// No shard can be out of reach here, so the limits on waiting for one do not apply: a busy machine only takes longer.
func (rs *Rooms) Votes(_ context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	votes := new(query.Votes)
	for _, want := range q.Wants {
		evidence := relayvote.Evidence{Watermark: clock.Always.To}
		if rs.options.RelaysLag > 0 {
			evidence.Watermark = rs.End().UnixMilli() - rs.options.RelaysLag
		}
		switch {
		case want.Relay != relayvote.AllRelays:
			evidence.Tallies = rs.tallies(want, true)
		case q.Room != "":
			evidence.Tallies = rs.piecesOf(q.Room, want.Seconds)
		default:
			evidence.Tallies = rs.totals(want.Seconds)
			if want.Named {
				evidence.Names = rs.troubledRooms(want.Seconds)
			}
		}
		for _, t := range evidence.Tallies {
			if t.Erased { // a recording gave no final before, so its marks are taken as they are
				evidence.Whole = append(evidence.Whole, t.Room)
			}
		}
		if on := rs.relays[want.Relay]; want.Named && on != nil {
			evidence.Names = map[relayvote.RoomID]string{}
			for r := range on.rooms {
				evidence.Names[relayvote.IDOf(want.Relay, r.id)] = r.id
			}
		}
		if want.Named && relayvote.IsVoteless(want.Relay) {
			evidence.Names = rs.votelessRooms(want)
		}
		if id, madeUp := cohort.OfRelay(want.Relay); madeUp {
			if err := rs.nameTroubled(&evidence, want, id); err != nil {
				return nil, err
			}
		}
		votes.Evidence = append(votes.Evidence, evidence)
	}
	return votes, nil
}

// votelessRooms names at least the rooms that a shard would count under one of the made-up relays.
func (rs *Rooms) votelessRooms(want relayvote.Want) map[relayvote.RoomID]string {
	counted := make([]bool, len(rs.rows.layouts))
	for i, layout := range rs.rows.layouts {
		counted[i] = want.Relay == relayvote.Voteless || want.Relay == relayvote.VotelessOn(layout.Shape.Relay)
	}
	names := map[relayvote.RoomID]string{}
	for _, r := range rs.rooms {
		rs.talliesOf(r) // which deduplicates
		for _, s := range r.sessions {
			for i := range s.reports {
				if e := &s.reports[i]; counted[e.layout] && (e.sign == relayvote.NoSign || !relaysign.Votes(rs.rows.layouts[e.layout])) && want.Seconds.Span().Contains(e.second*1000) {
					names[relayvote.IDOf(want.Relay, r.id)] = r.id
					break
				}
			}
		}
	}
	return names
}

// nameTroubled names the rooms in which members of a cohort had trouble.
func (rs *Rooms) nameTroubled(evidence *relayvote.Evidence, want relayvote.Want, id cohort.ID) error {
	marks := rs.marks()
	lanes, err := id.TroubledLanes(cohort.SourcesOf(marks.sheets, want.Seconds), want.Seconds)
	evidence.Names = map[relayvote.RoomID]string{}
	for lane := range lanes {
		room := marks.rooms[lane-1].id
		evidence.Names[relayvote.IDOf(want.Relay, room)] = room
	}
	return err
}

// relay is who has reported on a relay.
type relay struct {
	rooms map[*room]bool
	// exported is the evidence lines. They may repeat each other, and rooms that the recording has too.
	exported []relayvote.Tally
}

func (rs *Rooms) relay(name string) *relay {
	r := rs.relays[name]
	if r == nil {
		r = &relay{rooms: map[*room]bool{}}
		rs.relays[name] = r
	}
	return r
}

func (rs *Rooms) addEvidence(e *recording.Evidence) {
	if e.Cohorts != nil {
		rs.cohorts.addExported(e.Cohorts)
		return
	}
	if e.Relay == relayvote.AllRelays {
		rs.exportedTotals = append(rs.exportedTotals, e.Tally)
		return
	}
	on := rs.relay(e.Relay)
	on.exported = append(on.exported, e.Tally)
}

// tallies returns what is wanted. Unless once is set, a room's second may be in several of them.
func (rs *Rooms) tallies(want relayvote.Want, once bool) (tallies []relayvote.Tally) {
	on := rs.relays[want.Relay]
	if on == nil {
		return nil
	}
	for r := range on.rooms {
		tallies = relayvote.AppendWithin(tallies, want.Seconds, rs.talliesOf(r)[want.Relay]...)
	}
	exported := relayvote.AppendWithin(nil, want.Seconds, on.exported...)
	if once && len(exported) > 0 {
		return fullest(want.Seconds, tallies, exported)
	}
	return append(tallies, exported...)
}

// talliesOf returns a room's tallies by relay.
func (rs *Rooms) talliesOf(r *room) map[string][]relayvote.Tally {
	r.building.Lock()
	defer r.building.Unlock()
	if r.tallies != nil {
		return r.tallies
	}
	type page struct {
		relay string
		first int64
		late  bool
	}
	r.tallies = map[string][]relayvote.Tally{}
	pages := map[page][]relayvote.Counts{}
	var current page
	var counts []relayvote.Counts
	for _, s := range r.sessions {
		if r.built == nil {
			s.deduplicate()
		}
		for i := range s.reports {
			e := &s.reports[i]
			first := e.second + int64(e.firstVote)
			for second := first; second < first+int64(e.votes); second++ {
				if p := (page{rs.rows.layouts[e.layout].Shape.Relay, second - second%pageSeconds, e.late}); counts == nil || p != current {
					current, counts = p, pages[p]
					if counts == nil {
						counts = make([]relayvote.Counts, pageSeconds)
						pages[p] = counts
						r.tallies[p.relay] = append(r.tallies[p.relay], relayvote.Tally{Room: relayvote.IDOf(p.relay, r.id), First: p.first, Counts: counts, Late: p.late})
					}
				}
				counts[second-current.first][e.sign]++
			}
		}
	}
	return r.tallies
}

// fullest counts each room's second once. It takes it from the evidence line that has most reports, unless the room's own reports are more.
func fullest(seconds relayvote.Seconds, reported, exported []relayvote.Tally) (tallies []relayvote.Tally) {
	type room struct {
		id     relayvote.RoomID
		erased bool
	}
	type second struct{ reported, exported [2]relayvote.Counts } // in time, and late
	rooms := map[room][]second{}
	each := func(tallies []relayvote.Tally, visit func(s *second, lateness int, c relayvote.Counts)) {
		for _, t := range tallies {
			r, lateness := room{t.Room, t.Erased}, 0
			if t.Late {
				lateness = 1
			}
			if rooms[r] == nil {
				rooms[r] = make([]second, seconds.Len())
			}
			for i, c := range t.Counts {
				visit(&rooms[r][int(t.First-seconds.First)+i], lateness, c)
			}
		}
	}
	each(reported, func(s *second, lateness int, c relayvote.Counts) { s.reported[lateness].Add(c) })
	each(exported, func(s *second, lateness int, c relayvote.Counts) {
		if c.Total() > s.exported[lateness].Total() {
			s.exported[lateness] = c
		}
	})
	for r, all := range rooms {
		for lateness := range 2 {
			t := relayvote.Tally{Room: r.id, First: seconds.First, Counts: make([]relayvote.Counts, len(all)), Late: lateness == 1, Erased: r.erased}
			for i, s := range all {
				t.Counts[i] = s.exported[lateness]
				if s.reported[0].Total()+s.reported[1].Total() > s.exported[0].Total()+s.exported[1].Total() {
					t.Counts[i] = s.reported[lateness]
				}
			}
			tallies = relayvote.AppendWithin(tallies, seconds, t)
		}
	}
	return tallies
}
