package plan

import "testing"

func TestEachSeatHasOneWorkerWithinTheFileLimit(t *testing.T) {
	for _, load := range []Load{
		{Participants: 2, Parts: 3, Pack: 1},
		{Participants: 18_001, Keynote: 18_001, Parts: 1, Pack: 1},
		{Participants: 1_500_000, Keynote: 60_000, Parts: 12, Pack: 1},
		{Participants: 250_007, Keynote: 101, Parts: 2, Pack: 100},
	} {
		owners := make([]int, load.Participants)
		for part := range load.Parts {
			p := Plan{Load: load, Part: part}
			for worker := range p.Workers() {
				seats := p.Seats(worker)
				if len(seats)/load.Pack > ConnectionsPerProcess+1 {
					t.Errorf("%+v: a worker has %d seats", load, len(seats))
				}
				for _, seat := range seats {
					owners[seat]++
				}
			}
		}
		for seat, n := range owners {
			if n != 1 {
				t.Fatalf("%+v: seat %d has %d workers", load, seat, n)
			}
		}
	}
}
