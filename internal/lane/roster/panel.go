package roster

import "example.com/freezeframe/internal/lane/panel"

// picked is the slots of the panel among a roster's first sessions.
type picked struct {
	slots    []uint32
	sessions int
}

// Panel returns, in order, the slots of the sessions that are in their room's panel. The caller must not change it.
func (r *Roster) Panel() []uint32 {
	r.indexing.Lock()
	defer r.indexing.Unlock()
	for ; r.picked.sessions < r.Len(); r.picked.sessions++ {
		slot := uint32(r.picked.sessions)
		if s := r.Session(slot); panel.Has(s.ID, s.Role) {
			r.picked.slots = append(r.picked.slots, slot)
		}
	}
	return r.picked.slots
}
