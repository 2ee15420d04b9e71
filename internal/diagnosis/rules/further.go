package rules

import (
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
	others  relayvote.Others
	rooms   map[subject]*relayvote.Finding
	peers   map[subject][]episode.PeerLink
	viewers map[subject]map[string]int

	wantedRooms, wantedPeers, wantedViewers []subject
}

// subject is a relay during a group's time.
type subject struct {
	group *episode.Group
	relay string
}

// waits says which answers an episode's decision has gone without.
type waits struct{ rooms, own bool }

func (f *facts) roomsOn(relay string) *relayvote.Finding {
	e, key := f.further, subject{group: f.group, relay: relay}
	if e.others != nil {
		f.waits.rooms, e.wantedRooms = true, want(e.wantedRooms, key)
	}
	return e.rooms[key]
}

func (f *facts) peersOn(relay string) []episode.PeerLink {
	return fromOwnRoom(f, f.further.peers, &f.further.wantedPeers, relay)
}

// viewersBefore is how many on the relay were taking in the sender just before the episode.
func (f *facts) viewersBefore(relay string) int {
	return fromOwnRoom(f, f.further.viewers, &f.further.wantedViewers, relay)[f.From]
}

// fromOwnRoom looks up an answer from the ticket's own room. It is not wanted while other rooms may yet make it needless.
func fromOwnRoom[T any](f *facts, answers map[subject]T, wanted *[]subject, relay string) T {
	key := subject{f.group, relay}
	answer, known := answers[key]
	if !known && !f.waits.rooms && relay != "" {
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
		e.wantedRooms, e.wantedPeers, e.wantedViewers = nil, nil, nil
		for _, f := range pending {
			f.decide()
		}
		pending = slices.DeleteFunc(pending, func(f *finding) bool { return f.facts.waits == waits{} })
		fetch := q.fetchFromOwnRoom
		if len(e.wantedPeers)+len(e.wantedViewers) == 0 {
			fetch = e.fetchRooms
		}
		if err := fetch(); err != nil {
			return err
		}
	}
	return nil
}

func (q *evaluation) fetchFromOwnRoom() (err error) {
	e := &q.further
	for _, key := range e.wantedPeers {
		if e.peers[key], err = q.PeersOn(key.relay, key.group); err != nil {
			return err
		}
	}
	for _, key := range e.wantedViewers {
		if e.viewers[key], err = q.ViewersBefore(key.relay, key.group); err != nil {
			return err
		}
	}
	return nil
}

func (e *furtherEvidence) fetchRooms() error {
	if len(e.wantedRooms) == 0 {
		return nil
	}
	var questions []relayvote.Question
	for _, key := range e.wantedRooms {
		questions = append(questions, relayvote.Question{Relay: key.relay, Episode: key.group.Time()})
	}
	answers, err := e.others.Ask(questions...)
	for i := range answers {
		e.rooms[e.wantedRooms[i]] = &answers[i]
	}
	e.others = nil
	return err
}
