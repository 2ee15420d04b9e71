package command

import (
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/report"
)

// LaneName names one lane of a room. Lane 0, the home lane, has Home 0 and also keeps the room's directory.
type LaneName struct {
	Room string
	// Home is the home lane's id. It tells a room from an erased one of the same name.
	Home   uint64
	Number int
}

// Assign, on a room's home shard, gives each session a lane. It registers those that get the home lane.
type Assign struct {
	Room     string
	Sessions []report.Session
	Now      int64
	LaneSize int // used if the room is new
	// NotBefore, if set, takes the place of Now in the comparison with erasures: the caller was still waiting after any that is dated up to then.
	NotBefore int64 `cbor:",omitempty"`
	// Reload, if it is the time of the room's last erasure, has the sessions from before that stored again.
	Reload int64 `cbor:",omitempty"`
	// PanelFrom, if set, takes the place of panel.From. Only tests set it.
	PanelFrom int `cbor:",omitempty"`
}

// KindAssigns is the kind of Assigns.
const KindAssigns Kind = 14

// Assigns is an Assign for each of several rooms of one home shard. Its Result has theirs in Each.
type Assigns []Assign

// Register adds sessions to the lane that Assign gave them, and makes the lane if it is new.
type Register struct {
	Lane     LaneName
	Sessions []report.Session
	Now      int64
	// NotBefore is that of the Assign.
	NotBefore int64 `cbor:",omitempty"`
	// Floor is a watermark of the home lane, and so at least any that the room has served.
	Floor int64
	// Until, if set, is that of the Assign's result. After it the command is refused.
	Until int64 `cbor:",omitempty"`
	// Spare says that the lane was opened before any session was due for it, as a panel's is. From cluster version 7.
	Spare bool `cbor:",omitempty"`
}

// Note stores a small record of a room on its home shard. The first value of a key stands.
type Note struct {
	Room, Key string
	Value     []byte
	// Basis is the room as it was before the value was made from it.
	Basis *Basis `cbor:",omitempty"`
	// Quotes lists the participants whose names it may have.
	Quotes []string `cbor:",omitempty"`
}

// IssuedPrefix starts the key of an issued verdict. It keeps its room for as long as it lasts.
const IssuedPrefix = "issued/"

// Nameless ends the key of a note that quotes no name, and so stays when one is erased. No id has this byte, which is not UTF-8.
const Nameless = "\xff"

// Freeze stops a shard from giving out places in further lanes, and from erasing in rooms that have them, so that a backup's shards agree on them.
// It replaces the same backup's earlier one, and no other's.
type Freeze struct {
	Backup uint64
	Until  int64
}

// Place is where a session is registered. Address is set once the lane has taken it.
type Place struct {
	_       struct{} `cbor:",toarray"`
	Number  int
	Address Address
}

// Result is the result of every command but Reports.
type Result struct {
	Refusal *apierr.Error `cbor:",omitempty"`
	Room    Room
	Places  []Place `cbor:",omitempty"`
	// Nameless lists the sessions of an Assign whose names have been erased, and must not go to their lanes.
	Nameless []int `cbor:",omitempty"`
	// RemarksDropped says that an Assign or a Register had remarks, which the shard's cluster version is too low to keep.
	RemarksDropped bool `cbor:",omitempty"`
	// VoidedAt is the time of the room's erasure, if an Assign has left out some sessions from before it.
	VoidedAt int64 `cbor:",omitempty"`
	// Each has the results of an Assigns.
	Each []Result `cbor:",omitempty"`
	// Until is, for an Assign, the log time up to which the further lanes may take the sessions.
	Until int64 `cbor:",omitempty"`
	// Joining lists, for an Erase in a home lane, the further lanes to which a session may be on its way.
	Joining []int `cbor:",omitempty"`
	// OthersServe tells a gateway whose Heartbeat says Refusing that it will lapse, and should send its clients to them.
	OthersServe bool `cbor:",omitempty"`
	// KeepBeating tells a gateway that says Leaving that sessions of its earlier run are still waited for, and go by its heartbeats.
	KeepBeating bool `cbor:",omitempty"`
	// Later says that the command did nothing, as the room belongs on a shard that was added later.
	Later bool `cbor:",omitempty"`
	// Quoted says that a note has had the name of an ErasePerson or a Sweep, or a lane that of an Erase.
	Quoted bool `cbor:",omitempty"`
	// Outdated says that it did nothing, as its Basis no longer holds.
	Outdated bool `cbor:",omitempty"`
	// RoomShards is, for a Freeze, how many shards take rooms while it holds.
	RoomShards int `cbor:",omitempty"`
	// Empty says that the lane of an Expire has no sessions left, and Young that it has some and is younger than the retention.
	Empty, Young bool `cbor:",omitempty"`
	// Repeated says that an Erase found no room because it has been erased already.
	Repeated bool `cbor:",omitempty"`
	// ErasedAt says that an Assign did nothing, as it may be older than this erasure. A proposer that still waits can say that it is not.
	// For the Erase of a name in a home lane, it is the time that the further lanes must keep.
	// For an ErasePerson, it is the time after which the shard would have dated it.
	ErasedAt int64 `cbor:",omitempty"`
	// Erased names the sessions that a further lane has erased or unnamed, or kept out for an erasure. The room's home must be told of them.
	Erased []ErasedSession `cbor:",omitempty"`
	// Unplaced has the hashes of their ids, if the Erase Sifts.
	Unplaced []uint64 `cbor:",omitempty"`
	// Shards is, for an ErasePerson, how many shards this one knows to be running.
	Shards int `cbor:",omitempty"`
	// Listed is, for a ListErasures, the last number in the list.
	Listed uint64 `cbor:",omitempty"`
}

// Encode returns the command of a kind other than Reports.
func Encode(kind Kind, body any) []byte {
	return append([]byte{Version, byte(kind)}, cborenc.Marshal(body)...)
}
