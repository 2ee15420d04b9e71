package window

import (
	"slices"
	"sync"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

// asking is one probe on its way through one lane.
type asking struct {
	probe  *Probe
	roster *roster.Roster
	answer *ProbeAnswer
	done   bool
	// bar, if set, is the session of the last witness on other lanes' full list.
	bar string
	// place is where the probe's raster is or would be. Paged says that the query reads all of its page, so that one can be made.
	place *place
	paged bool
	// moment, if set, is what the probe stands for. A raster then gives the candidates for its list, and no answer.
	moment     *Moment
	candidates []uint32
}

// setsTelling returns the sets that may tell of a time, by reports that end in a span.
func setsTelling(sets []*summary.Set, ends, during clock.Span) []*summary.Set {
	// Covers leaves out the report by which an outage is dated back.
	during = during.Widen(0, report.DefaultDur)
	return slices.DeleteFunc(summary.Within(sets, ends), func(s *summary.Set) bool { return !s.Covers.Overlaps(during) })
}

// scan answers from the sets, and keeps nothing. The relays may be nil.
func (a *asking) scan(sets []*summary.Set, relays *relayNames) {
	p, r := a.probe, a.roster
	sets = setsTelling(sets, p.reads(), p.Ruler.Span)
	if p.Core == 0 || len(sets) == 0 {
		return
	}
	if relays == nil || slices.ContainsFunc(sets, func(s *summary.Set) bool { return len(s.Relays) > mostRelays }) {
		relays = new(relayNames)
	}
	l, limit, all := newLegend(relays), p.limitTracks(sets, r.Len()), make([]mapped, len(sets))
	for i, s := range sets {
		all[i] = mapped{s, new(mapping)}
		l.extend(all[i].mapping, s, limit.streamsOf(s))
	}
	j, t := newJudge(p, l), tableFor(p, l, r.Len())
	defer j.release()
	defer t.release()
	t.joined = j.treatsAlike()
	for sender, read := range j.kinds {
		t.bySender[sender][0].kinds = read
	}
	t.addAll(all, readBy(p.reads()), &limit)

	sum, own := new(partial), p.ownSessions(r)
	for _, slot := range own.slots {
		var found fared
		j.judgeRow(t, slot, &found)
		sum.setStatus(slot, own.count(sum, j, &found, slot, r.Hash(slot)))
		t.clear(slot)
	}
	j.countAll(t, r.Hashes(), sum)
	j.answer(a.answer, r, sum)
	own.addTo(a.answer, l)
	a.answer.Witnesses = firstWitnesses(r, a.answer.Limit, a.bar, sum.witnessed)
}

// readBy wants the intervals of the reports that end in a span.
func readBy(ends clock.Span) func(*summary.Interval) bool {
	return func(s *summary.Interval) bool { return s.ReadBy(ends) }
}

var spareTables = sync.Pool{New: func() any { return new(table) }}

// tableFor returns an empty table of a probe's ruler. The legend must have all its tracks, and the table must be released.
func tableFor(p *Probe, l *legend, rows int) *table {
	t := spareTables.Get().(*table)
	t.reset(l, page{p.Ruler.Span, p.Ruler.Shift})
	t.grow(rows)
	return t
}

func (t *table) release() {
	t.legend = nil
	spareTables.Put(t)
}

// firstWitnesses lists the first compared sessions by id, up to a bar if that is set. In most lanes of a large room the very first is past it.
func firstWitnesses(r *roster.Roster, limit int, bar string, statusOf func(slot uint32) status) (list []verdict.Witness) {
	if limit == 0 {
		return nil
	}
	// A look at an id costs far more than one at a status, so it is taken only now and then while nobody is compared.
	const lookEvery = 64
	passed := 0
	for slot := range r.InOrder() {
		found := statusOf(slot)
		if (found >= spared || passed%lookEvery == 0) && bar != "" && r.ID(slot) > bar {
			break
		}
		passed++
		if found < spared {
			continue
		}
		if list == nil && bar == "" {
			list = make([]verdict.Witness, 0, min(limit, r.Len()))
		}
		list = append(list, witness(r, slot, found))
		if len(list) == limit {
			break
		}
	}
	return list
}

func (a *asking) pastBar(slot uint32) bool { return a.bar != "" && a.roster.ID(slot) > a.bar }
