package window

import (
	"slices"

	"example.com/freezeframe/internal/lane/summary"
)

// MaxWitnessTracks is the most distinct tracks that a session may take in during a ruler's time, and still be a witness.
// It is ten pages of a full gallery. A client that invents ids would otherwise make every ticket in its room as dear as it liked.
const MaxWitnessTracks = 1024

// trackLimit is what MaxWitnessTracks means for one probe. The zero value leaves nothing out.
type trackLimit struct {
	// over has the slots of the sessions that are over it, in order.
	over []uint32
	// watched has the streams that the other sessions took in during the ruler's time. It is of all
	// sets together, as a freeze is dated back into a time that only another set's reports tell of.
	watched map[Stream]bool
}

func (p *Probe) limitTracks(sets []*summary.Set, slots int) (l trackLimit) {
	streams := 0
	for _, s := range sets {
		streams += len(s.Streams)
	}
	if streams <= MaxWitnessTracks {
		return l
	}
	type watch struct{ set, slot, shape uint32 }
	var all []watch
	reads, atMost := p.reads(), make([]int, slots)
	for i, s := range sets {
		s.Watching.Near(p.Ruler.Span, func(run *summary.Interval) bool {
			if int(run.Slot) < slots && run.ReadBy(reads) {
				all = append(all, watch{uint32(i), run.Slot, run.ID})
				atMost[run.Slot] += len(s.Shapes[run.ID].Streams)
			}
			return true
		})
	}
	distinct := map[uint32]map[Stream]bool{}
	for _, w := range all {
		if atMost[w.slot] <= MaxWitnessTracks || len(distinct[w.slot]) > MaxWitnessTracks {
			continue
		}
		if distinct[w.slot] == nil {
			distinct[w.slot] = map[Stream]bool{}
		}
		for _, id := range sets[w.set].Shapes[w.shape].Streams {
			distinct[w.slot][sets[w.set].Streams[id]] = true
		}
		if len(distinct[w.slot]) > MaxWitnessTracks {
			l.over = append(l.over, w.slot)
		}
	}
	slices.Sort(l.over)
	seen := make([][]bool, len(sets))
	for i, s := range sets {
		seen[i] = make([]bool, len(s.Shapes))
	}
	l.watched = map[Stream]bool{}
	for _, w := range all {
		if s := sets[w.set]; !l.excludes(w.slot) && !seen[w.set][w.shape] {
			seen[w.set][w.shape] = true
			for _, id := range s.Shapes[w.shape].Streams {
				l.watched[s.Streams[id]] = true
			}
		}
	}
	return l
}

func (l *trackLimit) excludes(slot uint32) bool {
	if len(l.over) == 0 {
		return false
	}
	_, over := slices.BinarySearch(l.over, slot)
	return over
}

// streamsOf says, by stream of a set, whether a session may be judged on it. It is nil if all may.
func (l *trackLimit) streamsOf(s *summary.Set) (listed []bool) {
	if l.watched == nil {
		return nil
	}
	listed = make([]bool, len(s.Streams))
	for id, stream := range s.Streams {
		listed[id] = l.watched[stream]
	}
	return listed
}
