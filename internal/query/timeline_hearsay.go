package query

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// airtimeMs of the seconds of such senders are held at once.
const airtimeMs = 600_000

// hearsay returns what viewers were told of the mutes of senders who make no reports. If many lost no such sender, it takes no round.
func (v *visit) hearsay(s *sight) (map[window.Stream]episode.Airtime, error) {
	unheard := slices.DeleteFunc(s.Senders(), func(sender string) bool {
		return slices.ContainsFunc(s.senders, func(u timeline.Uplink) bool { return u.Participant == sender && len(u.Off) > 0 })
	})
	all := map[window.Stream]episode.Airtime{}
	for from := s.span.From; from < s.span.To && len(unheard) > 0; from += airtimeMs {
		part := clock.Span{From: from, To: min(from+airtimeMs, s.span.To)}
		senders := s.lostDuring(part, unheard)
		if len(senders) == 0 {
			continue
		}
		told, err := episode.Hearsay(heeding(v.ctx, s.room.rounds), senders, part)
		if err != nil {
			return nil, err
		}
		for stream, airtime := range told {
			all[stream] = all[stream].Then(airtime)
		}
	}
	return all, nil
}

// lostDuring returns those of some senders, in order, whom many of a relay's viewers may have lacked at once in a span.
func (s *sight) lostDuring(span clock.Span, senders []string) (lost []string) {
	seconds := max(1, s.cells.StepSeconds)
	troubled := func(c window.Cell) bool {
		from := s.cells.Origin() + c.Step*seconds*1000
		return span.Overlaps(clock.Span{From: from, To: from + seconds*1000}) && episode.MayHoldSpike(c, seconds)
	}
	for i := range s.series {
		if _, among := slices.BinarySearch(senders, s.series[i].From); among && slices.ContainsFunc(s.series[i].Cells, troubled) {
			lost = append(lost, s.series[i].From)
		}
	}
	return slices.Compact(lost)
}
