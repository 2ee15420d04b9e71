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
	if f.restsOnGrazed() {
		// The lanes count the grazed by sender, and those of two senders do not add up.
		own = slices.DeleteFunc(own, func(s *episode.Episode) bool { return s.From != f.facts.From })
	}
	probe := q.ProbeFor(h.Episodes[0], own)
	unmade := f.pictureUnmade() && slices.ContainsFunc(probe.Streams, func(p window.Probed) bool { return p.Lost && p.Kind != report.Audio })
	for i := 0; unmade && i < len(probe.Streams); i++ {
		if p := &probe.Streams[i]; p.Kind == report.Audio {
			p.Lost = false
		} else if p.Lost {
			p.Idle = 0
		}
	}
	glimpsed := unmade && !f.facts.watched() && f.facts.InView
	if glimpsed {
		// Nobody watched most of it, and any part of it shows that they lost frames which were never made.
		probe.Need = 1
	}
	if (f.Side == verdict.Viewer || f.suspected(verdict.Viewer)) && undated(f.facts) {
		// Many had some trouble at some time of a long report. Only those who had it for most of that time can be said to have shared the viewer's.
		probe.Need = max(probe.Need, probe.Core.Len()/2)
	}
	probe.Witnesses = listed
	if probe.Need != h.Probe.Need || h.Probe.Witnesses != listed || !slices.Equal(probe.Streams, h.Probe.Streams) {
		h = &episode.Group{Episodes: own, Probe: probe}
		if err := q.Compare([]*episode.Group{h}, nil, nil); err != nil {
			return verdict.WitnessSum{}, err
		}
	}
	f.turnouts, v.Witnesses = slices.Clone(h.Answer.Turnouts), slices.Clone(h.Answer.Witnesses)
	if unmade {
		f.countAllAsHit(v.Witnesses)
	} else if f.restsOnGrazed() {
		if err := q.countSlideshow(f, h, v.Witnesses); err != nil {
			return verdict.WitnessSum{}, err
		}
	}
	if f.facts.Viewer != nil {
		f.countViewer()
	}
	for _, turnout := range f.turnouts {
		v.Affected, v.Compared = v.Affected+turnout.Affected, v.Compared+turnout.Compared
	}
	for _, turnout := range h.Answer.Turnouts {
		v.WitnessCount += turnout.Compared
	}
	called := roll{verdict: v, sum: h.Answer.Sum, known: slices.Clone(h.Answer.Named)}
	if viewer := f.facts.Viewer; viewer != nil {
		called.add(&viewer.Session, true)
	}
	called.notCompared = true
	for _, s := range own {
		if source := s.Source(q.Senders[s.From]); source != nil {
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

// pictureUnmade reports whether the finding is a picture that never left its sender.
func (f *finding) pictureUnmade() bool {
	return senderStarved(f.facts) && (f.Side == verdict.Sender || f.suspected(verdict.Sender)) && len(f.sendersLost()) == 1
}

// countAllAsHit counts all who took in the picture, as few browsers book a low and even frame rate.
func (f *finding) countAllAsHit(listed []verdict.Witness) {
	for i := range f.turnouts {
		f.turnouts[i].Affected = f.turnouts[i].Compared
	}
	for i := range listed {
		listed[i].Affected = true
	}
}

// restsOnGrazed reports whether the witnesses who show only light signs are most of those who shared the episode, or show a slideshow.
func (f *finding) restsOnGrazed() bool {
	t := f.facts
	grazed := t.fates(t.From, anywhere)[window.Grazed]
	return grazed > 0 && (t.Slideshow || !t.severe() && f.Side != verdict.Viewer && 2*grazed >= t.count(t.From, anywhere).hit)
}

// countSlideshow adds to the affected those whom the lanes count as grazed, which is all that a very low frame rate shows.
// It finds out which of the listed witnesses they are by naming them in a probe, as a node of any release can answer that.
func (q *evaluation) countSlideshow(f *finding, h *episode.Group, listed []verdict.Witness) error {
	for i := range f.turnouts {
		hit := 0
		for _, o := range h.Answer.Outcomes {
			if o.From == f.facts.From && o.Relay == f.turnouts[i].Relay {
				hit += o.Classes[window.Grazed] + hitIn(&o)
			}
		}
		f.turnouts[i].Affected = max(f.turnouts[i].Affected, min(hit, f.turnouts[i].Compared))
	}
	named := &episode.Group{Episodes: h.Episodes, Probe: h.Probe}
	named.Probe.Witnesses, named.Probe.Named = 0, slices.Clone(h.Probe.Named)
	for _, w := range listed {
		named.Probe.Named = append(named.Probe.Named, w.Participant)
	}
	slices.Sort(named.Probe.Named)
	named.Probe.Named = slices.Compact(named.Probe.Named)
	if err := q.Compare([]*episode.Group{named}, nil, nil); err != nil {
		return err
	}
	grazed := map[string]bool{}
	for _, o := range named.Answer.Outcomes {
		grazed[o.By] = grazed[o.By] || o.Classes[window.Grazed] > 0 && o.From == f.facts.From
	}
	for i := range listed {
		listed[i].Affected = listed[i].Affected || grazed[listed[i].Participant]
	}
	return nil
}

// otherRooms returns the other rooms that the finding rests on: those that convicted its relay,
// or that spoke for the relay next to its culprit or among its suspects. It is nil if there are none.
func (f *finding) otherRooms() *relayvote.Finding {
	t := f.facts
	relay := ""
	switch {
	case f.rule == ruleRelayRooms:
		relay = f.Culprit
	case f.rule == ruleContested:
		relay = f.worstSuspect()
	case f.rule == ruleUnbooked, f.rule == ruleOtherMarks, f.rule == ruleFewOnHealthyRelay:
		relay = t.found.Culprit
	case f.rule == ruleRoomsServed, f.rule == ruleLinkOrDownlink, f.rule == ruleOneLine, f.rule == ruleQueue && otherRoomsClearViewersRelay(t):
		relay = t.Link.Relay
	case f.sign == otherRooms, f.sign == someOtherRooms, f.rule == ruleOneCall, f.rule == ruleFewBothWays, t.relaysLoss && f.Side == verdict.Viewer:
		relay = t.sender.Relay
	}
	return t.further.rooms[t.subject(relay)]
}

// worstSuspect is the relay on the stream's way that has the most other rooms hit.
func (f *finding) worstSuspect() (worst string) {
	t, most := f.facts, 0
	for _, relay := range [...]string{t.sender.Relay, t.Link.Relay} {
		if rooms := t.further.rooms[t.subject(relay)]; rooms != nil && rooms.RoomsHit > most {
			worst, most = relay, rooms.RoomsHit
		}
	}
	return worst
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
