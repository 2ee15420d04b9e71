package column_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/freezeframe/internal/storage/column"
	"example.com/freezeframe/internal/storage/column/columntest"
	"example.com/freezeframe/report"
)

// noisyRoom is viewers of the same tracks, whose counts swing together and slip apart, around the limit of a byte.
func noisyRoom(t *testing.T, seed uint64) *columntest.Block {
	rng := rand.New(rand.NewPCG(seed, 1))
	pick := func(from ...int64) int64 { return from[rng.IntN(len(from))] }
	var centres, swings, slips [12]int64
	for i := range centres {
		centres[i], swings[i], slips[i] = pick(0, 1, 30, 124, 125, 126, 127, 128, 700), pick(0, 0, 0, 2, 40), pick(1, 2, 3, 20, 500)
	}
	var b columntest.Block
	for slot := range uint32(1 + rng.IntN(70)) {
		r := report.Report{T: columntest.Start + rng.Int64N(4000)}
		muted, sends := report.False, rng.IntN(4) == 0
		for range pick(1, 8, 9, 29, 30, 30, 30, 63, 64, 65, 140) {
			count := func(i int) report.Num {
				v := centres[i] + swings[i]*(r.T/1000*7919%5)
				if rng.Int64N(slips[i]) == 0 {
					v += pick(-1, 1, 1)
				}
				if rng.IntN(3000) == 0 {
					return report.Thousandths(v*1000 + pick(-2000, 2000, 500, 1<<40))
				}
				return report.N(v)
			}
			dur := 1000 + pick(0, 0, 0, 1, -1, 9)
			r.Seq, r.T, r.Dur, r.RTT, r.UplinkKbps = r.Seq+1, r.T+dur, report.N(dur), count(0), count(1)
			if rng.IntN(12) == 0 {
				sent := r.T - rng.Int64N(2000)
				r.Clock = append(r.Clock[max(0, len(r.Clock)-3):], report.Exchange{Sent: sent, Server: sent + rng.Int64N(9), Received: sent + 40})
			}
			if rng.IntN(100) == 0 {
				muted = report.True + report.False - muted
			}
			if sends {
				r.Sent = []report.Sent{{Track: "own", Kind: report.Video, Muted: muted, Packets: count(2), Frames: count(3), Kbps: count(4)}}
			}
			r.Received = []report.Received{
				{Track: "a", From: "u", Kind: report.Audio, Packets: count(5), Lost: count(6), Jitter: count(7), ConcealedMs: count(8)},
				{Track: "v", From: "u", Kind: report.Video, Packets: count(9), FramesReceived: count(10), FramesDecoded: count(10), FreezeMs: count(11)},
			}
			b.Add(t, slot, &r)
		}
	}
	return &b
}

func TestNoisyRoomsComeBack(t *testing.T) {
	for seed := range uint64(150) {
		b := noisyRoom(t, seed)
		block := encode(t, b.Series)
		check(t, block, b.Series, nil)
		for s := range slices.Chunk(b.Series, 9) {
			check(t, block, b.Series, []uint32{s[0].Slot})
		}
	}
}

func TestSlotsOutOfOrderAreRefused(t *testing.T) {
	var b columntest.Block
	b.Add(t, 2, &report.Report{T: 1})
	b.Add(t, 1, &report.Report{T: 1})
	if _, err := column.Append(nil, slices.Values(b.Series)); err == nil {
		t.Error("they were accepted")
	}
}
