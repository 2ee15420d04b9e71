package load

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/tools/load/tally"
	"example.com/freezeframe/internal/tools/sim/truth"
)

func said(side verdict.Side, culprit string, status verdict.Status) *verdict.Verdict {
	return &verdict.Verdict{Blame: verdict.Blame{Side: side, Culprit: culprit}, Status: status}
}

func TestAStormsVerdictIsRightOnlyForAContender(t *testing.T) {
	host, relay, own := truth.Blame{Side: "sender", Culprit: "u-1"}, truth.Blame{Side: "relay", Culprit: "fra"}, truth.Blame{Side: "viewer", Culprit: "u-9"}
	answers := trueAnswers{
		worst: truth.Truth{Blame: host, Decidable: true}, right: []truth.Blame{host, relay},
		guilty: func() []truth.Blame { return []truth.Blame{host, relay, own} },
	}
	for name, c := range map[string]struct {
		verdict *verdict.Verdict
		held    bool
		want    tally.Outcome
	}{
		"the worst":                    {said(verdict.Sender, "u-1", verdict.Provisional), false, tally.Right},
		"one of like size":             {said(verdict.Relay, "fra", verdict.Final), false, tally.Right},
		"a lesser one":                 {said(verdict.Viewer, "u-9", verdict.Provisional), false, tally.Wrong},
		"a lesser one, with some held": {said(verdict.Viewer, "u-9", verdict.Provisional), true, tally.Lesser},
		"somebody innocent":            {said(verdict.Sender, "u-2", verdict.Provisional), true, tally.Wrong},
		"no episode":                   {said(verdict.None, "", verdict.Provisional), true, tally.Wrong},
		"inconclusive for now":         {said(verdict.Inconclusive, "", verdict.Provisional), false, tally.Undecided},
		"inconclusive for good":        {said(verdict.Inconclusive, "", verdict.Final), false, tally.Unproven},
	} {
		if got := answers.grade(c.verdict, c.held); got != c.want {
			t.Errorf("%s is graded %s, want %s", name, got, c.want)
		}
	}
}

func TestWhenACallerAsksAgain(t *testing.T) {
	const never = -1
	refusal := &ticket{retryAfter: 5 * time.Second}
	undecided := &ticket{verdict: said(verdict.Inconclusive, "", verdict.Provisional)}
	decided, final := &ticket{verdict: said(verdict.Relay, "fra", verdict.Provisional)}, &ticket{verdict: said(verdict.Relay, "fra", verdict.Final)}
	for name, c := range map[string]struct {
		caller caller
		calls  []*ticket
		want   time.Duration
	}{
		"refused":                       {caller{}, []*ticket{refusal}, 5 * time.Second},
		"refused and impatient":         {caller{impatient: true}, []*ticket{refusal}, impatientRetry},
		"undecided":                     {caller{}, []*ticket{undecided}, 2 * time.Second},
		"undecided twice":               {caller{}, []*ticket{undecided, undecided}, 3 * time.Second},
		"decided":                       {caller{}, []*ticket{undecided, decided}, never},
		"decided, in a console":         {caller{console: true}, []*ticket{undecided, decided}, consolePoll},
		"after a call that was held":    {caller{console: true, waits: true}, []*ticket{{verdict: decided.verdict, wait: consoleWait}}, 0},
		"after a wait that was ignored": {caller{console: true, waits: true}, []*ticket{decided}, consolePoll},
		"final, even in the console":    {caller{console: true}, []*ticket{decided, final}, never},
	} {
		now := time.Now()
		due, again := (&stormTicket{caller: c.caller, calls: c.calls}).nextCall(now)
		if again != (c.want != never) || again && due.Sub(now) != c.want {
			t.Errorf("%s: again %t, after %s", name, again, due.Sub(now))
		}
	}
}
