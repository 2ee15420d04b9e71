package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
)

// Somebody who changed relay as an episode began has either fled from a fault or been moved into one. Unless they count lost
// packets on the new relay, their own reports are the same in both cases, and the tables take the commoner one, the flight.
// The two relays' other rooms can tell. They are asked only after such a move.

// lostBeforeTheNewRelay: the sender's own count has the loss, so it happened before the stream reached the relay that the viewer moved to.
func lostBeforeTheNewRelay(f *facts) bool { return blamesSendersRelay(f) && senderLostPackets(f) }

// move is a change of relay at one end of a finding's stream.
type move struct {
	*finding
	link       *episode.Link
	left, next subject
}

// movesIn lists those that could account for an episode. A sender's does only if all of their audience was hit.
func movesIn(findings []*finding) (moves []move) {
	for _, f := range findings {
		t := f.facts
		link := &t.Link
		if link.Next == "" && t.sender.Next != "" && everybodyHit(t) {
			link = &t.sender.Link
		}
		if link.Next != "" && f.Cause != verdict.Device && f.rule != ruleRelayRooms {
			moves = append(moves, move{f, link, t.subject(link.Relay), t.subject(link.Next)})
		}
	}
	return moves
}

// heedMoves blames the relay that somebody moved to, if that failed its other rooms throughout the episode and the one that they left failed none.
func (q *evaluation) heedMoves(findings []*finding) error {
	moves := movesIn(findings)
	if len(moves) == 0 {
		return nil
	}
	var subjects []subject
	for _, m := range moves {
		subjects = want(want(subjects, m.left), m.next)
	}
	answers, err := q.further.everyRelay.Ask(q.questionsOn(subjects)...)
	if err != nil {
		return err
	}
	roomsOn := func(relay subject) *relayvote.Finding { return &answers[slices.Index(subjects, relay)] }
	for _, m := range moves {
		if left := roomsOn(m.left); left.FailedMs > 0 || halfHit(left) || !failedFor(roomsOn(m.next), m.group) {
			continue
		}
		controls, err := q.further.everyRelay.Compare(q.questionsOn([]subject{m.next})...)
		if err != nil {
			return err
		}
		if !controls[0].OthersHit() {
			m.link.Relay, q.further.rooms[m.next] = m.next.Relay, roomsOn(m.next)
			m.result = result{Blame: relayBlame(m.next.Relay), branch: "moved-into-failure", rule: ruleRelayRooms}
			m.facts.found = m.result
		}
	}
	return nil
}

// failedFor reports whether a relay failed several of its other rooms, and most, for two thirds of a group's time.
func failedFor(rooms *relayvote.Finding, g *episode.Group) bool {
	return rooms.Standing == relayvote.Failed && rooms.RoomsHit >= episode.Several && 3*rooms.FailedMs >= 2*g.Time().Length()
}
