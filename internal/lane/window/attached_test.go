package window

import (
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestRelaysAskedTogetherAreAnsweredAsEachAlone(t *testing.T) {
	var l testLane
	dice := rand.New(rand.NewPCG(1, 0))
	for _, e := range randomEntries(dice) {
		l.add(t, dice.IntN(3), &e)
	}
	var q Query
	for _, at := range []int64{epoch + 20_000, epoch + 40_000} {
		for i, relay := range []string{"a", "b", "", "a", "nowhere"} {
			q.Attached = append(q.Attached, Attached{Relay: relay, At: at, Until: at + Reach, Limit: 100 >> (2 * i)})
		}
	}
	together := askAttached(q.Attached, &l.roster, l.sets)
	for i := range q.Attached {
		if diff := cmp.Diff(askAttached(q.Attached[i:i+1], &l.roster, l.sets)[0], together[i]); diff != "" {
			t.Errorf("%+v: %s", q.Attached[i], diff)
		}
	}
	if a := together[0]; a.Count < 2 || len(a.First) != a.Count || len(together[3].First) != 1 || together[4].Count != 0 {
		t.Errorf("the answers are %+v", together[:5])
	}
}
