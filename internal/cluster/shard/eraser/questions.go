package eraser

import "example.com/freezeframe/internal/cluster/shard/command"

// These are what the node that runs an erasure asks the shards, and their answers.

// StandingQuestion names a room, and perhaps a participant.
type StandingQuestion struct {
	Room, Participant string
	// Hashed stands for both in a question for erased sessions, from cluster version 7.
	Hashed *HashedRoom `cbor:",omitempty"`
}

// HashedRoom asks for the fingerprints of the erased sessions that existed by a time, in a room whose id is no longer known.
type HashedRoom struct {
	Room Hash
	By   int64
}

// UnlistedQuestion is the arguments of tombstone.Set.Unlisted.
type UnlistedQuestion struct {
	Room  string
	After *command.Listed
}

// Standing is what an erasure needs to know of a room, also of one that is hidden or gone.
type Standing struct {
	// Now is the shard's log time.
	Now int64
	// ErasedAt is when a room of this id was last erased, or 0.
	ErasedAt int64
	// Room has no lanes if there is no room. The rest is as in its head.
	Room                command.Room
	Erasing             bool
	Created, Registered int64
	// QuotedFrom is the date of the room's first note that may have the participant's name, or 0 if it has had none.
	QuotedFrom int64
	// Buried has the sessions of the participant that an erasure has met, in this room or an earlier one of the id.
	Buried []command.ErasedSession
	// NameErased says that the participant's name has been erased since the room was made, and that no such erasure has yet to end.
	NameErased bool
}

// LeftoversQuestion names what is being erased: a room, a name in it, or a name in every room.
type LeftoversQuestion struct{ Room, Participant string }

// Leftovers is what a shard has of that, and a room's home may not lead to.
type Leftovers struct {
	// Lanes has the further lanes of every room that has had the id.
	Lanes []command.LaneName
	// Homes is as in command.Sweep.
	Homes []uint64
}

// Hashes names a room, a participant or both.
type Hashes struct{ Room, Participant Hash }

// Identified has the ids that were found.
type Identified struct {
	Room, Participant string
	// MadeSince says that the room is left out, as it was made after the erasure.
	MadeSince bool
	// Quoting has the rooms with notes that may have the participant's name, which can outlast every session of theirs.
	Quoting []Quoting
}

// Quoting is a room, and the date of its first such note.
type Quoting struct {
	Room string
	From int64
}
