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
	// Fewer will do for one relay that is named beforehand: chance gives tellingDeviations once in forty times.
	tellingDeviations = 2
)

// onPanel reports whether the witnesses are only a panel of the audience.
func (e *furtherEvidence) onPanel() bool { return e.ofPanel != nil && e.ofPanel() }

func (f *facts) onPanel() bool { return f.further.onPanel() }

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
	return !f.onPanel() || there.surelyOver(privatePercent, strayingDeviations) || f.frozeAmongAll(from, beside(inQuestion)).atLeast(2*privatePercent)
}

// beyondChanceOnPanel reports whether a share of one relay's witnesses is surely over a limit, if they are only its panel.
// It is for a doubt that makes a verdict wait, which is not worth reading everybody for.
func (f *facts) beyondChanceOnPanel(v votes, percent int) bool {
	return !f.onPanel() || v.surelyOver(percent, tellingDeviations)
}

// panelHardlyClean reports whether nearly all of a relay's panel had trouble with a sender for a part of the episode.
// That none of them had it throughout is then luck, as the whole relay always has a few.
func (f *facts) panelHardlyClean(from, relay string) bool {
	if !f.onPanel() {
		return false
	}
	fates := f.fates(from, on(relay))
	return fates[window.Partly] > 0 && !votes{fates[window.Clean], fates[window.Partly]}.atLeast(crowdSharePercent)
}

// surelyOver reports whether a sample's hits are so many standard deviations over a share.
func (v votes) surelyOver(percent, deviations int) bool {
	// Both are in hundredths of a witness.
	all := v.hit + v.spared
	excess, variance := 100*v.hit-percent*all, all*percent*(100-percent)
	return excess > 0 && excess*excess >= deviations*deviations*variance
}
