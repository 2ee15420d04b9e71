package incident

import (
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

func TestAFinalIncidentIsNeverProvisionalAgain(t *testing.T) {
	var records []Record
	for _, step := range []struct{ judged, want verdict.Status }{
		{verdict.Provisional, verdict.Provisional}, {verdict.Provisional, verdict.Provisional}, {verdict.Final, verdict.Final},
		{verdict.Provisional, verdict.Revised}, {verdict.Provisional, verdict.Revised},
	} {
		records, _ = Replace(records, []Incident{{ID: "1", Start: 1000, End: 9000, Status: step.judged}}, Audience{})
		if got := records[0].Status; got != step.want {
			t.Fatalf("judged %s, it is %s and not %s", step.judged, got, step.want)
		}
	}
}

func TestAFinalIncidentThatOtherRulesChangeIsRevised(t *testing.T) {
	blame := verdict.Blame{Side: verdict.Relay, Culprit: "fra"}
	first := Incident{ID: "1", Blame: blame, Start: 1000, End: 9000, Affected: 7, Status: verdict.Final}
	for name, c := range map[string]struct {
		change func(*Incident)
		want   verdict.Status
	}{
		"nothing":           {func(*Incident) {}, verdict.Final},
		"its words":         {func(i *Incident) { i.Sentence = "Other words." }, verdict.Final},
		"its end":           {func(i *Incident) { i.End = 12_000 }, verdict.Revised},
		"its count":         {func(i *Incident) { i.Affected++ }, verdict.Revised},
		"its start, and id": {func(i *Incident) { i.ID, i.Start = "2", 6000 }, verdict.Revised},
		"another fault":     {func(i *Incident) { i.ID, i.Start, i.End = "5", 20_000, 25_000 }, verdict.Final},
	} {
		records, again := []Record{{Incident: first}}, first
		c.change(&again)
		for range 2 { // and it stays so
			if records, _ = Replace(records, MarkRevised(records, []Incident{again}), Audience{}); records[0].Status != c.want {
				t.Errorf("with a change of %s, it is %s", name, records[0].Status)
			}
		}
	}
}
