package grade

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/truth"
)

var observedSeeds = flag.Int("observed-seeds", 1, "how many rooms of each kind TestUntroubledPeopleHaveNoObservation simulates")

func TestComplaintsThatAreNoFreezeAreObserved(t *testing.T) {
	labelled, _ := filepath.Glob("testdata/complaints/*/expected.jsonl")
	if len(labelled) == 0 {
		t.Fatal("there are no cases")
	}
	for _, path := range labelled {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		verdicts := judgeCase(t, filepath.Dir(path))
		for i, line := range slices.Collect(strings.Lines(string(text))) {
			var want struct{ Observation verdict.ObservationKind }
			if err := json.Unmarshal([]byte(line), &want); err != nil {
				t.Fatal(err)
			}
			v := verdicts[i]
			var first verdict.ObservationKind
			if len(v.Observations) > 0 {
				first = v.Observations[0].Kind
			}
			allClear := strings.Contains(v.Reply, "no interruption")
			if first != want.Observation || allClear != (first == "") {
				t.Errorf("%s, ticket %d: got %v and the reply %q, want %q", path, i+1, v.Observations, v.Reply, want.Observation)
			}
		}
	}
}

// A label's observation is one that must be among them, or null if there must be none. Untrue matches words that must not be said.
func TestObservationsAndTheirWordsAreTrue(t *testing.T) {
	t.Parallel()
	labelled, _ := filepath.Glob("testdata/observed/*/expected.jsonl")
	if len(labelled) == 0 {
		t.Fatal("there are no cases")
	}
	for _, path := range labelled {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		verdicts := judgeCase(t, filepath.Dir(path))
		for i, line := range slices.Collect(strings.Lines(string(text))) {
			var want map[string]any
			if err := json.Unmarshal([]byte(line), &want); err != nil {
				t.Fatal(err)
			}
			v := verdicts[i]
			kind, stated := want["observation"]
			found := slices.ContainsFunc(v.Observations, func(o verdict.Observation) bool { return string(o.Kind) == kind })
			if stated && !found && (kind != nil || len(v.Observations) > 0) {
				t.Errorf("%s, ticket %d: got %v, want %v", path, i+1, v.Observations, kind)
			}
			said := v.Sentence + " " + v.Advice + " " + v.Reply
			if untrue, given := want["untrue"].(string); given && regexp.MustCompile(untrue).MatchString(said) {
				t.Errorf("%s, ticket %d: it says %q", path, i+1, said)
			}
		}
	}
}

// Those who reload the page are not untroubled, though they may have no episode.
func TestUntroubledPeopleHaveNoObservation(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates a room of each kind")
	}
	t.Parallel()
	var untroubled, observed int
	for _, kind := range scenario.Kinds {
		for seed := range uint64(*observedSeeds) {
			room := kind.Build(6400+seed, scenario.Options{})
			cases := slices.DeleteFunc(casesOf(room), func(c truth.Case) bool { return c.Truth.Side != truth.None || staysOf(room, c.Ticket) > 1 })
			err := newReplay(room, offline.Options{}).each(t.Context(), cases, func(c truth.Case, v *verdict.Verdict) {
				untroubled++
				if len(v.Observations) > 0 {
					observed++
					t.Logf("%s %s, %s: %v", c.Ticket.Room, c.Ticket.Participant, c.Truth.Tag, v.Observations)
				}
			})
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	t.Logf("%d of %d", observed, untroubled)
	if untroubled == 0 || observed*1000 >= untroubled {
		t.Errorf("%d of %d untroubled people have an observation", observed, untroubled)
	}
}

func staysOf(s *scenario.Scenario, ticket truth.Ticket) (stays int) {
	for _, room := range s.Rooms() {
		for _, p := range room.People {
			if room.Room.ID == ticket.Room && p.Participant == ticket.Participant {
				stays++
			}
		}
	}
	return stays
}
