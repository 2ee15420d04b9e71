package rules

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/window"
)

// A count that tells among dozens of witnesses is reached by chance among thousands. And a share that tells of a whole relay is reached
// by chance in the panel of one of hundreds. These facts allow for both, so that a panel and the whole room read one fault alike.

const (
	// crowdSharePercent is what a crowd is of the 47 whom a panel has on a usual relay.
	crowdSharePercent = 15
	// Chance puts a relay's panel strayingDeviations over the private share in under one of a thousand.
	strayingDeviations = 4
)

// onPanel reports whether the witnesses are only a panel of the audience.
func (f *facts) onPanel() bool { return f.further.ofPanel != nil && f.further.ofPanel() }

// frozeAmongAll counts those who lost a sender from the episode's first second on, against all other witnesses.
// Beside another fault few are either that or clean, so that among thousands any handful could outnumber the clean.
func (f *facts) frozeAmongAll(from string, among filter) (v votes) {
	for fate, n := range (discount{}).sum(f.outcomes.of(from, among), among) {
		if window.Class(fate) == window.Together {
			v.hit += n
		} else {
			v.spared += n
		}
	}
	return v
}

// crowdFrozeTogether reports whether more of a relay's viewers lost a sender together than share a link, and a fair share of all on it.
func (f *facts) crowdFrozeTogether(from, relay string) bool {
	there := f.frozeAmongAll(from, on(relay))
	return there.hit >= crowd && there.atLeast(crowdSharePercent)
}

// moreThanPrivate reports whether more on a relay lost a sender together than have trouble of their own.
// In a panel that must be beyond chance there, or else hold of all relays beside the one that is in question.
func (f *facts) moreThanPrivate(from, relay, inQuestion string) bool {
	there := f.frozeAmongAll(from, on(relay))
	if there.hit < episode.Several || !there.atLeast(2*privatePercent) {
		return false
	}
	return !f.onPanel() || there.beyondChance() || f.frozeAmongAll(from, beside(inQuestion)).atLeast(2*privatePercent)
}

// beyondChance reports whether so many are hardly ever hit in a sample of people of whom privatePercent are.
func (v votes) beyondChance() bool {
	// Both are in hundredths of a witness.
	all := v.hit + v.spared
	excess, variance := 100*v.hit-privatePercent*all, all*privatePercent*(100-privatePercent)
	return excess > 0 && excess*excess >= strayingDeviations*strayingDeviations*variance
}
