package cohort

import (
	"slices"
	"strings"
)

// If one network has nearly all the senders, and loses what they send, every viewer is hit and no sender is left to compare.
// The votes are then those of a site whose way in is congested. Neither can be convicted: the senders' tags make the network as likely as the relays.

// soleSenders returns such losses as faults that only cloud their relays. It asks only if viewers' runs are unproven in several rooms.
func soleSenders(q Question, viewers []conviction, ask Ask) (doubts []Fault, _ error) {
	inSeveralRooms := func(c conviction) bool { return len(c.Rooms) >= leastRooms }
	if !slices.ContainsFunc(viewers, inSeveralRooms) {
		return nil, nil
	}
	q.Senders = true
	_, senders, err := convictOne(q, ask, map[Trial]int{})
	for _, c := range senders {
		uncompared := c.present.People-c.present.Members < leastOthers && c.present.Hit-c.present.MembersHit <= 1
		// A network that has the viewers too is the platform's own, and an outage that darkens everybody must have its incident.
		hasViewers := slices.ContainsFunc(viewers, func(v conviction) bool { return v.ID == c.ID && 2*v.present.Members > v.present.People })
		if c.Tag != NetworkTag || !inSeveralRooms(c) || !uncompared || hasViewers || c.Harm&Dark != 0 {
			continue
		}
		clouds := Bearings{First: c.tried.First, Relays: map[string]string{}}
		for relay := range c.Bearings.Relays {
			clouds.Relays[relay] = strings.Repeat(string(Clouds), c.tried.Len())
		}
		doubts = append(doubts, Fault{Bearings: clouds})
	}
	return doubts, err
}
