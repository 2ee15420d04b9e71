package query

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/window"
)

// mostReadWholeMs bounds the reports of the senders who are read again. It is an hour of ten.
const mostReadWholeMs = 36_000_000

// followCrashes tells an estimate what neither its counts nor any one session's reports show of a sender whose app has died.
// It takes no round for a room that is being watched, and whose lost senders have each gone on reporting in one session.
func (v *visit) followCrashes(s *sight) (err error) {
	if s.flooded || s.InventsTracks() {
		return nil
	}
	if q := s.RemovalQuery(&s.census); q != nil && s.extent.From < s.span.From {
		answer, err := v.ask.Ask(q)
		if err != nil {
			return err
		}
		s.NoteRemoval(q, answer)
	}
	s.Whole, err = v.readWhole(s)
	return err
}

// readWhole reads, as a verdict does, the lost senders of whom no one session's reports on the grid say enough.
// A new session excuses the seconds before it, in which the old one may still have been dead with its tracks on. And a silent one may have had them on or off.
func (v *visit) readWhole(s *sight) (map[window.Stream]timeline.Whole, error) {
	ends := timeline.SenderReads(v.grid)
	newcomers := slices.DeleteFunc(s.Senders(), func(sender string) bool {
		return !slices.ContainsFunc(s.senders, func(u timeline.Uplink) bool { return u.Participant == sender && ends.Contains(u.Joined) })
	})
	lost := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.lostDuring(s.span, newcomers), s.LostUnheard(s.senders)))))
	lost = lost[:min(int64(len(lost)), mostReadWholeMs/ends.Length())]
	if len(lost) == 0 {
		return nil, nil
	}
	answer, err := s.room.Round(rules.Question{People: lost, Ends: ends, Dispensable: true})
	if err != nil {
		return nil, err
	}
	wholeOf, whole := timeline.WholeOf(answer.Accounts, ends), map[window.Stream]timeline.Whole{}
	for i := range s.series {
		if err := outOfTime(v.ctx); err != nil {
			return nil, err
		}
		stream := s.series[i].Stream
		if _, known := whole[stream]; !known && slices.Contains(lost, stream.From) {
			whole[stream] = wholeOf(stream)
		}
	}
	return whole, nil
}
