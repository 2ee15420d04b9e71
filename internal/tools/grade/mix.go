package grade

import (
	"context"
	"math"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/diagnosis/verdict"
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
	mixLiveLag                      = 2000 // ms
)

// mixAskedAt is when provisional verdicts are asked for, in ms from the start: 6 to 40 s after each failure of a relay begins.
var mixAskedAt = []int64{60_000, 86_000, 100_000, 146_000, 175_000}

// WideMix simulates the benchmark's wide mix once for each of the plan's seeds, and grades its verdicts.
func WideMix(ctx context.Context, plan Plan) (*Sheet, error) {
	s := &Sheet{backlog: plan.Options.Backlog}
	for seed := plan.FirstSeed; seed < plan.FirstSeed+uint64(plan.Seeds); seed++ { //nolint:gosec // not negative
		m, err := mix.New(mix.Config{
			Seed: seed, Start: scenario.DefaultStart, Length: mixLength, Seats: mixSeats, Keynote: mixKeynote, Wide: true, Relays: mixRelays, Backlog: plan.Options.Backlog,
		})
		if err != nil {
			return nil, err
		}
		known := len(s.Misses)
		if err := s.mix(ctx, m, plan.FinalOnly); err != nil {
			return nil, err
		}
		for i := range s.Misses[known:] {
			s.Misses[known+i].Seed = seed
		}
	}
	return s, nil
}

func replayOf(m *mix.Mix) *replay {
	r := &replay{Rooms: offline.New(offline.Options{})}
	for seat := range m.Seats() {
		for nth, stream := 1, m.Stream(seat, 0); stream != nil; nth, stream = nth+1, m.Stream(seat, nth) {
			r.streams = append(r.streams, stream)
		}
	}
	return r
}

// untilInParallel is until, for many streams.
func (r *replay) untilInParallel(now int64) error {
	return inParallel(len(r.streams), func(i int) error { return r.advance(r.streams[i], now) })
}

func (s *Sheet) mix(ctx context.Context, m *mix.Mix, finalOnly bool) error {
	r := replayOf(m)
	for i := 0; i < len(mixAskedAt) && !finalOnly; i++ {
		if err := s.mixEarly(ctx, r, m, scenario.DefaultStart+mixAskedAt[i]); err != nil {
			return err
		}
	}
	draw := func(n int64) mix.Ticket {
		return m.Ticket(n, world.Span{To: scenario.DefaultStart + mixLength.Milliseconds()})
	}
	return r.judgeDrawn(ctx, math.MaxInt64, draw, func(_ mix.Ticket, c truth.Case, v *verdict.Verdict) { s.Mark(c, v) })
}

// mixEarly asks while reports are still coming. As in the benchmark, every second span ends just before the question.
func (s *Sheet) mixEarly(ctx context.Context, r *replay, m *mix.Mix, now int64) error {
	draw := func(n int64) mix.Ticket {
		t := m.Ticket(now+n, world.Span{To: now - mixLiveLag})
		if later := now - mixLiveLag - t.To; n%2 == 0 && t.Person.Leaves > now {
			t.From, t.To = t.From+later, t.To+later
		}
		return t
	}
	return r.judgeDrawn(ctx, now, draw, func(t mix.Ticket, c truth.Case, v *verdict.Verdict) {
		miss, over := Miss{Flaw: Changed, Case: c, Verdict: v, AskedAt: now}, c.Truth.End+overAfter
		s.markEarly(miss, c.Truth.Decidable && c.Truth.End != 0 && over <= now && r.savedUntil(t) >= over, t.Guilty)
		if c.Truth.Decidable && v.Side != verdict.Inconclusive && s.kind(miss.Kind()).Changed.note(!right(&c.Truth, v)) {
			s.Misses = append(s.Misses, miss)
		}
	})
}

// savedUntil is the time up to which the reports of a ticket's person are in.
func (r *replay) savedUntil(t mix.Ticket) int64 {
	for _, s := range r.streams {
		if s.Person.ID == t.Person.ID && s.Room.ID == t.Room {
			if next, more := s.Peek(); more {
				return next.End - report.DefaultDur
			}
		}
	}
	return math.MaxInt64
}

// judgeDrawn judges the tickets that have a clear truth, on the reports that are delivered by a time.
func (r *replay) judgeDrawn(ctx context.Context, now int64, draw func(n int64) mix.Ticket, visit func(mix.Ticket, truth.Case, *verdict.Verdict)) error {
	if err := r.untilInParallel(now); err != nil {
		return err
	}
	tickets, cases, verdicts := make([]mix.Ticket, mixTickets), make([]truth.Case, mixTickets), make([]*verdict.Verdict, mixTickets)
	err := inParallel(mixTickets, func(n int) (err error) {
		tickets[n] = draw(int64(n))
		if answer, graded := tickets[n].Truth(); graded {
			cases[n] = truth.Case{Ticket: tickets[n].Ticket, Truth: answer}
			verdicts[n], err = r.judge(ctx, cases[n].Ticket)
		}
		return err
	})
	for n, v := range verdicts {
		if v != nil {
			visit(tickets[n], cases[n], v)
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
