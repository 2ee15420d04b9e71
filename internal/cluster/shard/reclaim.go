package shard

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/table"
	"example.com/freezeframe/internal/lib/cborenc"
)

// Only a room's home lists its lanes and knows where each session is, and the further lanes take reports without asking it.
// A home that has gone back in time would leave those reports unread, and give their sessions a second place.
// So it learns from the other shards which lanes have taken sessions since, and lists them again.

// mostLanesSkipped is far more than a room can have on shards that are lost. It bounds the work of one command.
const mostLanesSkipped = 10_000

// HoldingsQuestion names a shard, and a time after which it may have lost its log. Until is an Era's LostUntil.
type HoldingsQuestion struct {
	For   uint32
	Since int64
	Until int64 `cbor:",omitempty"`
}

// Holdings is what one shard has that another should know of.
type Holdings struct {
	// Lanes has the further lanes of that shard's rooms that may have had a registration since the time.
	Lanes []command.FurtherLane
	// SignOuts has all that this shard keeps.
	SignOuts []command.SignOut
}

// Holdings searches the shard.
func (s *Shard) Holdings(ctx context.Context, q *HoldingsQuestion) (found Holdings, err error) {
	err = s.read(func() (err error) {
		found.Lanes, err = s.lanesHeldFor(ctx, q)
		if err == nil {
			found.SignOuts, err = s.signOuts()
		}
		return err
	})
	return found, err
}

func (s *Shard) lanesHeldFor(ctx context.Context, q *HoldingsQuestion) (lanes []command.FurtherLane, _ error) {
	ids, founding := map[uint64]bool{}, s.Settings().FoundingShards
	err := s.table.Search(ctx, table.NamePrefix, table.Key(table.NamePrefix, 1), func(key string, value []byte) bool {
		var id uint64
		if homeShardOf(table.NameIn(key), founding) == q.For && cborenc.Unmarshal(value, &id) == nil {
			ids[id] = true
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	for id := range ids {
		h, err := s.peekHead(id)
		if err != nil {
			return nil, err
		}
		// A lane has no date of its registrations from before erasFrom. They lie between its start and its last change.
		inUse := cmp.Or(h.Registered, h.Active) > max(0, q.Since) && (q.Until == 0 || h.began() < q.Until)
		if inUse && !h.Erasing && !h.expired(s.LogTime()) {
			lanes = append(lanes, command.FurtherLane{Name: h.Name, Shard: s.id, Began: h.began(), Registered: max(h.Registered, h.began())})
		}
	}
	return lanes, nil
}

// homeShardOf undoes homeID.
func homeShardOf(further command.LaneName, foundingShards int) uint32 {
	if added := uint32(further.Home >> homeShardShift); added != 0 {
		return added
	}
	return placement.FoundingShard(further.Room, foundingShards)
}

// peekHead does not load the lane. It returns an empty head for one that is gone.
func (s *Shard) peekHead(id uint64) (stored head, err error) {
	s.mu.Lock()
	h := s.lanes[id]
	if h == nil {
		_, err = s.table.Get(laneKey(headPrefix, id), &stored)
	}
	s.mu.Unlock()
	if h == nil {
		return stored, err
	}
	h.mu.RLock()
	defer h.mu.RUnlock()
	// A copy of all would race with the fields that Shard.mu guards.
	stored = head{Name: h.head.Name, Active: h.head.Active, Created: h.head.Created, Began: h.head.Began, Registered: h.head.Registered}
	stored.Erasing = h.head.Erasing
	return stored, nil
}

// SessionHashes returns the Sessions of a command.Reclaim, which are none if the lane is gone.
func (s *Shard) SessionHashes(name command.LaneName) (hashes []uint64, err error) {
	err = s.read(func() error {
		h, err := s.byName(name)
		if h == nil {
			return err
		}
		return s.readLane(h.id, func(h *held) {
			for _, session := range h.lane.Sessions() {
				if session.ID != "" {
					hashes = append(hashes, idHash(session.ID))
				}
			}
		})
	})
	return hashes, err
}

func (s *Shard) reclaim(c *command.Reclaim) (result command.Result, err error) {
	home, result, err := s.homeFor(&c.FurtherLane)
	if home == nil {
		return result, err
	}
	if err := s.convertOverflow(home); err != nil {
		return result, err
	}
	keys := make([]string, len(c.Sessions))
	for i, hash := range c.Sessions {
		keys[i] = directoryKey(home.id, hash)
	}
	listed, err := s.getUnlocked(keys)
	if err != nil {
		return result, err
	}
	var unlisted []string
	for i, key := range keys {
		if listed[i] == nil || home.head.hasRetired(laneNumber(listed[i])) {
			unlisted = append(unlisted, key)
		}
	}
	if c.Early {
		if len(unlisted) > 0 {
			s.change(home)
			home.head.Lacking = s.Era().Latest
			home.mu.Unlock()
		}
		return result, nil
	}
	result.Outdated = !s.listLane(home, &c.FurtherLane, len(unlisted))
	if result.Outdated {
		return result, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range unlisted {
		s.table.Set(key, binary.AppendUvarint(nil, uint64(c.Name.Number)))
	}
	return result, nil
}

// homeFor returns the home of a further lane's room, which it makes again if that was lost. Otherwise the result says why there is none.
func (s *Shard) homeFor(further *command.FurtherLane) (home *held, result command.Result, err error) {
	name := command.LaneName{Room: further.Name.Room}
	home, err = s.byName(name)
	if err != nil || home != nil && s.homeID(home) == further.Name.Home {
		return home, result, err
	}
	erasedAt, err := s.tombstones().RoomErasedAt(name.Room)
	// Before erasFrom, lost ids were given out again, and the room may have been made anew by those who came since.
	belated := s.Era().LostUntil != 0 && s.latestHome(name.Room) == s.id
	madeAnew := belated && home != nil && home.head.Overflow == 0 && home.head.began() > further.Began
	lastUse, goesOn := erasedAt-1, madeAnew || home != nil && s.tookNewcomers(&home.head)
	if home != nil && !goesOn {
		lastUse = max(lastUse, home.head.Registered, home.head.began())
	}
	mayBeLost := s.isLostID(further.Name.Home&(1<<homeShardShift-1)) || belated && (home == nil || madeAnew)
	madeInLostEntries := mayBeLost && further.Began > lastUse
	if err != nil || !madeInLostEntries {
		return nil, command.Result{Outdated: true}, err
	}
	if goesOn {
		if err := s.siftEarlierRoom(home, further.Began); err != nil {
			return nil, result, err
		}
		// No lane has this home's id in its name yet, so it can take the lost one's.
		s.change(home)
		defer home.mu.Unlock()
		home.head.Regained = &regained{Home: further.Name.Home, Began: further.Began}
		return home, result, nil
	}
	if home != nil {
		// A later room has had the id, so this one was erased in the entries that are lost.
		result, err = s.eraser().Erase(&command.Erase{Lane: name, Repeats: lastUse + 1}, s.erasable(home))
		if err != nil || result.Refusal != nil {
			return nil, result, err
		}
	}
	now := max(further.Registered, s.counters.Timekeeper.LogTime.Now)
	home, err = s.create(name, 0, now, &regained{Home: further.Name.Home, Began: further.Began})
	return home, command.Result{}, err
}

// listLane has a home list a further lane, of whose sessions it lacks some. It fails if the lane's number is another's by now.
func (s *Shard) listLane(home *held, further *command.FurtherLane, unlisted int) bool {
	s.change(home)
	defer home.mu.Unlock()
	h, number := &home.head, further.Name.Number
	h.LaneSize = cmp.Or(h.LaneSize, s.Settings().LaneSize, placement.DefaultLaneSize)
	runs := s.runs(h)
	taken := number < h.lanes() && (h.hasRetired(number) || (&command.Room{Runs: runs}).ShardOf(number) != further.Shard)
	if taken || number > h.lanes()+mostLanesSkipped {
		return false
	}
	// A lane before it is on no shard, as all have been heard. It gets no session now, so any place will do.
	for next := h.lanes(); next < number; next++ {
		s.reopenLane(h, (&command.Room{Runs: runs[:1]}).ShardOf(next))
	}
	if number == h.lanes() {
		s.reopenLane(h, further.Shard)
		unlisted--
	}
	// Only the last lane takes more sessions, so only its count matters.
	for ; unlisted > 0 && h.laneAt(h.Overflow) == number; unlisted-- {
		h.Overflow++
	}
	h.noteAssigned(number, further.Registered)
	h.Registered, h.Lingers = max(h.Registered, further.Registered), true
	if !home.partOfRoom.Swap(true) {
		s.votes.lanesChanged.Add(1)
	}
	return true
}

// reopenLane gives the room's next lane a shard, and one place of the overflow.
func (s *Shard) reopenLane(home *head, shard uint32) {
	number := home.lanes()
	// Answers and checkpoints may share these lists.
	home.Placed = append(slices.Clip(home.Placed), placedLane{Number: number, First: home.Overflow, Shard: shard, Latest: s.latestHome(home.Name.Room)})
	home.Overflow++
	if len(home.Panel) > 0 {
		// It may have been one of the panel's, so those questions must not leave it out.
		home.Panel, home.PanelSeats = append(slices.Clip(home.Panel), number), home.LaneSize
	}
}

// disown removes a further lane that no room will list again, so that its clients renew their tokens and report where they are read.
func (s *Shard) disown(name *command.LaneName) (command.Result, error) {
	h, err := s.byName(*name)
	if h == nil {
		return command.Result{}, err
	}
	c := &command.Erase{Lane: *name, Now: s.counters.Timekeeper.LogTime.Now, HomeShard: homeShardOf(*name, s.Settings().FoundingShards)}
	result, err := s.eraser().Erase(c, s.erasable(h))
	if h.erased {
		s.counters.LostIDs.add(h.id, h.id)
	}
	return command.Result{Refusal: result.Refusal}, err
}
