package shard_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/watermark"
)

// BenchmarkGatewayClocks gives what one copy of a shard spends on so many gateways, if each sends only heartbeats,
// one in ten has fallen silent, and one in ten is overloaded.
func BenchmarkGatewayClocks(b *testing.B) {
	for _, gateways := range []int{10, 1000, 5000} {
		b.Run(fmt.Sprint(gateways), func(b *testing.B) {
			r := newRig(1, 8192, start, 120_000, 1<<32)
			defer r.close()
			s, index := r.shards[0], uint64(len(r.shards[0].log))
			beats := make([][]byte, gateways)
			for i := range beats {
				beat := command.Heartbeat{Gateway: watermark.GatewayID(fmt.Sprint(i), 0)}
				if i%10 == 1 {
					beat.Condition = watermark.Refusing
				}
				beats[i] = command.Encode(command.KindHeartbeat, &beat)
			}
			timed := func(entry []byte) time.Duration {
				index++
				began := time.Now()
				must(s.Apply(index, entry))
				return time.Since(began)
			}
			var inBeats, inTicks time.Duration
			var sent, seconds int
			for ; b.Loop(); seconds++ {
				for i, beat := range beats {
					if i%10 > 0 || seconds%60 == 0 {
						inBeats, sent = inBeats+timed(beat), sent+1
					}
				}
				for range 4 {
					r.now += 250
					inTicks += timed(command.Encode(command.KindTick, &watermark.Tick{Now: r.now, Serving: true}))
				}
			}
			b.ReportMetric(float64(inBeats.Nanoseconds())/float64(sent), "ns/heartbeat")
			b.ReportMetric(float64(inTicks.Nanoseconds())/float64(4*seconds), "ns/tick")
		})
	}
}
