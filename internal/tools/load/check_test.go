package load

import (
	"bytes"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/internal/tools/load/crowd"
	"example.com/freezeframe/internal/tools/load/tally"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/report"
)

func TestTheExportCheckCatchesLostRepeatedAndChangedReports(t *testing.T) {
	rooms, err := mix.New(mix.Config{Seed: 1, Start: 1_799_000_000_000, Seats: 8, Keynote: 8})
	if err != nil {
		t.Fatal(err)
	}
	stream := rooms.Stream(5, 0)
	made := make([]report.Report, 6)
	for i := range made {
		made[i] = crowd.Blank()
		stream.Next(&made[i])
	}
	changed := made[2]
	changed.RTT = report.N(9999)
	for name, c := range map[string]struct {
		export []report.Report
		faulty int64
	}{
		"whole":                       {made, 0},
		"an unacknowledged one short": {made[:5], 0},
		"lost":                        {made[1:], 1},
		"repeated":                    {slices.Concat(made, made[:2]), 2},
		"changed":                     {slices.Concat(made[:2], []report.Report{changed}, made[3:]), 1},
	} {
		var export bytes.Buffer
		w := recording.NewWriter(&export)
		for i := range c.export {
			_ = w.Report("room", stream.Person.ID, &c.export[i], false)
		}
		_ = w.Flush()
		looked, faulty, err := compareExport(&export, rooms.Room(0), []crowd.Sample{{Seat: 5, Acked: 5}})
		if err != nil || looked != 5 || faulty != c.faulty {
			t.Errorf("%s: %d faulty of %d, error %v", name, faulty, looked, err)
		}
	}
}

func TestGrade(t *testing.T) {
	answer := truth.Truth{Blame: truth.Blame{Side: "sender", Culprit: "u-1"}, Decidable: true}
	for _, c := range []struct {
		blame  verdict.Blame
		status verdict.Status
		clear  bool
		want   tally.Outcome
	}{
		{verdict.Blame{Side: verdict.Sender, Culprit: "u-1"}, verdict.Provisional, true, tally.Right},
		{verdict.Blame{Side: verdict.Sender, Culprit: "u-2"}, verdict.Provisional, true, tally.Wrong},
		{verdict.Blame{Side: verdict.None}, verdict.Provisional, true, tally.Wrong},
		{verdict.Blame{Side: verdict.Inconclusive}, verdict.Provisional, true, tally.Undecided},
		{verdict.Blame{Side: verdict.Inconclusive}, verdict.Final, true, tally.Unproven},
		{verdict.Blame{Side: verdict.None}, verdict.Final, false, tally.Ungraded},
	} {
		if got := grade(&verdict.Verdict{Blame: c.blame, Status: c.status}, &answer, c.clear, false, nil); got != c.want {
			t.Errorf("%+v is graded %s", c, got)
		}
	}
}

func TestOnlyAStragglersProvisionalVerdictMayNameALesserFault(t *testing.T) {
	answer := truth.Truth{Blame: truth.Blame{Side: "viewer", Culprit: "u-9"}, Decidable: true}
	guilty := func() []truth.Blame { return []truth.Blame{answer.Blame, {Side: "sender", Culprit: "u-1"}} }
	for _, c := range []struct {
		culprit   string
		status    verdict.Status
		straggles bool
		want      tally.Outcome
	}{
		{"u-1", verdict.Provisional, true, tally.Lesser},
		{"u-2", verdict.Provisional, true, tally.Wrong},
		{"u-1", verdict.Final, true, tally.Wrong},
		{"u-1", verdict.Provisional, false, tally.Wrong},
	} {
		v := &verdict.Verdict{Blame: verdict.Blame{Side: verdict.Sender, Culprit: c.culprit}, Status: c.status}
		if got := grade(v, &answer, true, c.straggles, guilty); got != c.want {
			t.Errorf("%+v is graded %s", c, got)
		}
	}
}
