package command

import (
	"math"

	"example.com/freezeframe/internal/lib/cborenc"
)

// Basis is what the proposer of a command knew of a room. If that no longer holds, the command does nothing and its Result is Outdated.
type Basis struct {
	// Home and NamesErased are those of the Room, or 0 if there was none. In a further lane they are not looked at.
	Home        uint64 `cbor:",omitempty"`
	NamesErased int64  `cbor:",omitempty"`
	// Until, if set, is the log time at which the proposer gives up.
	Until int64 `cbor:",omitempty"`
}

// Basis returns that of a command that depends on the room's names as they are.
func (r *Room) Basis() Basis {
	return Basis{Home: r.Home, NamesErased: r.NamesErased}
}

// AnyNames returns the basis of a command that is meant for the same room, whatever names have been erased from it since.
func (b Basis) AnyNames() *Basis {
	return &Basis{Home: b.Home, NamesErased: math.MaxInt64}
}

// Erase removes a name from a lane or, unless it is OfName, the lane.
//
// An erasure begins at the room's home, goes to the further lanes, and ends at the home.
type Erase struct {
	Lane        LaneName
	Participant string
	// Begin only hides a room, so that nobody is answered from what is left of it while its lanes go.
	// With names it leaves the notes, which can quote a further lane until that has been reached.
	// A further lane that is hidden names its sessions, so that the home can be told of them before the lane goes.
	Begin bool
	// End removes those notes. Its Now is the ErasedAt of the Begin.
	End bool `cbor:",omitempty"`
	// Sessions, if set, are the Erased of a further lane's result. The command then only leaves their tombstones at the home.
	Sessions []ErasedSession `cbor:",omitempty"`
	// Listed, if set, makes the command only a note for the home. It needs cluster version 8.
	Listed *Listed `cbor:",omitempty"`
	// Now is the proposer's time, as the shard's own is behind by a tick or by an outage.
	Now int64 `cbor:",omitempty"`
	// Repeats is the time of an erasure that a restore has undone. What came after it stays.
	Repeats int64  `cbor:",omitempty"`
	Basis   *Basis `cbor:",omitempty"`
	// Sifts has the repeat of a room's erasure take only the sessions that it covers, as a later meeting has joined them. Its Begin
	// hides nothing. With Unplaced, from a further lane's result, the home only forgets where those are. Both need cluster version 8.
	Sifts    bool     `cbor:",omitempty"`
	Unplaced []uint64 `cbor:",omitempty"`
	// HomeShard, for a further lane, is that of the room's first. The anonymous marks of the room's votes are joined by it.
	HomeShard uint32 `cbor:",omitempty"`
}

// Listed says how far the cluster's list of erasures has the sessions of the room that was removed at a time.
type Listed struct {
	ErasedAt int64
	// Next is the key of the first tombstone that it lacks.
	Next []byte
}

// IsLast reports whether it has them all.
func (l *Listed) IsLast() bool { return len(l.Next) == 0 }

// ErasedSession names a session that an erasure has met, by hashes alone. Package tombstone makes and reads it.
type ErasedSession struct {
	_ struct{} `cbor:",toarray"`
	// Hash is that of its room, its participant and its id.
	Hash []byte
	// Since is a time by which it existed, so that every erasure from then on concerns it.
	Since, JoinedAt int64
	// Open says that it had not ended, so that its backend may yet renew its token.
	Open bool
}

// UnmarshalCBOR also reads one that was stored before it had Open.
func (e *ErasedSession) UnmarshalCBOR(stored []byte) error {
	type plain ErasedSession
	return cborenc.UnmarshalGrown(stored, 4, (*plain)(e))
}

// OfName reports whether the command leaves the lane, and takes a name out of it.
func (e *Erase) OfName() bool { return e.Participant != "" }

// KindErasePerson is the kind of ErasePerson.
const KindErasePerson Kind = 21

// ErasePerson has a shard remember that a name is erased in every room, also in those that it does not have yet, and remove
// the notes that had it by then.
type ErasePerson struct {
	Participant string
	// Hash is that of their tombstone. Releases before 3.1.0 gave Participant in its place, which may be a mistyped name.
	Hash []byte `cbor:",omitempty"`
	At   int64
	// InRoom says that Hash is a tombstone.InRoom. The command then only leaves that tombstone.
	InRoom bool `cbor:",omitempty"`
	// Sessions, in place of a Hash, are those that an erasure met before the cluster was restored.
	Sessions []ErasedSession `cbor:",omitempty"`
	// Inherited, in place of those, is what another shard remembers, for one that was added since.
	Inherited map[string]int64 `cbor:",omitempty"`
	// Complete says that every erasure which Inherited lacks will come to this shard by itself.
	Complete bool `cbor:",omitempty"`
}
