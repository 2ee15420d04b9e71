package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/tools/load/tally"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

const (
	finalityProbesPerMinute = 30
	finalityPoll            = 50 * time.Millisecond
	faultProbesPerMinute    = 60
	faultPoll               = 200 * time.Millisecond
	probePatience           = 20 * time.Second
)

var errNever = errors.New("no such verdict came in time")

// await asks about a person again and again, until the verdict is the one wanted.
func (c *conductor) await(ctx context.Context, t truth.Ticket, poll, patience time.Duration, wanted func(*verdict.Verdict) bool) (*verdict.Verdict, error) {
	for deadline := time.Now().Add(patience); ; {
		v, err := c.nodes.Client().Verdict(ctx, t.Room, t.Participant, clock.Span{From: t.From, To: t.To}, apiclient.Options{})
		if err == nil && wanted(v) || err != nil && !apiclient.Temporary(err) {
			return v, err
		}
		if time.Now().After(deadline) || !tally.Sleep(ctx, time.Now().Add(poll)) {
			return v, errors.Join(errNever, err)
		}
	}
}

func settled(v *verdict.Verdict) bool { return v.Status != verdict.Provisional }

// probeFinality times a healthy room from the ack of the last report that it is owed to its final verdict.
// The mix's rooms will not do, as nearly all large ones have a straggler.
func (c *conductor) probeFinality(ctx context.Context, n int64, due time.Time) {
	const people, age = 3, 45 * time.Second
	small, err := mix.New(mix.Config{Seed: c.plan.Seed, Start: due.Add(-age).UnixMilli(), Seats: people, Keynote: people})
	if err != nil || !tally.Sleep(ctx, due) {
		return
	}
	room, id := small.Room(0), fmt.Sprintf("%s-probe-%d", c.plan.Prefix(), n)
	var sessions []report.Session
	for _, p := range room.Stage {
		sessions = append(sessions, p.Session)
	}
	tokens, err := c.nodes.Client().Register(ctx, id, sessions)
	for i := 0; i < len(tokens) && err == nil; i++ {
		_, err = c.nodes.Client().Report(ctx, tokens[i], reportsUntil(room.Stream(room.Stage[i]), due.UnixMilli()))
	}
	acked := time.Now()
	if err == nil {
		from := room.Stage[0].JoinedAt
		_, err = c.await(ctx, truth.Ticket{Room: id, Participant: sessions[0].Participant, From: from, To: from + 10_000}, finalityPoll, probePatience, settled)
	}
	c.time(&c.result.Finality, acked, "time to final", err)
}

// reportsUntil returns a stream's reports that end by a time, and marks the last of them as such.
func reportsUntil(stream *world.Stream, until int64) (reports []report.Report) {
	for d, ok := stream.Peek(); ok && d.End <= until; d, ok = stream.Peek() {
		var r report.Report
		stream.Next(&r)
		reports = append(reports, r)
	}
	reports[len(reports)-1].Last = report.True
	return reports
}

// probeFaults times some shared faults from their start to the first right verdict for a viewer whom they hit.
// That is what a slower pace of sending could cost.
func (c *conductor) probeFaults(ctx context.Context) {
	measured := world.Span{From: c.plan.Measured().UnixMilli(), To: c.plan.End().UnixMilli()}
	left := int(c.plan.Duration*faultProbesPerMinute/time.Minute) / c.plan.Parts
	var probes sync.WaitGroup
	for i := c.plan.Part; i < c.rooms.Rooms() && left > 0 && c.plan.TicketsPerMinute > 0; i += c.plan.Parts {
		room := c.rooms.Room(i)
		faults := slices.Clone(room.Faults)
		for _, p := range room.Stage {
			faults = append(faults, p.Faults...)
		}
		for _, f := range faults {
			viewer := room.At(room.Size-1, f.From)
			if !measured.Contains(f.From) || viewer == nil || viewer.Straggles {
				continue
			}
			t := room.Ticket(viewer, f.Widen(liveLag, liveLag))
			answer, clear := t.Truth()
			if !clear || !answer.Decidable || answer.Start != f.From {
				continue
			}
			left--
			probes.Go(func() {
				if began := time.UnixMilli(f.From); tally.Sleep(ctx, began) {
					v, err := c.await(ctx, t.Ticket, faultPoll, probePatience, func(v *verdict.Verdict) bool { return answer.Accepts(string(v.Side), v.Culprit) })
					if err != nil && v != nil {
						err = fmt.Errorf("after %v still %s by rule %s, for a true side of %s", probePatience, v.Side, v.Rule, answer.Side)
					}
					c.time(&c.result.RightVerdict, began, "time to right verdict", err)
				}
			})
		}
	}
	probes.Wait()
}
