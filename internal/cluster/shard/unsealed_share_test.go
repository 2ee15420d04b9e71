package shard

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lib/background"
	"example.com/freezeframe/report"
)

func TestUnsealedReportsAreBoundedByThePeriodHoweverLargeTheMachine(t *testing.T) {
	for period, mostMiB := range map[time.Duration]int64{time.Second: 96, 5 * time.Second: 96, 10 * time.Second: 192, 30 * time.Second: 576, time.Hour: 576} {
		s := &Shard{opt: Options{SealEvery: period, Budget: NewBudget(math.MaxInt64)}}
		for _, unsealed := range []int64{mostMiB - 1, mostMiB} {
			s.sealer.unsealed.Store(unsealed << 20)
			if got := s.Admits(command.NewReports(nil)); got != (unsealed < mostMiB) {
				t.Errorf("with a seal every %v and %d MiB unsealed, it admits reports: %t", period, unsealed, got)
			}
		}
	}
}

const testQuarter = leastShareBytes / 4

// watchedShare is one place, and is called whenever that is asked for.
type watchedShare func() bool

func (w watchedShare) Places() int {
	w()
	return 1
}

func (watchedShare) Use(int32)     {}
func (watchedShare) Pressed() bool { return false }

func TestALeaderHoldsReportsBackOnlyWhileItCodesASeal(t *testing.T) {
	for waiting, want := range map[int64]bool{testQuarter/4 - 1: true, testQuarter / 4: false} {
		s := &Shard{opt: Options{SealEvery: time.Second, Budget: NewBudget(math.MaxInt64)}}
		s.sealer.unsealed.Store(testQuarter + waiting)
		// The coder's first turn shows what is admitted meanwhile.
		meanwhile := sync.OnceValue(func() bool { return s.Admits(command.NewReports(nil)) })
		s.opt.Sealing = background.NewTurns(watchedShare(meanwhile))
		if err := s.findBlocks(&checkpoint{bytes: testQuarter, shipment: s.promise(1, "")}); err != nil {
			t.Fatal(err)
		}
		if after := s.Admits(command.NewReports(nil)); meanwhile() != want || !after {
			t.Errorf("with %d bytes waiting, it admits reports while it codes: %t, and afterwards: %t", waiting, meanwhile(), after)
		}
	}
}

func TestEachSessionThatALeaderHasCodedLetsMoreReportsIn(t *testing.T) {
	const sessions, reportsEach = 3, 5
	s := &Shard{opt: Options{SealEvery: time.Second, Budget: NewBudget(math.MaxInt64)}}
	stretch := stretchOf(t, sessions, reportsEach)
	raise := s.paceByCoding(testQuarter, stretch.Reports())
	// The flood fills all the room that it is given.
	var admitted []int64
	flood := func() {
		const step = 1 << 10
		for s.Admits(command.NewReports(nil)) {
			s.sealer.unsealed.Add(step)
		}
		admitted = append(admitted, s.sealer.unsealed.Load()-testQuarter)
	}
	flood()
	coder := blockCoder{job: s.opt.Sealing.Start(), progress: func(reports int) {
		raise(reports)
		flood()
	}}
	if _, err := coder.code(stretch, 0); err != nil {
		t.Fatal(err)
	}
	if want := []int64{testQuarter / 4, testQuarter / 2, testQuarter / 4 * 3, testQuarter}; !slices.Equal(admitted, want) {
		t.Errorf("it had admitted %v bytes, want %v", admitted, want)
	}
}

func stretchOf(t *testing.T, sessions, reportsEach int64) *lane.Stretch {
	const start = 1_800_000_000_000
	l := lane.New(0, start)
	for session := range sessions {
		slot, _ := l.Register(report.Session{ID: fmt.Sprint("s-", session), Participant: "u"}, start)
		for seq := range reportsEach {
			at := start + (seq+1)*1000
			r := &report.Report{Seq: seq, T: at, Clock: []report.Exchange{{Sent: at - 40, Server: at - 20, Received: at}}}
			var row report.Row
			row.Set(r)
			if err := l.SetLayout(slot, report.AppendLayout(nil, r)); err != nil {
				t.Fatal(err)
			}
			if _, err := l.Save(slot, row.Append(nil), new(lane.Scratch)); err != nil {
				t.Fatal(err)
			}
		}
	}
	return l.Seal()
}
