package shard

import (
	"cmp"
	"math"
	"slices"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
)

// A vouch or a restore can take a shard back in time, while clients, the archive and the other shards remember what came after.
// Nothing in the shard shows whether a vouch has done so. So each era of its log begins as if it had:
//
//   - Its lane ids skip ahead by the clock, so that none is given out twice. A token that names one of the skipped is told to renew.
//   - The owners of its votes are told that all of those may have changed.
//   - It takes no registration at a room's home and shows nothing, until its leader has asked the other shards what they
//     hold for it (reclaim.go), and the nodes have repeated the erasures that it may have lost.
//   - If one of those is down, it goes on with what cannot depend on that one's answer (unheard.go).
//
// A restore needs only the first, as a backup's shards are cut together.

const (
	erasFrom = placement.VersionOfRelease6
	// A skip leads to the second since idEpoch, the start of 2026, shifted by idsPerSecondBits. No shard makes as many lanes in a second.
	// lastIDSecond keeps the ids below the bits that homeID gives to the shard.
	idEpoch, idsPerSecondBits, lastIDSecond = 1767225600, 16, math.MaxInt32
	// raisedWithin, in ms, is far more than a shard's first leader after a vouch takes to tell it the cluster's version.
	raisedWithin = 600_000
)

var errHeld = apierr.New(apierr.Unavailable, "a shard is making up for what a vouch may have undone; try again")

// Era is where a shard stands since its last vouch.
type Era struct {
	Number uint64 `cbor:",omitempty"`
	// LostFrom is the log time after which entries may have been lost.
	LostFrom int64 `cbor:",omitempty"`
	// LostUntil is set if the vouch came before the shard had erasFrom, so that no ids were skipped. No lane that began later is lost.
	LostUntil int64 `cbor:",omitempty"`
	// Reclaiming says that some other shard has yet to be asked, and Held that the shard does not serve.
	Reclaiming, Held bool `cbor:",omitempty"`
	// Latest rises with each era, also after a restore has set the Number back.
	Latest uint64 `cbor:",omitempty"`
	// NewFrom is a joined_at that no session of the lost entries has reached. It is 0 until that is known.
	NewFrom int64 `cbor:",omitempty"`
	// FirstNewFrom is the earliest NewFrom since Reclaiming began, as another vouch can come before that ends.
	FirstNewFrom int64 `cbor:",omitempty"`
	// RoomShards is the setting at LostFrom. The lost entries can have made a room that belongs on a shard which was added since.
	RoomShards int `cbor:",omitempty"`
}

// lostIDs is the lane ids that only a history which was given up can have given out.
type lostIDs struct {
	// Ranges is replaced and never changed, as a checkpoint may share it.
	Ranges []idRange `cbor:",omitempty"`
	// SkipDue says that the next lane is the first since a vouch or a restore.
	SkipDue bool `cbor:",omitempty"`
}

type idRange struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint64
}

func (l *lostIDs) add(first, last uint64) {
	l.Ranges = append(slices.Clip(l.Ranges), idRange{First: first, Last: last})
}

// atOrBelow returns the highest id up to one that is not lost.
func (l *lostIDs) atOrBelow(id uint64) uint64 {
	for _, r := range l.Ranges {
		if r.First <= id && id <= r.Last {
			return l.atOrBelow(r.First - 1)
		}
	}
	return id
}

// Era returns the era as of the last entry that was applied.
func (s *Shard) Era() Era { return s.settings.Load().Era }

// Withheld says why the shard must not show its rooms and people, if it must not.
func (s *Shard) Withheld() error {
	if s.Era().Held {
		return errHeld
	}
	return nil
}

// NextEntry makes the shard a multiraft.EraAware.
func (s *Shard) NextEntry(index, era uint64) {
	s.logEra = era
	if era > s.counters.Settings.Era.Number && !s.replaysBefore(erasFrom) {
		s.begun.Store(index)
		s.beginEra()
	}
}

func (s *Shard) beginEra() {
	era := &s.counters.Settings.Era
	if !era.Reclaiming {
		era.LostFrom, era.RoomShards, era.FirstNewFrom = s.counters.Timekeeper.LogTime.Now, s.counters.Settings.Cluster.RoomShards, 0
	}
	era.Number, era.Reclaiming, era.Held, era.NewFrom, era.LostUntil = s.logEra, true, true, 0, 0
	era.Latest = max(era.Latest+1, era.Number)
	s.counters.LostIDs.SkipDue = true
	s.publishSettings()
	s.oweEveryOwner()
	// A meeting whose erasure was lost can leave history only if it is sealed before a later one joins it (sift.go).
	s.sealer.wanted.Store(true)
}

// noteFirstEra is for the entry that raises the shard to erasFrom. That follows at once on a vouch which has taken the shard back
// to before the upgrade. After an older vouch, it looks only for the lanes that were in use at the time.
func (s *Shard) noteFirstEra() {
	era, logTime, vouched := &s.counters.Settings.Era, s.counters.Timekeeper.LogTime, (idEpoch+int64(s.logEra))*1000
	losesAll := logTime.Now < vouched+raisedWithin || s.counters.LastLane == 0
	// A lane that no home lists takes reports for as long as its tokens work.
	mayHaveOrphans := vouched+tokenLife >= logTime.Now-s.Settings().Retention
	if s.logEra > 0 && (losesAll || mayHaveOrphans) {
		// The earlier version keeps no date of what the vouch has lost, so this goes on as if from an era that has lost all.
		era.Reclaiming = true
		if !losesAll {
			era.LostFrom, era.RoomShards = vouched-raisedWithin, s.Settings().RoomShards
		}
		s.beginEra()
		era.LostUntil = math.MaxInt64
		if !losesAll {
			era.LostUntil = vouched + raisedWithin
		}
		s.publishSettings()
	}
	era.Number = s.logEra
}

// noteNewLog is for the first entry of a log, whose eras count from 0 again. A shard that has a time then is from a backup.
func (s *Shard) noteNewLog() {
	if s.replaysBefore(erasFrom) || s.counters.Timekeeper.LogTime.Now == 0 {
		return
	}
	s.counters.Settings.Era.Number = s.logEra
	s.counters.LostIDs.SkipDue = true
}

func (s *Shard) mended(c *command.Mended) (command.Result, error) {
	if era := &s.counters.Settings.Era; era.Number == c.Era {
		era.Reclaiming, era.Held = era.Reclaiming && !c.Reclaimed, era.Held && !c.Release
		if era.NewFrom == 0 && c.Now != 0 {
			era.NewFrom = c.Now + joinedAhead
			era.FirstNewFrom = cmp.Or(era.FirstNewFrom, era.NewFrom)
		}
		s.publishSettings()
	}
	return command.Result{}, nil
}

// nextLaneID gives out the id of a lane that is made at a time.
func (s *Shard) nextLaneID(now int64) uint64 {
	c := &s.counters
	if c.LostIDs.SkipDue {
		// An era is numbered by the second too, and stands in for a proposer that has no time to give.
		second := min(max(uint64(max(0, now/1000-idEpoch)), s.logEra), lastIDSecond)
		last := max(second<<idsPerSecondBits, c.LastLane+1<<idsPerSecondBits)
		c.LostIDs.add(c.LastLane+1, last)
		c.LastLane, c.LostIDs.SkipDue = last, false
	}
	c.LastLane++
	return c.LastLane
}

// isLostID reports whether the shard's history has never given out a lane id.
func (s *Shard) isLostID(id uint64) bool {
	return id > s.counters.LastLane || s.counters.LostIDs.atOrBelow(id) != id
}

// whyUnknown tells a session that a vouch or a restore has lost from one that was erased or has expired. Its lane may be nil.
// Only the first kind can go on, with the token that a new registration gives.
func (s *Shard) whyUnknown(h *held, at command.Address) command.Status {
	var lost bool
	switch {
	case s.replaysBefore(erasFrom):
	case h == nil:
		lost = s.isLostID(at.Lane)
	case !h.head.Erasing && !h.head.expired(s.counters.Timekeeper.LogTime):
		// Only the slot of a session that is not seated can be vacant, and admits has then made the lane whole.
		lost = int(at.Slot) >= h.lane.Len() || h.lane.Seated(at.Slot) || !h.lane.Roster().Vacant(at.Slot)
	}
	if lost {
		return command.LostSession
	}
	return command.UnknownSession
}
