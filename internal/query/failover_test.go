package query_test

import (
	"bytes"
	"math"
	"os"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

// recordedFault is when the relay fails in the generated recordings of failovers.
const recordedFault = 1799500040000

func recorded(t *testing.T, name string) *offline.Rooms {
	rooms := offline.New(offline.Options{})
	orPanic(0, rooms.Load(t.Context(), name, bytes.NewReader(orPanic(os.ReadFile("testdata/"+name+".jsonl.gz")))))
	return rooms
}

// Somebody is on the healthy relay within 2 s, and the loss goes on until the others have followed.
func TestAQuickFailoverBlamesTheRelayThatFailed(t *testing.T) {
	t.Parallel()
	for _, scene := range []string{"call", "slow-host", "lossy", "usual-loss"} {
		expectTheFailedRelay(t, scene)
	}
}

// The viewers count on the healthy relay what the failing one loses of the host, who is still there.
func TestAQuickFailoverBlamesTheLossyRelayThatTheHostIsStillOn(t *testing.T) {
	t.Parallel()
	expectTheFailedRelay(t, "host-stays")
}

func expectTheFailedRelay(t *testing.T, scene string) {
	span := clock.Span{From: recordedFault - 5000, To: recordedFault + 25_000}
	if v := orPanic(recorded(t, "failover-"+scene).Service().Verdict(t.Context(), "r0", "u0-1", span, query.Options{})); v.Culprit != "a" {
		t.Errorf("%s: %s", scene, v.Sentence)
	}
}

// Viewers on the other relays lose the hosts who are on x0, in the same seconds.
func TestARelaysOwnSpillOverIsNotTakenForAProvidersFault(t *testing.T) {
	t.Parallel()
	all := orPanic(recorded(t, "relay-spills-over").Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))
	if len(all) != 1 || all[0].Culprit != "x0" {
		t.Errorf("the incidents are %v", all)
	}
}
