package rules

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// callWitnesses fills in who was compared on the finding's streams, and returns the hash of them all.
func (q *evaluation) callWitnesses(v *verdict.Verdict, f *finding, listed int) (verdict.WitnessSum, error) {
	h := f.group
	own := slices.DeleteFunc(slices.Clone(h.Episodes), func(s *episode.Episode) bool { return !slices.Contains(f.episodes, s) })
	probe := q.ProbeFor(h.Episodes[0], own)
	probe.Slideshow = f.facts.Slideshow && f.facts.fates(f.facts.From, anywhere)[window.Grazed] > 0
	if probe.Witnesses = listed; h.Probe.Witnesses != listed || probe.Slideshow || !slices.Equal(probe.Streams, h.Probe.Streams) {
		h = &episode.Group{Episodes: own, Probe: probe}
		if err := episode.Compare(q.Room, []*episode.Group{h}); err != nil {
			return verdict.WitnessSum{}, err
		}
	}
	f.turnouts = slices.Clone(h.Answer.Turnouts)
	if f.facts.Viewer != nil {
		f.countViewer()
	}
	for _, turnout := range f.turnouts {
		v.Affected, v.Compared = v.Affected+turnout.Affected, v.Compared+turnout.Compared
	}
	for _, turnout := range h.Answer.Turnouts {
		v.WitnessCount += turnout.Compared
	}
	v.Witnesses = slices.Clone(h.Answer.Witnesses)
	called := roll{verdict: v, sum: h.Answer.Sum, known: slices.Clone(h.Answer.Named)}
	if viewer := f.facts.Viewer; viewer != nil {
		called.add(&viewer.Session, true)
	}
	called.notCompared = true
	for _, s := range own {
		if source := q.Senders[s.From]; source != nil {
			if a := source.SessionAt(s.CoreSpan()); len(a.Reports) > 0 {
				called.add(&a.Session, false)
			}
		}
	}
	if rooms := f.otherRooms(); rooms != nil {
		for _, w := range rooms.Witnesses {
			w.OtherRoom = true
			v.Witnesses = append(v.Witnesses, w)
		}
		v.WitnessCount += len(rooms.Witnesses)
		called.sum.Merge(rooms.Sum)
	}
	return called.close(listed), nil
}

// otherRooms returns the other rooms that the finding rests on: those that convicted its relay,
// or that spoke for the relay next to its culprit or among its suspects. It is nil if there are none.
func (f *finding) otherRooms() *relayvote.Finding {
	t := f.facts
	relay := ""
	switch {
	case f.rule == ruleRelayRooms:
		relay = f.Culprit
	case f.rule == ruleUnbooked:
		relay = t.found.Culprit
	case f.sign == otherRooms, f.rule == ruleOneCall, t.relaysLoss && f.Side == verdict.Viewer:
		relay = t.sender.Relay
	case f.Cause == verdict.Downlink && (f.rule == ruleRoomsServed || f.rule == ruleQueue) && otherRoomsClearViewersRelay(t):
		relay = t.Link.Relay
	}
	return t.further.rooms[subject{group: t.group, relay: relay}]
}

// countViewer adds the person whose ticket it is to their relay's turnout.
func (f *finding) countViewer() {
	relay := f.facts.Link.Relay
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
	// notCompared marks the sessions that are added from now on.
	notCompared bool
}

func (r *roll) add(s *report.Session, affected bool) {
	if slices.ContainsFunc(r.known, func(w verdict.Witness) bool { return w.Session == s.ID }) {
		return
	}
	w := verdict.Witness{Session: s.ID, Participant: s.Participant, Affected: affected, NotCompared: r.notCompared}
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
