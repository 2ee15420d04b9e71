// Package release4 answers the tolls of processes that still run release 4.0.0, as their own lanes would.
//
// Those send none of the senders' reports, which today's reader needs. And a page must not add up the lanes of two releases.
// So this is that release's reader, which must not change. It can go once the upgrade from 4.0.0 no longer rolls.
package release4

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// tollMargin is read on either side of the span, so that trouble which crosses an end is not taken to begin or stop there.
const tollMargin = 5 * second

const second = 1000

// mostMarks bounds a lane's memory for one question at about 130 MB. It allows each session of a full lane 512 times in which a track was hurt.
const mostMarks, marksPerPage = 4 << 20, 256

func (t *tollTaker) around() clock.Span { return t.Span.Widen(tollMargin, tollMargin) }

// Read goes through one lane's sets, which must hold all that the question needs.
// Most of the work is left to the function that it returns, during which the lane may change.
func Read(q *timeline.TollQuestion, r *roster.Roster, sets []*summary.Set, reports Reports) (settle func() *timeline.Toll, _ error) {
	t := &tollTaker{
		TollQuestion: q, ends: q.Need().Ends, airtimes: map[window.Stream]*episode.Airtime{}, sessions: make([]tolled, r.Len()),
		toll: &timeline.Toll{ByFault: make([]timeline.Totals, len(q.Faults)+1)}, numbers: map[window.Stream]int32{}, streamSets: [][]int32{nil}, streamSetNumbers: map[string]int32{},
	}
	t.toll.WatchedMs, t.toll.LostMs = make([]int64, q.Grid.Steps()), make([]int64, q.Grid.Steps())
	for i := range q.Streams {
		t.airtimes[q.Streams[i].Stream] = &q.Streams[i].Airtime
	}
	// The first streams stand for the faults' senders, whose tracks a session may not list at all.
	t.streams = make([]episode.Mark, len(q.Faults))
	for i, f := range q.Faults {
		if len(f.Senders) == 1 {
			t.streams[i].From = f.Senders[0]
		}
	}
	for _, s := range summary.Within(sets, t.ends) {
		t.read(s)
	}
	for slot := range uint32(len(t.sessions)) {
		slices.SortFunc(t.sessions[slot].intakes, func(a, b intake) int { return cmp.Compare(a.To, b.To) })
		t.sessions[slot].participant, t.sessions[slot].tags = r.Participant(slot), r.Tags(slot)
		t.markRemovals(&t.sessions[slot])
		if err := cmp.Or(t.markReconnections(slot, reports), t.markLongReports(slot, reports)); err != nil {
			return nil, err
		}
	}
	if t.kept == mostMarks || t.intakes == mostMarks {
		return nil, apierr.New(apierr.TooLarge, "this room had too much trouble to sum up at once; ask about a shorter span")
	}
	return t.settleAll, nil
}

func (t *tollTaker) settleAll() *timeline.Toll {
	var s *tolled
	culprits := make([]episode.Culprit, len(t.Faults))
	for i := range t.Faults {
		culprits[i] = episode.Culprit{Span: t.Faults[i].Span, Takes: func(from string) bool { return t.canTake(i, s, from) }}
	}
	// A lane's thousands of sessions have a few hundred sets of tags.
	byTags := map[report.Tags]timeline.Totals{}
	for slot := range t.sessions {
		s = &t.sessions[slot]
		if !s.present {
			continue
		}
		var lost [][]clock.Span
		if s.newest != 0 {
			lost = episode.LostTime(t.marksOf(s), s.vague, culprits)
		}
		if !t.Victims {
			byTags[s.tags] = byTags[s.tags].Plus(t.settle(s, lost))
		} else if len(lost) > 0 && len(lost[0]) > 0 {
			t.toll.Victims = append(t.toll.Victims, timeline.Victim{Participant: s.participant, Lost: lost[0]})
		}
	}
	for tags, totals := range byTags {
		t.toll.AddTags(tags, totals)
	}
	return t.toll
}

// tollTaker goes through a lane's windows once, and then settles each session.
type tollTaker struct {
	*timeline.TollQuestion
	ends     clock.Span
	airtimes map[window.Stream]*episode.Airtime
	sessions []tolled // by slot
	// marks has all sessions' marks, in pages, and streams what they name.
	marks   []*[marksPerPage]packedMark
	kept    int32
	streams []episode.Mark
	numbers map[window.Stream]int32
	// streamSets has, each in order, the sets of streams that the sessions' intakes name, and intakes counts those.
	streamSets       [][]int32
	streamSetNumbers map[string]int32
	intakes          int
	// unpacked is reused for one session after another.
	unpacked []episode.Mark
	toll     *timeline.Toll
}

// tolled is what the windows say of one session.
type tolled struct {
	participant    string
	tags           report.Tags
	present, vague bool
	watchedMs      int64
	// long covers its reports that are too long for the windows to date their trouble.
	long clock.Span
	// newest is the number of its last mark, from 1.
	newest int32
	// places has the relays that it was on during the faults that go by relay.
	places []whereabouts
	// intakes are in order of their ends, once all sets are read.
	intakes []intake
}

// packedMark is an episode.Mark with no pointers, as a keynote has tens of millions.
type packedMark struct {
	span clock.Span
	// previous is the number of the session's mark before it, or 0.
	previous, stream        int32
	silent, faint, unlisted bool
	// picture says that a report booked it on a picture, and so may have dated it back.
	picture bool
}

type whereabouts struct {
	fault int
	relay string
}

func (t *tollTaker) each(list *summary.Intervals, visit func(*tolled, *summary.Interval)) {
	list.Near(t.around(), func(one *summary.Interval) bool {
		if one.ReadBy(t.ends) && int(one.Slot) < len(t.sessions) {
			visit(&t.sessions[one.Slot], one)
		}
		return true
	})
}

// numberOf returns a stream's place in streams.
func (t *tollTaker) numberOf(stream window.Stream) int32 {
	number, known := t.numbers[stream]
	if !known {
		number = int32(len(t.streams))
		t.numbers[stream] = number
		t.streams = append(t.streams, episode.Mark{From: stream.From, Airtime: cmp.Or(t.airtimes[stream], new(episode.Airtime))})
	}
	return number
}

func (t *tollTaker) read(set *summary.Set) {
	numbers := make([]int32, len(set.Streams))
	for id, stream := range set.Streams {
		numbers[id] = t.numberOf(stream)
	}
	streamSets := t.streamSetsOf(set, numbers)
	someUnmade := slices.ContainsFunc(numbers, func(n int32) bool { return slices.ContainsFunc(t.streams[n].Airtime.Unmade, set.Covers.Overlaps) })
	// Of an event's dozens of faults, one set is near only one or two.
	var near []int
	for i := range t.Faults {
		if set.Covers.Overlaps(t.Faults[i].Span.Widen(fledWithin, 0)) {
			near = append(near, i)
		}
	}
	t.each(&set.Watching, func(s *tolled, run *summary.Interval) {
		shape, span := &set.Shapes[run.ID], run.Span().Widen(-summary.SeamMs, 0)
		s.present = s.present || span.Overlaps(t.Span)
		if len(shape.Streams) > 0 {
			s.watchedMs += t.spread(t.toll.WatchedMs, span)
		}
		if run.Traits&summary.Alone != 0 {
			s.long = s.long.Cover(span)
		}
		t.noteIntake(s, intake{span, streamSets[run.ID]})
		for _, fault := range near {
			t.notePlace(s, fault, span, set.Relays[shape.Relay])
			t.noteUnlisted(s, fault, span, set, shape)
		}
		// Frames that were never made leave no mark of their own, so all who watched then are given one.
		for i := 0; someUnmade && i < len(shape.Streams); i++ {
			for _, unmade := range t.streams[numbers[shape.Streams[i]]].Airtime.Unmade {
				if unmade.Overlaps(span) {
					t.keepUnexcused(s, packedMark{span: unmade.Intersect(span), stream: numbers[shape.Streams[i]], faint: true})
				}
			}
		}
	})
	note := func(s *tolled, one *summary.Interval) {
		s.vague = s.vague || one.Traits&(summary.Vague|summary.Alone) == summary.Vague
		if sign := one.Traits.Sign(); sign == symptom.Hurt || sign == symptom.Quiet {
			t.keepUnexcused(s, packedMark{
				span: one.Span(), stream: numbers[one.ID], silent: sign == symptom.Quiet, faint: one.Traits&summary.Alone != 0, picture: set.Streams[one.ID].Kind != report.Audio,
			})
		}
	}
	if !t.Unlisted {
		t.each(&set.Hurts, note)
		t.each(&set.Marks, note)
	}
}

// keepUnexcused passes over the marks of tracks that were off, which in a long event are most of all.
func (t *tollTaker) keepUnexcused(s *tolled, m packedMark) {
	m.span = m.span.Intersect(t.around())
	if mark := t.unpack(&m); !mark.Excused() {
		t.keep(s, m)
	}
}

func (t *tollTaker) keep(s *tolled, m packedMark) {
	if t.kept == mostMarks {
		return
	}
	if t.kept%marksPerPage == 0 {
		t.marks = append(t.marks, new([marksPerPage]packedMark))
	}
	m.previous = s.newest
	t.marks[t.kept/marksPerPage][t.kept%marksPerPage] = m
	t.kept++
	s.newest = t.kept
}

func (t *tollTaker) unpack(m *packedMark) episode.Mark {
	mark := t.streams[m.stream]
	mark.Span, mark.Silent, mark.Faint, mark.Unlisted = m.span, m.silent, m.faint, m.unlisted
	return mark
}

// marksOf returns a session's marks, which are valid until the next call.
func (t *tollTaker) marksOf(s *tolled) []episode.Mark {
	t.unpacked = t.unpacked[:0]
	for number := s.newest; number != 0; {
		m := &t.marks[(number-1)/marksPerPage][(number-1)%marksPerPage]
		if m.picture {
			m.span = t.sinceResuming(s, m)
		}
		if !m.span.Empty() {
			t.unpacked = append(t.unpacked, t.unpack(m))
		}
		number = m.previous
	}
	slices.Reverse(t.unpacked)
	return t.unpacked
}

// noteUnlisted marks the time of one sender's fault in which a session took in nothing of that sender.
func (t *tollTaker) noteUnlisted(s *tolled, fault int, span clock.Span, set *summary.Set, shape *summary.Shape) {
	f := &t.Faults[fault]
	if len(f.Senders) == 1 && span.Overlaps(f.Span) && !slices.ContainsFunc(shape.Streams, func(id uint32) bool { return set.Streams[id].From == f.Senders[0] }) {
		t.keep(s, packedMark{span: span.Intersect(f.Span), stream: int32(fault), unlisted: true})
	}
}

// A report names the relay at its end, so one who fled a failing relay at once was on it only in the fledWithin ms before.
const fledWithin = 2 * second

// notePlace notes the relay from which a session reported for some time, if a fault of that time goes by relay.
func (t *tollTaker) notePlace(s *tolled, fault int, span clock.Span, relay string) {
	f, place := &t.Faults[fault], whereabouts{fault, relay}
	if (f.Relay != "" || len(f.Feeds) > 0) && span.Overlaps(f.Span.Widen(fledWithin, 0)) && !slices.Contains(s.places, place) {
		s.places = append(s.places, place)
	}
}

// spread adds the part of a time that counts to its steps, and returns its length.
func (t *tollTaker) spread(steps []int64, span clock.Span) int64 {
	span = span.Intersect(t.Span)
	if span.Empty() {
		return 0
	}
	for step := t.Grid.Index(span.From); step <= t.Grid.Index(span.To-1); step++ {
		steps[step] += t.Grid.Between(step, step+1).Intersect(span).Length()
	}
	return span.Length()
}

// settle counts a session, which lost some times to each fault.
func (t *tollTaker) settle(s *tolled, lost [][]clock.Span) timeline.Totals {
	own := timeline.Totals{Sessions: 1, WatchedMs: s.watchedMs}
	for fault, times := range lost {
		var ms int64
		for _, span := range times {
			ms += t.spread(t.toll.LostMs, span)
		}
		if ms > 0 {
			own.Affected, own.LostMs = 1, own.LostMs+ms
			t.toll.ByFault[fault] = t.toll.ByFault[fault].Plus(timeline.Totals{Affected: 1, LostMs: ms})
		}
	}
	person := xxhash.Sum64String(s.participant)
	t.toll.All, t.toll.People = t.toll.All.Plus(own), append(t.toll.People, person)
	if own.Affected > 0 {
		t.toll.Affected = append(t.toll.Affected, person)
	}
	return own
}

// canTake reports whether a fault can have cost a session a sender's streams.
func (t *tollTaker) canTake(fault int, s *tolled, from string) bool {
	f := &t.Faults[fault]
	behind := func(p whereabouts) bool { return p.fault == fault && takesOn(f, p.relay, from) }
	return slices.Contains(f.Senders, from) || slices.ContainsFunc(s.places, behind) || f.Tag != "" && s.tags.Get(f.Tag) == f.Value
}

// takesOn reports whether a fault can have cost the viewers on a relay a sender's streams, by the way that those take to them.
func takesOn(f *fault.Fault, relay, from string) bool {
	return f.Relay != "" && relay == f.Relay || slices.Contains(f.Feeds, fault.Feed{From: from, Relay: relay})
}
