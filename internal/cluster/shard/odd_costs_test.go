package shard_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/ingest/ingesttest"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/report"
)

// habits is how a client makes reports that are odd, but valid.
type habits struct {
	apart, dur, freezeMs int64
	tracks, relays       int
	anchored, sends      bool
}

func drawHabits(dice *rand.Rand) habits {
	pick := func(from ...int64) int64 { return from[dice.IntN(len(from))] }
	return habits{
		apart: pick(0, 1000, 8000, 33_000, 60_000, 64_000, 100_000, 672_000, 7_200_000) * pick(1, -1), dur: pick(0, 1000, 5000, 60_000), freezeMs: pick(0, 900, 250_000),
		tracks: int(pick(1, 1, 4, 64, report.MaxTracks)), relays: int(pick(1, 1, 3, 1000)), anchored: dice.IntN(4) > 0, sends: dice.IntN(2) == 0,
	}
}

func (h habits) report(seq int) report.Report {
	at := start + int64(seq)*h.apart
	r := report.Report{Seq: int64(seq), T: at, Dur: report.N(h.dur), Relay: fmt.Sprint("r-", seq%h.relays)}
	if h.anchored {
		r.Clock = []report.Exchange{{Sent: at - 40, Server: at - 20, Received: at}}
	}
	if h.sends {
		r.Sent = []report.Sent{{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(30)}}
	}
	for track := range h.tracks {
		r.Received = append(r.Received, report.Received{
			Track: fmt.Sprint(track), From: "host", Kind: report.Video, Packets: report.N(80), Lost: report.N(120),
			FramesReceived: report.N(10), FramesDecoded: report.N(10), Freezes: report.N(1), FreezeMs: report.N(h.freezeMs),
		})
	}
	return r
}

// burst returns the reports that a gateway takes from one session at once, up to some number.
func (h habits) burst(t *testing.T, most int) (taken []report.Report) {
	bubble.Test(t, func(t *testing.T) {
		gateway := ingest.New(new(ingesttest.Shards), ingest.Options{})
		defer gateway.Close()
		for len(taken) < most {
			var post []report.Report
			for seq := range 100 {
				post = append(post, h.report(len(taken)+seq))
			}
			if _, _, err := ingesttest.Save(t.Context(), gateway, command.Address{}, post); err != nil {
				return
			}
			taken = append(taken, post...)
		}
	})
	return taken
}

// loneShard never seals.
type loneShard struct {
	*shard.Shard
	index uint64
}

func newLoneShard(t *testing.T) *loneShard {
	options := shard.Options{History: history.Options{FS: vfs.NewMem()}, SealEvery: 1000 * time.Hour, Now: time.Now, Windows: shard.NewWindowCache(1 << 20), Budget: shard.NewBudget(1 << 40)}
	s := &loneShard{Shard: must(shard.Open(0, "/shard", options))}
	t.Cleanup(func() { must(0, s.Close()) })
	s.tick()
	return s
}

func (s *loneShard) apply(entry []byte) []byte {
	s.index++
	return must(s.Apply(s.index, entry))
}

func (s *loneShard) tick() {
	s.apply(command.Encode(command.KindTick, &watermark.Tick{Now: start, Serving: true}))
}

func (s *loneShard) join(session, participant string) command.Address {
	var got command.Result
	one := report.Session{ID: session, Participant: participant, JoinedAt: start, Tags: report.NewTags(map[string]string{"app": "ios"})}
	must(0, cborenc.Unmarshal(s.apply(command.Encode(command.KindAssign, &command.Assign{Room: "odd", Sessions: []report.Session{one}, Now: start, LaneSize: 16384})), &got))
	return got.Places[0].Address
}

// entriesOf leaves out each layout that is the one before, as a gateway does.
func entriesOf(at command.Address, list []report.Report, layoutChanges bool) (entries [][]byte) {
	for i := range list {
		entry := reports(at, &list[i])
		if i > 0 && !layoutChanges {
			entry = withoutLayout(entry)
		}
		entries = append(entries, entry)
	}
	return entries
}

func heapInUse() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// It runs alone, as it weighs the heap.
func TestOddReportsCountWithTheMemoryThatTheyTakeAndOneSessionsAreBounded(t *testing.T) {
	const mostReports, slack, mostOfOneSession, mostWindows = 6000, 1 << 20, 24 << 20, 64 << 20
	seeds := uint64(32)
	if testing.Short() {
		seeds = 3
	}
	for seed := range seeds {
		h := drawHabits(rand.New(rand.NewPCG(seed, 2)))
		s := newLoneShard(t)
		entries := entriesOf(s.join("odd", "odd"), h.burst(t, mostReports/h.tracks+1000), h.relays > 1)
		before := heapInUse()
		for _, entry := range entries {
			s.apply(entry)
		}
		s.tick()
		grown, counted := heapInUse()-before, s.Unsealed()
		if grown > 4*counted+slack || grown > mostOfOneSession {
			t.Errorf("seed %d, %+v: %d reports take %d KiB, and count as %d", seed, h, len(entries), grown>>10, counted>>10)
		}
		// The windows are made when they are asked for. Until then, the shard goes by a bound.
		if bound, windows := s.WeighWindows(); windows > 4*bound+slack || windows > mostWindows {
			t.Errorf("seed %d, %+v: the windows of %d reports take %d KiB, and count as %d", seed, h, len(entries), windows>>10, bound>>10)
		}
		runtime.KeepAlive(entries)
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano())
}

// A search of every session for each silent track takes a hundred times as long in the large room.
func TestTheWorkOfAReportDoesNotGrowWithItsRoom(t *testing.T) {
	workIn := func(seats, tracks int) time.Duration {
		s, clock := newLoneShard(t), []report.Exchange{{Sent: start - 40, Server: start - 20, Received: start}}
		muted, silent := report.Report{T: start, Clock: clock, Relay: "fra-1"}, report.Report{T: start, Clock: clock, Relay: "fra-1"}
		for track := range tracks {
			id := fmt.Sprintf("%0120d", track)
			muted.Sent = append(muted.Sent, report.Sent{Track: id, Kind: report.Audio, Muted: report.FlagIf(true)})
			silent.Received = append(silent.Received, report.Received{
				Track: id, From: fmt.Sprint("p", seats-1), Kind: report.Audio, Packets: report.N(0), Lost: report.N(0), ConcealedMs: report.N(0), SilentConcealedMs: report.N(1000),
			})
		}
		for seat := range seats {
			s.apply(reports(s.join(fmt.Sprint("s", seat), fmt.Sprint("p", seat)), &muted))
		}
		var list []report.Report
		for seq := range int64(25_000 / tracks) {
			silent.Seq = seq
			list = append(list, silent)
		}
		entries := entriesOf(s.join("viewer", "viewer"), list, false)
		runtime.GC()
		began := cpuTime()
		for _, entry := range entries {
			s.apply(entry)
		}
		return cpuTime() - began
	}
	for _, tracks := range []int{16, 64, report.MaxTracks} {
		if small, large := workIn(2, tracks), workIn(250, tracks); large > 8*small+100*time.Millisecond {
			t.Errorf("reports of %d silent tracks take %v of CPU among 2 sessions, and %v among 250", tracks, small, large)
		}
	}
}
