package rules_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/report"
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

func TestARelaysBriefLossBothWaysIsNotBlamedOnTheSender(t *testing.T) {
	expectRightOrInconclusive(t, "testdata/misjudged/brief-loss-both-ways")
}

func TestARelayThatFailsTwoInACallOfThreeIsNotTakenForTheirDownlink(t *testing.T) {
	expectRightOrInconclusive(t, "testdata/misjudged/relay-fails-two-of-three")
}

// It is dead for 2 s, between two pauses in speech.
func TestABrieflyDeadMicrophoneIsNoHealth(t *testing.T) {
	accounts := parseScene(t, "v1..4 relay=a\nhost relay=a sends=mic,cam\n10..13 quiet host\n17..20 quiet host\n20..22 dead host\n22..25 quiet host").play()
	for _, who := range []string{"v1", "host"} {
		if v := judgeEveryWay(t, accounts, who, wholeSpan); v.Side == verdict.None {
			t.Error(v.Sentence)
		}
	}
}

func TestASenderIsNotToldOfHealthInABriefLossWithoutExchanges(t *testing.T) {
	expectRightOrInconclusive(t, "testdata/misjudged/brief-loss-without-exchanges")
}

// The first room is of real Chromium. In the second, each switch falls in one report.
func TestAHostsSwitchesDoNotHideTheirOutage(t *testing.T) {
	expectRightOrInconclusive(t, "testdata/misjudged/host-toggles-in-an-outage")
	accounts := parseScene(t, "v1..4 relay=a\nhost relay=a sends=mic,cam\n20..30 uplink host loss=80").play()
	host := accountOf(accounts, "host")
	for _, seq := range []int{21, 24, 28} {
		for i := range host.Reports[seq].Sent {
			host.Reports[seq].Sent[i].WasMuted = report.FlagIf(true)
		}
	}
	if v := judgeEveryWay(t, accounts, "v1", wholeSpan); v.Side == verdict.None {
		t.Error(v.Sentence)
	}
}

// Both rooms are of real Chromium, whose apps have a connection for each way.
func TestGivingUpOneOfTwoConnectionsIsNoHealth(t *testing.T) {
	expectRightOrInconclusive(t, "testdata/misjudged/host-gives-up-sending")
	expectRightOrInconclusive(t, "testdata/misjudged/speaker-gives-up-receiving")
}

// The first four rooms have one round trip in 25 some 100 ms too long, and as many reports with a tenth of the packets lost.
func TestNoiseAndFewFieldsBlameNobody(t *testing.T) {
	for _, room := range []string{"noisy-round-trips", "stray-losses-without-exchanges", "blip-among-rooms-without-exchanges", "mild-loss-with-few-fields", "brief-cap-with-few-fields"} {
		t.Run(room, func(t *testing.T) { expectRightOrInconclusive(t, "testdata/misjudged/"+room) })
	}
}

// The room is of real Chromium. The client lists the camera as on, with no counts, until the relay answers its offer.
func TestATrackThatIsNoLongerCountedBlamesNoRelay(t *testing.T) {
	expectRightOrInconclusive(t, "testdata/misjudged/camera-stopped-before-the-answer")
}

func accountOf(accounts []account.Account, participant string) *account.Account {
	return &accounts[slices.IndexFunc(accounts, func(a account.Account) bool { return a.Session.Participant == participant })]
}

func TestASlowRoundTripOfAViewersDoesNotDoubtAnOutageThatTheSenderAccountsFor(t *testing.T) {
	accounts := parseScene(t, "v1..9 relay=a responses=yes\nhost relay=a sends=mic,cam responses=yes\n20..32 uplink host").play()
	accountOf(accounts, "v1").Reports[24].RTT = report.N(300)
	if v := judgeEveryWay(t, accounts, "v1", wholeSpan); v.Side != verdict.Sender {
		t.Error(v.Sentence)
	}
}

// Nothing came in Anna's last report with tracks, and she was hidden in the next.
func TestGivingUpAReceivingConnectionThatHadDiedIsNoHealth(t *testing.T) {
	accounts := parseScene(t, "v1 relay=a\nhost relay=a sends=mic,cam\nanna relay=a sends=mic").play()
	for i := range accountOf(accounts, "anna").Reports {
		r := &accountOf(accounts, "anna").Reports[i]
		if r.Connection, r.Hidden = report.Connected, report.FlagIf(i == 3); i > 1 {
			r.Received = nil
		}
		for j := range r.Received {
			r.Received[j].Packets = report.N(0)
		}
	}
	if v := judgeEveryWay(t, accounts, "anna", wholeSpan); v.Rule != "connection-given-up" {
		t.Error(v.Sentence)
	}
}

func TestViewersOwnOutagesAsAnUplinksLossEndsBlameNoRelay(t *testing.T) {
	if knownbug.Expect(t, "Relay r0") {
		return
	}
	expectRightOrInconclusive(t, "testdata/misjudged/own-outages-of-most-viewers")
}
