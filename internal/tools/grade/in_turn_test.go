package grade

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
)

// For some of these kinds the truth lets a verdict be inconclusive. With several rooms on the relay, most must name it all the same.
func TestARelayThatFailsItsPeopleInTurnIsBlamed(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		kind string
		seed uint64
		// incident is what the relay's one incident must say, if one is due.
		incident string
	}{
		{"relay-chronic", 1, "again and again"},
		{"relay-chronic", 3, "again and again"},
		{"relay-chronic-in-one-room", 1, "again and again"},
		{"relay-unreachable", 1, "Relay"},
	} {
		t.Run(fmt.Sprint(c.kind, "-", c.seed), func(t *testing.T) {
			t.Parallel()
			held := holdTrial(t, kindsOf(t, c.kind)[0], c.seed)
			relay, owed, blamed := "", 0, 0
			for _, a := range held.answers {
				if a.Side != verdict.Inconclusive && !right(&a.truth, a.Verdict) {
					t.Errorf("the truth is %v: %v", a.truth.Blame, &a)
				}
				if a.truth.Side == string(verdict.Relay) {
					relay, owed = a.truth.Culprit, owed+1
					if a.Side == verdict.Relay {
						blamed++
					}
				}
			}
			if owed == 0 || 4*blamed < 3*owed {
				t.Errorf("%d of %d tickets blame the relay", blamed, owed)
			}
			its := slices.DeleteFunc(held.incidents, func(i incident.Incident) bool { return i.Culprit != relay })
			if c.incident != "" && (len(its) != 1 || !strings.Contains(its[0].Sentence, c.incident)) {
				t.Errorf("its incidents are %+v", its)
			}
		})
	}
}

// They are few enough to be one company behind its firewall, so the verdict names both.
func TestNewcomersWhoAreAllRefusedSuspectTheirRelay(t *testing.T) {
	t.Parallel()
	refused := 0
	for _, a := range holdTrial(t, kindsOf(t, "newcomers-refused")[0], 2).answers {
		if a.truth.Side != string(verdict.Relay) {
			continue
		}
		refused++
		if !slices.ContainsFunc(append(a.Suspects, a.Blame), func(b verdict.Blame) bool { return b.Culprit == a.truth.Culprit }) {
			t.Error(&a)
		}
	}
	if refused == 0 {
		t.Error("nobody who was refused asks")
	}
}

func TestLinesThatFailInTurnConvictNoRelay(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"lines-chronic", "provider-chronic-fills-relay", "office-chronic", "one-bad-line-in-each-room", "newcomers-behind-firewalls"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()

			held := holdTrial(t, kindsOf(t, kind)[0], 13)
			for _, a := range held.answers {
				if a.Side == verdict.Relay {
					t.Error(&a)
				}
			}
			if slices.ContainsFunc(held.incidents, func(i incident.Incident) bool { return isChronic(&i) }) {
				t.Errorf("the incidents are %+v", held.incidents)
			}
		})
	}
}

// It has most of a relay of three rooms, and by chance few people on the others. See journal/chronic-relay.md.
func TestAProviderThatFailsMostOfARelayInTurnIsNotTakenForIt(t *testing.T) {
	t.Parallel()
	holdOneRoom(t, "provider-chronic-fills-relay", 9310007, 4)
	held := holdTrial(t, kindsOf(t, "provider-chronic-fills-relay")[0], 9310007)
	doubts := 0
	for _, a := range held.answers {
		suspects := func(side verdict.Side) bool {
			return slices.ContainsFunc(a.Suspects, func(b verdict.Blame) bool { return b.Side == side })
		}
		if a.Branch == "relay-chronic" {
			if doubts++; a.Side != verdict.Inconclusive || !suspects(verdict.Relay) || !suspects(verdict.Viewer) {
				t.Error(&a)
			}
		}
	}
	if doubts == 0 || slices.ContainsFunc(held.incidents, func(i incident.Incident) bool { return isChronic(&i) }) {
		t.Errorf("%d verdicts name both suspects, and the incidents are %+v", doubts, held.incidents)
	}
}

func TestASenderWhoseHandshakeFailsIsNotBlamedForTheirUplink(t *testing.T) {
	t.Parallel()
	// On the second seed, the sender's client does not give the state of its connection.
	for _, seed := range []uint64{1, 9310000} {
		held := holdTrial(t, kindsOf(t, "handshake-fails")[0], seed)
		if !slices.ContainsFunc(held.answers, func(a answer) bool { return a.Branch == "sender-was-answered" }) {
			t.Errorf("on seed %d, no ticket is on a sender whose checks were answered", seed)
		}
		for _, a := range held.answers {
			if a.Side == verdict.Sender {
				t.Error(&a)
			}
		}
	}
}
