package window

import (
	"slices"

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
	// bar, if set, is the session of the last witness on other lanes' full list, or else the probe's ListUpTo.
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
	l, limit, mappings := newLegend(relays), p.limitTracks(sets, r.Len()), make([]mapping, len(sets))
	for i, s := range sets {
		l.extend(&mappings[i], s, limit.streamsOf(s))
	}
	in := newLoader(l, p.Ruler, readBy(p.reads()))
	defer in.release()
	in.limit = limit
	for i, s := range sets {
		in.add(s, &mappings[i])
	}
	near := noRelay
	if slices.ContainsFunc(sets, func(s *summary.Set) bool { return slices.Contains(s.Relays, p.Near) }) {
		near = relays.of(p.Near)
	}
	j, all, own := newJudge(p, l), new(partial), p.ownSessions(r, near)
	defer j.release()
	statuses, hashes, special := make([]status, r.Len()), r.Hashes(), own.slots
	t, calm := teller{legend: l, halves: []*batch{in.batch}}, untroubled{judge: j, partial: all}
	var found finding
	for first := uint32(0); int(first) < len(statuses); first += uint32(len(in.rows)) {
		batch := statuses[first:min(len(statuses), int(first)+len(in.rows))]
		in.load(first, first+uint32(len(batch)))
		for i := range uint32(len(batch)) {
			slot, ordinary := first+i, true
			if len(special) > 0 && special[0] == slot {
				special, ordinary = special[1:], false
			}
			switch f := &in.rows[i]; {
			case f.subscription == 0:
			case ordinary && calm.holds(&t, i):
				batch[i] = spared
				calm.count(f.view, hashes[slot])
			default:
				j.judgeRow(&t, i, &found)
				batch[i] = own.count(all, j, &found, slot, hashes[slot])
			}
		}
	}
	all.answer(a.answer, l, near, r)
	own.addTo(a.answer, l)
	a.listWitnesses(func(slot uint32) status { return statuses[slot] })
}

// judgeRow judges one of the rows of a teller's batch.
func (j *judge) judgeRow(t *teller, session uint32, found *finding) {
	relay := t.tell(session)
	j.judge(&t.story, 0, found)
	found.relay = min(found.relay, relay)
}

// untroubled counts the sessions that had one view throughout and no sign, as most do. It judges only the first of each subscription.
type untroubled struct {
	judge          *judge
	partial        *partial
	bySubscription []calmFinding
	// entries has, by relay, one more than the index of its latest entry.
	entries []uint32
}

type calmFinding struct {
	judged, spared bool
	fate           uint32
}

// holds reports whether a row is one to count.
func (u *untroubled) holds(t *teller, session uint32) bool {
	f := &t.halves[0].rows[session]
	if f.marked != 0 || f.next != 0 || f.ticks != u.judge.whole || t.legend.subscriptions[f.subscription].sends {
		return false
	}
	if int(f.subscription) >= len(u.bySubscription) {
		u.bySubscription = lengthened(u.bySubscription, len(t.legend.subscriptions))
	}
	calm := &u.bySubscription[f.subscription]
	if !calm.judged {
		var found finding
		u.judge.judgeRow(t, session, &found)
		*calm = calmFinding{true, found.status == spared, u.partial.fateOf(found.standing, u.judge.casts, &u.judge.fates)}
	}
	return calm.spared
}

func (u *untroubled) count(v view, hash [2]uint64) {
	p, fate := u.partial, u.bySubscription[v.subscription].fate
	p.sum.Add(hash, false)
	if int(v.relay) >= len(u.entries) {
		u.entries = lengthened(u.entries, int(v.relay)+1)
	}
	if at := u.entries[v.relay]; at != 0 && p.entries[at-1].fate == fate {
		p.entries[at-1].sessions++
		return
	}
	p.entries = append(p.entries, share{v.relay, fate, 1})
	u.entries[v.relay] = uint32(len(p.entries))
}

// listWitnesses lists the first compared sessions by id. In most lanes of a large room the very first is past the bar.
func (a *asking) listWitnesses(statusOf func(slot uint32) status) {
	if a.answer.Limit == 0 {
		return
	}
	// A look at an id costs far more than one at a status, so it is taken only now and then while nobody is compared.
	const lookEvery = 64
	var list []verdict.Witness
	passed := 0
	for slot := range a.roster.InOrder() {
		if passed%lookEvery == 0 && a.pastBar(slot) {
			break
		}
		found := statusOf(slot)
		passed++
		if found < spared {
			continue
		}
		if a.pastBar(slot) {
			break
		}
		if list == nil && a.bar == "" {
			list = make([]verdict.Witness, 0, min(a.answer.Limit, a.roster.Len()))
		}
		list = append(list, witness(a.roster, slot, found))
		if len(list) == a.answer.Limit {
			break
		}
	}
	a.answer.Witnesses = list
}

func (a *asking) pastBar(slot uint32) bool { return a.bar != "" && a.roster.ID(slot) > a.bar }
