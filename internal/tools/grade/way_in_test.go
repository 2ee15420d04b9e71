package grade

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

// Each kind draws its sizes, shares and lengths by the seed. See journal/way-in-and-background.md for many seeds.
func TestFaultsOnTheWayInAndInBackgroundTabsBlameNobodyElse(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		kind string
		seed uint64
		// side is the true one, and named the least percentage of its tickets that must name the culprit.
		side  verdict.Side
		named int
	}{
		{"relay-drops-senders-in-turn", 1, verdict.Relay, 0},
		{"relay-drops-senders-in-turn", 12, verdict.Relay, 0},
		{"uplinks-chronic", 2, verdict.Sender, 80},
		{"relay-drops-a-room", 1, verdict.Relay, 0},
		{"relay-drops-a-room", 3, verdict.Relay, 0},
		{"joins-time-out", 3, verdict.Relay, 0},
		{"joins-time-out", 13, verdict.Relay, 0},
		{"school-cannot-connect", 8, verdict.Viewer, 0},
		{"background-reconnects", 1, verdict.Relay, 0},
		{"background-join-fails", 39, verdict.Viewer, 0},
		{"background-shared-fault", 1, verdict.Sender, 0},
	} {
		t.Run(fmt.Sprint(c.kind, "-", c.seed), func(t *testing.T) {
			t.Parallel()
			owed, named := 0, 0
			for _, a := range holdTrial(t, kindsOf(t, c.kind)[0], c.seed).answers {
				if a.Side != verdict.Inconclusive && !right(&a.truth, a.Verdict) {
					t.Errorf("the truth is %v: %v", a.truth.Blame, &a)
				}
				if a.truth.Side == string(c.side) {
					if owed++; a.Side == c.side {
						named++
					}
				}
			}
			t.Logf("%d of %d tickets name the culprit", named, owed)
			if owed == 0 || 100*named < c.named*owed {
				t.Fail()
			}
		})
	}
}

func TestAFaultOnTheWayInOpensNoIncidentOfAnInnocent(t *testing.T) {
	t.Parallel()
	for name, innocent := range map[string]verdict.Side{
		"model-school-cannot-connect": verdict.Relay, "model-relay-drops-senders-in-turn": verdict.Sender, "model-relay-drops-one-call": verdict.Sender,
	} {
		path := filepath.Join("testdata/cases", name, "recording.jsonl.gz")
		recording, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		rooms := offline.New(offline.Options{})
		if err := rooms.Load(t.Context(), path, bytes.NewReader(recording)); err != nil {
			t.Fatal(err)
		}
		found, err := rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt})
		if err != nil {
			t.Fatal(err)
		}
		for _, i := range found {
			if i.Side == innocent {
				t.Errorf("%s: %s", name, i.Sentence)
			}
		}
	}
}

func TestARelayThatDropsTheSendersOfManyRoomsInTurnIsBlamed(t *testing.T) {
	t.Parallel()
	for _, v := range judgeCase(t, "testdata/cases/model-relay-drops-senders-in-turn") {
		if v.Culprit != "ams-1" {
			t.Error(v.Sentence)
		}
	}
}

// Most of its rooms have several senders. A viewer who loses one of them still votes that they are fine.
func TestARelayThatDropsTheSendersOfPanelsInTurnIsNotTakenForTheirUplinks(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "sender uplink") {
		return
	}
	holdRightOrInconclusive(t, kindsOf(t, "relay-drops-senders-in-turn")[0].Build(10, scenario.Options{Rooms: scenario.MinRooms}), &Plan{FinalOnly: true})
}

// A minute's report dilutes a few seconds of loss to a light sign, so most of the relay's viewers seem to have been spared.
func TestNeighboursInBackgroundTabsDoNotClearTheirRelay(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "said viewer") {
		return
	}
	holdRightOrInconclusive(t, kindsOf(t, "background-shared-fault")[0].Build(5057, scenario.Options{}), &Plan{FinalOnly: true})
}

func TestARelayThatStopsReadingGetsNoUplinkBlamedAtFirst(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "said sender uplink") {
		return
	}
	holdRightOrInconclusive(t, kindsOf(t, "relay-stops-reading")[0].Build(6200002, scenario.Options{}), &Plan{})
}
