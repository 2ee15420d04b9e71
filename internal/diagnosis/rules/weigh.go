package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

// Positive evidence against a part does not convict it, because two faults can leave the same marks or fall in the same seconds.
// So every accusation is weighed in one way. The accused must have left the marks that its kind of fault always leaves, and it must have no rival.
// Another suspect is a rival if it has a mark that the accused cannot explain, or if such a mark is unknown and nothing clears it.
// A mark is unknown if it would show only in an absent field, or in a report that has not come.

// truth is the answer to a question that the reports may leave open.
type truth uint8

const (
	unknown truth = iota
	no
	yes
)

// given returns the truth of something that the reports can tell only if they have some field.
func given(present, holds bool) truth {
	switch {
	case !present:
		return unknown
	case holds:
		return yes
	}
	return no
}

// faults is a set of the kinds of fault that can be accused.
type faults uint8

const (
	encoder faults = 1 << iota
	uplink
	// localRelay is a relay that only this room accuses, and failedRelay one that its other rooms accuse too.
	localRelay
	failedRelay
	// downlink is that of the person who asks, and audienceLinks are those of some of a sender's viewers.
	downlink
	audienceLinks
	decoder

	senderSide = encoder | uplink
	anyRelay   = localRelay | failedRelay
	ownLink    = uplink | downlink
	// inRoom is all that is accused without other rooms.
	inRoom = senderSide | localRelay | downlink | decoder
)

// accused returns the kind of fault that the evidence points at, or none.
func (f *facts) accused() faults {
	switch {
	case blamesUplink(f):
		return uplink
	case blamesSender(f):
		return encoder
	case restsOnOtherRooms(f):
		return failedRelay
	case blamesRelay(f):
		return localRelay
	case blamesDownlink(f):
		return downlink
	case blamesAnyDownlink(f):
		return audienceLinks
	case blamesViewer(f):
		return decoder
	}
	return 0
}

// mark is a trace that a suspect's fault leaves in the reports.
type mark struct {
	// name is the verdict's branch, and rule its words, if the mark leaves it undecided.
	name string
	rule rule
	// beyond is the faults that cannot explain it.
	beyond faults
	truth  func(*facts) truth
}

// seen is the truth of a mark that is there if all the facts hold.
func seen(some ...fact) func(*facts) truth {
	return func(f *facts) truth { return given(true, all(some).hold(f)) }
}

// hidden is the truth of a mark that the reports could not show if all the facts hold.
func hidden(some ...fact) func(*facts) truth {
	return func(f *facts) truth { return given(!all(some).hold(f), false) }
}

// unless is the truth of a mark that is there unless something is known to hold.
func unless(holds func(*facts) truth, where ...fact) func(*facts) truth {
	return func(f *facts) truth {
		if !all(where).hold(f) {
			return no
		}
		t := holds(f)
		return given(t != unknown, t == no)
	}
}

// suspect is a part of the way, with all that speaks for and against it.
type suspect struct {
	part part
	// cleared is the evidence that makes its unknown marks harmless. It is nil if there is none.
	cleared fact
	marks   []mark
}

// standing returns the first mark that makes the suspect a rival of the accused, or nil.
func (s *suspect) standing(f *facts, accused faults) *mark {
	for i := range s.marks {
		m := &s.marks[i]
		if m.beyond&accused == 0 {
			continue
		}
		if t := m.truth(f); t == yes || t == unknown && (s.cleared == nil || !s.cleared(f)) {
			return m
		}
	}
	return nil
}

const branchUplinkQueue = "uplink-queue"

// weighRivals returns the accusation if it has no rival. Otherwise it lists all who are left, in the words of the first mark.
func (f *facts) weighRivals() result {
	doubt, accused := result{Blame: verdict.Blame{Side: verdict.Inconclusive}}, f.accused()
	list := func(b verdict.Blame) {
		if !slices.Contains(doubt.suspects, b) {
			doubt.suspects = append(doubt.suspects, b)
		}
	}
	for _, s := range suspects {
		m := s.standing(f, accused)
		// A browser that hears nothing makes fewer frames, whether its relay failed or its own line. So no acquittal convicts an encoder.
		// Nor does one convict an uplink by its round trip alone, which a queue on the way down lengthens as well.
		if m == nil || accused != encoder && f.found.branch != branchUplinkQueue && f.acquitted(s.part(f)) {
			continue
		}
		// The marks of a relay's failure in its other rooms say nothing of a way in that it is seen to have spared.
		if s == &nearRelaySuspect && accused == uplink && failureSparedTheWayIn(f) {
			continue
		}
		// Nor do the marks that it left in this room, once it is seen to have been a second fault, and the lesser.
		if s == &sendersRelaySuspect && restsOnTwoFaults(f) {
			continue
		}
		if doubt.branch == "" {
			doubt.branch, doubt.rule = m.name, m.rule
		}
		list(s.part(f))
	}
	if doubt.branch == "" {
		return f.found
	}
	list(f.found.Blame)
	return doubt
}
