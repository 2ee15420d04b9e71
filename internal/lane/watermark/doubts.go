package watermark

import "slices"

// Doubts is what a shard's leader knows of faults that may be holding up clients unseen. Such a client looks exactly
// like one that has crashed, so a doubt makes the wait for silent sessions longer, but never by more than the Lapse.
type Doubts struct {
	// Hushed says that no gateway hears any client, though many streams are open. The way in may be cut, or they may all have gone.
	Hushed bool `cbor:"1,keyasint,omitempty"`
	// Hung is how many gateways neither answer a client nor refuse it. See margin.go.
	Hung int `cbor:"2,keyasint,omitempty"`
	// CutOff says that some gateway answers clients, but has lost the nodes. See unplaced.go.
	CutOff bool `cbor:"3,keyasint,omitempty"`
	// Dead says that some gateway has stopped with no goodbye, and that its port refuses. See unplaced.go.
	Dead bool `cbor:"4,keyasint,omitempty"`
}

// standsInDoubt notes why the shard's own clock stands at a tick, and reports whether the only reason is a hush, or gateways
// that cannot name whom they refuse.
// The clock stays so while clients come back, and that time goes by the last reason.
func (k *Timekeeper) standsInDoubt(wayIn, well bool) bool {
	if !wayIn || !well {
		hushed, unnamed := well && k.Doubts.Hushed, wayIn && k.wellAndServed()
		k.InDoubt = hushed || unnamed
	}
	return k.InDoubt && k.Lapsing != nil
}

// lapseOwnClock ends the waits that have had their whole lapse while the shard's own clock stood in doubt.
func (k *Timekeeper) lapseOwnClock() {
	lapsed := k.Lapsing.Overdue
	if k.Release5From != 0 && k.Listening != nil {
		lapsed = max(lapsed, k.Listening.Overdue) // as Lapsing stands while a gateway refuses
	}
	if lapsed <= k.LogTime.Overdue {
		return
	}
	for i, span := range k.Served {
		k.Served[i].From, k.Served[i].To = max(span.From, lapsed), max(span.To, lapsed)
	}
	k.LogTime.Overdue, k.Served = lapsed, slices.Compact(k.Served)
}

// Doubts returns those of the last tick.
func (t LogTime) Doubts() Doubts { return t.doubts }

// Understood returns the part of a leader's doubts that every copy of the shard can read.
func (t LogTime) Understood(d Doubts) Doubts {
	d.Dead = d.Dead && t.release5From != 0
	return d
}
