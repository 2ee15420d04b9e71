package rules

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
)

// furtherEvidence is what most tickets can do without: the round trips of others on a relay, how many were there before, and other rooms.
//
// A fact that needs some notes the question, and goes on as if nothing were known. The questions of all episodes
// are then put together, and those episodes are decided again. Other rooms are asked only once,
// so whether they are read, and on which relays, follows from the ticket's own room alone.
type furtherEvidence struct {
	// others is nil if there are no other rooms to ask, or they have been asked.
	others relayvote.Others
	// everyRelay is the same, and stays set for the controls.
	everyRelay relayvote.Others
	rooms      map[subject]*relayvote.Finding
	controls   map[subject]relayvote.Control
	// seldomHit has the acquitted relays of whose other rooms hardly any were hit.
	seldomHit  map[subject]bool
	peers      map[subject][]episode.PeerLink
	viewers    map[subject]map[string]episode.Viewers
	attendance map[*episode.Group]map[episode.Audience]episode.Attendance
	// ofPanel is the Panel of the Options.
	ofPanel func() bool

	wantedRooms, wantedControls, wantedPeers, wantedViewers, wantedAttendance []subject
}

type subject = episode.Subject

func (f *facts) subject(relay string) subject { return subject{Group: f.group, Relay: relay} }

// waits says which answers an episode's decision has gone without.
type waits struct{ rooms, controls, own bool }

func (f *facts) roomsOn(relay string) *relayvote.Finding {
	e, key := f.further, f.subject(relay)
	if e.others != nil {
		f.waits.rooms, e.wantedRooms = true, want(e.wantedRooms, key)
	}
	return e.rooms[key]
}

func (f *facts) peersOn(relay string) []episode.PeerLink {
	return fromOwnRoom(f, f.further.peers, &f.further.wantedPeers, relay)
}

// viewersBefore is how many were taking in the sender before the episode.
func (f *facts) viewersBefore(relay string) episode.Viewers {
	return fromOwnRoom(f, f.further.viewers, &f.further.wantedViewers, relay)[f.From]
}

// fromOwnRoom looks up an answer from the ticket's own room. It is not wanted while other rooms may yet make it needless.
func fromOwnRoom[T any](f *facts, answers map[subject]T, wanted *[]subject, relay string) T {
	key := f.subject(relay)
	answer, known := answers[key]
	if !known && !f.waits.rooms && (relay != "" || noRelayNamed(f) && blamesUplink(f)) {
		f.waits.own, *wanted = true, want(*wanted, key)
	}
	return answer
}

func want(wanted []subject, key subject) []subject {
	if slices.Contains(wanted, key) {
		return wanted
	}
	return append(wanted, key)
}

// decideAll decides each finding, and fetches what that turns out to need.
func (q *evaluation) decideAll(findings []*finding) error {
	e := &q.further
	for pending := slices.Clone(findings); len(pending) > 0; {
		e.wantedRooms, e.wantedControls, e.wantedPeers, e.wantedViewers, e.wantedAttendance = nil, nil, nil, nil, nil
		for _, f := range pending {
			if err := q.Late(); err != nil {
				return err
			}
			f.decide()
		}
		pending = slices.DeleteFunc(pending, func(f *finding) bool { return f.facts.waits == waits{} })
		fetch := q.fetchControls
		switch {
		case len(e.wantedPeers)+len(e.wantedViewers)+len(e.wantedAttendance) > 0:
			fetch = q.fetchFromOwnRoom
		case len(e.wantedRooms) > 0:
			fetch = q.fetchRooms
		default:
			// A control changes what other rooms show, and so bears on the episodes that did not ask for it too.
			pending = slices.DeleteFunc(slices.Clone(findings), func(f *finding) bool {
				return !slices.ContainsFunc(e.wantedControls, func(s subject) bool { return s.Group == f.group })
			})
		}
		if err := fetch(); err != nil {
			return err
		}
	}
	return nil
}

func (q *evaluation) fetchFromOwnRoom() error {
	e := &q.further
	var counts []func() (map[string]episode.Viewers, error)
	for _, s := range e.wantedViewers {
		counts = append(counts, q.AskViewersBefore(s))
	}
	var attendances []func() (map[episode.Audience]episode.Attendance, error)
	for _, s := range e.wantedAttendance {
		attendances = append(attendances, q.AskAttendance(s.Group))
	}
	peers, err := q.PeersOn(e.wantedPeers)
	maps.Copy(e.peers, peers)
	for i := 0; i < len(counts) && err == nil; i++ {
		e.viewers[e.wantedViewers[i]], err = counts[i]()
	}
	for i := 0; i < len(attendances) && err == nil; i++ {
		e.attendance[e.wantedAttendance[i].Group], err = attendances[i]()
	}
	return err
}

// likelyPeers lists the relays whose peers the groups will probably need: a sender's, if its own reports show trouble
// and the person got nothing else that shows that relay working. A wrong guess changes no finding.
// In a crowd it costs a scan, and other senders settle most doubts, so it is made only for a viewer's only sender.
func (q *evaluation) likelyPeers(groups []*episode.Group) (likely []subject) {
	for _, g := range groups {
		for _, e := range g.Episodes {
			if q.Crowded && !e.OnlySender() {
				continue
			}
			said := e.StatsOf(q.Senders[e.From], vantageOf(e).statsSpan(e))
			troubled := said.LossExplains(e.HarmPercent) || said.Queued() || e.Outage && (said.BackedOff || said.CutOff)
			if troubled && said.Relay != "" && (len(e.Intact) == 0 || e.Link.Relay != said.Relay) {
				likely = want(likely, subject{Group: g, Relay: said.Relay})
			}
		}
	}
	return likely
}

// askAhead has a crowd's first probes take along what would most likely need a round of its own. A wrong guess changes no finding.
// Most of a crowd's recent episodes are shared, and need a roll call. With no account of the sender's, the blame rests on how many have reported.
func (q *evaluation) askAhead(groups []*episode.Group) {
	for _, g := range groups {
		if !q.Gathering(g).Empty() {
			q.AskAttendance(g)
		}
		lead := g.Episodes[0]
		lostUnheardSender := len(lead.Intact) > 0 && !q.Senders[lead.From].ReportedOn(lead.CoreSpan())
		if lostUnheardSender && lead.Link.Relay != "" {
			q.AskViewersBefore(subject{Group: g, Relay: lead.Link.Relay})
		}
	}
}

func (q *evaluation) questionsOn(subjects []subject) (questions []relayvote.Question) {
	for _, key := range subjects {
		questions = append(questions, relayvote.Question{Relay: key.Relay, Episode: key.Group.Time(), Cut: key.Group.MayGoOn(), Gathering: q.Gathering(key.Group)})
	}
	return questions
}

func (q *evaluation) fetchRooms() error {
	e := &q.further
	answers, err := e.others.Ask(q.questionsOn(e.wantedRooms)...)
	for i := range answers {
		e.rooms[e.wantedRooms[i]] = &answers[i]
	}
	e.others = nil
	return err
}

// consult names the other rooms, which may be nil.
func (e *furtherEvidence) consult(others relayvote.Others) { e.others, e.everyRelay = others, others }
