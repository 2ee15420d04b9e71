package command

// KindExpire is the kind of Expire.
const KindExpire Kind = 20

// KindKeepHome is the kind of KeepHome.
const KindKeepHome Kind = 22

// KeepHome tells a room's home lane when a further lane last changed, so that it outlives that lane's reports.
type KeepHome struct {
	Lane   LaneName // the further one
	Active int64
}

// Expire removes a lane's expired sessions and notes, if that is due. Its Result has Empty, and for a home lane Room.
type Expire struct {
	Lane LaneName
	// Empty, for a home lane, lists further lanes that have just been found empty, in the room with that Room.Home.
	// Releases before 4.0.0 gave Retire in its place, which stands for all up to that number.
	Empty  []int  `cbor:",omitempty"`
	Retire int    `cbor:",omitempty"`
	Home   uint64 `cbor:",omitempty"`
}
