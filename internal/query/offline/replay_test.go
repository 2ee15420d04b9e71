package offline

import (
	"reflect"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/report"
)

func TestAReplayGivesTheVerdictsOfTheWholeRecording(t *testing.T) {
	const seats = 150
	m, err := mix.New(mix.Config{Seed: 1, Start: keynoteStart, Length: 150 * time.Second, Seats: seats, Keynote: seats})
	if err != nil {
		t.Fatal(err)
	}
	room, whole := m.Room(0), New(Options{})
	for seat := range seats {
		if err := addSeat(whole, m, seat); err != nil {
			t.Fatal(err)
		}
	}
	replayed, err := New(Options{LaneSize: 16}).Replay(t.Context(), Source{
		Room: room.ID, Seats: seats, Add: func(to *Rooms, seat int) error { return addSeat(to, m, seat) },
	})
	if err != nil {
		t.Fatal(err)
	}
	sides := map[verdict.Side]bool{}
	for seat := range seats {
		span := clock.Span{From: keynoteStart + int64(seat%3)*50_000, To: room.Open.To}
		who := room.At(seat, span.To-5000).Participant
		want, err := whole.Service().Verdict(t.Context(), room.ID, who, span, query.Options{})
		if err != nil {
			t.Fatal(err)
		}
		got, err := replayed.Verdict(t.Context(), room.ID, who, span, query.Options{})
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("seat %d: error %v, and\n%+v\nin place of\n%+v", seat, err, got, want)
		}
		sides[got.Side] = true
	}
	if !sides[verdict.Sender] || !sides[verdict.Relay] || !sides[verdict.Viewer] {
		t.Errorf("the verdicts had only the sides %v", sides)
	}
}

// addSeat adds all the sessions and reports of one seat of a mix.
func addSeat(to *Rooms, m *mix.Mix, seat int) (err error) {
	var r report.Report
	for nth, s := 1, m.Stream(seat, 0); s != nil && err == nil; nth, s = nth+1, m.Stream(seat, nth) {
		err = to.AddSession(s.Room.ID, &s.Person.Session)
		for _, more := s.Next(&r); more && err == nil; _, more = s.Next(&r) {
			err = to.AddReport(s.Room.ID, s.Person.ID, &r)
		}
	}
	return err
}
