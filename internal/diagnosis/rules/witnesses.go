package rules

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// callWitnesses fills in who was compared on the finding's streams, and returns the hash of them all.
func (q *inquiry) callWitnesses(v *verdict.Verdict, f *finding, listed int) (verdict.WitnessSum, error) {
	h := f.hearing
	own := slices.DeleteFunc(slices.Clone(h.strands), func(s *strand) bool { return !slices.Contains(f.strands, s) })
	probe := q.probeFor(h.strands[0], own)
	if probe.Witnesses = listed; h.probe.Witnesses != listed || !slices.Equal(probe.Streams, h.probe.Streams) {
		h = &hearing{strands: own, probe: probe}
		if err := hear(q.room, []*hearing{h}); err != nil {
			return verdict.WitnessSum{}, err
		}
	}
	f.turnouts = slices.Clone(h.answer.Turnouts)
	if f.trial.viewer != nil {
		f.countViewer()
	}
	for _, turnout := range f.turnouts {
		v.Affected, v.Compared = v.Affected+turnout.Affected, v.Compared+turnout.Compared
	}
	for _, turnout := range h.answer.Turnouts {
		v.WitnessCount += turnout.Compared
	}
	v.Witnesses = slices.Clone(h.answer.Witnesses)
	called := roll{verdict: v, sum: h.answer.Sum, known: slices.Clone(h.answer.Named)}
	if viewer := f.trial.viewer; viewer != nil {
		called.add(&viewer.Session, true)
	}
	for _, s := range own {
		if source := q.sources[s.from]; source != nil {
			if a := source.sessionAt(s.coreSpan()); len(a.Reports) > 0 {
				called.add(&a.Session, false)
			}
		}
	}
	return called.close(listed), nil
}

// countViewer adds the person whose ticket it is to their relay's turnout.
func (f *finding) countViewer() {
	relay := f.trial.link.relay
	i, found := slices.BinarySearchFunc(f.turnouts, relay, func(t window.Turnout, relay string) int { return cmp.Compare(t.Relay, relay) })
	if !found {
		f.turnouts = slices.Insert(f.turnouts, i, window.Turnout{Relay: relay})
	}
	f.turnouts[i].Affected++
	f.turnouts[i].Compared++
}

// roll adds the sessions whose accounts were read to those that the lanes compared.
type roll struct {
	verdict *verdict.Verdict
	sum     verdict.WitnessSum
	known   []verdict.Witness
}

func (r *roll) add(s *report.Session, affected bool) {
	if slices.ContainsFunc(r.known, func(w verdict.Witness) bool { return w.Session == s.ID }) {
		return
	}
	w := verdict.Witness{Session: s.ID, Participant: s.Participant, Affected: affected}
	r.known, r.verdict.Witnesses = append(r.known, w), append(r.verdict.Witnesses, w)
	r.verdict.WitnessCount++
	r.sum.Add(roster.Hash(s.ID, s.Participant), affected)
}

func (r *roll) close(listed int) verdict.WitnessSum {
	v := r.verdict
	slices.SortFunc(v.Witnesses, func(a, b verdict.Witness) int { return cmp.Compare(a.Session, b.Session) })
	v.Witnesses = append([]verdict.Witness{}, v.Witnesses[:min(len(v.Witnesses), listed)]...)
	return r.sum
}
