package crowd

import (
	"cmp"
	"math"
)

// promptMillis after joining, a session is usually registered, and no ticket is about it yet.
const promptMillis = 1500

// Delayed is a session whose registration was acknowledged so late that a ticket may have come first.
type Delayed struct {
	Room, Session string
	// Registered is math.MaxInt64 if it never was.
	Registered int64
}

func (c *crowd) delayed() (all []Delayed) {
	measured := c.plan.Measured().UnixMilli()
	for _, s := range c.sessions {
		if at := cmp.Or(s.registered, math.MaxInt64); at >= max(measured, s.stream.Person.JoinedAt+promptMillis) {
			all = append(all, Delayed{Room: s.stream.Room.ID, Session: s.stream.Person.ID, Registered: at})
		}
	}
	return all
}
