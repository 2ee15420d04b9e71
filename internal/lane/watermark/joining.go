package watermark

import (
	"maps"

	"github.com/cespare/xxhash/v2"
)

// A gateway that is slow over a registration, or has refused it, knows of sessions that no lane does.
// Their room's watermark waits at their joined_at for as long as the gateway says so.

// joiningLease, in ms, is how long one word of that lasts. It outlasts a gap between ticks, which counts as maxTickGap.
const joiningLease = 2000

// LongestJoining, in ms, is for how long after its joined_at a session is awaited so. The allowance does not bound that:
// it runs on a shard that serves, while the registration waits for another.
const LongestJoining = 10 * 60_000

// RoomKey stands for a room's id. Two rooms with the same key only wait for each other.
type RoomKey uint64

// EveryRoom stands for more rooms than are listed.
const EveryRoom RoomKey = 0

// KeyOf returns a room's key.
func KeyOf(room string) RoomKey { return RoomKey(xxhash.Sum64String(room)) }

// Joining has, for some rooms, the earliest joined_at of the sessions that are yet to be registered.
type Joining map[RoomKey]int64

// Joins has the earliest joined_at of one registration's sessions, or 0 if none counts.
type Joins struct {
	// Likely leaves out those that it ends long after they began. They are new only if every earlier try has failed.
	Earliest, Likely int64
}

// Joiners is the rooms that wait. It never changes, as readers and checkpoints share it. With none it is nil.
type Joiners struct {
	Rooms map[RoomKey]outage
}

// With returns the joiners after a word from the gateways.
// An idle lane's watermark may have been served up to the horizon, so none waits further back.
func (j *Joiners) With(joining Joining, logTime LogTime) *Joiners {
	rooms := map[RoomKey]outage{}
	if j != nil && j.Rooms != nil {
		rooms = maps.Clone(j.Rooms)
	}
	for room, from := range joining {
		rooms[room] = outage{Horizon: max(1, from, j.on(logTime, room).Horizon()), Wait: joiningLease}
	}
	return &Joiners{rooms}
}

// After returns the joiners after a tick that moves the time by so much.
func (j *Joiners) After(passed int64) *Joiners {
	if j == nil || passed <= 0 {
		return j
	}
	rooms := make(map[RoomKey]outage, len(j.Rooms))
	for room, o := range j.Rooms {
		if o = o.after(passed); o.Wait > 0 {
			rooms[room] = o
		}
	}
	if len(rooms) == 0 {
		return nil
	}
	return &Joiners{rooms}
}

func (j *Joiners) on(logTime LogTime, room RoomKey) LogTime {
	if j == nil {
		return logTime
	}
	for _, key := range [...]RoomKey{room, EveryRoom} {
		if o, waits := j.Rooms[key]; waits {
			logTime = logTime.awaiting(key, o)
		}
	}
	return logTime
}

// awaiting holds rooms that may have no joiner at all for no longer than the allowance.
func (t LogTime) awaiting(room RoomKey, o outage) LogTime {
	if room == EveryRoom {
		o.Horizon = max(o.Horizon, t.Overdue)
	}
	return t.heldAt(max(o.Horizon, t.Now-LongestJoining))
}

// InRoom returns the log time as a room's lanes have it.
func (t LogTime) InRoom(room string) LogTime {
	if t.Joiners == nil {
		return t
	}
	return t.Joiners.on(t, KeyOf(room))
}

// OnRelays returns the log time as the relays have it. A session that is not registered could be on any.
func (t LogTime) OnRelays() LogTime {
	if t.Joiners != nil {
		for room, o := range t.Joiners.Rooms {
			t = t.awaiting(room, o)
		}
	}
	return t
}
