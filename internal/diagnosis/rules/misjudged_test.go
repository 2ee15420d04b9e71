package rules_test

import (
	"path/filepath"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/knownbug"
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

func TestASwitchInDoubtIsNotPutDownToMissingReports(t *testing.T) {
	for _, v := range judgeCase(t, "testdata/scripted/new-tab-mutes") {
		if strings.Contains(v.Sentence, "missing") {
			t.Errorf("all reports are there, but: %s", v.Sentence)
		}
	}
}

// journal/misjudged.md says what was tried for each of the rest.

func TestARelaysBriefLossBothWaysIsNotBlamedOnTheSender(t *testing.T) {
	if !knownbug.Expect(t, "got Host's uplink") {
		expectRightOrInconclusive(t, "testdata/misjudged/brief-loss-both-ways")
	}
}

func TestARelayThatFailsTwoInACallOfThreeIsNotTakenForTheirDownlink(t *testing.T) {
	if !knownbug.Expect(t, "downlink") {
		expectRightOrInconclusive(t, "testdata/misjudged/relay-fails-two-of-three")
	}
}

// It is dead for 2 s, between two pauses in speech.
func TestABrieflyDeadMicrophoneIsNoHealth(t *testing.T) {
	if knownbug.Expect(t, "No episode") {
		return
	}
	accounts := parseScene(t, "v1..4 relay=a\nhost relay=a sends=mic,cam\n10..13 quiet host\n17..20 quiet host\n20..22 dead host\n22..25 quiet host").play()
	if v := judgeEveryWay(t, accounts, "v1", wholeSpan); v.Side == verdict.None {
		t.Error(v.Sentence)
	}
}

func TestASenderIsNotToldOfHealthInABriefLossWithoutExchanges(t *testing.T) {
	if !knownbug.Expect(t, "got No episode") {
		expectRightOrInconclusive(t, "testdata/misjudged/brief-loss-without-exchanges")
	}
}
