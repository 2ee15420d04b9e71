package shard_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/cluster/owner"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/notice"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/report"
)

// owned is a rig whose votes come by way of their owners' pages, as a ticket's do in a cluster.
type owned struct {
	*rig
	keeper *owner.Keeper
}

func (o *owned) Votes(ctx context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	if q.Room != "" || q.Incident || q.Whole && q.Until == 0 {
		return o.rig.Votes(ctx, q)
	}
	all := new(query.Votes)
	for _, want := range q.Wants {
		one := *q
		one.Wants = []relayvote.Want{want}
		got, err := o.keeper.Answer(ctx, &one, o.shards[notice.OwnerOf(want.Relay, len(o.shards))].Board())
		if err != nil {
			return nil, err
		}
		all.Evidence = append(all.Evidence, *overTheWire(&got.Evidence[0]))
	}
	return all, nil
}

func (o *owned) Gather(ctx context.Context, q *query.VotesQuestion) (*owner.Gathered, error) {
	votes, err := o.rig.Votes(ctx, q)
	if err != nil {
		return nil, err
	}
	return &owner.Gathered{Votes: *votes, Slowest: make([]uint32, len(q.Wants))}, nil
}

func (o *owned) Watermark(_ context.Context, id uint32, relay string) (int64, bool, error) {
	mark := o.shards[id].RelayMark(relay)
	return mark.Watermark, mark.Started, nil
}

// The relay fra fails some of its people from the second faultFrom on, or each in turn throughout.
const (
	fleetSeconds, faultFrom, faultTo = 100, 60, 72
	askedRoom                        = "asked"
)

// fleetSession is somebody in a fleet's room. The first of each room speaks.
type fleetSession struct {
	room, relay string
	report.Session
	speaks bool
	hit    func(second int) bool
	// It reports on the seconds from first up to next.
	first, next int
	at          *command.Address
}

// fleetScene is a room that is asked about, among others on two relays.
type fleetScene struct {
	// viewers are in the room that is asked about, and spread says that every other one is on the healthy relay.
	viewers            int
	spread, inTurn     bool
	percentHit         int
	panel              bool
	onTime, late, calm int // other rooms: on fra in time, on fra late, and on the healthy relay
	// elsewhere, if set, has the room's other viewers on so many relays of their own, where they are hit as well.
	elsewhere int
	// askedLate has the room loaded after the relays' watermarks have passed.
	askedLate bool
}

// fleet delivers a scene in random parts, and holds the answers of one long-lived service against those of a new one that keeps nothing.
type fleet struct {
	*testing.T
	*rand.Rand
	fleetScene
	rig     *rig
	owners  *owned
	warm    *query.Service
	opened  int64
	tickets []drawnTicket
	last    map[drawnTicket]*verdict.Verdict
	finals  map[drawnTicket]string
	seen    map[string]bool
	// ownLate counts the reports of the room that is asked about which came late. earlier is a session whose reports are all held back.
	ownLate int
	earlier *fleetSession
	// reloaded has replaced it, and owes its last reports for as long.
	reloaded *fleetSession
}

func TestEveryQuickAnswerEqualsAColdOne(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fleetScene
		sees string
	}{
		"alone, on a chronic relay and a healthy one":       {fleetScene{viewers: 48, spread: true, inTurn: true}, "relay"},
		"a call among others":                               {fleetScene{viewers: 1, percentHit: 100, onTime: 6, late: 3, calm: 10}, "relay"},
		"a meeting on two relays, among a few":              {fleetScene{viewers: 12, spread: true, percentHit: 60, onTime: 3, late: 6, calm: 2}, "revised"},
		"a chronic fault that is loaded afterwards":         {fleetScene{viewers: 48, spread: true, inTurn: true, calm: 2, askedLate: true}, "final"},
		"a brief fault that is loaded afterwards":           {fleetScene{viewers: 12, spread: true, percentHit: 60, calm: 2, askedLate: true}, "final"},
		"a meeting with relays to itself, in a large fleet": {fleetScene{viewers: 36, spread: true, percentHit: 60, onTime: 3, calm: 270, elsewhere: 9}, "final"},
		"a call in a large fleet":                           {fleetScene{viewers: 2, percentHit: 100, onTime: 4, calm: 270}, "relay"},
		"a panel that hangs on chance":                      {fleetScene{viewers: 60, spread: true, percentHit: 55, panel: true, late: 12}, "a change of witnesses"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seen := map[string]bool{}
			for seed := *firstDraw; seed < *firstDraw+max(2, *draws/3); seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { runFleet(t, seed, c.fleetScene, seen) })
			}
			if !seen[c.sees] || !seen["too early"] {
				t.Errorf("the draws show only %v", seen)
			}
		})
	}
}

func TestAProvisionalVerdictHasItsOwnRoomOnEachOfManyRelaysInALargeFleet(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "a service that keeps nothing gives") {
		return
	}
	runFleet(t, 0, fleetScene{viewers: 160, spread: true, percentHit: 60, onTime: 3, calm: 270, elsewhere: 40}, map[string]bool{})
}

func runFleet(t *testing.T, seed uint64, scene fleetScene, seen map[string]bool) {
	f := &fleet{T: t, Rand: rand.New(rand.NewPCG(seed, 79)), fleetScene: scene, seen: seen}
	f.last, f.finals = map[drawnTicket]*verdict.Verdict{}, map[drawnTicket]string{}
	f.rig = newRig(3, oneOf(f.Rand, 16, 8192), start, 300_000, 1<<32)
	defer f.rig.close()
	if scene.panel {
		f.rig.panelFrom = 20
	}
	f.owners = &owned{rig: f.rig}
	f.owners.keeper = keeperInStep(f.owners, f.rig.clock)
	f.warm, f.opened = query.New(f.owners, f.rig.clock), f.rig.now-200_000

	own, onTime := f.askedSessions(seed), slices.Concat(f.calls("fra", "on-time", scene.onTime), f.calls("ams", "calm", scene.calm))
	if scene.askedLate {
		f.send(onTime, 0, fleetSeconds)
		for _, s := range f.rig.shards {
			s.do(command.KindStartRelays, &command.StartRelays{Relays: []string{"fra", "ams", relayvote.AllRelays}})
		}
		f.rig.runTo(f.rig.now + 5000)
		onTime = nil
	}
	f.send(slices.Concat(own, onTime, []*fleetSession{f.earlier}), 0, 0)
	f.send([]*fleetSession{f.reloaded}, 0, fleetSeconds-3)
	// With an even seed, the room's backlog comes last and all at once.
	steps := slices.Concat(f.parts(onTime, 1), f.parts(own, 1+int(seed%2)*f.IntN(4)))
	if seed%2 == 1 {
		f.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	}
	for _, step := range steps {
		step()
	}
	held := f.earlier
	f.step(true, func() { f.earlier = nil; f.send([]*fleetSession{held, f.reloaded}, 0, fleetSeconds) })
	f.step(false, func() {})
	if len(f.finals) < len(f.tickets) {
		t.Fatalf("only %d of %d tickets have turned final", len(f.finals), len(f.tickets))
	}
	late := f.calls("fra", "late", scene.late)
	f.step(false, func() { f.send(late, 0, fleetSeconds) })
	if scene.onTime > 0 {
		f.step(false, func() { f.erase(fmt.Sprint("on-time-", f.IntN(scene.onTime))) })
	}
	latecomer := f.viewer(askedRoom, "fra", 999, true)
	f.step(true, func() { f.ownLate = fleetSeconds + 1; f.send([]*fleetSession{latecomer}, 0, fleetSeconds) })
}

func (f *fleet) viewer(room, relay string, n int, hit bool) *fleetSession {
	s := &fleetSession{room: room, relay: relay, speaks: n == 0, next: fleetSeconds}
	s.Session = report.Session{ID: fmt.Sprint("s-", n), Participant: fmt.Sprint("u-", n), Role: report.Viewer, JoinedAt: f.opened}
	for f.panel && room == askedRoom && !panel.Has(s.ID, s.Role) {
		s.ID = fmt.Sprint("s-", n, "-", f.IntN(10_000))
	}
	s.hit = func(second int) bool {
		if f.inTurn {
			return relay == "fra" && n > 0 && second > 1 && second < fleetSeconds-3 && (second+7*n)%20 < 4
		}
		return hit && relay != "ams" && n > 0 && second >= faultFrom && second < faultTo
	}
	return s
}

// askedSessions also draws the tickets. The last is that of somebody who has reloaded, and whose first session had the freeze.
func (f *fleet) askedSessions(seed uint64) []*fleetSession {
	sessions := []*fleetSession{f.viewer(askedRoom, oneOf(f.Rand, "fra", "fra", "ams"), 0, false)}
	if !f.spread {
		sessions[0].relay = "fra"
	}
	for n := 1; n <= f.viewers; n++ {
		relay := "fra"
		if f.spread && n%2 == 0 {
			relay = "ams"
			if f.elsewhere > 0 {
				relay = fmt.Sprint("own-", n/2%f.elsewhere)
			}
		}
		sessions = append(sessions, f.viewer(askedRoom, relay, n, 100*(n-1) < f.percentHit*f.viewers))
	}
	f.earlier = f.viewer(askedRoom, "fra", 500, true)
	f.earlier.next = 80
	reloaded := *f.earlier
	reloaded.ID, reloaded.JoinedAt = []string{"a", "z"}[seed%2], f.opened+80_000
	reloaded.first, reloaded.next, reloaded.hit = 80, fleetSeconds, func(int) bool { return false }
	span := func(from, to int64) clock.Span { return clock.Span{From: f.opened + 1000*from, To: f.opened + 1000*to} }
	f.tickets = []drawnTicket{{askedRoom, "u-1", span(50+f.Int64N(8), 80)}, {askedRoom, "u-500", span(61+f.Int64N(8), 90)}}
	f.reloaded = &reloaded
	return sessions
}

func (f *fleet) calls(relay, name string, rooms int) (sessions []*fleetSession) {
	for room := range rooms {
		for n := range 2 + f.IntN(2) {
			sessions = append(sessions, f.viewer(fmt.Sprint(name, "-", room), relay, n, true))
		}
	}
	return sessions
}

// parts returns steps that deliver some sessions' reports: of each of so many groups, the later ones and then the backlog.
func (f *fleet) parts(sessions []*fleetSession, groups int) (steps []func()) {
	for group := range slices.Chunk(sessions, 1+len(sessions)/groups) {
		own, cut := group[0].room == askedRoom, faultFrom+f.IntN(fleetSeconds-faultFrom)
		steps = append(steps,
			func() { f.step(own, func() { f.send(group, cut, fleetSeconds) }) },
			func() { f.step(own, func() { f.send(group, 0, cut) }) })
	}
	return steps
}

// send registers some sessions, and delivers their reports on some seconds.
func (f *fleet) send(sessions []*fleetSession, first, next int) {
	for _, s := range sessions {
		if s.at == nil {
			s.at = new(f.rig.register(s.room, s.Session))
		}
	}
	for _, s := range sessions {
		for second := max(first, s.first); second < min(next, s.next); second++ {
			lost := 0
			if s.hit(second) {
				lost = 30
			}
			one := spoken(f.opened, second, s.speaks, lost)
			one.Seq, one.Relay, one.Last = int64(second-s.first), s.relay, report.FlagIf(second == s.next-1)
			f.rig.send(*s.at, one)
		}
	}
	for _, s := range f.rig.shards {
		f.rig.announce(s)
	}
}

func (f *fleet) erase(room string) {
	f.rig.erase(room)
	f.send(nil, 0, 0)
}

// step makes a change just after the owners' pages were renewed. The room's own must show at once, and any other within 5 s.
func (f *fleet) step(own bool, change func()) {
	f.rig.runTo(f.rig.now + 5000)
	f.renewPages()
	f.compare()
	before, stamps := map[drawnTicket]string{}, f.stamps()
	for k, v := range f.last {
		before[k] = v.Digest
	}
	change()
	if own {
		f.rig.runTo(f.rig.now + 500*f.Int64N(3))
	} else {
		f.rig.runTo(f.rig.now + 5000)
	}
	f.compare()
	for i, stamp := range f.stamps() {
		if k := f.tickets[i]; own && stamp == stamps[i] && f.last[k].Digest != before[k] {
			f.Errorf("%v has another digest, and a ticket that is held would not be heard again", k)
		}
	}
}

// renewPages reads all the votes, as other agents' tickets would.
func (f *fleet) renewPages() {
	seconds := relayvote.SecondsOver(clock.Span{From: f.opened - 200_000, To: f.rig.now})
	for _, relay := range []string{"fra", "ams", relayvote.AllRelays} {
		for _, pooled := range []bool{false, true} {
			want := relayvote.Want{Relay: relay, Seconds: seconds}
			if relay == relayvote.AllRelays {
				want.About, want.Pooled = "fra", pooled
			}
			must(f.owners.Votes(f.Context(), &query.VotesQuestion{Wants: []relayvote.Want{want}, Pooled: pooled}))
		}
	}
}

// stamps returns what a glance shows a held ticket on each question.
func (f *fleet) stamps() []uint64 {
	var spans []clock.Span
	for _, k := range f.tickets {
		spans = append(spans, k.span)
	}
	return must(f.warm.Glance(f.Context(), askedRoom, spans)).Stamps
}

func (f *fleet) compare() {
	for _, k := range f.tickets {
		ask := func(service *query.Service) *verdict.Verdict {
			v, err := service.Verdict(f.Context(), k.room, k.who, k.span, query.Options{AllWitnesses: true, Complaints: "freeze"})
			if err != nil {
				f.Fatalf("%v: %v", k, err)
			}
			return v
		}
		warm, cold := ask(f.warm), ask(f.rig.service())
		if got, want := lasting(warm), lasting(cold); got != want {
			f.Fatalf("%v gets\n%s\nand a service that keeps nothing gives\n%s", k, got, want)
		}
		f.holdToPromises(k, warm)
	}
}

// lasting leaves out which relays a verdict waits for, which it may know only of the first that is open.
func lasting(v *verdict.Verdict) string {
	own := *v
	if own.Waiting != nil {
		own.Waiting = nil
		own.Sentence, _, _ = strings.Cut(own.Sentence, "(provisional")
	}
	return string(must(json.Marshal(&own, json.Deterministic(true))))
}

// holdToPromises checks what a cold answer could get wrong as well.
func (f *fleet) holdToPromises(k drawnTicket, v *verdict.Verdict) {
	final, last := f.finals[k], f.last[k]
	switch {
	case final != "" && v.Digest != final && v.Status != verdict.Revised:
		f.Errorf("%v was final with another digest: %s", k, v.Sentence)
	case f.onTime+f.late == 0 && (v.Late > f.ownLate || f.ownLate == 0 && v.Status == verdict.Revised):
		f.Errorf("%v has late = %d, and only %d of its own came late: %s", k, v.Late, f.ownLate, v.Sentence)
	case k.who == "u-500" && f.earlier != nil && v.Side == verdict.None && !v.TooEarly:
		f.Errorf("%v gets an all-clear while the session with the freeze is awaited: %s", k, v.Sentence)
	}
	if v.Status == verdict.Final {
		f.finals[k] = v.Digest
	}
	f.last[k] = v
	f.seen[string(v.Side)], f.seen[string(v.Status)] = true, true
	if v.TooEarly {
		f.seen["too early"] = true
	}
	if final != "" && last.Panel != v.Panel {
		f.seen["a change of witnesses"] = true
	}
}
