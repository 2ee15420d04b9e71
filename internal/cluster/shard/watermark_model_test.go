package shard_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
)

// The model runs real shards on simulated time, behind simulated gateways, backends and clients. Clients stall for up to
// the allowance, change relay, end and crash. A seed gives the clients, and apart from them the faults, so the same
// clients can be run with and without those.

var modelSeeds = flag.Uint64("model-seeds", 6, "how many seeds the watermarks' model runs for each case")

// All in ms.
const (
	modelStep, modelLength = 250, 900_000
	// ownMargin is how much of the allowance a client's own stall leaves: the pace, and the 3 s in which silence is noticed.
	ownMargin = 4000
	// crashEvery is the period of a crash loop.
	crashEvery = 20_000
)

const (
	// Faults strike the first frailGateways. The clients of the first safeRooms use only the others.
	modelGateways, frailGateways = 6, 3
	modelRooms, safeRooms        = 9, 3
	// backlogPerStep is how many reports a client sends at once, so that a long backlog takes several entries.
	backlogPerStep = 40
)

var modelRelays = []string{"ams", "fra"}

type fault int

const (
	noFault fault = iota
	// The next five strike one gateway. A stop is a death that is announced, and a refusal is of registrations.
	death
	stop
	cutOff
	overload
	refusal
	// crashLoop is a death after which the gateway starts again and again, each time for too short to get a client.
	crashLoop
	// A hang keeps every client waiting, also one that has just come. A brokenLink parts the gateway from one shard, with no way round.
	hang
	brokenLink
	// allDown kills every gateway, and powerCut the shard too.
	allDown
	powerCut
	// The rest are in watermark_wide_model_test.go. A leaderless shard takes no entries, and a deaf one only its leader's own.
	leaderless
	deaf
	// A hush parts all clients from all gateways, and a shuffle is a load balancer that moves them all.
	hush
	shuffle
)

type modelGateway struct {
	name         string
	id           uint64
	fault        fault
	since, until int64
	// lost is the shard that a brokenLink parts it from.
	lost   uint32
	queues [mostModelShards]modelQueue
}

// modelQueue is a gateway's dealings with one shard.
type modelQueue struct {
	toldAt, usedAt int64
	waiting        []command.Address
	// left says that the shard has had its goodbye, and wants no more heartbeats.
	left bool
}

func (g *modelGateway) heard() bool {
	return g.fault == noFault || g.fault == overload || g.fault == refusal
}

type modelClient struct {
	room    string
	session report.Session
	spared  bool
	// What the client does of itself: when its backend first tries to register it, when it stalls, and how it ends.
	tries, ends  int64
	stalls       []clock.Span
	crashes      bool
	toldLeft     bool
	firstGateway int

	at      *command.Address
	gateway *modelGateway
	process uint64 // the gateway's id when the client came
	known   bool   // it has delivered there
	inVain  []*modelGateway
	next    int
	// stuck is since when its gateway has had the fault that it endures, or 0.
	stuck, patience int64
	endures         fault
}

type model struct {
	*rig
	allowance, opened int64
	clients           []*modelClient
	gateways          [modelGateways]*modelGateway
	faults            *rand.Rand
	kinds             []fault
	runs              uint64
	// closed is the time in which no gateway is up, and shardDown says that the shard is not either.
	closed    clock.Span
	shardDown bool
	// rescued counts the reports that were saved over an allowance after they ended.
	rescued int
	// refusal is what an overloaded gateway says of itself.
	refusal watermark.Condition
	// homebound says that a newcomer stays with its first gateway though that is cut off or dead.
	homebound bool
	wideParts
}

func newModel(seed uint64, allowance int64, kinds ...fault) *model {
	return newModelOfAge(allowance+1000, seed, allowance, kinds...)
}

// newModelOfAge has the shard run for a time before the first client comes.
func newModelOfAge(age int64, seed uint64, allowance int64, kinds ...fault) *model {
	return newModelOn(newRig(1, 8192, start, allowance, 1<<40), age, seed, allowance, kinds...)
}

func newModelOn(r *rig, age int64, seed uint64, allowance int64, kinds ...fault) *model {
	m := &model{rig: r, allowance: allowance, kinds: kinds, refusal: watermark.Refusing, faults: rand.New(rand.NewPCG(seed, 1))}
	m.founding = len(r.shards)
	for _, s := range m.shards {
		s.do(command.KindStartRelays, &command.StartRelays{Relays: modelRelays})
	}
	m.runTo(m.now + age)
	m.opened = m.now
	for i := range m.gateways {
		m.gateways[i] = &modelGateway{name: fmt.Sprint(i)}
		m.begin(m.gateways[i])
	}
	dice := rand.New(rand.NewPCG(seed, 2))
	for i := range 4 * modelRooms {
		room, joins := i%modelRooms, m.opened+1000*dice.Int64N(modelLength/1000*2/3)
		c := &modelClient{
			room: fmt.Sprint(room), spared: room < safeRooms, session: report.Session{ID: fmt.Sprint(i), Participant: fmt.Sprint("u-", i), JoinedAt: joins},
			tries: joins + dice.Int64N(watermark.Grace-modelStep), ends: joins + 1000*(30+dice.Int64N(300)), firstGateway: dice.IntN(modelGateways),
		}
		if c.spared {
			c.firstGateway = frailGateways + dice.IntN(modelGateways-frailGateways)
		}
		// Room 0 is the healthy one.
		if room > 0 {
			c.crashes, c.toldLeft = dice.IntN(3) == 0, dice.IntN(2) == 0
			for at := joins + 20_000; at < c.ends; at += allowance + 30_000 {
				at += dice.Int64N(60_000)
				c.stalls = append(c.stalls, clock.Span{From: at, To: at + dice.Int64N(allowance-ownMargin)})
			}
		}
		m.clients = append(m.clients, c)
	}
	return m
}

func (m *model) begin(g *modelGateway) {
	m.runs++
	g.id = watermark.GatewayID(g.name, 2*m.runs)
	for i := range g.queues {
		g.queues[i].usedAt, g.queues[i].left = 0, false
	}
}

// step runs a quarter of a second.
func (m *model) step() {
	m.now += modelStep
	m.strike()
	if m.closed.Contains(m.now) && m.shardDown {
		return
	}
	for _, s := range m.shards {
		m.tick(s)
	}
	for _, c := range m.clients {
		m.registerIfDue(c)
		m.deliver(c)
	}
	for _, g := range m.gateways {
		for _, s := range m.shards {
			m.beat(g, s)
		}
	}
}

func (m *model) tick(s *rigShard) {
	if m.leaderless[s.id].Contains(m.now) {
		return
	}
	// A leader hears within 2 s that the last way in has gone.
	known := func(fault clock.Span) bool { return fault.Contains(m.now) && m.now-fault.From >= 2000 }
	shut := known(m.closed) || known(m.deaf[s.id])
	if doubts := (watermark.Doubts{Hushed: known(m.hushed) && !shut, Hung: m.hung(), CutOff: m.finds(cutOff), Dead: m.finds(death)}); doubts != s.LogTime().Doubts() {
		s.do(command.KindDoubts, &doubts)
	}
	s.do(command.KindTick, &watermark.Tick{Now: m.now, Serving: !shut && !known(m.hushed)})
}

// finds reports whether the nodes' knocks have shown that some gateway has a fault.
func (m *model) finds(kind fault) bool {
	return slices.ContainsFunc(m.gateways[:], func(g *modelGateway) bool { return g.fault == kind && m.now-g.since >= 5000 })
}

func (m *model) beat(g *modelGateway, s *rigShard) {
	q := &g.queues[s.id]
	if due := m.now-q.toldAt >= 2000 || g.since == m.now || len(q.waiting) > 0; !due || q.left || !m.reaches(g, s.id) {
		return
	}
	beat := command.Heartbeat{Gateway: g.id, Waiting: q.waiting}
	switch {
	case m.idles(g, s.id):
		beat.Condition = watermark.Leaving
	case g.fault == overload:
		beat.Condition = m.refusal
	}
	result := s.do(command.KindHeartbeat, &beat)
	q.toldAt, q.waiting, q.left = m.now, nil, beat.Condition == watermark.Leaving && !result.KeepBeating
}

// tellAll tells every shard that can hear it.
func (m *model) tellAll(gateway uint64, condition watermark.Condition) {
	for _, s := range m.shards {
		if m.takesWrites(s.id) {
			s.do(command.KindHeartbeat, &command.Heartbeat{Gateway: gateway, Condition: condition})
		}
	}
}

// strike ends the faults that are over, and may begin one.
func (m *model) strike() {
	for _, g := range m.gateways {
		if g.fault == crashLoop && (m.now-g.since)%crashEvery == crashEvery/2 {
			m.runs++
			m.tellAll(watermark.GatewayID(g.name, 2*m.runs), watermark.Leaving)
		}
		if g.fault == noFault || m.now < g.until {
			continue
		}
		if g.fault == death || g.fault == stop || g.fault == crashLoop {
			// It comes back under the same name or a new one.
			g.name += []string{"", "+"}[m.faults.IntN(2)]
			m.begin(g)
		}
		g.fault = noFault
	}
	if len(m.kinds) == 0 || m.closed.Contains(m.now) || m.faults.IntN(40_000/modelStep) > 0 {
		return
	}
	kind, g, until := m.kinds[m.faults.IntN(len(m.kinds))], m.gateways[m.faults.IntN(frailGateways)], m.now+1000+m.faults.Int64N(300_000)
	switch {
	case kind > powerCut:
		m.strikeWidely(kind, until)
	case kind >= allDown && m.closed.Empty():
		m.closed, m.shardDown = clock.Span{From: m.now, To: until}, kind == powerCut
		for _, g := range m.gateways {
			g.fault, g.since, g.until = death, m.now, until
		}
	case kind < allDown && g.fault == noFault:
		g.fault, g.since, g.until = kind, m.now, until
		if kind == stop {
			m.tellAll(g.id, watermark.Shut)
		}
		if kind == brokenLink {
			g.lost = uint32(m.faults.IntN(len(m.shards)))
		}
	}
}

// registerIfDue is the backend. It keeps to a gateway that refuses it, and leaves one that is out of reach.
func (m *model) registerIfDue(c *modelClient) {
	switch g := m.gateways[c.firstGateway]; {
	case m.closed.Contains(m.now):
		if c.at == nil && !m.shardDown && m.now >= c.session.JoinedAt {
			c.tries = clock.Always.To // no gateway hears of it, which is outside the grace
		}
	case c.at == nil && m.now >= c.session.JoinedAt && m.someDeaf(c.room):
		c.tries = clock.Always.To // and so is a gateway that the shard does not hear
	case c.at == nil && m.now >= c.tries && (g.fault == refusal || !m.allTakeWrites(c.room)):
		for _, s := range m.rigOf(c.room).shards {
			if m.takesWrites(s.id) {
				s.do(command.KindAwait, &command.Await{Joining: watermark.Joining{watermark.KeyOf(c.room): c.session.JoinedAt}, For: 10_000})
			}
		}
	case !m.allTakeWrites(c.room):
	case c.at == nil && m.now >= c.tries:
		c.at = new(m.rigOf(c.room).register(c.room, c.session))
	case c.at != nil && c.toldLeft && c.session.LeftAt == 0 && m.now >= c.ends+5000:
		c.session.LeftAt = c.ends + 300
		m.rigOf(c.room).register(c.room, c.session)
	}
}

// pick returns the gateway that a client gets, or nil. One that is out of reach takes no new client, unless it hangs.
// A client tries each that hangs only once.
func (m *model) pick(c *modelClient) *modelGateway {
	from := c.firstGateway
	if g := m.gateways[from]; m.homebound && c.gateway == nil && (g.fault == cutOff || g.fault == death) {
		return g
	}
	if c.gateway != nil && !c.spared {
		from = m.faults.IntN(modelGateways)
	}
	for i := range modelGateways {
		if g := m.gateways[(from+i)%modelGateways]; g.fault == hang && !slices.Contains(c.inVain, g) || g.linked(c.at.Shard) {
			return g
		}
	}
	return nil
}

func (m *model) deliver(c *modelClient) {
	made := int((min(m.now, c.ends) - c.session.JoinedAt) / 1000)
	if c.at == nil || c.next >= made || c.crashes && m.now > c.ends {
		return
	}
	for _, stall := range c.stalls {
		// A stall on top of a backlog could take a client past its allowance by its own fault.
		if caughtUp := c.session.JoinedAt+int64(c.next+2)*1000 > stall.From; caughtUp && stall.Contains(m.now) && c.stuck == 0 {
			return
		}
	}
	if g := c.gateway; g == nil || g.id != c.process || g.fault == stop || c.stuck != 0 && m.now-c.stuck >= c.patience {
		g = m.pick(c)
		if g == nil {
			return
		}
		c.gateway, c.process, c.stuck, c.known = g, g.id, 0, false
	}
	g := c.gateway
	q := &g.queues[c.at.Shard]
	if m.hushed.Contains(m.now) || !m.takesWrites(c.at.Shard) {
		return
	}
	q.usedAt, q.left = m.now, false
	if !g.linked(c.at.Shard) || g.fault == overload {
		if c.stuck == 0 || c.endures != g.fault {
			c.endures = g.fault
			// A client notices a death within 45 s, and is sent from a cut-off or overloaded gateway within 110 s.
			c.stuck, c.patience = m.now, m.faults.Int64N(map[fault]int64{death: 45_000, cutOff: 110_000, crashLoop: 110_000, overload: 110_000, hang: 45_000, brokenLink: 110_000}[g.fault])
			if g.fault == hang && !c.known {
				c.patience, c.inVain = 11_000, append(c.inVain, g) // for a first answer, and a pause
			}
			if g.fault == overload {
				q.waiting, c.patience = append(q.waiting, *c.at), min(c.patience, g.since+110_000-m.now)
			}
		}
		return
	}
	entry := append(command.NewDelivery(nil, g.id), command.NewReports(nil)...)
	for until := min(made, c.next+backlogPerStep); c.next < until; c.next++ {
		r := spoken(c.session.JoinedAt, c.next, false, 0)
		r.Relay, r.Last = modelRelays[c.next/25%2], report.FlagIf(!c.crashes && r.T == c.ends)
		entry = append(entry, reports(*c.at, r)[2:]...)
		if m.now-r.T > m.allowance {
			m.rescued++
		}
	}
	m.shards[c.at.Shard].apply(entry)
	q.toldAt, c.stuck, c.known, c.inVain = m.now, 0, true, nil
}

// marks has each room's watermark, and then each relay's.
type marks [modelRooms + 2]int64

func votesOf(s *rigShard, want relayvote.Want) relayvote.Evidence {
	return must(s.Votes(&shard.VotesQuestion{Wants: []relayvote.Want{want}, FoundingShards: s.Settings().FoundingShards})).Evidence[0]
}

func marksOf(s *rigShard) (all marks) {
	for room := range modelRooms {
		if info, err := s.Room(fmt.Sprint(room)); err == nil {
			all[room] = info.Watermark
		}
	}
	for i, relay := range modelRelays {
		all[modelRooms+i] = votesOf(s, relayvote.Want{Relay: relay}).Watermark
	}
	return all
}

// run visits the watermarks each second, and fails if one goes back or anything is late.
func (m *model) run(t *testing.T, visit func(marks)) {
	t.Helper()
	defer m.close()
	var before marks
	for m.now < m.opened+modelLength {
		for range 1000 / modelStep {
			m.step()
		}
		now := m.marks()
		for i := range now {
			if now[i] < before[i] {
				t.Fatalf("after %d ms, watermark %d went back by %d ms", m.now-m.opened, i, before[i]-now[i])
			}
		}
		before = now
		visit(now)
	}
	for room := range modelRooms {
		answer, err := m.askRoom(room, &scan.Question{Late: new(clock.Always)})
		if err == nil && answer.Late > 0 {
			t.Errorf("room %d has %d late reports or sessions", room, answer.Late)
		}
	}
	for _, relay := range modelRelays {
		want := relayvote.Want{Relay: relay, Seconds: relayvote.Seconds{First: m.opened / 1000, Next: m.now / 1000}}
		for _, tally := range m.votes(want).Tallies {
			if tally.Late {
				t.Errorf("relay %s has %d late votes after %d ms", relay, tally.Total(), tally.First*1000-m.opened)
			}
		}
	}
}

func eachSeed(t *testing.T, allowances []int64, test func(t *testing.T, seed uint64, allowance int64)) {
	eachOfSeeds(t, *modelSeeds, allowances, test)
}

func eachOfSeeds(t *testing.T, seeds uint64, allowances []int64, test func(t *testing.T, seed uint64, allowance int64)) {
	for seed := range seeds {
		allowance := allowances[int(seed)%len(allowances)]
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { test(t, seed, allowance) })
	}
}

var modelAllowances = []int64{8000, 30_000, 120_000}

func TestNothingThatTheServiceHeldUpIsLate(t *testing.T) {
	rescued := 0
	eachSeed(t, modelAllowances, func(t *testing.T, seed uint64, allowance int64) {
		m := newModel(seed, allowance, death, death, stop, cutOff, cutOff, overload, overload, refusal, allDown, powerCut)
		m.run(t, func(marks) {})
		rescued += m.rescued
	})
	t.Logf("%d reports were held up for over the allowance", rescued)
	if rescued == 0 {
		t.Error("so the test shows nothing")
	}
}

func TestAGatewaysFailureMovesNoWatermarkOfARoomWithNoSessionOnIt(t *testing.T) {
	delayed := 0
	eachSeed(t, modelAllowances, func(t *testing.T, seed uint64, allowance int64) {
		var calm []marks
		newModel(seed, allowance).run(t, func(now marks) { calm = append(calm, now) })
		second := 0
		newModel(seed, allowance, death, stop, cutOff, overload, refusal).run(t, func(now marks) {
			for room, mark := range now[:modelRooms] {
				switch want := calm[second][room]; {
				case room < safeRooms && mark != want:
					t.Fatalf("after %d s, room %d is %d ms behind where it is with no fault", second, room, want-mark)
				case mark < want:
					delayed++
				}
			}
			second++
		})
	})
	if delayed == 0 {
		t.Error("the faults delayed no room at all, so the test shows nothing")
	}
}

// A verdict reads 30 s past its span.
func TestVerdictsAreFinalInTimeHoweverManyGatewaysDie(t *testing.T) {
	var longest int64
	eachSeed(t, []int64{120_000}, func(t *testing.T, seed uint64, allowance int64) {
		m := newModel(seed, allowance, death, death, death, stop)
		m.run(t, func(now marks) {
			for i, mark := range now {
				limit := int64(300_000)
				if i == 0 {
					limit = 45_000
				}
				wait := m.now - mark + 30_000
				if mark != 0 && wait > limit {
					t.Fatalf("after %d ms, a verdict on watermark %d has waited for %d ms", m.now-m.opened, i, wait)
				}
				if mark != 0 {
					longest = max(longest, wait)
				}
			}
		})
	})
	t.Logf("the longest wait was %d ms", longest)
}

// runBesideACopy is run, with a second copy that seals and restarts now and then. So its lanes are packed, dormant or not in memory.
func (m *model) runBesideACopy(t *testing.T, seed uint64) {
	t.Helper()
	shaky, dice := &rigShard{disk: vfs.NewMem()}, rand.New(rand.NewPCG(seed, 3))
	m.open(shaky)
	defer func() { must(0, shaky.Close()) }()
	m.run(t, func(want marks) {
		switch dice.IntN(60) {
		case 0, 1:
			shaky.WantSeal()
		case 2:
			m.restart(shaky)
		}
		for _, entry := range m.shards[0].log[len(shaky.log):] {
			shaky.apply(entry)
		}
		if got := marksOf(shaky); got != want {
			t.Fatalf("after %d ms, the copies have the watermarks\n%v and\n%v", m.now-m.opened, want, got)
		}
	})
}

func TestWatermarksAreAFunctionOfTheLog(t *testing.T) {
	t.Parallel()
	eachSeed(t, modelAllowances, func(t *testing.T, seed uint64, allowance int64) {
		newModel(seed, allowance, death, stop, cutOff, overload, refusal, allDown, powerCut).runBesideACopy(t, seed)
	})
}

// The client never sends its first report, and all the others on time.
func TestASessionThatIsHeardGetsNoMargin(t *testing.T) {
	const allowance = 120_000
	r := newRig(1, 8192, start, allowance, 1<<32)
	defer r.close()
	r.runTo(r.now + 2*allowance)
	opened := r.now
	at := r.register("room", report.Session{ID: "s", Participant: "u-1", JoinedAt: opened})
	for seq := 1; seq < 200; seq++ {
		one := spoken(opened, seq, false, 0)
		r.runTo(one.T)
		r.send(at, one)
		if behind := r.now - r.watermarkOf("room"); seq > 120 && (behind < allowance || behind > allowance+1000) {
			t.Fatalf("after %d s, the watermark is %d ms behind", seq, behind)
		}
	}
}
