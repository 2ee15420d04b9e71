package roster

import (
	"slices"
	"sync/atomic"

	"example.com/freezeframe/internal/lane/panel"
)

// Panel is those of a roster's sessions that are in their room's panel. It grows and is replaced with that roster.
type Panel struct {
	// Slots has theirs in the whole roster, in order.
	Slots []uint32
	// Serial tells it from every other in the process.
	Serial uint64
	// own numbers them by their place in Slots. Only a mixed lane needs it.
	own   *Roster
	whole *Roster
	// sifted counts the sessions that have been looked at.
	sifted int
}

var panels atomic.Uint64

// Panel counts as a read. The caller must not change the result.
func (r *Roster) Panel() *Panel {
	r.indexing.Lock()
	defer r.indexing.Unlock()
	if r.panel == nil {
		r.panel = &Panel{Serial: panels.Add(1), whole: r}
	}
	p := r.panel
	for ; p.sifted < r.Len(); p.sifted++ {
		if s := r.Session(uint32(p.sifted)); panel.Has(s.ID, s.Role) {
			p.Slots = append(p.Slots, uint32(p.sifted))
		}
	}
	return p
}

// Roster returns one of just these sessions. Their left_at may be out of date.
func (p *Panel) Roster() *Roster {
	p.whole.indexing.Lock()
	defer p.whole.indexing.Unlock()
	if p.own == nil {
		p.own = new(Roster)
	}
	for _, slot := range p.Slots[p.own.Len():] {
		p.own.append(new(p.whole.Session(slot)))
	}
	return p.own
}

// Own returns a session's slot in the panel's Roster, given its slot in the whole one.
func (p *Panel) Own(slot uint32) (own uint32, picked bool) {
	at, picked := slices.BinarySearch(p.Slots, slot)
	return uint32(at), picked
}
