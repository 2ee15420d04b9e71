package scan

import (
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
)

// maxPersonMs bounds the time, over all their sessions, that one question reads of one participant in one lane. It takes half a second.
// A backend that calls every viewer "guest" would otherwise have a ticket read the whole room.
const maxPersonMs = 100_000_000

// sessionsToRead returns the slots of the participants' sessions, by session id. Only narrows some participants' to a few.
func sessionsToRead(lane Lane, participants []string, only map[string][]string, ends clock.Span) ([]uint32, error) {
	r := lane.Roster()
	slots := slices.DeleteFunc(slotsOf(r, participants), func(slot uint32) bool {
		sessions, narrowed := only[r.Participant(slot)]
		return narrowed && !slices.Contains(sessions, r.ID(slot))
	})
	if ends = ends.Intersect(clock.Always); len(slots) <= int(maxPersonMs/max(1, ends.Length())) {
		return slots, nil
	}
	ms := map[string]int64{}
	for _, slot := range slots {
		person := r.Participant(slot)
		if ms[person] += lane.Ledger(slot).Extent().Intersect(ends).Length(); ms[person] > maxPersonMs {
			return nil, apierr.New(apierr.TooLarge, "participant %q has far more sessions at once than one person does; give each person a participant id of their own", person)
		}
	}
	return slots, nil
}
