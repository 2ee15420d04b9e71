package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
)

// furtherEvidence is what most tickets can do without: the round trips of others on a relay, and other rooms.
//
// A fact that needs some notes the question, and goes on as if nothing were known. The questions of all episodes
// are then put together, and those episodes are decided again. Other rooms are asked only once,
// so whether they are read, and on which relays, follows from the ticket's own room alone.
type furtherEvidence struct {
	// others is nil if there are no other rooms to ask, or they have been asked.
	others relayvote.Others
	rooms  map[subject]*relayvote.Finding
	peers  map[subject]*episode.Peers

	wantedRooms, wantedPeers []subject
}

// subject is a relay during a group's time.
type subject struct {
	group     *episode.Group
	relay     string
	countOnly bool
}

// waits says which answers an episode's decision has gone without.
type waits struct{ rooms, peers bool }

func (f *facts) roomsOn(relay string) *relayvote.Finding {
	e, key := f.further, subject{group: f.group, relay: relay}
	if e.others != nil {
		f.waits.rooms, e.wantedRooms = true, want(e.wantedRooms, key)
	}
	return e.rooms[key]
}

func (f *facts) peersOn(relay string, countOnly bool) *episode.Peers {
	e, key := f.further, subject{f.group, relay, countOnly}
	if found := e.peers[key]; found != nil {
		return found
	}
	// The other rooms' answer may make this needless.
	if !f.waits.rooms && relay != "" {
		f.waits.peers, e.wantedPeers = true, want(e.wantedPeers, key)
	}
	return new(episode.Peers)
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
		e.wantedRooms, e.wantedPeers = nil, nil
		for _, f := range pending {
			f.decide()
		}
		pending = slices.DeleteFunc(pending, func(f *finding) bool { return f.facts.waits == waits{} })
		fetch := q.fetchPeers
		if len(e.wantedPeers) == 0 {
			fetch = e.fetchRooms
		}
		if err := fetch(); err != nil {
			return err
		}
	}
	return nil
}

func (q *evaluation) fetchPeers() error {
	e := &q.further
	var questions []episode.PeersQuestion
	for _, key := range e.wantedPeers {
		questions = append(questions, episode.PeersQuestion{Relay: key.relay, Span: key.group.Episodes[0].CoreSpan(), CountOnly: key.countOnly})
	}
	answers, err := q.PeersOn(questions)
	for i := range answers {
		e.peers[e.wantedPeers[i]] = &answers[i]
	}
	return err
}

func (e *furtherEvidence) fetchRooms() error {
	if len(e.wantedRooms) == 0 {
		return nil
	}
	var questions []relayvote.Question
	for _, key := range e.wantedRooms {
		questions = append(questions, relayvote.Question{Relay: key.relay, Episode: key.group.Episodes[0].CoreSpan()})
	}
	answers, err := e.others.Ask(questions...)
	for i := range answers {
		e.rooms[e.wantedRooms[i]] = &answers[i]
	}
	e.others = nil
	return err
}
