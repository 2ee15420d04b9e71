package rules

import "example.com/freezeframe/internal/diagnosis/verdict"

// Facts about a background tab's long reports. Package episode says how the neighbours date them.

// leftOver: it is what the neighbours' losses leave unexplained of such a report.
func leftOver(f *facts) bool { return f.LeftOver() }

// partlyUnwitnessed: the neighbours have not told of all that report's time, so it may hold another shared fault.
func partlyUnwitnessed(f *facts) bool { return f.Unwitnessed }

// cutByItsReport: the neighbours date it to the end of the viewer's last report, so that only its beginning is compared.
// The sender's account of those seconds can be clean, as an outage is booked when it ends.
func cutByItsReport(f *facts) bool { return f.DatedByOthers && f.Unfinished }

// heedUndated takes the blame back if what the viewer alone lost in a long report may have been in the span, and is far worse than the episode that is judged.
func (q *evaluation) heedUndated(f *finding) {
	if f.Culprit == "" || f.Side == verdict.Viewer || 2*q.UndatedOwnMs <= 3*f.cost(q.Span) {
		return
	}
	suspects := []verdict.Blame{f.Blame, {Side: verdict.Viewer, Cause: verdict.Downlink, Culprit: q.Person}}
	f.result = result{Blame: verdict.Blame{Side: verdict.Inconclusive}, branch: "worse-undated", rule: ruleWorseUndated, suspects: suspects}
}

var (
	ruleLeftOver = rule{
		name:     ruleUndated.name,
		sentence: "Inconclusive: either {suspects}, because {viewer}'s app was in the background, and its long report has more loss than the others on the relay are seen to have shared.",
		missing:  ruleUndated.missing,
	}
	ruleWorseUndated = rule{
		name:     ruleUndated.name,
		sentence: "Inconclusive: either {suspects}, because {viewer}'s app was in the background, and its long report has a worse loss than the one that others shared, which may have been in this span.",
		missing:  ruleUndated.missing,
	}
	ruleCutByReport = rule{
		name:     ruleUndated.name,
		sentence: "Inconclusive: either {suspects}, because {viewer}'s app was in the background, and its last report holds only the beginning of that fault.",
		missing:  "this person's next report",
	}
)
