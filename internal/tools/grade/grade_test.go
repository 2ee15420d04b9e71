package grade

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/truth"
)

func TestMark(t *testing.T) {
	link := truth.Truth{
		Blame: truth.Blame{Side: "relay", Cause: "relay", Culprit: "r1"}, Also: []truth.Blame{{Side: "relay", Cause: "relay", Culprit: "r2"}},
		Start: 50_000, Decidable: true,
	}
	fine, unsure := truth.Truth{Blame: truth.Blame{Side: truth.None}, Decidable: true}, link
	unsure.Decidable = false
	relay := func(id string) verdict.Blame {
		return verdict.Blame{Side: verdict.Relay, Cause: verdict.RelayFault, Culprit: id}
	}
	for name, c := range map[string]struct {
		truth truth.Truth
		said  verdict.Blame
		start int64
		want  []Flaw
	}{
		"right":                      {link, relay("r1"), 51_000, nil},
		"the link's other end":       {link, relay("r2"), 49_000, nil},
		"late start":                 {link, relay("r1"), 51_001, []Flaw{WrongStart}},
		"another relay":              {link, relay("r3"), 50_000, []Flaw{WrongBlame}},
		"episode missed":             {link, verdict.Blame{Side: verdict.None}, 0, []Flaw{NotRight}},
		"too cautious":               {link, verdict.Blame{Side: verdict.Inconclusive}, 0, []Flaw{NotRight}},
		"refused":                    {fine, verdict.Blame{}, 0, []Flaw{NotRight}},
		"blame with no episode":      {fine, relay("r1"), 0, []Flaw{WrongBlame}},
		"undecidable, and says so":   {unsure, verdict.Blame{Side: verdict.Inconclusive}, 0, nil},
		"undecidable, guessed wrong": {unsure, relay("r3"), 0, []Flaw{Misled}},
	} {
		var s Sheet
		s.Mark(truth.Case{Truth: c.truth}, &verdict.Verdict{Blame: c.said, Start: c.start})
		var got []Flaw
		for _, m := range s.Misses {
			got = append(got, m.Flaw)
		}
		if short := len(s.Shortfalls()) > 0; !slices.Equal(got, c.want) || short != (c.want != nil && c.truth.Decidable) {
			t.Errorf("%s: flaws %v, want %v; shortfalls %q", name, got, c.want, s.Shortfalls())
		}
	}
}

func gradeDir(t *testing.T, dir string) (*Sheet, error) {
	return Files(t.Context(), filepath.Join(dir, scenario.RecordingFile), filepath.Join(dir, scenario.TicketFile), filepath.Join(dir, scenario.TruthFile))
}

func TestFilesScoreLikeTheirSeeds(t *testing.T) {
	kinds, err := scenario.Select("relay-link", "clock-step", "mute")
	if err != nil {
		t.Fatal(err)
	}
	var rooms []*scenario.Scenario
	for _, kind := range kinds {
		rooms = append(rooms, kind.Build(5, scenario.Options{Size: scenario.MinSize}))
	}
	dir := t.TempDir()
	if _, err := scenario.Write(t.Context(), dir, slices.Values(rooms), 0); err != nil {
		t.Fatal(err)
	}
	if _, err := scenario.Write(t.Context(), dir, slices.Values(rooms[:1]), 0); !os.IsExist(err) {
		t.Errorf("writing over a simulation: %v", err)
	}
	fromFiles, err := gradeDir(t, dir)
	if err != nil {
		t.Fatal(err)
	}
	fromSeeds, err := Seeds(t.Context(), Plan{Kinds: kinds, FirstSeed: 5, Seeds: 1, Options: scenario.Options{Size: scenario.MinSize}})
	if err != nil {
		t.Fatal(err)
	}
	got, want := fromFiles.Total(), fromSeeds.Total()
	want.NoLate, want.Changed, want.Innocent, want.Prompt = Share{}, Share{}, Share{}, Share{}
	if got != want || got.Right.Of == 0 {
		t.Errorf("files: %#v\nseeds: %#v", got, want)
	}

	if err := os.WriteFile(filepath.Join(dir, scenario.TruthFile), []byte(`{"side":"none"}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := gradeDir(t, dir); err == nil || !strings.Contains(err.Error(), "1 answers") {
		t.Errorf("with too few answers: %v", err)
	}
}
