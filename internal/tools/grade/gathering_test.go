package grade

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/outbox"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
	"example.com/freezeframe/wire"
)

// Finds rarer cases, for about 100 s of CPU a seed. Off, to keep the tests quick.
// Turn it on after a change to what the rules make of missing reports. See journal/waking.md.
var gatheringSeeds = flag.Int("gathering-seeds", 0, "play this many seeds of every kind with clients that gather their reports")

var gatheringFirstSeed = flag.Int("gathering-first-seed", 1, "the first of those seeds")

// gatheringKinds are those in which a missing healthy report has misled, or could.
var gatheringKinds = []string{"provider", "provider-in-one-room", "release-no-picture", "mute", "camera-off", "hidden-camera", "viewer-crash", "shared-own-faults"}

const gatheringPace = 10

// gathering replays a scenario through the clients' own outbox, in a cluster that wakes nobody.
type gathering struct {
	*replay
	clients []gatherer // by stream
	// crash is when a client dies with all that it holds.
	crash func(*world.Person) int64
}

type gatherer struct {
	box  outbox.Outbox
	held []report.Report
	sent uint64
}

func newGathering(s *scenario.Scenario, pace uint64) *gathering {
	r := newReplay(s, offline.Options{RelaysLag: 12_000})
	g := &gathering{replay: r, clients: make([]gatherer, len(r.streams)), crash: func(*world.Person) int64 { return math.MaxInt64 }}
	for i, stream := range r.streams {
		c := &g.clients[i]
		c.box.Phase = uint16(stream.Person.Key.Named("phase")) //nolint:gosec // any bits will do
		c.box.Hello(nil, "", 0)
		c.hear(&wire.Frame{Kind: wire.Welcome, Pace: pace})
	}
	return g
}

func (c *gatherer) hear(f *wire.Frame) { _ = c.box.Handle(f, 0, func(int64, int64) {}) }

// measure takes a report, and returns those that the client then sends.
func (c *gatherer) measure(scratch *outbox.Scratch, r *report.Report) (sent []report.Report) {
	c.box.Gather(scratch, r, 0)
	c.held = append(c.held, *r)
	if c.box.Ready(c.box.Pace()) {
		c.box.Append(nil, false, 0)
		sent, c.held, c.sent = c.held, nil, c.sent+uint64(len(c.held))
		c.hear(&wire.Frame{Kind: wire.Ack, Number: c.sent})
	}
	return sent
}

func (g *gathering) until(now int64) (err error) {
	var scratch outbox.Scratch
	for i, s := range g.streams {
		if s.Person.JoinedAt > now {
			continue
		}
		err = cmp.Or(err, g.AddSession(s.Room.ID, &s.Person.Session))
		for d, ok := s.Peek(); ok && d.At <= min(now, g.crash(s.Person)); d, ok = s.Peek() {
			var next report.Report
			s.Next(&next)
			for _, r := range g.clients[i].measure(&scratch, &next) {
				err = cmp.Or(err, g.AddReport(s.Room.ID, s.Person.ID, &r))
			}
		}
	}
	return err
}

// twoPaces is one scenario, sent report by report and gathered.
type twoPaces struct {
	t                *testing.T
	room             *scenario.Scenario
	prompt, gathered *gathering
	counts           *paceCounts
	final            bool
}

type paceCounts struct{ tickets, blames, gatheredBlames, healthy, incidents atomic.Int64 }

func playAtTwoPaces(t *testing.T, play func(*twoPaces) error) {
	var counts paceCounts
	kinds, err := scenario.Select(gatheringKinds...)
	if err != nil {
		t.Fatal(err)
	}
	if *gatheringSeeds > 0 {
		kinds = scenario.AllKinds
	}
	err = inParallel(len(kinds)*max(*gatheringSeeds, 1), func(i int) error {
		room := kinds[i%len(kinds)].Build(uint64(*gatheringFirstSeed+i/len(kinds)), scenario.Options{}) //nolint:gosec // not negative
		return play(&twoPaces{t: t, room: room, prompt: newGathering(room, 1), gathered: newGathering(room, gatheringPace), counts: &counts})
	})
	summary := fmt.Sprintf("of %d tickets, %d blame somebody, and %d with gathering, which calls %d healthy and has %d incidents",
		counts.tickets.Load(), counts.blames.Load(), counts.gatheredBlames.Load(), counts.healthy.Load(), counts.incidents.Load())
	if err != nil || counts.gatheredBlames.Load() == 0 || counts.incidents.Load() == 0 {
		t.Errorf("%s; the error is %v", summary, err)
	}
	t.Log(summary)
}

// compare fails on each mistake that gathering adds to the verdicts and incidents of a time.
func (p *twoPaces) compare(now int64) error {
	for _, g := range []*gathering{p.prompt, p.gathered} {
		if err := g.until(now); err != nil {
			return err
		}
	}
	for _, room := range p.room.Rooms() {
		for _, c := range room.Cases {
			c.Ticket.To = min(c.Ticket.To, now)
			if err := p.compareVerdicts(room, c.Ticket); err != nil {
				return err
			}
		}
	}
	return p.compareIncidents(now)
}

func (p *twoPaces) compareVerdicts(room *scenario.Scenario, ticket truth.Ticket) error {
	sessions := room.SessionsOf(ticket.Participant)
	if ticket.To < room.Event || ticket.To-max(ticket.From, sessions[0].JoinedAt) < leastSpan {
		return nil
	}
	prompt, err := p.prompt.judge(p.t.Context(), ticket)
	if err != nil {
		return err
	}
	gathered, err := p.gathered.judge(p.t.Context(), ticket)
	if err != nil {
		return err
	}
	p.counts.tickets.Add(1)
	if prompt.Culprit != "" {
		p.counts.blames.Add(1)
	}
	if gathered.Culprit != "" {
		p.counts.gatheredBlames.Add(1)
	}
	if gathered.Side == verdict.None {
		p.counts.healthy.Add(1)
	}
	if gathered.Blame == prompt.Blame && (gathered.End == 0 || prompt.End != 0) {
		return nil
	}
	guilty := truth.Guilty(room.Room, sessions, world.Span{From: ticket.From, To: ticket.To})
	innocent := gathered.Culprit != "" && !right(&truth.Truth{Also: guilty}, gathered)
	// A provisional verdict may say that it cannot yet tell a mute from a failure. One on all the reports that there will be may not.
	invented := p.final && gathered.End != 0 && prompt.End == 0 && len(guilty) == 0
	denied := gathered.Side == verdict.None && prompt.Culprit != ""
	if innocent || invented || denied {
		p.t.Errorf("room %s, %s, %d ms into the event:\ngathered (%s): %s\n  prompt (%s): %s",
			ticket.Room, ticket.Participant, ticket.To-room.Event, gathered.Rule, gathered.Sentence, prompt.Rule, prompt.Sentence)
	}
	return nil
}

func (p *twoPaces) compareIncidents(now int64) error {
	gathered, err := p.gathered.incidents(p.t.Context())
	if err != nil || len(gathered) == 0 {
		return err
	}
	p.counts.incidents.Add(int64(len(gathered)))
	prompt, err := p.prompt.incidents(p.t.Context())
	for _, i := range gathered {
		same := func(other incident.Incident) bool { return other.Blame == i.Blame && other.Span().Overlaps(i.Span()) }
		planted := slices.ContainsFunc(sharedFaultsOf(p.room), func(f truth.Shared) bool { return names(&i, &f) }) ||
			slices.ContainsFunc(cohortFaultsOf(p.room), func(f truth.CohortFault) bool { return namesCohort(&i, &f) })
		if !planted && !slices.ContainsFunc(prompt, same) {
			p.t.Errorf("room %s, %d ms into the event, has a false incident: %s", p.room.Room.ID, min(now, p.room.Open.To)-p.room.Event, i.Sentence)
		}
	}
	return err
}

// Those who are hit send at once, and the healthy up to nine seconds later. Waking shortens that, but no answer may depend on it.
func TestHitReportsThatComeFirstBlameNobodyInnocent(t *testing.T) {
	playAtTwoPaces(t, func(p *twoPaces) error {
		for _, after := range []int64{3000, 7000, 14_000} {
			if err := p.compare(p.room.Event + after); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestTheHealthyReportsThatACrashLosesBlameNobodyInnocent(t *testing.T) {
	playAtTwoPaces(t, func(p *twoPaces) error {
		crash := func(person *world.Person) int64 {
			if key := person.Key.Named("crash"); key.Chance(300) {
				return p.room.Event + key.Between(-5000, 25_000)
			}
			return math.MaxInt64
		}
		p.prompt.crash, p.gathered.crash, p.final = crash, crash, true
		return p.compare(math.MaxInt64)
	})
}

func twoPacesOf(t *testing.T, kind string, seed uint64) *twoPaces {
	kinds, err := scenario.Select(kind)
	if err != nil {
		t.Fatal(err)
	}
	room := kinds[0].Build(seed, scenario.Options{})
	return &twoPaces{t: t, room: room, prompt: newGathering(room, 1), gathered: newGathering(room, gatheringPace), counts: new(paceCounts)}
}

// compareOnce is compare on one seed of one kind, so many ms into its event.
func compareOnce(t *testing.T, kind string, seed uint64, after int64) {
	t.Parallel()
	p := twoPacesOf(t, kind, seed)
	if err := p.compare(p.room.Event + after); err != nil {
		t.Fatal(err)
	}
}

// In each of these, a provider's fault was once blamed on a sender or a relay, by a verdict or an incident.
func TestTwoHitViewersWhoReportFirstConvictNoSender(t *testing.T) {
	for kind, seed := range map[string]uint64{"provider": 2, "country": 2, "provider-in-one-room": 2, "provider-both-ways": 3, "provider-fills-relay": 4} {
		t.Run(kind, func(t *testing.T) { compareOnce(t, kind, seed, 7000) })
	}
}

func TestASenderWhoIsCutOffWithGatheredReportsConvictsNoRelay(t *testing.T) {
	compareOnce(t, "provider-fills-relay", 106, 14_000)
}

func TestASlowPictureIsNotCalledHealthyWhileItsSenderGathers(t *testing.T) {
	compareOnce(t, "even-encoder", 4, 3000)
}

func TestAFewHitViewersConvictNoRelayWhileTheOthersAreBehind(t *testing.T) {
	t.Parallel()
	p := twoPacesOf(t, "provider", 1)
	p.gathered.crash = func(person *world.Person) int64 {
		if key := person.Key.Named("backlog"); key.Chance(333) {
			return p.room.Event - key.Named("since").Between(0, 25_000)
		}
		return math.MaxInt64
	}
	if err := p.compare(p.room.Event + 25_000); err != nil {
		t.Fatal(err)
	}
}

func TestASharedStutterIsNotCalledHealthyInItsFirstSeconds(t *testing.T) {
	for _, seed := range []uint64{1, 213} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareOnce(t, "shared-pauses", seed, 3000) })
	}
}

func TestASenderIsNotCalledHealthyWhileTheAudienceGathers(t *testing.T) {
	t.Run("uplink", func(t *testing.T) { compareOnce(t, "slide-show", 208, 3000) })
	t.Run("encoder", func(t *testing.T) { compareOnce(t, "shared-loss", 210, 7000) })
	t.Run("relay", func(t *testing.T) { compareOnce(t, "sparse-fields", 313, 3000) })
	t.Run("one stream", func(t *testing.T) { compareOnce(t, "stuck-producer", 313, 7000) })
}

func TestASlowPictureIsNotCalledHealthyWhileItsSenderIsFarBehind(t *testing.T) {
	t.Parallel()
	p := twoPacesOf(t, "even-encoder", 4)
	p.gathered.crash = func(person *world.Person) int64 {
		if len(person.Tracks) > 0 {
			return p.room.Event - 5000
		}
		return math.MaxInt64
	}
	if err := p.compare(p.room.Event + 60_000); err != nil {
		t.Fatal(err)
	}
}

// Those who were spared report last, so at first the crowd on a relay seems hit as a whole.
func TestAProviderThatFillsAKeynoteConvictsNoRelayWhileOthersGather(t *testing.T) {
	compareOnce(t, "provider-in-keynote", 312, 14_000)
}

// Until their spared neighbours report, its victims on the other relays look like whole rooms that lost this relay's senders.
func TestAProviderThatFillsARelayConvictsNoRelayWhileOthersGather(t *testing.T) {
	compareOnce(t, "provider-fills-relay", 403, 7000)
}

func TestASenderIsNotCalledHealthyWhileTheirRelayFailsAViewerAndOthersGather(t *testing.T) {
	compareOnce(t, "shared-partial", 404, 7000)
}
