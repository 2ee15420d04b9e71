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
	panelRooms = flag.String("panel-rooms", "storm wide kinds", "in which rooms: storm, large, wide or kinds")
)

// withPanelFrom is rooms that have a panel from another audience on.
type withPanelFrom struct {
	*offline.Rooms
	audience       int
	readOtherRooms atomic.Bool
	probedPanel    atomic.Bool
}

func (w *withPanelFrom) PanelFrom() int { return w.audience }

func (w *withPanelFrom) Votes(ctx context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	w.readOtherRooms.Store(true)
	return w.Rooms.Votes(ctx, q)
}

// Open leaves no verdict final, which spares each ticket the count of everybody.
func (w *withPanelFrom) Open(ctx context.Context, id string) (query.Room, error) {
	room, err := w.Rooms.Open(ctx, id)
	return stillOpen{room, &w.probedPanel}, err
}

type stillOpen struct {
	query.Room
	probedPanel *atomic.Bool
}

func (r stillOpen) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	if q.Panel && q.Windows != nil && len(q.Windows.Probes) > 0 {
		r.probedPanel.Store(true)
	}
	a, err := r.Room.Ask(ctx, q)
	if err == nil {
		a.Watermark = 1
	}
	return a, err
}

// How a verdict that may use a panel compares with the one on everybody.
const (
	sameBlame      = "the same blame"
	noWitness      = "no witness was needed"
	everybodyAsked = "the panel was too thin, and everybody was asked"
	// Of two blames, the better is the one that the simulator has. An inconclusive verdict is better than a wrong one.
	panelBetter, panelWorse, neitherBetter = "another blame, and the panel's is better", "another blame, and the panel's is worse", "another blame, and neither is better"
)

// panelTally counts those outcomes, and some things besides.
type panelTally struct {
	t      *testing.T
	seed   uint64
	mu     sync.Mutex
	counts map[string]int
}

// compare asks a ticket both ways. Its truth is worked out only if the two differ.
func (p *panelTally) compare(r *replay, when string, ticket truth.Ticket, truthOf func() (truth.Truth, bool)) error {
	var both [2]*verdict.Verdict
	var probedPanel bool
	for i, audience := range [...]int{math.MaxInt, 1000} {
		span := clock.Span{From: ticket.From, To: ticket.To}
		rooms := &withPanelFrom{Rooms: r.Rooms, audience: audience}
		v, err := query.New(rooms, r.End).Verdict(p.t.Context(), ticket.Room, ticket.Participant, span, query.Options{})
		if err != nil {
			return err
		}
		both[i], probedPanel = v, rooms.probedPanel.Load()
		if rooms.readOtherRooms.Load() {
			p.count("besides: other rooms were read by " + [...]string{"everybody's", "the panel's"}[i])
		}
	}
	everybody, panel := both[0], both[1]
	outcome := sameBlame
	switch {
	case panel.Panel == 0 && panel.Digest != everybody.Digest:
		return fmt.Errorf("%+v has another digest, and no panel", ticket)
	case panel.Panel == 0 && probedPanel:
		outcome = everybodyAsked
	case panel.Panel == 0:
		outcome = noWitness
	case panel.Blame != everybody.Blame:
		answer, clear := truthOf()
		ofPanel, ofEverybody := worthOf(&answer, panel), worthOf(&answer, everybody)
		outcome = [...]string{panelWorse, neitherBetter, panelBetter}[1+cmp.Compare(ofPanel, ofEverybody)]
		p.count(fmt.Sprintf("besides: %v in place of %v, on a truth that is clear: %t", ofPanel, ofEverybody, clear))
		p.t.Logf("seed %d, %s: %s: %+v, truly %s\n\t%s: %s\n\t%s: %s",
			p.seed, when, outcome, ticket, answer.Side, everybody.Branch, everybody.Sentence, panel.Branch, panel.Sentence)
	case panel.Rule != everybody.Rule:
		p.count("besides: the same blame by another rule")
	}
	p.count(outcome)
	return nil
}

func (p *panelTally) count(outcome string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.counts[outcome]++
}

func (p *panelTally) differing() int {
	return p.counts[panelWorse] + p.counts[neitherBetter] + p.counts[panelBetter]
}

func (p *panelTally) log(rooms string) {
	for _, outcome := range slices.Sorted(maps.Keys(p.counts)) {
		p.t.Logf("seed %d: %5d %s: %s", p.seed, p.counts[outcome], rooms, outcome)
	}
}

// worth ranks a verdict against the simulator's blame, also where two faults cost so alike that grading would pass over it.
type worth int

func (w worth) String() string { return [...]string{"wrong", "inconclusive", "right"}[w] }

const (
	worthWrong worth = iota
	worthInconclusive
	worthRight
)

func worthOf(answer *truth.Truth, v *verdict.Verdict) worth {
	switch {
	case v.Side == verdict.Inconclusive:
		return worthInconclusive
	case right(answer, v):
		return worthRight
	}
	return worthWrong
}

// storm compares a real storm's tickets as they are asked, in steps of 5 s, and once all reports are in.
func (p *panelTally) storm(seed uint64) error { return p.stormAmong(20_000, seed) }

// large is a storm with as many in the panel as the smallest room that has one in the product.
func (p *panelTally) large(seed uint64) error { return p.stormAmong(66_000, seed) }

func (p *panelTally) stormAmong(seats int, seed uint64) error {
	const length, step = 150_000, 5000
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
	return p.mixed(mix.Config{Seed: seed, Length: 150 * time.Second, Seats: 11_000, Keynote: 9000, Relays: 6}, 400)
}

// mixed draws so many tickets from a wide mix, and compares those on its keynote.
func (p *panelTally) mixed(config mix.Config, tickets int) error {
	config.Start, config.Wide = scenario.DefaultStart, true
	m, err := mix.New(config)
	if err != nil {
		return err
	}
	r := replayOf(m)
	return cmp.Or(r.untilInParallel(math.MaxInt64), inParallel(tickets, func(n int) error {
		ticket := m.Ticket(int64(n), world.Span{To: config.Start + config.Length.Milliseconds()})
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

// The relays are as large as a million's, so each has as many of the panel.
func TestThePanelGivesEverybodysBlameOnASample(t *testing.T) {
	t.Parallel()
	p := &panelTally{t: t, seed: 13_300_100, counts: map[string]int{}}
	if err := p.mixed(mix.Config{Seed: p.seed, Length: 90 * time.Second, Seats: 3300, Keynote: 3000, Relays: 2}, 200); err != nil {
		t.Fatal(err)
	}
	p.log("sample")
	const leastCompared = 50
	if p.counts[sameBlame] < leastCompared || p.differing()+p.counts[everybodyAsked] > 0 {
		t.Errorf("want %d or more tickets on the panel, all with everybody's blame, and got %v", leastCompared, p.counts)
	}
}

// In each room two shared faults overlap, and the panel's luck is in all of their tickets.
func TestAPanelsLuckBlamesNobody(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates 11,000 people three times")
	}
	t.Parallel()
	for luck, seed := range map[string]uint64{
		"the relay fails 61% of its viewers, and 74% of its panel":                        13_350_101,
		"none of its panel loses another sender for all of the uplink's time":             13_350_110,
		"its panel clears the later of two relays that fail, and the whole room does not": 13_500_118,
	} {
		p := &panelTally{t: t, seed: seed, counts: map[string]int{}}
		if err := p.wide(seed); err != nil || p.differing() > 0 || p.counts[sameBlame] == 0 {
			t.Errorf("where %s, the tickets compare as %v, %v", luck, p.counts, err)
		}
	}
}

// TestThePanelGivesEverybodysBlame prints the figures of journal/panel.md, if it is given -panel-seeds.
// It fails only if a verdict without a panel differs from everybody's.
func TestThePanelGivesEverybodysBlame(t *testing.T) {
	if *panelSeeds == 0 {
		t.Skip("it takes a minute for each seed; give -panel-seeds")
	}
	rooms := map[string]func(*panelTally, uint64) error{"storm": (*panelTally).storm, "large": (*panelTally).large, "wide": (*panelTally).wide, "kinds": (*panelTally).kinds}
	for seed := *panelSeed; seed < *panelSeed+*panelSeeds; seed++ {
		for name := range strings.FieldsSeq(*panelRooms) {
			p := &panelTally{t: t, seed: seed, counts: map[string]int{}}
			if err := rooms[name](p, seed); err != nil {
				t.Fatalf("%s, seed %d: %v", name, seed, err)
			}
			p.log(name)
		}
	}
}
