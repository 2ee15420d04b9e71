package rules_test

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// The relay's outage goes on beyond all that the ticket reads.
func TestAViewersOutageDoesNotGetTheTimeOfTheRelaysThatFollows(t *testing.T) {
	accounts := parseScene(t, "host relay=a sends=mic,cam\na1..5 relay=a\nb1..6 relay=b\n20..30 downlink b1\n30..70 relay b").play()
	v := judgeEveryWay(t, accounts, "b1", clock.Span{From: at(20), To: at(30)})
	if v.Side != verdict.Viewer || v.End > at(32) {
		t.Errorf("for %d ms: %s", v.End-v.Start, v.Sentence)
	}
}

func TestASessionThatEndedInAReloadAwaitsNoAudience(t *testing.T) {
	accounts := parseScene(t, "anna relay=a sends=mic crashes=10\ntab as=anna relay=a sends=mic joins=11 leaves=50\nben relay=a watches=tab leaves=45").play()
	if v := judgeEveryWay(t, accounts, "anna", clock.Span{From: at(20), To: at(55)}); v.Side != verdict.None {
		t.Error(v.Sentence)
	}
}

func TestTheTimeBeforeALateFirstReportIsNotCalledHealthy(t *testing.T) {
	const room = "host relay=a sends=mic,cam\nanna relay=a joins=44\nben relay=a\n"
	for name, c := range map[string]struct {
		others   string
		joinedAt float64
		to       float64
		want     verdict.Side
	}{
		"she joined long before it":       {"15..25 uplink host", 6, 60, verdict.Inconclusive},
		"the span ends before it":         {"15..25 uplink host", 6, 30, verdict.Inconclusive},
		"her app took a moment to start":  {"", 36, 60, verdict.None},
		"she was there in another window": {"tab as=anna relay=a leaves=43", 6, 60, verdict.None},
	} {
		accounts := parseScene(t, room+c.others).play()
		accounts[slices.IndexFunc(accounts, func(a account.Account) bool { return a.Session.JoinedAt == at(44) })].Session.JoinedAt = at(c.joinedAt)
		if v := judgeEveryWay(t, accounts, "anna", clock.Span{From: at(10), To: at(c.to)}); v.Side != c.want {
			t.Errorf("%s: %s", name, v.Sentence)
		}
	}
}

func TestBeingThrownOutIsNoHealth(t *testing.T) {
	for connection, want := range map[report.Connection]verdict.Side{report.Connected: verdict.None, report.Failed: verdict.Inconclusive} {
		accounts := parseScene(t, "host relay=a sends=mic,cam leaves=20\nv1..3 relay=a leaves=20").play()
		for _, a := range accounts {
			a.Reports[len(a.Reports)-1].Connection = connection
		}
		for _, who := range []string{"host", "v1"} {
			if v := judgeEveryWay(t, accounts, who, wholeSpan); v.Side != want {
				t.Errorf("%s ends as %v: %s", who, connection, v.Sentence)
			}
		}
	}
}
