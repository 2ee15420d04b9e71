// Package fault gives each of a session's losses to one of its room's faults, or to none.
//
// The faults are those that some of the room's people were found to have by their own tickets. Every page that divides
// lost time among faults goes through a Contest, so no two pages can divide it differently.
package fault

import (
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// Fault is a fault, and whom it can have reached. It is sent to lanes, so its fields keep their names.
type Fault struct {
	Span clock.Span
	// Senders can have been lost by anybody, and Feeds by those on one relay.
	Senders []string `cbor:",omitempty"`
	Feeds   []Feed   `cbor:",omitempty"`
	// Those on the Relay, and those whose Tag has the Value, can have lost anybody.
	Relay, Tag, Value string `cbor:",omitempty"`
	// Inbound says that it spared what they sent, and so their audiences.
	Inbound bool `cbor:",omitempty"`
	// Claims are what tickets have put down to it.
	Claims []Claim `cbor:",omitempty"`
	// Private says that it is one viewer's own.
	Private bool `cbor:",omitempty"`
}

// Feed is a sender as the viewers on one relay get them.
type Feed struct{ From, Relay string }

// Claim is a time for which one person's ticket says that they lost a feed to a fault.
type Claim struct {
	Participant string
	Feed        Feed
	Span        clock.Span
	// Alone says that the ticket puts it on their own side, so that it says nothing of their neighbours.
	Alone bool `cbor:",omitempty"`
}

// Viewer is a session, as far as that tells which faults can have reached it.
type Viewer struct {
	Participant string
	Tags        report.Tags
	// Stints are in order of time.
	Stints []Stint
}

// Stint is a time for which a session was on one relay.
type Stint struct {
	clock.Span
	Relay string
}

// AddStint notes a time on a relay. The times must come in order.
func (v *Viewer) AddStint(span clock.Span, relay string) {
	if last := len(v.Stints) - 1; last >= 0 && v.Stints[last].Relay == relay {
		v.Stints[last].Span = v.Stints[last].Cover(span)
	} else {
		v.Stints = append(v.Stints, Stint{span, relay})
	}
}

// RelayAt returns the relay that the viewer was on as some trouble began.
func (v *Viewer) RelayAt(start int64) (relay string) {
	for i, s := range v.Stints {
		if i == 0 || s.From < start-report.DefaultDur {
			relay = s.Relay
		}
	}
	return relay
}

// fledWithinMs: a report names the relay at its end, so one who fled a failing relay at once was on it only just before.
const fledWithinMs = 2000

// wasOn reports whether the viewer was on a relay during a fault.
func (v *Viewer) wasOn(relay string, during clock.Span) bool {
	for _, s := range v.Stints {
		if s.Relay == relay && s.Overlaps(during.Widen(fledWithinMs, 0)) {
			return true
		}
	}
	return false
}
