package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// A table is read from the top, and the first row whose facts all hold decides. A section's rows are tried
// only if the section's own facts hold. If none of them fits, the next section is tried.
// Facts are checked from the left, so one that costs a round over the network comes last.
type (
	table   []section
	section struct {
		when all
		rows []row
	}
	row struct {
		// branch names the row in the verdict. Several rows may lead to one rule.
		branch string
		when   all
		then   conclusion
		rule   rule
	}

	// fact is one yes-or-no question about an episode.
	fact func(*facts) bool
	all  []fact

	// conclusion gives a row's blame or, if that is inconclusive, its suspects.
	conclusion func(*facts) (verdict.Blame, []verdict.Blame)
	// part is one thing that can fail.
	part func(*facts) verdict.Blame
)

// result is what a table found.
type result struct {
	verdict.Blame
	branch   string
	rule     rule
	suspects []verdict.Blame
	// stretch is the time throughout which a chronic relay failed its people.
	stretch clock.Span
}

// decide returns the result of the first row that fits and accuses no acquitted relay, and the zero result if there is none.
func (t table) decide(f *facts) result {
	for _, s := range t {
		if !s.when.hold(f) {
			continue
		}
		for i := range s.rows {
			r := &s.rows[i]
			if !r.when.hold(f) {
				continue
			}
			found := result{branch: r.branch, rule: r.rule}
			found.Blame, found.suspects = r.then(f)
			if !f.acquitted(found.Blame) {
				return found
			}
		}
	}
	return result{}
}

func (a all) hold(f *facts) bool {
	return !slices.ContainsFunc(a, func(holds fact) bool { return !holds(f) })
}

func not(holds fact) fact { return func(f *facts) bool { return !holds(f) } }

func allOf(some ...fact) fact { return all(some).hold }

func anyOf(some ...fact) fact {
	return func(f *facts) bool { return slices.ContainsFunc(some, func(holds fact) bool { return holds(f) }) }
}

func blame(culprit part) conclusion {
	return func(f *facts) (verdict.Blame, []verdict.Blame) { return culprit(f), nil }
}

func either(parts ...part) conclusion {
	return func(f *facts) (_ verdict.Blame, suspects []verdict.Blame) {
		for _, p := range parts {
			suspects = append(suspects, p(f))
		}
		return verdict.Blame{Side: verdict.Inconclusive}, suspects
	}
}

// The parts, from the sender to the viewer.

// blamed is the part that is accused.
func blamed(f *facts) verdict.Blame { return f.found.Blame }

// rival is the part next to the blamed one.
func rival(f *facts) verdict.Blame {
	switch {
	case blamesRelay(f) && (f.Viewer == nil || everybodyHit(f)):
		return sendersUplink(f)
	case blamesRelay(f):
		return viewersDownlink(f)
	case blamesSender(f):
		return sendersRelay(f)
	}
	return viewersRelay(f)
}

func sendersDevice(f *facts) verdict.Blame {
	return verdict.Blame{Side: verdict.Sender, Cause: verdict.Device, Culprit: f.From}
}

func sendersUplink(f *facts) verdict.Blame {
	return verdict.Blame{Side: verdict.Sender, Cause: verdict.Uplink, Culprit: f.From}
}

func sendersRelay(f *facts) verdict.Blame { return relayBlame(f.sender.Relay) }

// sharedRelay is the relay that all who were hit depend on: the sender's, if they are on several.
func sharedRelay(f *facts) verdict.Blame {
	if (f.sender.Relay != "" || senderUnplaced(f)) && f.elsewhere().most() {
		return sendersRelay(f)
	}
	return viewersRelay(f)
}

func viewersRelay(f *facts) verdict.Blame { return relayBlame(f.Link.Relay) }

func viewersDownlink(f *facts) verdict.Blame {
	return verdict.Blame{Side: verdict.Viewer, Cause: verdict.Downlink, Culprit: f.viewer}
}

func viewersDevice(f *facts) verdict.Blame {
	return verdict.Blame{Side: verdict.Viewer, Cause: verdict.Device, Culprit: f.viewer}
}

func relayBlame(relay string) verdict.Blame {
	return verdict.Blame{Side: verdict.Relay, Cause: verdict.RelayFault, Culprit: relay}
}
