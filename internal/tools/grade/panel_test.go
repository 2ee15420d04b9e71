package grade

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
)

var (
	panelSeed  = flag.Uint64("panel-seed", 1, "the first seed on which verdicts of the panel are compared with everybody's")
	panelSeeds = flag.Uint64("panel-seeds", 0, "how many seeds to compare; each takes about a minute")
	panelRooms = flag.String("panel-rooms", "storm wide kinds", "in which rooms")
)

// withPanelFrom is rooms that have a panel from another audience on.
type withPanelFrom struct {
	*offline.Rooms
	audience       int
	readOtherRooms atomic.Bool
}

func (w *withPanelFrom) PanelFrom() (audience int, ready bool) { return w.audience, true }

func (w *withPanelFrom) Votes(ctx context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	w.readOtherRooms.Store(true)
	return w.Rooms.Votes(ctx, q)
}

// Open leaves no verdict final, which spares each ticket the count of everybody.
func (w *withPanelFrom) Open(ctx context.Context, id string) (query.Room, error) {
	room, err := w.Rooms.Open(ctx, id)
	return stillOpen{room}, err
}

type stillOpen struct{ query.Room }

func (r stillOpen) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	a, err := r.Room.Ask(ctx, q)
	if err == nil {
		a.Watermark = 1
	}
	return a, err
}

// panelTally counts how the verdicts that may use a panel compare with those on everybody.
type panelTally struct {
	t      *testing.T
	mu     sync.Mutex
	counts map[string]int
	// shown has the kinds of difference in this room of which an example has been logged.
	shown sync.Map
}

// compare asks a ticket both ways. Its truth is worked out only if the two differ.
func (p *panelTally) compare(r *replay, when string, ticket truth.Ticket, truthOf func() (truth.Truth, bool)) error {
	var both [2]*verdict.Verdict
	for i, audience := range [...]int{math.MaxInt, 1000} {
		span := clock.Span{From: ticket.From, To: ticket.To}
		rooms := &withPanelFrom{Rooms: r.Rooms, audience: audience}
		v, err := query.New(rooms, r.End).Verdict(p.t.Context(), ticket.Room, ticket.Participant, span, query.Options{})
		if err != nil {
			return err
		}
		both[i] = v
		if rooms.readOtherRooms.Load() {
			p.count(when + ", besides: other rooms were read by " + [...]string{"everybody's", "the panel's"}[i])
		}
	}
	everybody, panel := both[0], both[1]
	outcome := "the same"
	switch {
	case panel.Panel == 0 && panel.Digest != everybody.Digest:
		return fmt.Errorf("%+v has another digest, and no panel", ticket)
	case panel.Panel == 0 && panel.Compared > 100:
		outcome = "everybody was asked"
	case panel.Panel == 0:
		outcome = "no witness was needed"
	case panel.Blame != everybody.Blame:
		answer, graded := truthOf()
		outcome = fmt.Sprintf("another blame, %s in place of %s", worth(&answer, graded, panel), worth(&answer, graded, everybody))
		if _, shown := p.shown.LoadOrStore(everybody.Branch+panel.Branch, true); !shown {
			p.t.Logf("%s, %s: %+v, truly %s\n\t%s: %s\n\t%s: %s", when, outcome, ticket, answer.Side, everybody.Branch, everybody.Sentence, panel.Branch, panel.Sentence)
		}
	case panel.Rule != everybody.Rule:
		outcome = fmt.Sprintf("the same blame, by %s in place of %s", panel.Rule, everybody.Rule)
	}
	p.count(when + ": " + outcome)
	return nil
}

func (p *panelTally) count(outcome string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.counts[outcome]++
}

func worth(answer *truth.Truth, graded bool, v *verdict.Verdict) string {
	switch {
	case v.Side == verdict.Inconclusive:
		return "inconclusive"
	case !graded:
		return "ungraded"
	case right(answer, v):
		return "right"
	}
	return "wrong"
}

// storm compares a real storm's tickets as they are asked, in steps of 5 s, and once all reports are in.
func (p *panelTally) storm(seed uint64) error {
	const seats, length, step = 20_000, 150_000, 5000
	during := world.Span{From: scenario.DefaultStart + 30_000, To: scenario.DefaultStart + length}
	m, err := mix.New(mix.Config{Seed: seed, Start: scenario.DefaultStart, Length: (length + 30_000) * time.Millisecond, Seats: seats, Keynote: seats, Storm: during})
	if err != nil {
		return err
	}
	r, complaints := replayOf(m), m.Room(0).Complaints(300)
	ask := func(when string, now int64, complaints []mix.Complaint) error {
		return cmp.Or(r.untilInParallel(now), inParallel(len(complaints), func(n int) error {
			ticket := complaints[n].AsOf(min(now, complaints[n].Due))
			return p.compare(r, when, ticket.Ticket, ticket.Truth)
		}))
	}
	for _, now := range []int64{during.From + 20_000, during.From + 45_000, during.From + 70_000} {
		due := slices.DeleteFunc(slices.Clone(complaints), func(c mix.Complaint) bool { return c.Due > now || c.Due <= now-2*step })
		if err := ask("storm, at once", now, due); err != nil {
			return err
		}
	}
	return ask("storm", math.MaxInt64, complaints)
}

// wide compares the tickets on a keynote whose relays other rooms share.
func (p *panelTally) wide(seed uint64) error {
	const length = 150_000
	m, err := mix.New(mix.Config{Seed: seed, Start: scenario.DefaultStart, Length: length * time.Millisecond, Seats: 11_000, Keynote: 9000, Wide: true, Relays: 6})
	if err != nil {
		return err
	}
	r := replayOf(m)
	return cmp.Or(r.untilInParallel(math.MaxInt64), inParallel(400, func(n int) error {
		ticket := m.Ticket(int64(n), world.Span{To: scenario.DefaultStart + length})
		if ticket.In() != m.Room(0) {
			return nil
		}
		return p.compare(r, "wide", ticket.Ticket, ticket.Truth)
	}))
}

// kinds compares the tickets on two faults in a keynote, of providers, of shared relays or in pairs. Neighbouring seeds take different kinds.
func (p *panelTally) kinds(seed uint64) error {
	const atOnce, size = 2, 5999
	kinds, err := scenario.Select("shared-cohorts", "cohorts", "shared-providers", "pairs", "shared-pairs", "shared", "paths")
	for i := uint64(0); i < atOnce && err == nil; i++ {
		kind := kinds[(seed*atOnce+i)%uint64(len(kinds))]
		room := kind.Build(seed, scenario.Options{Size: size})
		r := newReplay(room, offline.Options{})
		err = cmp.Or(r.untilInParallel(math.MaxInt64), inParallel(len(room.Cases), func(n int) error {
			c := &room.Cases[n]
			return p.compare(r, "kinds", c.Ticket, func() (truth.Truth, bool) { return c.Truth, true })
		}))
	}
	return err
}

// TestThePanelGivesEverybodysBlame prints the figures of journal/panel.md, if it is given -panel-seeds.
// It fails only if a verdict without a panel differs from everybody's.
func TestThePanelGivesEverybodysBlame(t *testing.T) {
	if *panelSeeds == 0 {
		t.Skip("it takes a minute for each seed; give -panel-seeds")
	}
	rooms := map[string]func(*panelTally, uint64) error{"storm": (*panelTally).storm, "wide": (*panelTally).wide, "kinds": (*panelTally).kinds}
	for seed := *panelSeed; seed < *panelSeed+*panelSeeds; seed++ {
		for name := range strings.FieldsSeq(*panelRooms) {
			p := &panelTally{t: t, counts: map[string]int{}}
			if err := rooms[name](p, seed); err != nil {
				t.Fatalf("%s, seed %d: %v", name, seed, err)
			}
			for _, outcome := range slices.Sorted(maps.Keys(p.counts)) {
				t.Logf("seed %d: %5d %s", seed, p.counts[outcome], outcome)
			}
		}
	}
}
