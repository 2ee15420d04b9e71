package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/window"
)

// Facts about a background tab's long reports. Package episode says how the neighbours date them.

// outcomesInTime returns a group's outcomes. The witnesses of an undated episode are asked about all of its report's time,
// so those who were hit count as having shared it only if many were hit at one moment, or far more at some moment than usually are.
// Otherwise each had trouble of their own.
func outcomesInTime(g *episode.Group) []window.Outcome {
	if !g.Episodes[0].Undated() {
		return g.Answer.Outcomes
	}
	near, elsewhere := g.HitAtOneTime()
	onNear := func(o *window.Outcome) bool { return o.Relay == g.Probe.Near }
	near = near || tooManyForChance(g.Answer.Outcomes, onNear)
	elsewhere = elsewhere || tooManyForChance(g.Answer.Outcomes, func(o *window.Outcome) bool { return !onNear(o) })
	outcomes := slices.Clone(g.Answer.Outcomes)
	for i := range outcomes {
		o := &outcomes[i]
		if onNear(o) && !near || !onNear(o) && !elsewhere {
			o.Classes[window.Partly], o.Starved = o.Classes[window.Partly]+hitIn(o), 0
			o.Classes[window.Later], o.Classes[window.Already], o.Classes[window.Together] = 0, 0, 0
		}
	}
	return outcomes
}

// beyondChancePercent is half as much again as the share of a crowd that has some trouble of its own in a minute.
const beyondChancePercent = 3 * episode.MinorityPercent / 2

// tooManyForChance reports whether more of some witnesses were hit, at any time of a long report, than their own lines explain.
// That is the only mark of a light and steady fault, which takes each of its victims over the threshold in other seconds.
func tooManyForChance(outcomes []window.Outcome, among func(*window.Outcome) bool) bool {
	var hit, all int
	for i := range outcomes {
		if o := &outcomes[i]; among(o) {
			hit += hitIn(o)
			for _, witnesses := range o.Classes {
				all += witnesses
			}
		}
	}
	return hit > 1 && votes{hit, all - hit}.atLeast(beyondChancePercent)
}

// undated: it lies somewhere in a long report. The sender's account of all that time says little of the seconds in question.
func undated(f *facts) bool { return f.Undated() }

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
	ruleLongReport = rule{
		name:     ruleUndated.name,
		sentence: "Inconclusive: either {suspects}, because {viewer}'s long report does not say when they lost {sender}'s {media}, and others had trouble at some time in it.",
		missing:  ruleUndated.missing,
	}
	ruleCutByReport = rule{
		name:     ruleUndated.name,
		sentence: "Inconclusive: either {suspects}, because {viewer}'s app was in the background, and its last report holds only the beginning of that fault.",
		missing:  "this person's next report",
	}
)
