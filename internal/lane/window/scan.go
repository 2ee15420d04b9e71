package window

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lib/sorted"
	"example.com/freezeframe/report"
)

// setsTelling returns the sets that may tell of a time, by reports that end in a span.
func setsTelling(sets []*summary.Set, ends, during clock.Span) []*summary.Set {
	// Covers leaves out the report by which an outage is dated back.
	during = during.Widen(0, report.DefaultDur)
	return slices.DeleteFunc(summary.Within(sets, ends), func(s *summary.Set) bool { return !s.Covers.Overlaps(during) })
}

// scan answers a probe from the sets, and keeps nothing.
func (p *Probe) scan(r *roster.Roster, sets []*summary.Set) ProbeAnswer {
	if sets = setsTelling(sets, p.reads(), p.Ruler.Span); p.Core == 0 || len(sets) == 0 {
		return ProbeAnswer{Limit: max(0, p.Witnesses)}
	}
	l, limit, mappings := newLegend(sets), p.limitTracks(sets, r.Len()), make([]mapping, len(sets))
	for i, s := range sets {
		l.extend(&mappings[i], s, limit.streamsOf(s))
	}
	in := newLoader(l, p.Ruler, readBy(p.reads()))
	defer in.release()
	in.limit = limit
	for i, s := range sets {
		in.add(s, &mappings[i])
	}
	j, all, own := newJudge(p, l), &partial{}, p.ownSessions(r)
	if near, known := l.relays.numbers[p.Near]; known {
		all.follow(l, near)
	}
	statuses, hashes, special := make([]status, r.Len()), r.Hashes(), own.slots
	calm := untroubled{judge: j}
	for first := uint32(0); int(first) < len(statuses); first += uint32(len(in.rows)) {
		batch := statuses[first:min(len(statuses), int(first)+len(in.rows))]
		in.load(first, first+uint32(len(batch)))
		for i := range uint32(len(batch)) {
			f, slot := &in.rows[i], first+i
			if len(special) > 0 && special[0] == slot {
				found := j.judge(in.batch, i)
				batch[i], special = own.count(all, j, &found, f.view, slot), special[1:]
			} else if j.untroubled(f) && calm.count(in.batch, i) {
				batch[i] = spared
				all.sum.Add(hashes[slot], false)
			} else if f.view != 0 {
				found := j.judge(in.batch, i)
				batch[i] = found.status
				all.countAmongMany(j, &found, f.view, slot, hashes)
				all.countTimes(&found, 1)
			}
		}
	}
	calm.settle(all)
	a := all.answer(j, r)
	own.addTo(&a)
	a.Witnesses = firstWitnesses(r, a.Limit, func(slot uint32) status { return statuses[slot] })
	return a
}

// viewOf returns the view under which a session is counted that had this one, if only one.
func (f *finding) viewOf(l *legend, only uint32) *view {
	if f.view != 0 {
		return &l.views[f.view]
	}
	return &l.views[only]
}

// countAmongMany is count for a scan of a whole lane. It leaves countTimes to the caller.
func (p *partial) countAmongMany(j *judge, f *finding, only, slot uint32, hashes [][2]uint64) {
	if f.status == absent {
		return
	}
	v := f.viewOf(j.legend, only)
	if p.countOn(j, f, v, 1); f.status >= spared {
		p.sum.Add(hashes[slot], f.status == affected)
	}
	if f.sends {
		p.sources = append(p.sources, sending{slot, v.relay})
	}
}

// untroubled counts the untroubled sessions by view, and judges only the first of each.
type untroubled struct {
	*judge
	byView []struct {
		finding
		sessions int32
	}
}

// count counts a row if it is spared and does not send, and reports whether it did.
func (u *untroubled) count(d *batch, session uint32) bool {
	view := d.rows[session].view
	if int(view) >= len(u.byView) {
		u.byView = lengthened(u.byView, len(u.legend.views))
	}
	all := &u.byView[view]
	if all.status == absent {
		all.finding = u.judge.judge(d, session)
	}
	if !all.plain() {
		return false
	}
	all.sessions++
	return true
}

func (u *untroubled) settle(p *partial) {
	for view := range u.byView {
		if all := &u.byView[view]; all.sessions > 0 {
			p.countOn(u.judge, &all.finding, &u.legend.views[view], all.sessions)
		}
	}
}

// plain reports whether a session adds nothing but its hash to what countOn counts.
func (f *finding) plain() bool { return f.status == spared && f.hit == 0 && !f.sends }

// ownSessions is the sessions that a probe names or skips, and what has been found of them.
type ownSessions struct {
	roster *roster.Roster
	// slots has them all, in order.
	slots   []uint32
	skipped []uint32

	ballots   []ballot
	senders   []string // by the legend's numbers
	witnesses []verdict.Witness
}

// ballot is a named session's votes on some senders.
type ballot struct {
	relay, by string
	senders   []uint32
	votes     []vote
}

func (p *Probe) ownSessions(r *roster.Roster) *ownSessions {
	own := &ownSessions{roster: r}
	for _, participant := range p.Named {
		own.slots = append(own.slots, r.Of(participant)...)
	}
	if p.Skip != "" {
		if slot, here := r.Slot(p.Skip); here {
			own.skipped, own.slots = []uint32{slot}, append(own.slots, slot)
		}
	}
	slices.Sort(own.slots)
	own.slots = slices.Compact(own.slots)
	return own
}

// count counts one of the sessions in, with its votes under its own name, and returns its status.
func (own *ownSessions) count(p *partial, j *judge, f *finding, only, slot uint32) status {
	if f.status == absent || slices.Contains(own.skipped, slot) {
		return absent
	}
	l, v := j.legend, f.viewOf(j.legend, only)
	p.count(j, f, &view{relay: v.relay}, own.roster, slot, 1)
	votes := slices.Clone(j.votes[f.votes:][:len(v.senders)])
	own.ballots, own.senders = append(own.ballots, ballot{l.relays.list[v.relay], own.roster.Participant(slot), v.senders, votes}), l.senders.list
	if f.status >= spared {
		own.witnesses = append(own.witnesses, witness(own.roster, slot, f.status))
	}
	return f.status
}

func (own *ownSessions) addTo(a *ProbeAnswer) {
	sortBy(own.witnesses, compareWitnesses)
	a.Outcomes, a.Named = sorted.Merge(a.Outcomes, own.outcomes(), compareOutcomes, nil), own.witnesses
}

// outcomes puts the ballots' votes in order. In a gallery they are thousands, so it compares the names of only the ballots and the senders.
func (own *ownSessions) outcomes() []Outcome {
	slices.SortFunc(own.ballots, func(a, b ballot) int { return cmp.Or(strings.Compare(a.relay, b.relay), strings.Compare(a.by, b.by)) })
	type cast struct {
		ballot *ballot
		vote   vote
	}
	bySender, count := map[uint32][]cast{}, 0
	for i := range own.ballots {
		b := &own.ballots[i]
		for n, sender := range b.senders {
			casts := bySender[sender]
			if count++; casts == nil {
				casts = make([]cast, 0, len(own.ballots)-i)
			}
			bySender[sender] = append(casts, cast{b, b.votes[n]})
		}
	}
	all := make([]Outcome, 0, count)
	for _, sender := range slices.SortedFunc(maps.Keys(bySender), func(a, b uint32) int { return strings.Compare(own.senders[a], own.senders[b]) }) {
		first := len(all)
		for _, c := range bySender[sender] {
			var one counters
			one.add(c.vote, 1)
			switch o, last := (Outcome{From: own.senders[sender], Relay: c.ballot.relay, By: c.ballot.by}), len(all)-1; {
			case !one.fill(&o):
			case last >= first && all[last].By == o.By && all[last].Relay == o.Relay:
				all[last].Add(&o)
			default:
				all = append(all, o)
			}
		}
	}
	return all
}

func witness(r *roster.Roster, slot uint32, found status) verdict.Witness {
	return verdict.Witness{Session: r.ID(slot), Participant: r.Participant(slot), Affected: found == affected}
}

func firstWitnesses(r *roster.Roster, limit int, statusOf func(slot uint32) status) []verdict.Witness {
	if limit == 0 {
		return nil
	}
	first := make([]verdict.Witness, 0, min(limit, r.Len()))
	for slot := range r.InOrder() {
		if found := statusOf(slot); found >= spared {
			if first = append(first, witness(r, slot, found)); len(first) == limit {
				break
			}
		}
	}
	return first
}
