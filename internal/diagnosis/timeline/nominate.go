package timeline

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
)

// The windows decide nothing about what a session lost. They say when it was there, and nominate the times at which its reports are worth reading.
// All that is taken from them is a union of intervals, so it does not depend on how a copy's reports are split into sets.

const (
	// Nominated times less than joinMs apart are one.
	joinMs = 5 * second
	// A session that takes in nothing is nominated for longestGapMs at most. It may be in a lobby, and a longer fault nominates it by itself.
	longestGapMs = 120 * second
	// A session that has yet to take in anything is nominated once that has lasted for connectingMs. It may have no connection.
	connectingMs = 4 * second
	// One who gets their first stream within admittedMs of the first in their lane was waiting in a lobby.
	admittedMs = 10 * second
	// switchShowsMs before a track goes off, its viewers' windows may already show that.
	switchShowsMs = 1500
	// mostEntries bounds a lane's nominations and visits for one question, at about 200 MB.
	mostEntries = 3 << 20
)

// attendee is what the windows say of one session.
type attendee struct {
	fault.Viewer
	// longReports says that some of its reports end long after a time that they tell of.
	present, longReports bool
	watchedMs            int64
	// visits and nominations are in order of time once all sets are read.
	visits      []visit
	nominations []nomination
}

// visit is a time for which a session took in the same streams on one relay.
type visit struct {
	clock.Span
	relay   string
	streams streamSet
	// tried says that it took in nothing for want of a connection, which only its reports show.
	tried bool
}

// streamSet has a bit for each stream, by a hash of its sender and kind. It only sorts sessions, so a collision does no harm.
type streamSet uint64

func streamSetOf(s window.Stream) streamSet {
	return 1 << ((xxhash.Sum64String(s.From) + uint64(s.Kind)) % 64)
}

// nomination is a time at which a session may have lost something.
type nomination struct {
	clock.Span
	// marked covers its signs of trouble, which were on some streams. Hurt has a bit for each second, modulo 64, in which one was hurt or silent.
	marked  clock.Span
	streams streamSet
	hurt    uint64
	// unserved says that the session had yet to take in anything.
	unserved bool
	// reading says what was lost: its own, or that of a nomination like it.
	reading *ownAccount
}

func (n *nomination) join(o *nomination) {
	n.Span, n.marked, n.streams, n.hurt = n.Cover(o.Span), n.marked.Cover(o.marked), n.streams|o.streams, n.hurt|o.hurt
	n.unserved = n.unserved || o.unserved
}

// nominator goes through a lane's windows once.
type nominator struct {
	*TollQuestion
	contest   *fault.Contest
	airtimes  map[window.Stream]episode.Airtime
	attendees []attendee // by slot
	// skipped has, by slot, the sessions that cannot be nominated. It may be nil.
	skipped []bool
	entries int
	// firstServed is when anybody first took in a stream, as far as the sets have been read.
	firstServed int64
	// watchedMs is by step.
	watchedMs []int64
}

func newNominator(q *TollQuestion, sessions int) *nominator {
	n := &nominator{
		TollQuestion: q, contest: fault.NewContest(q.Faults), airtimes: map[window.Stream]episode.Airtime{},
		attendees: make([]attendee, sessions), watchedMs: make([]int64, q.Grid.Steps()), firstServed: clock.Always.To,
	}
	for _, s := range q.Streams {
		var off episode.Airtime
		for _, span := range s.Airtime.Off {
			off.Off = append(off.Off, span.Widen(switchShowsMs, 0))
		}
		n.airtimes[s.Stream] = s.Airtime.Then(off)
	}
	return n
}

func (n *nominator) concerns(slot uint32) bool {
	onPage := n.Page == nil || n.Page.First <= int(slot) && int(slot) < n.Page.Next
	return onPage && int(slot) < len(n.attendees) && (n.skipped == nil || !n.skipped[slot])
}

// skipListed leaves out those who cannot have had a gap, as they took in nothing only while they connected or waited in a lobby.
// That is nearly everybody, and takes a small part of what their visits would.
func (n *nominator) skipListed(sets []*summary.Set) {
	type bounds struct {
		firstFull, lastEmpty int64
		empty                clock.Span
	}
	bySlot := slices.Repeat([]bounds{{firstFull: clock.Always.To, lastEmpty: clock.Always.From}}, len(n.attendees))
	for _, set := range sets {
		set.Watching.Near(n.around(), func(run *summary.Interval) bool {
			if int(run.Slot) >= len(bySlot) {
				return true
			}
			if b := &bySlot[run.Slot]; len(set.Shapes[run.ID].Streams) > 0 {
				b.firstFull, n.firstServed = min(b.firstFull, run.From), min(n.firstServed, run.From)
			} else {
				b.lastEmpty, b.empty = max(b.lastEmpty, run.From), b.empty.Cover(run.Span())
			}
			return true
		})
	}
	n.skipped = make([]bool, len(bySlot))
	for slot, b := range bySlot {
		n.skipped[slot] = b.lastEmpty < b.firstFull && !n.mayHaveFailedToConnect(b.empty, b.firstFull != clock.Always.To)
	}
}

// mayHaveFailedToConnect reports whether the time before a session's first stream is worth reading. A keynote's lobby is not, unless its sender was cut off.
func (n *nominator) mayHaveFailedToConnect(unserved clock.Span, servedLater bool) bool {
	if unserved.Length() <= connectingMs {
		return false
	}
	inLobby := servedLater && unserved.To-admittedMs <= n.firstServed
	return !inLobby || slices.ContainsFunc(n.Streams, func(s Aired) bool { return slices.ContainsFunc(s.Airtime.Stranded, unserved.Overlaps) })
}

func (n *nominator) each(list *summary.Intervals, do func(*attendee, *summary.Interval)) {
	ends := n.Need().Ends
	list.Near(n.around(), func(one *summary.Interval) bool {
		if one.ReadBy(ends) && n.concerns(one.Slot) {
			do(&n.attendees[one.Slot], one)
		}
		return n.entries < mostEntries
	})
}

func (n *nominator) read(set *summary.Set) {
	streams, airtimes := make([]streamSet, len(set.Streams)), make([]episode.Airtime, len(set.Streams))
	for id, stream := range set.Streams {
		streams[id], airtimes[id] = streamSetOf(stream), n.airtimes[stream]
	}
	takenIn, unmarked := make([]streamSet, len(set.Shapes)), make([][]clock.Span, len(set.Shapes))
	for i := range set.Shapes {
		for _, id := range set.Shapes[i].Streams {
			takenIn[i] |= streams[id]
			for _, span := range slices.Concat(airtimes[id].Unmade, airtimes[id].Stranded) {
				if span.Overlaps(set.Covers) {
					unmarked[i] = append(unmarked[i], span)
				}
			}
		}
	}
	n.each(&set.Watching, func(a *attendee, run *summary.Interval) {
		span := run.Span().Widen(-summary.SeamMs, 0)
		a.present, a.longReports = a.present || span.Overlaps(n.Span), a.longReports || run.Traits&summary.Alone != 0
		if takenIn[run.ID] != 0 {
			a.watchedMs, n.firstServed = a.watchedMs+n.spread(n.watchedMs, span), min(n.firstServed, run.From)
		}
		n.addVisit(a, visit{Span: run.Span(), relay: set.Relays[set.Shapes[run.ID].Relay], streams: takenIn[run.ID]})
		for _, trouble := range unmarked[run.ID] {
			if trouble.Overlaps(span) {
				n.nominate(a, nomination{Span: trouble})
			}
		}
	})
	if !n.goesBySigns() {
		return
	}
	var on []clock.Span
	mark := func(a *attendee, one *summary.Interval) {
		on = airtimes[one.ID].AppendOn(on[:0], one.Span().Intersect(n.around()))
		for _, span := range on {
			next := nomination{Span: span, marked: span, streams: streams[one.ID]}
			for at := span.From / second; one.Traits.Sign() >= symptom.Quiet && at*second < span.To && ^next.hurt != 0; at++ {
				next.hurt |= 1 << (at & 63)
			}
			n.nominate(a, next)
		}
	}
	n.each(&set.Marks, mark)
	n.each(&set.Hurts, mark)
}

// addVisit keeps one entry for a session that goes on as it was, as nearly all do.
func (n *nominator) addVisit(a *attendee, next visit) {
	if last := len(a.visits) - 1; last >= 0 && a.visits[last].goesOnWith(&next) {
		a.visits[last].Span = a.visits[last].Cover(next.Span)
		return
	}
	a.visits, n.entries = append(a.visits, next), n.entries+1
}

func (v *visit) goesOnWith(next *visit) bool {
	return v.streams == next.streams && v.relay == next.relay && v.From <= next.To && next.From <= v.To
}

// nominate joins a time to one of the session's last few if it can, which only saves memory.
func (n *nominator) nominate(a *attendee, next nomination) {
	const lookBack = 4
	for i := len(a.nominations) - 1; i >= max(0, len(a.nominations)-lookBack); i-- {
		if a.nominations[i].Widen(joinMs, joinMs).Overlaps(next.Span) {
			a.nominations[i].join(&next)
			return
		}
	}
	a.nominations, n.entries = append(a.nominations, next), n.entries+1
}

// finish adds the nominations that follow from all of a session's visits, and puts them in order.
func (n *nominator) finish(a *attendee) {
	slices.SortFunc(a.visits, func(x, y visit) int {
		return cmp.Or(cmp.Compare(x.From, y.From), cmp.Compare(x.To, y.To), cmp.Compare(x.relay, y.relay), cmp.Compare(x.streams, y.streams))
	})
	var stay, unserved clock.Span
	tookIn := clock.Always.From
	for _, v := range a.visits {
		stay = stay.Cover(v.Span)
		a.AddStint(v.Span, v.relay)
		// Only the reports tell a lost connection, or a sender whose tracks were removed, from a room in which nobody sends.
		gap := v.Intersect(clock.Span{From: tookIn - second, To: tookIn + longestGapMs})
		switch {
		case v.streams != 0:
			tookIn = max(tookIn, v.To)
		case tookIn == clock.Always.From:
			unserved = unserved.Cover(v.Span)
		case !gap.Empty():
			n.nominate(a, nomination{Span: gap, marked: gap})
		}
	}
	if n.mayHaveFailedToConnect(unserved, tookIn != clock.Always.From) {
		n.nominate(a, nomination{Span: unserved, marked: unserved, unserved: true})
	}
	switch {
	case n.Page != nil && !n.contest.MayGet(0, &a.Viewer):
		a.nominations = nil
		return
	case n.Everybody:
		n.nominate(a, nomination{Span: stay})
	case n.Page != nil:
		n.nominate(a, nomination{Span: n.Span})
	}
	// Some browsers book nothing that the windows could mark.
	for i := range n.Faults {
		if span := n.Faults[i].Span; span.Overlaps(stay) && n.contest.Reached(i, &a.Viewer) {
			n.nominate(a, nomination{Span: span})
		}
	}
	a.nominations = n.inParts(a.nominations, stay.Intersect(n.around()))
}

// inParts joins the nominations that are near each other, and cuts them to a stay and at the borders of the toll's parts.
func (n *nominator) inParts(all []nomination, stay clock.Span) (cut []nomination) {
	slices.SortFunc(all, func(x, y nomination) int { return cmp.Compare(x.From, y.From) })
	cut = make([]nomination, 0, len(all))
	for i := 0; i < len(all); {
		joined := all[i]
		for i++; i < len(all) && all[i].From < joined.To+joinMs; i++ {
			joined.join(&all[i])
		}
		for rest := joined.Intersect(stay); !rest.Empty(); {
			piece := joined
			piece.Span = rest.Intersect(n.Part(n.partOf(rest.From)))
			piece.marked, rest.From = joined.marked.Intersect(piece.Span), piece.To
			cut = append(cut, piece)
		}
	}
	return cut
}
