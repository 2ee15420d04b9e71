package shard

import (
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/lane/watermark"
)

// tokenLife, in ms, is how long a lane outlives its history.
const tokenLife = watermark.TokenLife

// head is what a shard stores of a lane beside its sessions and reports. It is small, so it can be read without loading the lane.
type head struct {
	Name       command.LaneName
	Active     int64 // when the lane last changed
	LastExpiry int64 `cbor:"Weeded"` // when it was made, or last rid of expired names and notes
	// Created is the shard's time then, and 0 in a lane of release 1.0.0.
	Created int64 `cbor:",omitempty"`
	// Lingers says that a home lane waits for word of its further lanes before it expires.
	Lingers bool `cbor:",omitempty"`
	eraser.Marks
	// A home lane takes LaneSize sessions, and has given Overflow more to further lanes.
	LaneSize, Overflow int
	// The further lanes up to Retired are gone, but for those in Kept. They had the first Forgotten of the overflow.
	Retired, Forgotten int   `cbor:",omitempty"`
	Kept               []int `cbor:",omitempty"`
	// Assigned is when each further lane last got a session, unless that is long ago.
	Assigned map[int]int64 `cbor:",omitempty"`
	// Among has, by number, the command.Run.Among of those of the Placed lanes that others follow.
	Placed []placedLane `cbor:",omitempty"`
	Among  map[int]int  `cbor:",omitempty"`
	// Panel is as in a command.Room. The last of those lanes has been given PanelSeats sessions, which the Overflow leaves out.
	Panel      []int `cbor:",omitempty"`
	PanelSeats int   `cbor:",omitempty"`
	// Keyed says that the overflow is in the directory, and not in the pages of a release before 4.0.0.
	Keyed bool `cbor:",omitempty"`

	// A further lane has a Rest, or else is Stirring, which means that it waits in the queue of those that may come to rest.
	// It has neither if it has not changed since a release before 4.0.0. Shard.mu guards both.
	Rest     *rest `cbor:",omitempty"`
	Stirring bool  `cbor:",omitempty"`

	// Salted says that the checks of the lane's tokens depend on its room.
	Salted bool `cbor:",omitempty"`
	// Registered is the latest time of a registration that has passed the lane. A further lane has it from erasFrom. A home has the latest joined_at too.
	Registered, LatestJoin int64 `cbor:",omitempty"`
	// Began is the proposer's time, if the shard had had no tick, so that Created is 0 or that of a backup. From erasFrom, every further lane has it.
	Began int64 `cbor:",omitempty"`
	// Regained is set in a home lane that takes the place of one that a vouch has lost.
	Regained *regained `cbor:",omitempty"`
	// Lacking is the Era.Latest in which a home learned that it has lost some of its room.
	Lacking uint64 `cbor:",omitempty"`
	// Sifted is a time before which the lane's votes are those of an erased meeting that was taken out of it. Shard.mu guards it.
	Sifted int64 `cbor:",omitempty"`
	// That meeting's blocks are SiftedBlocks, or else the lane has had a new id in history since, which is History.
	SiftedBlocks *siftedBlocks `cbor:",omitempty"`
	History      uint64        `cbor:",omitempty"`

	// The rest is set only after a restore by a release before 4.0.0. See restored_by_release3.go.

	// Restores is the shard's count of them when a home lane last took a new session.
	// Rejoining says that all its sessions since the last restore had joined before that.
	Restores  int  `cbor:",omitempty"`
	Rejoining bool `cbor:",omitempty"`
	// Home is the room's, if this lane has taken the place of a restored one.
	Home uint64 `cbor:",omitempty"`
	// Before is the id in history of its reports from before the restore. Split is the shard's Splits when it last took any.
	Before uint64 `cbor:",omitempty"`
	Split  int    `cbor:",omitempty"`
	// Spared has its earlier ids in history, of which the archive keeps a part for a thin backup.
	Spared []uint64 `cbor:",omitempty"`
}

// regained is the Home in the names of a room's further lanes, and when the first of those began.
type regained struct {
	Home  uint64
	Began int64
}

func (h *head) expired(logTime watermark.LogTime) bool {
	if h.Lingers {
		logTime.Expired -= lingerFor
	}
	return h.Active < logTime.Expired-tokenLife
}

// salt is what the checks of a lane's tokens have of its room. Lane ids are given out again after a restore.
func (h *head) salt() uint32 {
	if !h.Salted {
		return 0
	}
	return uint32(idHash(h.Name.Room))
}
