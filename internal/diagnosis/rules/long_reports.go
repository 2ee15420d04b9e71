package rules

// Facts about a background tab's long reports. Package episode says how the neighbours date them.

// leftOver: it is what the neighbours' losses leave unexplained of such a report.
func leftOver(f *facts) bool { return f.LeftOver() }

// partlyUnwitnessed: the neighbours have not told of all that report's time, so it may hold another shared fault.
func partlyUnwitnessed(f *facts) bool { return f.Unwitnessed }

var ruleLeftOver = rule{
	name:     ruleUndated.name,
	sentence: "Inconclusive: either {suspects}, because {viewer}'s app was in the background, and its long report has more loss than the others on the relay are seen to have shared.",
	missing:  ruleUndated.missing,
}
