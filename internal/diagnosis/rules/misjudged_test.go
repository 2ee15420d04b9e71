package rules_test

import (
	"path/filepath"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

func expectRightOrInconclusive(t *testing.T, dir string) {
	verdicts := judgeCase(t, dir)
	for i, want := range readLines[expected](t, filepath.Join(dir, "expected.jsonl")) {
		if v := verdicts[i]; !want.accepts(v) && v.Side != verdict.Inconclusive {
			t.Errorf("ticket %d: want %v, got %s", i+1, want.Blame, v.Sentence)
		}
	}
}

// The room is cases/model-camera-stutters-call, without freezes and freeze_ms.
func TestAnAbsentCounterShowsNoHealth(t *testing.T) {
	expectRightOrInconclusive(t, "testdata/misjudged/no-freezes")
}

// The room is cases/sfu-clean-ignoredtx, with no time exchanges and each clock up to 1.5 s off.
func TestAPauseInSpeechBlamesNoRelayInARoomWithoutExchanges(t *testing.T) {
	expectRightOrInconclusive(t, "testdata/misjudged/no-exchanges")
}
