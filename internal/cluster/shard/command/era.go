package command

// The kinds of the commands that mend what a vouch may have undone. They need cluster version 8.
const (
	KindReclaim Kind = 70 // a Reclaim
	KindDisown  Kind = 71 // the LaneName of a further lane that its room can no longer take
	KindMended  Kind = 72 // a Mended
)

// FurtherLane is what a lane's own shard says of it.
type FurtherLane struct {
	Name  LaneName
	Shard uint32
	// Began and Registered are the times of its first and its latest registration.
	Began, Registered int64
}

// Reclaim has a room's home list a further lane and its sessions, and makes the home if it is lost.
// The Result is Outdated if the room has gone on without the lane.
type Reclaim struct {
	FurtherLane
	// Sessions has the hashes of their ids, as the room's directory keeps them.
	Sessions []uint64
	// Early says that some shard is unheard, and may have the lanes before or after this one. The home then lists nothing.
	// If it lacks any of the lane, the room waits for that shard.
	Early bool
}

// Mended ends a step of the work that an era begins with. It does nothing in a later era.
type Mended struct {
	Era uint64
	// Reclaimed says that every other shard has been heard, and Release that the shard may serve again.
	Reclaimed, Release bool
	// Now is the proposer's time, or 0 if it trusts none.
	Now int64
}
