package offline

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/lane/scan"
)

// Stays goes through every session, as a recording has no index.
func (rs *Rooms) Stays(ctx context.Context, q *scan.StaysQuestion) (all scan.Stays, err error) {
	for id, r := range rs.rooms {
		if !slices.ContainsFunc(r.sessions, func(s *session) bool { return q.Fits(s.Participant, s.Name) }) {
			continue
		}
		opened, err := rs.Open(ctx, id)
		if err != nil {
			return scan.Stays{}, err
		}
		for _, l := range opened.(lanes) {
			for slot := range uint32(l.Roster().Len()) {
				if stay, fits := q.Stay(id, l, slot); fits {
					all.Add(scan.Stays{List: []scan.Stay{stay}}, q.Limit)
				}
			}
		}
	}
	return all, nil
}
