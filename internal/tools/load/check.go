package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/internal/tools/load/crowd"
	"example.com/freezeframe/internal/tools/load/tally"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

const (
	// readsAfter is how far beyond its span, in ms, a verdict may read. The margin covers the error of corrected time.
	readsAfter = 30_000 + 5000
	// A checked room is asked so many fresh tickets.
	keynoteTickets, roomTickets = 40, 5
	// judgedRooms bounds the small rooms that are judged again.
	judgedRooms = 200
	// closingTime is how long after the rooms have closed their last verdicts may take to turn final.
	closingTime = 45 * time.Second
	checkTime   = 5 * time.Minute
)

var errCheckTime = errors.New("the checks have had their " + checkTime.String() + ", and this one was left out")

// check verifies what can be verified at a bearable cost, and then counts the tickets, whose outcomes are now known.
func (c *conductor) check(ctx context.Context, samples []crowd.Sample) {
	ctx, cancel := context.WithTimeout(ctx, checkTime)
	defer cancel()
	undone := func(what string, err error) {
		if err != nil && ctx.Err() != nil {
			err = errCheckTime
		}
		if err != nil {
			c.result.Checks.Undone++
			c.complain("checking %s: %s", what, tally.Reason(err))
		}
	}
	sampled := map[*mix.Room][]crowd.Sample{}
	for _, s := range samples {
		room := c.rooms.RoomOf(s.Seat)
		sampled[room] = append(sampled[room], s)
	}
	for room, sessions := range sampled {
		undone("an export", c.checkExport(ctx, room, sessions))
	}
	if c.plan.Keynote > 0 && c.plan.Part == 0 {
		undone("the keynote's coverage", c.checkCoverage(ctx))
	}
	// Reports that were never acknowledged are in the simulation but not in the cluster, so digests would differ.
	if c.plan.CheckReports > 0 && c.result.Reports.Acked == c.result.Reports.Offered {
		for room, finals := range c.roomsToJudge(sampled) {
			undone("digests", c.checkDigests(ctx, room, finals))
		}
	}
	c.result.Premature = countPremature(c.asked, c.delayed)
	for _, t := range c.asked {
		c.result.Ticket(t.due, t.wait, t.outcome)
	}
}

// checkExport looks for each acknowledged report of the sessions in the room's recording.
func (c *conductor) checkExport(ctx context.Context, room *mix.Room, sessions []crowd.Sample) error {
	body, err := c.api.Export(ctx, room.ID, clock.Always)
	if err != nil {
		return err
	}
	defer body.Close()
	looked, faulty, err := compareExport(body, room, sessions)
	c.result.Checks.Exported += looked
	c.result.Checks.Faulty += faulty
	return err
}

// compareExport counts the acknowledged reports, and those that the recording does not hold exactly once and unchanged.
func compareExport(export io.Reader, room *mix.Room, sessions []crowd.Sample) (looked, faulty int64, err error) {
	var row report.Row
	encode := func(r *report.Report) string {
		row.Set(r)
		return string(row.Append(report.AppendLayout(nil, r)))
	}
	copies := map[reportID][]string{}
	err = recording.Read("the export", export, func(line *recording.Line) error {
		if line.IsReport {
			id := reportID{line.Session.ID, line.Report.Seq}
			copies[id] = append(copies[id], encode(&line.Report))
		}
		return nil
	})
	if err != nil {
		return 0, 0, err
	}
	for _, s := range sessions {
		stream := room.Stream(room.Person(s.Seat-room.First, s.Nth))
		r := crowd.Blank()
		for seq := range s.Acked {
			stream.Next(&r)
			looked++
			if found := copies[reportID{stream.Person.ID, seq}]; len(found) != 1 || found[0] != encode(&r) {
				faulty++
			}
		}
	}
	return looked, faulty, nil
}

// checkCoverage has the cluster count the keynote's reports, which are too many to export.
func (c *conductor) checkCoverage(ctx context.Context) error {
	room := c.rooms.Room(0)
	all := room.Open.Widen(5000, 5000)
	for from := all.From; from < all.To; from += time.Hour.Milliseconds() {
		v, err := c.closed(ctx, room.Ticket(room.Stage[0], all.Intersect(world.Span{From: from, To: from + time.Hour.Milliseconds()})).Ticket)
		if err != nil {
			return err
		}
		c.result.Checks.Covered += int64(v.Coverage.Reports)
	}
	if c.result.Checks.Covered == 0 {
		return fmt.Errorf("room %s has no reports", room.ID)
	}
	return nil
}

// closed returns a verdict that has seen every report of the run. A lone part knows that they are all
// acknowledged, and only other rooms that were out of reach can be missing. One of several learns it of the others from the watermark.
func (c *conductor) closed(ctx context.Context, t truth.Ticket) (*verdict.Verdict, error) {
	patience := max(time.Until(c.plan.Closes().Add(c.plan.Drain+closingTime)), probePatience)
	return c.await(ctx, t, time.Second, patience, func(v *verdict.Verdict) bool {
		return settled(v) || c.plan.Parts == 1 && !strings.Contains(v.Sentence, "out of reach")
	})
}

// roomsToJudge picks the rooms to be judged offline, each with the final verdicts that it got in the run.
func (c *conductor) roomsToJudge(sampled map[*mix.Room][]crowd.Sample) map[*mix.Room][]*ticket {
	finals := map[string][]*ticket{}
	for _, t := range c.asked {
		if t.digest != "" {
			finals[t.room] = append(finals[t.room], t)
		}
	}
	chosen := map[*mix.Room][]*ticket{}
	for i := range c.rooms.Rooms() {
		room := c.rooms.Room(i)
		if _, sample := sampled[room]; sample || i == 0 || finals[room.ID] != nil && len(chosen) < judgedRooms {
			chosen[room] = finals[room.ID]
		}
	}
	return chosen
}

// checkDigests judges a room offline, on reports that the simulator makes again, so only other rooms' votes come from the cluster.
// Of a large room only the first stretch is affordable.
func (c *conductor) checkDigests(ctx context.Context, room *mix.Room, finals []*ticket) error {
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
	fresh := c.freshTickets(room, known)
	verdicts := make([]*verdict.Verdict, len(fresh))
	for i, t := range fresh {
		var err error
		if verdicts[i], err = c.closed(ctx, t); err != nil {
			return err
		}
	}
	// The evidence is fetched last, when all that those verdicts read of other parts' rooms is in.
	whole, err := c.oracle(ctx, room, until, false)
	if err != nil {
		return err
	}
	punctual := sync.OnceValues(func() (*query.Service, error) { return c.oracle(ctx, room, until, true) })
	for _, t := range finals {
		if t.span.To+readsAfter > until {
			continue
		}
		oracle := whole
		revised, err := c.revisedSince(ctx, whole, t)
		if revised {
			oracle, err = punctual()
		}
		if err != nil {
			return err
		}
		if same, err := c.compare(ctx, oracle, room.ID, t.participant, t.span, t.digest, true); err != nil {
			return err
		} else if !same {
			t.outcome = tally.Differs
		}
	}
	for i, t := range fresh {
		span, v := clock.Span{From: t.From, To: t.To}, verdicts[i]
		if _, err := c.compare(ctx, whole, room.ID, t.Participant, span, v.Digest, v.Status == verdict.Final); err != nil {
			return err
		}
	}
	return nil
}

// revisedSince reports whether late reports have changed a final verdict, and the cluster says so and is right with them now.
// It must then have been right without them.
func (c *conductor) revisedSince(ctx context.Context, whole *query.Service, t *ticket) (bool, error) {
	want, err := whole.Verdict(ctx, t.room, t.participant, t.span, query.Options{})
	if err != nil || want.Digest == t.digest {
		return false, err
	}
	now, err := c.closed(ctx, truth.Ticket{Room: t.room, Participant: t.participant, From: t.span.From, To: t.span.To})
	return err == nil && now.Status == verdict.Revised && now.Digest == want.Digest, err
}

// compare counts a digest, and whether the oracle gives the same.
func (c *conductor) compare(ctx context.Context, oracle *query.Service, room, participant string, span clock.Span, digest string, final bool) (bool, error) {
	want, err := oracle.Verdict(ctx, room, participant, span, query.Options{})
	if err != nil {
		return false, err
	}
	c.result.Checks.Digests++
	if final {
		c.result.Checks.Final++
	}
	if want.Digest != digest {
		c.result.Checks.Different++
		c.complain("differs from diagnose: room %s, participant %s, from %d to %d", room, participant, span.From, span.To)
	}
	return want.Digest == digest, nil
}

// freshTickets spreads tickets over the room's seats, from the host on, and over the span.
// A third end early, so that even a short run has final verdicts to check.
func (c *conductor) freshTickets(room *mix.Room, within world.Span) (tickets []truth.Ticket) {
	count := roomTickets
	if room.First < c.plan.Keynote {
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
