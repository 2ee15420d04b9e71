package shard_test

import (
	"bytes"
	"flag"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/report"
)

var drawPeople = flag.Int("draw-people", 60, "the most people in a scenario that is drawn")

type drawnTicket struct {
	room, who string
	span      clock.Span
}

// drawn is a simulated scenario with mutated reports, and a way to store it.
type drawn struct {
	*rand.Rand
	event    int64
	arrivals []arrival
	tickets  []drawnTicket
	rooms    []string

	shards, laneSize int
	lateness         int64
	// panelFrom, if set, takes the place of panel.From.
	panelFrom int
}

func drawScenario(t *testing.T, seed uint64) *drawn {
	t.Helper()
	d := &drawn{Rand: rand.New(rand.NewPCG(seed, 77))}
	var sc *scenario.Scenario
	for people := *drawPeople + 1; people > *drawPeople; {
		sc, people = oneOf(d.Rand, scenario.Kinds...).Build(d.Uint64N(100_000), scenario.Options{}), 0
		for _, room := range sc.Rooms() {
			people += len(room.People)
		}
	}
	return d.store(t, sc)
}

// store draws the mutations of a scenario, its tickets and a way to store it.
func (d *drawn) store(t *testing.T, sc *scenario.Scenario) *drawn {
	t.Helper()
	chance := oneOf(d.Rand, 0, 0.003, 0.03, 0.1, 0.3)
	d.event, d.lateness, d.shards, d.laneSize = sc.Event, oneOf[int64](d.Rand, 3000, 20_000, 120_000), 1+d.IntN(3), oneOf(d.Rand, 1, 2, 5, 30, 130, 8192)
	d.laneSize = max(d.laneSize, len(sc.People)/50)
	for _, room := range sc.Rooms() {
		var people []string
		for _, p := range room.People {
			people = append(people, p.Participant)
		}
		for _, p := range room.People {
			d.arrivals = append(d.arrivals, mutator{d.Rand, chance * oneOf[float64](d.Rand, 0, 0, 1, 1, 3), people}.arrivalsOf(room, p, d.lateness)...)
		}
		for _, c := range room.Cases {
			d.tickets = append(d.tickets, drawnTicket{room.Room.ID, c.Ticket.Participant, clock.Span{From: c.Ticket.From, To: c.Ticket.To}})
		}
		for range 3 {
			to := sc.Event + d.Int64N(30_000) - 8000
			d.tickets = append(d.tickets, drawnTicket{room.Room.ID, oneOf(d.Rand, people...), clock.Span{From: to - 1 - d.Int64N(oneOf[int64](d.Rand, 3000, 60_000)), To: to}})
		}
		d.rooms = append(d.rooms, room.Room.ID)
	}
	d.Shuffle(len(d.tickets), func(i, j int) { d.tickets[i], d.tickets[j] = d.tickets[j], d.tickets[i] })
	d.arrivals, d.tickets = inOrderOfArrival(d.arrivals), d.tickets[:min(len(d.tickets), 12)]
	t.Logf("%s, with oddities at %v and an allowance of %d ms, in lanes of %d on %d shards", sc.Room.ID, chance, d.lateness, d.laneSize, d.shards)
	return d
}

func (d *drawn) begins() int64 { return d.arrivals[0].at - d.lateness - 5000 }

func TestShardsEndWithTheIncidentsOfDiagnoseOnMutatedRooms(t *testing.T) {
	eachDraw(t, func(t *testing.T, seed uint64) {
		d := drawScenario(t, seed)
		watch(t, d.shards, d.laneSize, d.begins(), d.lateness, seed, func(w *watched) {
			for part := range slices.Chunk(d.arrivals, 1+len(d.arrivals)/4) {
				w.play(part)
				w.sealAll()
			}
			w.wait(d.lateness + 10_000)
			w.settle()
			if len(d.rooms) > 1 {
				w.eraseRoom(oneOf(d.Rand, d.rooms...))
				w.settle()
			}
		})
	})
}

// comparison puts the same questions to shards and to diagnose, as the reports arrive.
type comparison struct {
	*testing.T
	*drawn
	rig      *rig
	recorded *offline.Rooms
	finals   map[drawnTicket]string
	erased   map[string]bool
	// A shard is sealed, and restarted, at one in so many ticks.
	sealEvery, restartEvery int
	// ofPanel counts the shards' verdicts that rested on one.
	ofPanel int
}

func TestShardsAnswerAsDiagnoseDoesOnMutatedRooms(t *testing.T) {
	t.Parallel()
	eachDraw(t, func(t *testing.T, seed uint64) {
		t.Parallel()
		drawScenario(t, seed).compare(t)
	})
}

func (d *drawn) compare(t *testing.T) *comparison {
	c := &comparison{
		T: t, drawn: d, rig: newRig(d.shards, d.laneSize, d.begins(), d.lateness, 1<<32),
		recorded: offline.New(offline.Options{PanelFrom: d.panelFrom}), finals: map[drawnTicket]string{}, erased: map[string]bool{},
		sealEvery: oneOf(d.Rand, 3, 20, 60, 100_000), restartEvery: oneOf(d.Rand, 50, 300, 100_000),
	}
	defer c.rig.close()
	c.rig.panelFrom = d.panelFrom
	addresses := map[*report.Session]command.Address{}
	for _, a := range d.arrivals {
		c.runTo(a.at)
		a.addTo(c.recorded)
		if a.report == nil {
			addresses[a.session] = c.rig.register(a.room, *a.session)
		} else {
			c.rig.send(addresses[a.session], a.report)
		}
	}
	c.runTo(c.rig.now + d.lateness + 100_000)
	for _, k := range d.tickets {
		c.compareVerdicts(k)
	}
	c.compareViews(d.tickets[0])
	for _, room := range d.rooms[1:min(len(d.rooms), 1+oneOf(d.Rand, 0, 12))] {
		c.rig.erase(room)
		c.erased[room] = true
		for _, k := range d.tickets {
			_, _ = c.ask(k)
		}
	}
	for _, k := range d.tickets[:3] {
		c.compareExport(k)
	}
	return c
}

// runTo seals, restarts and asks on the way. It asks a ticket most often while that may be turning final.
func (c *comparison) runTo(until int64) {
	for r := c.rig; r.now+500 <= until; {
		for _, s := range r.shards {
			if c.IntN(c.sealEvery) == 0 {
				s.WaitForSeal()
				s.WantSeal()
			}
			if c.IntN(c.restartEvery) == 0 {
				r.restart(s)
			}
		}
		r.runTo(r.now + 500)
		for _, k := range c.tickets {
			since := r.now - k.span.To
			switch closing := since > 30_000 && since < 32_000+2*c.lateness && c.finals[k] == ""; {
			case (since <= 0 || c.IntN(100) > 0) && (!closing || c.IntN(4) > 0):
			case c.IntN(15) == 0:
				c.compareVerdicts(k)
			default:
				_, _ = c.ask(k)
			}
		}
		if c.IntN(400) == 0 && r.now > c.event {
			c.compareViews(oneOf(c.Rand, c.tickets...))
		}
	}
}

// ask holds the shards' verdict against earlier final ones, and against its own list of witnesses.
func (c *comparison) ask(k drawnTicket) (*verdict.Verdict, error) {
	v, err := c.rig.service().Verdict(c.Context(), k.room, k.who, k.span, query.Options{AllWitnesses: true})
	final := c.finals[k]
	switch {
	case c.erased[k.room]:
		return v, err
	case apierr.Is(err, apierr.Internal), final != "" && (err != nil || v.Status == verdict.Provisional || v.Status == verdict.Final && v.Digest != final):
		c.Fatalf("%v had the final digest %q, and now gets %+v, %v", k, final, v, err)
	case err != nil:
		return nil, err
	case v.Status == verdict.Final:
		c.finals[k] = v.Digest
	}
	if v.Panel != 0 {
		c.ofPanel++
	}
	var affected, compared int
	for i, w := range v.Witnesses {
		if i > 0 && v.Witnesses[i-1].Session >= w.Session {
			c.Errorf("%v lists %s twice, or out of order", k, w.Session)
		}
		if !w.OtherRoom && !w.NotCompared {
			compared++
			if w.Affected {
				affected++
			}
		}
	}
	if len(v.Witnesses) != v.WitnessCount || v.Start != 0 && (affected != v.Affected || compared != v.Compared) {
		c.Fatalf("%v lists %d witnesses, and %d of %d as affected; it counts %d, and %d of %d (%s)", k, len(v.Witnesses), affected, compared, v.WitnessCount, v.Affected, v.Compared, v.Rule)
	}
	return v, nil
}

func (c *comparison) diagnose() *query.Service {
	return query.New(c.recorded, c.rig.clock)
}

func (c *comparison) compareVerdicts(k drawnTicket) {
	want := func() (any, error) {
		return c.diagnose().Verdict(c.Context(), k.room, k.who, k.span, query.Options{AllWitnesses: true})
	}
	c.same(k, func() (any, error) { return c.ask(k) }, want, "sentence", "everybody")
}

func (c *comparison) compareViews(k drawnTicket) {
	view := query.View{Span: k.span, Participant: k.who, ByRelay: true, Step: oneOf[int64](c.Rand, 0, 0, 2000, 10_000, 30_000)}
	if c.IntN(3) == 0 {
		view.Span = view.Span.Widen(600_000, 600_000)
	}
	at := k.span.From + c.Int64N(k.span.Length())
	for _, ask := range []func(*query.Service) (any, error){
		func(d *query.Service) (any, error) { return d.Timeline(c.Context(), k.room, view) },
		func(d *query.Service) (any, error) { return d.Moment(c.Context(), k.room, at) },
		func(d *query.Service) (any, error) { return d.AllEpisodes(c.Context(), k.room, k.span) },
	} {
		// A row's "missing" is its share of "expected".
		c.same(view, func() (any, error) { return ask(c.rig.service()) }, func() (any, error) { return ask(c.diagnose()) }, "missing", "extent", "present", "leaves", "left_at")
	}
}

// same compares two answers but for some fields, and for those that depend on when one asks.
func (c *comparison) same(question any, shards, diagnose func() (any, error), ignored ...string) {
	ignored = append(ignored, "status", "watermark", "expected", "missing_sessions", "late", "waiting", "reply", "incident")
	text := func(answer any, err error) string {
		if err != nil {
			return string(apierr.From(err).Code)
		}
		var fields any
		must(0, json.Unmarshal(must(json.Marshal(answer)), &fields))
		dropFields(fields, ignored)
		return string(must(json.Marshal(fields, json.Deterministic(true))))
	}
	if got, want := text(shards()), text(diagnose()); got != want || got == string(apierr.Internal) {
		at := 0
		for at < min(len(got), len(want)) && got[at] == want[at] {
			at++
		}
		c.Fatalf("%v: the shards say\n%.300s\nand diagnose says\n%.300s", question, got[max(0, at-150):], want[max(0, at-150):])
	}
}

func dropFields(value any, names []string) {
	switch value := value.(type) {
	case map[string]any:
		for name, field := range value {
			dropFields(field, names)
			if slices.Contains(names, name) {
				delete(value, name)
			}
		}
	case []any:
		for _, item := range value {
			dropFields(item, names)
		}
	}
}

// compareExport checks that one room's export with evidence gives diagnose the shards' digest.
func (c *comparison) compareExport(k drawnTicket) {
	if c.erased[k.room] {
		return
	}
	ctx, r := c.Context(), c.rig
	export := func(w io.Writer) (err error) {
		info := must(r.shardOf(k.room, 0).Room(k.room))
		for n := 0; n < info.Lanes && err == nil; n++ {
			err = r.shardOf(k.room, n).Export(ctx, rigLane(k.room, info, n), clock.Always, w)
		}
		return err
	}
	var text bytes.Buffer
	must(0, export(&text))
	must(0, r.service().ExportEvidence(ctx, k.room, export, &text))
	exported := offline.New(offline.Options{PanelFrom: c.panelFrom})
	must(0, exported.Load(ctx, "export", &text))
	digest := func(d *query.Service) func() (any, error) {
		return func() (any, error) {
			v, err := d.Verdict(ctx, k.room, k.who, k.span, query.Options{})
			if err != nil {
				return nil, err
			}
			return v.Digest, nil
		}
	}
	c.same(k, digest(r.service()), digest(exported.Service()))
}
