package release4

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

// Windows judge each report alone, which misleads wherever a session stops taking in a stream. A picture that was hidden
// books all that time as a freeze when it is shown again, and the time between two connections is booked nowhere.
// So a toll also follows which streams each session took in.

// resumeMs is how long a picture may take to come back after it was hidden or paused.
const resumeMs = 2 * second

// intake is a time for which a session took in one set of streams.
type intake struct {
	clock.Span
	// streams is the set's number. That of none is 0.
	streams int32
}

// Reports returns those of a session's reports that end in a span.
type Reports func(slot uint32, ends clock.Span) (account.Rows, error)

// streamSetsOf numbers the streams of each of a set's shapes. The numbers are those of its streams.
func (t *tollTaker) streamSetsOf(set *summary.Set, numbers []int32) []int32 {
	byShape := make([]int32, len(set.Shapes))
	for i := range set.Shapes {
		var streams []int32
		for _, id := range set.Shapes[i].Streams {
			streams = append(streams, numbers[id])
		}
		slices.Sort(streams)
		key := fmt.Sprint(streams)
		if _, known := t.streamSetNumbers[key]; !known && len(streams) > 0 {
			t.streamSetNumbers[key], t.streamSets = int32(len(t.streamSets)), append(t.streamSets, streams)
		}
		byShape[i] = t.streamSetNumbers[key]
	}
	return byShape
}

// noteIntake keeps one entry for a session that goes on as it was, as nearly all do.
func (t *tollTaker) noteIntake(s *tolled, next intake) {
	if last := len(s.intakes) - 1; last >= 0 && s.intakes[last].streams == next.streams && s.intakes[last].Widen(second, second).Overlaps(next.Span) {
		s.intakes[last].Span = s.intakes[last].Cover(next.Span)
	} else if t.intakes < mostMarks {
		s.intakes, t.intakes = append(s.intakes, next), t.intakes+1
	}
}

// sinceResuming cuts a picture's mark down to the time after the session last went without that stream.
func (t *tollTaker) sinceResuming(s *tolled, m *packedMark) clock.Span {
	span := m.span
	later, _ := slices.BinarySearchFunc(s.intakes, span.To, func(in intake, at int64) int { return cmp.Compare(in.To, at) })
	for i := later - 1; i >= 0 && s.intakes[i].To+resumeMs > span.From; i-- {
		if _, taken := slices.BinarySearch(t.streamSets[s.intakes[i].streams], m.stream); !taken {
			span.From = s.intakes[i].To + resumeMs
		}
	}
	return span
}

// markReconnections reads the reports around each time in which a session took in nothing, and then went on.
// Only they tell a lost connection from a hidden tab, or from a room in which nobody was sending.
func (t *tollTaker) markReconnections(slot uint32, reports Reports) error {
	s := &t.sessions[slot]
	var gap clock.Span
	watched := false
	for _, in := range s.intakes {
		if in.streams == 0 {
			gap = gap.Cover(in.Span)
			continue
		}
		if watched && !gap.Empty() {
			rows, err := reports(slot, gap.Widen(2*second, pictureBackMs).Intersect(t.ends))
			if err != nil {
				return err
			}
			around := &account.Account{Reports: rows.Unpack()}
			for _, loss := range episode.Reconnections(around) {
				// The wait for a picture has tracks again, so their counts show it.
				if !t.Unlisted {
					loss.Span = untilPictureIsBack(around, &loss)
				}
				t.keepUnexcused(s, packedMark{span: untrimmed(loss.Span), stream: t.numberOf(loss.Stream)})
			}
		}
		gap, watched = clock.Span{}, true
	}
	return nil
}

// markRemovals marks the time for which a session lacked a stream that left its reports while the sender had no connection.
func (t *tollTaker) markRemovals(s *tolled) {
	for i := 1; i < len(s.intakes); i++ {
		for _, stream := range t.streamSets[s.intakes[i-1].streams] {
			for _, stranded := range t.streams[stream].Airtime.Stranded {
				if !stranded.Widen(episode.LullMs, 0).Contains(s.intakes[i].From) {
					continue
				}
				if lost := t.withoutSender(s.intakes[i:], t.streams[stream].From, stranded); !lost.Empty() {
					t.keep(s, packedMark{span: untrimmed(lost), stream: stream})
				}
			}
		}
	}
}

// withoutSender returns the part of a span that passes before some intakes have a stream of a sender.
func (t *tollTaker) withoutSender(intakes []intake, from string, during clock.Span) (span clock.Span) {
	for _, in := range intakes {
		if in.From >= during.To || slices.ContainsFunc(t.streamSets[in.streams], func(stream int32) bool { return t.streams[stream].From == from }) {
			break
		}
		span = span.Cover(in.Span)
	}
	return span.Intersect(during)
}

// untrimmed turns a time that is known exactly into a mark, as a run of those is trimmed by half a report at each end.
func untrimmed(lost clock.Span) clock.Span {
	return lost.Widen(report.DefaultDur/2, report.DefaultDur/2)
}
