package shard

import (
	"slices"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// After a vouch, a shard that has not been heard may hold any further lane of any room that the lost entries could have made.
// The home serves meanwhile, but gives out nothing that such a lane may have: no second place for a session,
// no lane number, and no other home for the room.

// joinedAhead, in ms, is how far a backend's joined_at is taken to lie ahead of the registration at most.
// joinedBehind is how long a newcomer's registration is taken to be on its way at most.
const joinedAhead, joinedBehind = 5000, 300_000

var errUnheard = apierr.New(apierr.Unavailable, "after a vouch, this needs an answer from a shard that is down; try again")

// awaitsUnheard reports whether a registration must wait for all shards to be heard. Its assignment is nil if the room has no home.
func (s *Shard) awaitsUnheard(a *assignment, sessions []report.Session, now int64) bool {
	era := s.Era()
	if !era.Reclaiming {
		return false
	}
	newcomers := 0
	for _, session := range sessions {
		if a != nil {
			if _, known := a.known(session.ID); known {
				continue
			}
		}
		// One that is not joining just now may have been registered ahead, in the lost entries.
		joinsNow := now-joinedBehind <= session.JoinedAt && session.JoinedAt <= now+joinedAhead && !closing(session)
		if isNew := joinsNow && era.NewFrom != 0 && session.JoinedAt >= era.NewFrom; !isNew {
			return true
		}
		newcomers++
	}
	return newcomers > 0 && a != nil && !s.homeTakes(a.home, newcomers)
}

// tookNewcomers reports whether a home has taken sessions while a shard was unheard, or was made for some that it then refused.
// It has opened no further lane for them.
func (s *Shard) tookNewcomers(home *head) bool {
	era := s.Era()
	took := era.FirstNewFrom != 0 && home.LatestJoin >= era.FirstNewFrom
	madeInVain := home.LatestJoin == 0 && home.Regained == nil && home.began() >= era.LostFrom
	return era.Reclaiming && (took || madeInVain) && home.Overflow == 0
}

// lacksLanes reports whether a room is known to have more than its home lists.
func (s *Shard) lacksLanes(home *head) bool {
	if home.Lacking == 0 {
		return false
	}
	era := s.Era()
	return era.Reclaiming && home.Lacking == era.Latest
}

// mayHaveLost reports whether a room that would now be made on a later home may have been made here in the lost entries.
func (s *Shard) mayHaveLost(room string) bool {
	era := s.Era()
	return era.Reclaiming && (era.RoomShards == 0 || slices.Max(placement.Homes(room, s.Settings().FoundingShards, era.RoomShards)) <= s.id)
}
