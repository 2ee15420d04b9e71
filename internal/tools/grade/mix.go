package grade

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

// The size of one wide mix: about 1.5 million reports, and three failures of relays that have some 25 rooms each.
const (
	mixSeats, mixKeynote, mixRelays = 8000, 1000, 12
	mixLength                       = 3 * time.Minute
	mixTickets                      = 1500
)

// WideMix simulates the benchmark's wide mix once for each seed, and grades the verdicts on all reports.
func WideMix(ctx context.Context, firstSeed uint64, seeds int) (*Sheet, error) {
	s := new(Sheet)
	for seed := firstSeed; seed < firstSeed+uint64(seeds); seed++ { //nolint:gosec // not negative
		m, err := mix.New(mix.Config{
			Seed: seed, Start: scenario.DefaultStart, Length: mixLength, Seats: mixSeats, Keynote: mixKeynote, Wide: true, Relays: mixRelays,
		})
		if err != nil {
			return nil, err
		}
		known := len(s.Misses)
		if err := s.mix(ctx, m); err != nil {
			return nil, err
		}
		for i := range s.Misses[known:] {
			s.Misses[known+i].Seed = seed
		}
	}
	return s, nil
}

func (s *Sheet) mix(ctx context.Context, m *mix.Mix) error {
	rooms := offline.New(offline.Options{})
	if err := inParallel(m.Seats(), func(seat int) error { return addSeat(rooms, m, seat) }); err != nil {
		return err
	}
	service := rooms.Service()
	cases, verdicts := make([]truth.Case, mixTickets), make([]*verdict.Verdict, mixTickets)
	err := inParallel(mixTickets, func(n int) (err error) {
		t := m.Ticket(int64(n), world.Span{To: scenario.DefaultStart + mixLength.Milliseconds()})
		if answer, graded := t.Truth(); graded {
			cases[n] = truth.Case{Ticket: t.Ticket, Truth: answer}
			verdicts[n], err = service.Verdict(ctx, t.Room, t.Participant, clock.Span{From: t.From, To: t.To}, query.Options{})
		}
		return err
	})
	for n, v := range verdicts {
		if v != nil {
			s.Mark(cases[n], v)
		}
	}
	return err
}

func addSeat(rooms *offline.Rooms, m *mix.Mix, seat int) (err error) {
	var r report.Report
	for nth, s := 1, m.Stream(seat, 0); s != nil && err == nil; nth, s = nth+1, m.Stream(seat, nth) {
		err = rooms.AddSession(s.Room.ID, &s.Person.Session)
		for _, more := s.Next(&r); more && err == nil; _, more = s.Next(&r) {
			err = rooms.AddReport(s.Room.ID, s.Person.ID, &r)
		}
	}
	return err
}

func inParallel(n int, do func(int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}
