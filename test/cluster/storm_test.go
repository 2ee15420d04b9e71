package cluster_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/tools/launch"
)

// BenchmarkStorm puts more tickets on a keynote than a node of two cores can answer,
// and shows how many it still answers, and how long a small room's tickets wait meanwhile.
func BenchmarkStorm(b *testing.B) {
	const viewers, senders, length, smallRate = 20_000, 64, 5 * time.Second, 20
	c := resume(b, launch.Config{Binary: binary(), Dir: b.TempDir(), Nodes: 1, Env: []string{"GOMAXPROCS=2"}, NodeFlags: []string{"--lateness=1h"}})
	keynote, small := c.openRoom("keynote", viewers), c.openRoom("small", 8)
	small.sendAll(roomSeconds)
	var sending sync.WaitGroup
	for first := range senders {
		sending.Go(func() {
			for i := first; i < viewers; i += senders {
				keynote.send(i, 0, roomSeconds)
			}
		})
	}
	sending.Wait()
	keynote.final()

	for _, rate := range []int{50, 500, 2000} {
		b.Run(fmt.Sprint(rate, "-a-second"), func(b *testing.B) {
			var stormWaits, smallWaits []time.Duration
			var asking sync.WaitGroup
			began := time.Now()
			asking.Go(func() { stormWaits = keynote.askAt(rate, length) })
			asking.Go(func() { smallWaits = small.askAt(smallRate, length) })
			asking.Wait()
			b.ReportMetric(float64(len(stormWaits))/time.Since(began).Seconds(), "answers/s")
			b.ReportMetric(100*float64(len(smallWaits))/(smallRate*length.Seconds()), "small-answered-%")
			if len(smallWaits) > 0 {
				b.ReportMetric(float64(smallWaits[len(smallWaits)/2].Milliseconds()), "small-p50-ms")
				b.ReportMetric(float64(slices.Max(smallWaits).Milliseconds()), "small-max-ms")
			}
		})
	}
}

// askAt asks for Anna's verdict at a steady rate, and returns the sorted waits of the tickets that were answered.
func (r *room) askAt(rate int, length time.Duration) (waits []time.Duration) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	start := time.Now()
	for due := start; due.Sub(start) < length; due = due.Add(time.Second / time.Duration(rate)) {
		time.Sleep(time.Until(due))
		asked := due
		asking.Go(func() {
			// No two spans are the same, so that no cache answers.
			span := r.span().Widen(asked.Sub(start).Microseconds()%29_989, 0)
			if _, err := r.Verdict(r.t.Context(), r.id, person(anna), span, apiclient.Options{}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				waits = append(waits, time.Since(asked))
			}
		})
	}
	asking.Wait()
	slices.Sort(waits)
	return waits
}
