package incident

import "slices"

// Signs counts the reports near a slice that were harmed, broadly or not. Judging every slice of every room would cost more than saving them.
//
// A sender's fault is an incident only if its own witnesses, or the sender, make its slice Suspect. So whoever judges every suspect slice
// finds the same incidents as one who judges more.
type Signs struct {
	_             struct{} `cbor:",toarray"`
	Narrow, Broad int
	// Sessions has the first few that were harmed. None is 0.
	Sessions [LeastHit]uint32
}

// Add counts a session's report. If it alone is enough, no other sessions need be harmed.
func (s *Signs) Add(session uint32, broad, alone bool) {
	if broad {
		s.Broad++
	} else {
		s.Narrow++
	}
	if free := slices.Index(s.Sessions[:], 0); alone {
		s.Sessions[LeastHit-1] = session + 1
	} else if free >= 0 && !slices.Contains(s.Sessions[:], session+1) {
		s.Sessions[free] = session + 1
	}
}

// Suspect reports whether the slice can hold a sender's incident. Broad harm counts, as two senders may fail together.
// No further report takes it back, or which incidents are found would depend on the order of the reports.
func (s *Signs) Suspect() bool { return s.Sessions[LeastHit-1] != 0 }
