package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

const oddRest = 5 * time.Second

// oddities each change a viewer's reports into ones that are valid, and that no real client would send.
// They leave it plain in which second a report ends, as the checker counts by that.
var oddities = []func(r *report.Report){
	// Each claims a whole minute of health.
	func(r *report.Report) {
		r.Dur, r.Received = report.N(60_000), r.Received[:1]
		r.Received[0] = report.Received{Track: "cam", From: participant(0), Kind: report.Video, Packets: report.N(12_000), Lost: report.N(0), FramesDecoded: report.N(1800), Freezes: report.N(0)}
	},
	// The last few have the highest seqs, with a hole before them and no time exchange.
	func(r *report.Report) {
		if left := replayLength/1000 - 1 - r.Seq; left < 3 {
			r.Seq, r.Clock = report.MaxSeq-left, nil
		}
	},
	// Each names as many new lossy tracks as it may.
	func(r *report.Report) {
		for i := len(r.Received); i < report.MaxTracks; i++ {
			r.Received = append(r.Received, report.Received{Track: fmt.Sprint("t", r.Seq, "-", i), From: fmt.Sprint("nobody-", i), Kind: report.Video, Packets: report.N(10), Lost: report.N(90)})
		}
	},
	// The counts are at the ends of their range.
	func(r *report.Report) {
		most := report.N(report.MaxNum * (r.Seq%2*2 - 1))
		for i := range r.Received {
			t := &r.Received[i]
			t.Packets, t.Lost, t.FramesDecoded, t.FreezeMs, t.ConcealedMs = most, most, most, most, most
		}
	},
	// Each has a relay of its own and no length, and claims to send the host's track.
	func(r *report.Report) {
		r.Relay, r.Dur, r.Sent = fmt.Sprint("x;=", r.T), report.N(0), []report.Sent{{Track: "cam", Kind: report.Video, Muted: report.True}}
	},
	// Some lie at the start of Unix time, and some years ahead, with no neighbour to place them.
	func(r *report.Report) {
		const years = 100_000_000_000 // ms
		if r.Seq%5 == 4 {
			r.Seq, r.T, r.Clock = 100*r.Seq, []int64{r.T % 1000, r.T + years}[r.Seq%2], nil
		}
	},
}

// oddRoom seats an odd client among honest viewers who lose the host together, and has it make mistakes as well.
func (w *Workload) oddRoom(ctx context.Context, rng *rand.Rand) {
	which := rng.IntN(len(oddities))
	r := w.pastRoom(fmt.Sprintf("odd%c", 'a'+which), shortLivedSize, keynoteAge, rng)
	clients := w.open(ctx, r, rng)
	if clients == nil {
		return
	}
	odd := clients[len(clients)-1]
	odd.oddity, odd.habit, odd.skew = oddities[which], straggler, 0
	w.replayed.add(r)
	deliverAll(ctx, backlogs(clients))
	odd.err(ctx, w.node(rng.IntN(1000)))
	q := r.question(1, 0)
	w.askEverywhere(append(w.bothRoutes(ctx, r, r.question(odd.seat, 0)), w.otherRoute(ctx, r, q, rng), func(node string) *record.Event {
		e := r.event(record.Ticket, node)
		e.Question, e.Culprit = q, participant(0)
		return w.exactly(ctx, e)
	})...)
	sleep(w.live, oddRest)
}

// err posts a good report beside an invalid one, and registers its session's id for another stay. Exports must show neither.
func (c *client) err(ctx context.Context, node string) {
	mistake := func(code, key, path string, body any) {
		e := c.room.event(record.Mistake, node)
		e.Text = code
		c.call(ctx, e, reportPatience, key, path, body, func([]byte) error { return nil })
		c.note(e)
	}
	mistake("invalid", c.token, "/v1/reports", batch{Reports: []report.Report{c.stamped(replayLength/1000, false), {Seq: -1}}})
	other := c.session
	other.JoinedAt++
	mistake("conflict", c.BackendKey, "/v1/rooms/"+c.room.id+"/sessions", map[string]any{"sessions": []report.Session{other}})
}
