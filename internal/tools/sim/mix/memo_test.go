package mix

import (
	"reflect"
	"testing"
	"time"

	"example.com/freezeframe/report"
)

func TestAMemoChangesNoReport(t *testing.T) {
	for seed := range uint64(4) {
		var rooms [2]*Room
		for i := range rooms {
			m, err := New(Config{Seed: seed, Start: start, Length: 2 * time.Minute, Seats: memoSeats, Keynote: memoSeats, Wide: seed%2 == 1})
			if err != nil {
				t.Fatal(err)
			}
			rooms[i] = m.Room(0)
		}
		if rooms[0].Memo == nil {
			t.Fatal("the room has no memo")
		}
		rooms[1].Memo = nil
		var got, want report.Report
		for seat := range 150 {
			shared, alone := rooms[0].Stream(rooms[0].Person(seat, 0)), rooms[1].Stream(rooms[1].Person(seat, 0))
			for _, more := alone.Next(&want); more; _, more = alone.Next(&want) {
				shared.Next(&got)
				if !reflect.DeepEqual(got, want) {
					t.Fatalf("seed %d, seat %d: with the memo\n%+v\nand without it\n%+v", seed, seat, got, want)
				}
			}
		}
	}
}
