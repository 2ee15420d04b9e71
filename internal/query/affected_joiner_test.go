package query_test

import (
	"math"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lane/clock"
)

// Six calls are on a relay that fails for 8 s, and a seventh joins in the last of those.
func TestACallThatJoinsAsAFaultEndsIsAmongTheAffected(t *testing.T) {
	rooms := recorded(t, "joins-as-a-fault-ends")
	fault := orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))[0]
	listed := 0
	for _, room := range orPanic(rooms.Service().Affected(t.Context(), &fault)).Rooms {
		listed += len(room.People)
	}
	if listed < fault.Affected {
		t.Errorf("%d people are listed of: %s", listed, fault.Sentence)
	}
}
