package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/load/crowd"
	"example.com/freezeframe/internal/tools/load/tally"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
)

const (
	// A checked room is asked so many fresh tickets.
	keynoteTickets, roomTickets = 40, 5
	// judgedRooms bounds the small rooms that are judged again.
	judgedRooms = 200
	// A room of hugeRoom seats is too large to export, as is a storm's. Of their tickets, sampledTickets are judged again.
	hugeRoom, sampledTickets = 100_000, 100
	// askedAtOnce is how many of a room's tickets are asked again at a time.
	askedAtOnce = 4
)

func (c *conductor) isKeynote(room *mix.Room) bool { return room.First < c.plan.Keynote }

// roomsToJudge picks the rooms to be judged offline, each with its tickets that got a verdict in the run.
func (c *conductor) roomsToJudge(sampled map[*mix.Room][]crowd.Sample) map[*mix.Room][]*ticket {
	chosen := map[*mix.Room][]*ticket{c.rooms.Room(0): nil}
	for room := range sampled {
		chosen[room] = nil
	}
	for _, t := range c.asked {
		room := t.drawn.In()
		if _, known := chosen[room]; t.verdict != nil && (known || t.verdict.Status == verdict.Final && len(chosen) < judgedRooms) {
			chosen[room] = append(chosen[room], t)
		}
	}
	// Every part would make the same room again.
	if keynote := c.rooms.Room(0); c.plan.Part > 0 && c.tooLarge(keynote) {
		delete(chosen, keynote)
	}
	return chosen
}

// checkDigests judges a room offline, on reports that the simulator makes again, so only other rooms' votes come from the cluster.
// It compares the final verdicts of the run, and those that it asks for now.
func (c *conductor) checkDigests(ctx context.Context, room *mix.Room, asked []*ticket) error {
	known := room.Open
	until := known.From + int64(c.plan.CheckReports/room.Size)*1000
	if until < known.To {
		known.To = until - readsAfter
	} else {
		until = clock.Always.To
	}
	if known.Length() < 2*liveLag {
		return fmt.Errorf("room %s needs more than %d reports", room.ID, c.plan.CheckReports)
	}
	unknown := func(t *ticket) bool { return t.span.To+readsAfter > until }
	asked = slices.DeleteFunc(asked, unknown)
	again, ask := c.freshTickets(room, known), c.closed
	if room.Size >= hugeRoom {
		ask = c.onceSettled
	}
	if c.tooLarge(room) {
		asked = sample(asked, sampledTickets)
		for _, t := range asked {
			again = append(again, t.drawn.Ticket)
		}
		// Hardly any first answer of a storm is final, but its consoles poll until theirs are.
		asked = append(asked, sample(slices.DeleteFunc(c.stormFinals(), unknown), sampledTickets)...)
		c.say("asking %d tickets on room %s again, and judging them offline", len(again), room.ID)
	}
	verdicts := c.askAgain(ctx, again, ask)
	for _, v := range verdicts {
		if v != nil && v.RulesVersion != rules.Version {
			c.complain("no digest is compared, as the servers have version %d of the rules, and the benchmark has %d", v.RulesVersion, rules.Version)
			return nil
		}
	}
	// The evidence is fetched last, when all that those verdicts read of other parts' rooms is in.
	whole, err := c.oracle(ctx, room, until, false)
	if err != nil {
		return err
	}
	if c.tooLarge(room) {
		c.say("the room has been made again")
	}
	for i, t := range again {
		if verdicts[i] == nil {
			continue
		}
		want, err := whole.Verdict(ctx, room.ID, t.Participant, clock.Span{From: t.From, To: t.To}, query.Options{})
		if err != nil {
			return err
		}
		c.compare(room, t, verdicts[i], want)
	}
	punctual := sync.OnceValues(func() (*query.Service, error) { return c.oracle(ctx, room, until, true) })
	for _, t := range asked {
		if t.verdict.Status != verdict.Final {
			continue
		}
		if err := c.checkFinal(ctx, t, whole, punctual); err != nil {
			return err
		}
	}
	return nil
}

// askAgain returns the tickets' verdicts. One that gets none has nil, and counts as a check that could not be made.
func (c *conductor) askAgain(ctx context.Context, tickets []truth.Ticket, ask func(context.Context, truth.Ticket) (*verdict.Verdict, error)) []*verdict.Verdict {
	verdicts := make([]*verdict.Verdict, len(tickets))
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for i, t := range tickets {
		asking.Go(func() error {
			v, err := ask(ctx, t)
			if err == nil {
				verdicts[i] = v
			}
			c.noteUndone("a ticket's digest", err)
			return nil
		})
	}
	_ = asking.Wait() // none can fail
	return verdicts
}

// tooLarge reports whether a room is too large to export, or to judge all its tickets again.
func (c *conductor) tooLarge(room *mix.Room) bool {
	return room.Size >= hugeRoom || c.plan.Storm && room.First == 0
}

// sample picks at most so many of the tickets, by chance, as an even stride could keep in step with their kinds.
func sample(all []*ticket, most int) []*ticket {
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:min(len(all), most)]
}

func (c *conductor) onceSettled(ctx context.Context, t truth.Ticket) (*verdict.Verdict, error) {
	return c.await(ctx, t, time.Second, c.closingPatience(), settled)
}

// checkFinal compares a verdict that was final in the run. If late reports have changed it since, the cluster must say so and be
// right with them now, and it must have been right without them.
func (c *conductor) checkFinal(ctx context.Context, t *ticket, whole *query.Service, punctual func() (*query.Service, error)) error {
	room, question := t.drawn.In(), truth.Ticket{Room: t.room, Participant: t.participant, From: t.span.From, To: t.span.To}
	want, err := whole.Verdict(ctx, t.room, t.participant, t.span, query.Options{})
	if err != nil {
		return err
	}
	revised := false
	if want.Digest != t.verdict.Digest {
		now, err := c.closed(ctx, question)
		if err != nil {
			return err
		}
		revised = now.Status == verdict.Revised && now.Digest == want.Digest
	}
	if revised && c.tooLarge(room) {
		c.complain("a final verdict is now revised and right, but its room is too large to find out which reports were late")
		return nil
	}
	if revised {
		oracle, err := punctual()
		if err == nil {
			want, err = oracle.Verdict(ctx, t.room, t.participant, t.span, query.Options{})
		}
		if err != nil {
			return err
		}
	}
	c.compare(room, question, t.verdict, want)
	if want.Digest != t.verdict.Digest {
		t.outcome = tally.Differs
	}
	return nil
}

// compare counts a digest, and whether the oracle gave the same.
func (c *conductor) compare(room *mix.Room, t truth.Ticket, got, want *verdict.Verdict) {
	checks := &c.result.Checks
	checks.Digests++
	if got.Status == verdict.Final {
		checks.Final++
	}
	if c.isKeynote(room) {
		checks.Keynote++
	}
	if got.Digest != want.Digest {
		checks.Different++
		c.complain("differs from diagnose: room %s, participant %s, from %d to %d: %s by rule %s with %d witnesses, not by rule %s with %d",
			t.Room, t.Participant, t.From, t.To, got.Status, got.Rule, got.WitnessCount, want.Rule, want.WitnessCount)
	}
}

// freshTickets spreads tickets over the room's seats, from the host on, and over the span.
// A third end early, so that even a short run has final verdicts to check.
func (c *conductor) freshTickets(room *mix.Room, within world.Span) (tickets []truth.Ticket) {
	count := roomTickets
	if c.isKeynote(room) {
		count = keynoteTickets
	}
	for i := range count {
		span := world.Span{From: within.From + within.Length()*int64(i%4)/24, To: within.To - within.Length()*int64(i%3)*3/8}
		if p := room.At((i*room.Size/count+c.plan.Part)%room.Size, span.From); p != nil && p.JoinedAt < span.To {
			tickets = append(tickets, room.Ticket(p, span).Ticket)
		}
	}
	return tickets
}
