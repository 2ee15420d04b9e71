package plan

import (
	"testing"
	"time"
)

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

func TestAKeynoteThatJoinsInTheRampIsFullBeforeItsFirstFault(t *testing.T) {
	l := Load{Seed: 1, Participants: 5000, Keynote: 5000, Start: 1_799_000_000_000, Ramp: time.Minute, Duration: time.Minute, JoinInRamp: true}
	rooms, err := l.Mix()
	if err != nil {
		t.Fatal(err)
	}
	room, halfway, faults, onHost := rooms.Room(0), 0, 0, 0
	for range room.Present(l.Start + 30_000) {
		halfway++
	}
	for _, p := range room.Stage {
		for _, f := range p.Faults {
			faults++
			if f.From < l.Measured().UnixMilli() {
				t.Errorf("a fault begins %d ms into the ramp", f.From-l.Start)
			}
		}
	}
	for n := range int64(1000) {
		if rooms.Ticket(n, room.Open).Person == room.Stage[0] {
			onHost++
		}
	}
	if halfway < 2300 || halfway > 2700 || faults == 0 || onHost > 5 {
		t.Errorf("%d have joined halfway, the stage has %d faults, and %d tickets of 1000 are the host's", halfway, faults, onHost)
	}
}
