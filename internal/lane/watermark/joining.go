package watermark

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// All in ms.
const (
	// LongestJoining is for how long after its joined_at a session is awaited whose registration is held up.
	// The allowance does not bound that: it runs on a shard that serves, while the registration waits for another.
	LongestJoining = 10 * 60_000
	// longestWait bounds what one word of a gateway can ask for.
	longestWait = 2 * maxRetryWait
)

// RoomKey stands for a room's id. Two rooms with the same key only wait for each other.
type RoomKey uint64

// KeyOf returns a room's key.
func KeyOf(room string) RoomKey { return RoomKey(xxhash.Sum64String(room)) }

// Joining has, for some rooms, the earliest joined_at of the sessions that are yet to be registered.
type Joining map[RoomKey]int64

// Joins has the earliest joined_at of one registration's sessions, or 0 if none counts.
type Joins struct {
	// Likely leaves out those that it ends long after they began. They are new only if every earlier try has failed.
	Earliest, Likely int64
}

// Wait keeps a horizon at From, or behind it, until a time on the waiter's own clock.
type Wait struct {
	_           struct{} `cbor:",toarray"`
	From, Until int64
}

func (w Wait) covers(other Wait) bool { return w.From <= other.From && w.Until >= other.Until }

// Waits is those of which none covers another, in the order of both their times. It is replaced and never changed, as a checkpoint may share it.
type Waits []Wait

// Covers reports whether one more wait would change nothing.
func (ws Waits) Covers(w Wait) bool {
	return slices.ContainsFunc(ws, func(other Wait) bool { return other.covers(w) })
}

// With returns the waits and one more.
func (ws Waits) With(w Wait) Waits {
	if ws.Covers(w) {
		return ws
	}
	ws = slices.DeleteFunc(slices.Clone(ws), w.covers)
	later := slices.IndexFunc(ws, func(other Wait) bool { return other.Until > w.Until })
	if later < 0 {
		later = len(ws)
	}
	return slices.Insert(ws, later, w)
}

// After returns the waits that have not ended by a time.
func (ws Waits) After(now int64) Waits {
	for len(ws) > 0 && ws[0].Until <= now {
		ws = ws[1:]
	}
	return ws
}

// Bound returns how far the waits let a horizon go.
func (ws Waits) Bound(horizon int64) int64 {
	if len(ws) == 0 {
		return horizon
	}
	return min(horizon, ws[0].From)
}

// Await has some rooms wait for their registrations for so many ms. It takes effect at the next tick, as no watermark moves before it.
func (k *Timekeeper) Await(joining Joining, ms int64) {
	if k.Rooms == nil {
		k.Rooms = map[RoomKey]Waits{}
	}
	for room, from := range joining {
		// An idle lane's watermark may have been served up to the horizon, so none waits further back.
		k.Rooms[room] = k.Rooms[room].With(Wait{From: max(1, from, k.LogTime.inRoom(room).Horizon()), Until: k.Ran + min(max(ms, silentAfter), longestWait)})
	}
}

func (k *Timekeeper) endWaitsOfRooms() {
	for room, waits := range k.Rooms {
		switch left := waits.After(k.Ran); {
		case len(left) == 0:
			delete(k.Rooms, room)
		case len(left) < len(waits):
			k.Rooms[room] = left
		}
	}
}

// InRoom returns the log time as a room's lanes have it.
func (t LogTime) InRoom(room string) LogTime {
	if t.delays == nil || len(t.delays.rooms) == 0 {
		return t
	}
	return t.inRoom(KeyOf(room))
}

func (t LogTime) inRoom(room RoomKey) LogTime {
	if t.delays != nil {
		if horizon, waits := t.delays.rooms[room]; waits {
			t.horizon = horizon
		}
	}
	return t
}

// onRelays returns the horizon of the relays. A session that is not registered could be on any.
func (t LogTime) onRelays() int64 {
	if t.delays != nil {
		return t.delays.earliest
	}
	return t.Horizon()
}
