package rules_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

// expected is the right answer to a ticket on a recorded room.
type expected struct {
	verdict.Blame
	Affected           int
	Also               []verdict.Side
	Why                string
	NeedsBetterReports bool `json:"needs_better_reports"`
}

func (e *expected) accepts(v *verdict.Verdict) bool {
	same := v.Side == e.Side && (e.Cause == "" || v.Cause == e.Cause) && (e.Culprit == "" || v.Culprit == e.Culprit)
	return same && (e.Affected == 0 || v.Affected == e.Affected) || slices.Contains(e.Also, v.Side)
}

func readLines[T any](t *testing.T, path string) (lines []T) {
	t.Helper()
	for line := range bytes.Lines(must(os.ReadFile(path))(t)) {
		var value T
		if err := json.Unmarshal(line, &value); err != nil {
			t.Fatal(err)
		}
		lines = append(lines, value)
	}
	return lines
}

func casesIn(t *testing.T, folder string) (dirs []string) {
	t.Helper()
	for _, path := range must(filepath.Glob(folder + "/*/expected.jsonl"))(t) {
		dirs = append(dirs, filepath.Dir(path))
	}
	if len(dirs) == 0 {
		t.Fatalf("%s has no cases", folder)
	}
	return dirs
}

func loadCase(t *testing.T, dir string) *offline.Rooms {
	t.Helper()
	rooms, path := offline.New(offline.Options{}), filepath.Join(dir, "recording.jsonl.gz")
	if err := rooms.Load(t.Context(), path, bytes.NewReader(must(os.ReadFile(path))(t))); err != nil {
		t.Fatal(err)
	}
	return rooms
}

func judgeCase(t *testing.T, dir string) (verdicts []*verdict.Verdict) {
	t.Helper()
	rooms := loadCase(t, dir)
	type ticket struct {
		Room, Participant string
		From, To          int64
	}
	for _, asked := range readLines[ticket](t, filepath.Join(dir, "tickets.jsonl")) {
		span := clock.Span{From: asked.From, To: asked.To}
		verdicts = append(verdicts, must(rooms.Service().Verdict(t.Context(), asked.Room, asked.Participant, span, query.Options{}))(t))
	}
	return verdicts
}

func TestRecordedCases(t *testing.T) {
	for _, dir := range slices.Concat(casesIn(t, "testdata/cases"), casesIn(t, "testdata/scripted"), casesIn(t, "../../../testdata/cases")) {
		t.Run(filepath.Base(dir), func(t *testing.T) {
			t.Parallel()
			verdicts := judgeCase(t, dir)
			for i, want := range readLines[expected](t, filepath.Join(dir, "expected.jsonl")) {
				if v := verdicts[i]; !want.NeedsBetterReports && !want.accepts(v) {
					t.Errorf("ticket %d (%s): want %v, got [%s] %s", i+1, want.Why, want.Blame, v.Branch, v.Sentence)
				}
			}
		})
	}
}

// Bob's downlink is back, and his browser, which had stopped sending for want of answers, has yet to resume.
func TestATicketOnTheSecondsAfterADeadDownlinkNamesIt(t *testing.T) {
	rooms, span := loadCase(t, "../../../testdata/cases/livekit-adapter-dead-downlink"), clock.Span{From: 1799533360434, To: 1799533365434}
	if v := must(rooms.Service().Verdict(t.Context(), "dead-downlink-12", "bob", span, query.Options{}))(t); v.Cause != verdict.Downlink {
		t.Error(v.Sentence)
	}
}
