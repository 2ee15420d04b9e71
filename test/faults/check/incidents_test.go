package check

import (
	"testing"

	"example.com/freezeframe/test/faults/record"
)

func TestAVerdictMayNameAnIncidentAsTheOldRulesHadItOnlyUntilThatIsJudgedAgain(t *testing.T) {
	const upgraded = 1_000_000
	inTheEnd := record.Incident{ID: "i", Side: "relay", Culprit: "fra-3", Start: 10_000, End: 20_000}
	underOldRules := inTheEnd
	underOldRules.End = 60_000
	for name, c := range map[string]struct {
		asked, episode int64
		kept           bool
	}{
		"in the roll, on a time that the old rules took in": {upgraded - 1, 50_000, true},
		"in the roll, on a time that neither did":           {upgraded - 1, 70_000, false},
		"long after it": {upgraded + record.RejudgedWithin.Milliseconds(), 50_000, false},
	} {
		ticket := &record.Event{Start: c.asked, Verdict: record.Verdict{Side: "relay", Culprit: "fra-3", Start: c.episode, End: c.episode + 5000, Incident: "i"}}
		result := &Result{Checked: map[Promise]int{}, Broken: map[Promise][]string{}, Counts: map[string]int{}}
		checked := &checker{history: &history{upgraded: upgraded, rooms: map[string]*room{"room": {tickets: []*record.Event{ticket}}}}, Result: result}
		checked.named(&record.Event{Incidents: []record.Incident{inTheEnd}}, map[string]record.Incident{"i": underOldRules})
		if kept := len(result.Broken[Incidents]) == 0; kept != c.kept || result.Checked[Incidents] != 1 {
			t.Errorf("%s: %v", name, result.Broken)
		}
	}
}
