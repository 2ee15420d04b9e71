package incident

import (
	"math/rand/v2"
	"testing"
)

func TestASliceIsSuspectOnceEnoughSessionsAreHarmedInAnyWayAndOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var signs Signs
		harmed, broadInTen := map[uint32]bool{}, random.IntN(11)
		for range 40 {
			session := random.Uint32N(LeastHit + 2)
			signs.Add(session, random.IntN(10) < broadInTen, false)
			if harmed[session] = true; signs.Suspect() != (len(harmed) >= LeastHit) {
				t.Fatalf("with %d sessions harmed, %+v is suspect: %v", len(harmed), signs, signs.Suspect())
			}
		}
	}
}
