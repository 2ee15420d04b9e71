package window

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/lane/summary"
)

// A long report, such as a background tab's minute, may tell of a probe's ruler and end too late for the probe to read it.
// A raster's rows have all such reports. So a probe counts those rows out, and counts their sessions in again as the sets tell them without.

// aloneList has the intervals on a page that stand alone, without their ids.
type aloneList struct {
	// So many of the first are in order of slot.
	all   []summary.Interval
	tidy  int
	known map[summary.Interval]struct{}
	rows  rowSet
}

// note wants every interval.
func (l *aloneList) note(one *summary.Interval) (wanted bool) {
	if one.Traits&summary.Alone == 0 {
		return true
	}
	bare := *one
	bare.ID, bare.Traits = 0, summary.Alone
	if _, known := l.known[bare]; !known {
		l.all, l.known[bare], l.rows = append(l.all, bare), struct{}{}, l.rows.forRows(int(one.Slot)+1)
		l.rows.set(one.Slot, true)
	}
	return true
}

// cut is a session without the reports that end at a time or later.
type cut struct {
	slot uint32
	end  int64
}

// cutsFor returns, in order, the rows that have an interval on a probe's ruler that it must not read.
func (l *aloneList) cutsFor(p *Probe) (cuts []cut) {
	// A sort for each new one would be dearer than the rest of a probe.
	const fewUntidy = 32
	if len(l.all) > l.tidy+fewUntidy {
		slices.SortFunc(l.all, func(a, b summary.Interval) int { return cmp.Compare(a.Slot, b.Slot) })
		l.tidy = len(l.all)
	}
	for i, reads := 0, p.reads(); i < len(l.all); i++ {
		one := &l.all[i]
		if one.ReadBy(reads) || !one.Span().Overlaps(p.Ruler.Span) {
			continue
		}
		at, known := len(cuts), false
		if at > 0 && cuts[at-1].slot >= one.Slot {
			at, known = findCut(cuts, one.Slot)
		}
		if !known {
			cuts = slices.Insert(cuts, at, cut{one.Slot, one.End()})
		}
		cuts[at].end = min(cuts[at].end, one.End())
	}
	return cuts
}

func findCut(cuts []cut, slot uint32) (at int, found bool) {
	return slices.BinarySearchFunc(cuts, slot, func(c cut, slot uint32) int { return cmp.Compare(c.slot, slot) })
}

// recount is how a session fared by its row, and how it did as it was cut.
type recount struct {
	end     int64
	was, is outcome
}

// outcome is how a session fared, with its votes.
type outcome struct {
	fared
	casts []cast
}

func (j *judge) outcomeOf(t *table, row uint32) (o outcome) {
	j.judgeRow(t, row, &o.fared)
	o.casts = slices.Clone(j.casts)
	return o
}

// recall makes an outcome the latest finding.
func (j *judge) recall(o *outcome) *fared {
	j.casts = append(j.casts[:0], o.casts...)
	return &o.fared
}

// uncounted returns the slots of those cuts that a count has no recount for.
func (k *keptCount) uncounted(cuts []cut) (slots []uint32) {
	for _, c := range cuts {
		if known := k.recounts[c.slot]; known == nil || known.end != c.end {
			slots = append(slots, c.slot)
		}
	}
	return slots
}

// recount gives a count the recounts of some slots, which have cuts.
func (x *raster) recount(k *keptCount, j *judge, slots []uint32, cuts []cut, sets []mapped) {
	told := tableFor(j.Probe, x.legend, len(slots))
	defer told.release()
	told.seatless = true
	told.addSessions(slots, func(i int) uint32 { return uint32(i) }, sets, readBy(j.reads()))
	if k.recounts == nil {
		k.recounts = make(map[uint32]*recount, len(slots))
	}
	for row, slot := range slots {
		at, _ := findCut(cuts, slot)
		k.recounts[slot] = &recount{cuts[at].end, j.outcomeOf(&x.table, slot), j.outcomeOf(told, uint32(row))}
	}
}
