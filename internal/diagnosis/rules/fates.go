package rules

import "example.com/freezeframe/internal/lane/window"

// A room of a million has some 700 relays, and several facts ask of each how its witnesses fared and how all the others did.
// So the sum over all relays is made once, and "all the others" is that less one relay's.

// discount says which of the witnesses' trouble is not taken for the episode's.
type discount struct {
	// viewer's second device may share their link, so it can only clear the relay.
	viewer string
	// resumed says that those who froze and missed no packet may only have seen a camera come back on.
	resumed bool
	// outage says that those who froze with their packets coming had another fault than the viewer.
	outage bool
}

// sum adds up the outcomes that pass a filter.
func (d discount) sum(outcomes []window.Outcome, among filter) (fates [window.Classes]int) {
	d.add(&fates, outcomes, among)
	return fates
}

func (d discount) add(fates *[window.Classes]int, outcomes []window.Outcome, among filter) {
	for i := range outcomes {
		switch o := &outcomes[i]; {
		case !among.passes(o.Relay, o.By):
		case d.viewer != "" && o.By == d.viewer, d.resumed && 2*o.Starved < hitIn(o):
			fates[window.Clean] += o.Classes[window.Clean]
		case d.outage && 4*o.Starved < hitIn(o):
			fates[window.Clean] += o.Classes[window.Clean]
			fates[window.Partly] += o.Classes[window.Partly] + o.Classes[window.Grazed] + hitIn(o)
		default:
			for fate, n := range &o.Classes {
				fates[fate] += n
			}
		}
	}
}

// totalFates is the fates of all of a sender's witnesses, and of those of them who name a relay.
type totalFates struct {
	discount
	anywhere, onRelays [window.Classes]int
}

func (s *senderOutcomes) total(d discount) *totalFates {
	for i := range s.totals {
		if s.totals[i].discount == d {
			return &s.totals[i]
		}
	}
	total := totalFates{discount: d}
	var unplaced [window.Classes]int
	for there := range s.byRelay {
		if there[0].Relay == "" {
			d.add(&unplaced, there, anywhere)
		} else {
			d.add(&total.onRelays, there, anywhere)
		}
	}
	for fate, n := range unplaced {
		total.anywhere[fate] = total.onRelays[fate] + n
	}
	s.totals = append(s.totals, total)
	return &s.totals[len(s.totals)-1]
}

// fates counts, by class, those of a sender's witnesses who pass a filter. There may be no outcomes at all.
func (s *senderOutcomes) fates(among filter, d discount) (fates [window.Classes]int) {
	switch {
	case s == nil:
		return fates
	case among.test == noTest:
		return s.total(d).anywhere
	case among.test == onRelay:
		return d.sum(s.on(among.name), anywhere)
	case among.test == onOtherRelay:
		fates = s.total(d).onRelays
		for fate, n := range d.sum(s.on(among.name), beside("")) {
			fates[fate] -= n
		}
		return fates
	default:
		return d.sum(s.each, among)
	}
}

// addConfining adds the relays on which most of a sender's witnesses had trouble, while most of those on the others had none.
func (all *outcomes) addConfining(relays map[string]bool, from string, d discount) {
	s := all.bySender[from]
	if s == nil {
		return
	}
	troubled := func(fates *[window.Classes]int) int {
		return fates[window.Partly] + fates[window.Later] + fates[window.Already] + fates[window.Together]
	}
	total := s.total(d).onRelays
	for there := range s.byRelay {
		here, cleanElsewhere, troubledElsewhere := d.sum(there, anywhere), total[window.Clean], troubled(&total)
		if there[0].Relay != "" {
			cleanElsewhere, troubledElsewhere = cleanElsewhere-here[window.Clean], troubledElsewhere-troubled(&here)
		}
		if troubled(&here) > max(1, here[window.Clean]) && cleanElsewhere > troubledElsewhere {
			relays[there[0].Relay] = true
		}
	}
}
