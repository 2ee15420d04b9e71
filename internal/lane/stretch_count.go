package lane

import (
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
)

// Every ticket counts the reports of every lane, also of those whose windows it does not read, as beside a panel.
// So from countedFrom seats on, a stretch counts its reports' ends as it takes them, on every copy.
const countedFrom = 1024

// countsEnds reports whether the next reports are to be counted. The first time that they are, it counts those that it has.
func (s *Stretch) countsEnds() bool {
	if s.counted == nil && len(s.newest) >= countedFrom {
		s.counted = s.endsSoFar()
	}
	return s.counted != nil
}

func (s *Stretch) endsSoFar() *summary.Ends {
	ends, r := new(summary.Ends), s.reader()
	defer r.close()
	var read cursor
	for rest := s.arena.unread(&read); len(rest) > 0; rest = s.arena.unread(&read) {
		for len(rest) > 0 {
			r.reset()
			rest = r.add(rest)
			for i := range r.series {
				ends.Add(r.series[i].At.End)
			}
		}
	}
	return ends
}

// CountReports returns how many of the stretch's reports end in a span. It counts as a read.
func (s *Stretch) CountReports(ends clock.Span) int {
	if s.counted != nil {
		return s.counted.Count(ends)
	}
	return summary.Count([]*summary.Set{s.Windows()}, ends)
}
