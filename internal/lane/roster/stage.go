package roster

import "example.com/freezeframe/report"

// stage is the slots of the hosts and speakers among a roster's first sessions.
type stage struct {
	slots    []uint32
	sessions int
}

// Stage returns the slots of the hosts and speakers, in order. The caller must not change it.
func (r *Roster) Stage() []uint32 {
	r.indexing.Lock()
	defer r.indexing.Unlock()
	for s := &r.stage; s.sessions < r.Len(); s.sessions++ {
		if role := r.Session(uint32(s.sessions)).Role; role == report.Host || role == report.Speaker {
			s.slots = append(s.slots, uint32(s.sessions))
		}
	}
	return r.stage.slots
}
