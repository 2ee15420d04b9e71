package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
)

// A sender's count of lost packets does not say whether their uplink dropped them, or their relay as it took them in.
// A relay that does so to its senders in turn shows only in a survey, as one does that fails its viewers in turn.

// heedWaysIn decides again where a sender's uplink is blamed for a short loss, and their relay may be failing its senders one at a time.
func (q *evaluation) heedWaysIn(findings []*finding) error {
	findings = slices.DeleteFunc(slices.Clone(findings), func(f *finding) bool { return !f.mayBeABoutOfTheWayIn() })
	var subjects []subject
	for _, f := range findings {
		subjects = want(subjects, f.facts.subject(f.facts.sender.Relay))
	}
	if len(subjects) == 0 {
		return nil
	}
	questions := q.questionsOn(subjects)
	for i := range questions {
		questions[i].Inward = true
	}
	surveys, err := q.further.everyRelay.Survey(questions...)
	if err != nil {
		return err
	}
	for _, f := range findings {
		c := surveys[slices.Index(subjects, f.facts.subject(f.facts.sender.Relay))].Chronic
		switch {
		case c == nil && f.facts.roomSuspectsWayIn(episode.Several):
			f.result = doubtWayIn(f.facts)
		case c == nil, c.Control == relayvote.Widespread, !f.facts.fitsBouts(c, 2):
		case c.RoomsHit >= relayvote.LeastChronicRooms || f.facts.roomSuspectsWayIn(2):
			f.result = judgeWayIn(f.facts, c)
		}
	}
	return nil
}

// mayBeABoutOfTheWayIn reports whether the finding rests on a sender's short loss of packets, and what has been read shows more such trouble on their relay.
// A queue is the uplink's own, as the relay's would delay everybody.
func (f *finding) mayBeABoutOfTheWayIn() bool {
	t := f.facts
	accused := f.Cause == verdict.Uplink || slices.Contains(f.suspects, sendersUplink(t))
	short := t.Span.Length() <= longestBoutMs
	if !accused || !short || !sendersRelayNamed(t) || !senderLostPackets(t) || senderQueued(t) || sendersRelayAcquitted(t) {
		return false
	}
	if here, _ := t.sendersWithBouts(); here > 1 || t.senderLostAtAnotherTime() {
		return true
	}
	rooms := t.further.rooms[t.subject(t.sender.Relay)]
	return rooms != nil && rooms.WithSharedBouts > 0 && votes{rooms.WithSharedBouts + 1, rooms.Rooms - rooms.WithSharedBouts}.atLeast(settledHitPercent)
}

// longestBoutMs is the longest loss that can be one of a relay's bouts.
const longestBoutMs = relayvote.LongestBoutSeconds * 1000

func (f *facts) senderLostAtAnotherTime() bool {
	_, lost := f.search.Senders[f.From].LossApartFrom(f.Span, longestBoutMs)
	return lost
}

// sendersWithBouts counts this sender, and those others whose accounts were read and have such a loss at another time: on the same relay, and on the rest.
func (f *facts) sendersWithBouts() (here, elsewhere int) {
	here = 1
	for name, sender := range f.search.Senders {
		switch relay, lost := sender.LossApartFrom(f.Span, longestBoutMs); {
		case !lost || name == f.From:
		case relay == f.sender.Relay:
			here++
		default:
			elsewhere++
		}
	}
	return here, elsewhere
}

// roomSuspectsWayIn reports whether so many of the room's senders on the relay took turns, and none on another.
// A viewer who loses one sender of several still votes that they are fine, so a survey does not see such a room.
func (f *facts) roomSuspectsWayIn(senders int) bool {
	here, elsewhere := f.sendersWithBouts()
	return here >= senders && elsewhere == 0
}

func judgeWayIn(f *facts, c *relayvote.Chronic) result {
	if c.Control != relayvote.Confined || !f.fitsBouts(c, 1) {
		return doubtWayIn(f)
	}
	return result{Blame: sendersRelay(f), branch: branchChronicInward, rule: ruleChronicInward, stretch: c.Seconds.Span()}
}

func doubtWayIn(f *facts) result {
	found := result{branch: branchChronicInward, rule: ruleMaybeChronicInward}
	found.Blame, found.suspects = either(sendersUplink, sendersRelay)(f)
	return found
}

const branchChronicInward = "relay-chronic-inward"

var (
	ruleChronicInward = rule{
		name:     ruleChronic.name,
		sentence: "Relay {relay}: {audience} lost {whose} {media}, and the rooms on {relay} lost their senders like that again and again, each at moments of their own, far more often than those on other relays.",
	}
	ruleMaybeChronicInward = rule{
		name:     ruleUplinkOrRelay.name,
		sentence: "Inconclusive: either {suspects}, because {sender}'s packets were lost on their way to that relay, and so were those of its other senders, at other moments.",
		missing:  "the relay's own count of the packets that it dropped",
	}
)
