package shard

import (
	"math"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/background"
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

func TestALeaderThatIsStillCodingAdmitsOnlyOneMoreSealsWorth(t *testing.T) {
	const quarter = leastShareBytes / 4
	for waiting, want := range map[int64]bool{quarter - 1: true, quarter: false} {
		s := &Shard{opt: Options{SealEvery: time.Second, Budget: NewBudget(math.MaxInt64)}}
		s.sealer.unsealed.Store(quarter + waiting)
		// The coder's first turn shows what is admitted meanwhile.
		meanwhile := sync.OnceValue(func() bool { return s.Admits(command.NewReports(nil)) })
		s.opt.Sealing = background.NewTurns(func(cores int) int {
			meanwhile()
			return cores
		})
		if err := s.findBlocks(&checkpoint{bytes: quarter, shipment: s.promise(1, "")}); err != nil {
			t.Fatal(err)
		}
		if after := s.Admits(command.NewReports(nil)); meanwhile() != want || !after {
			t.Errorf("with %d bytes waiting, it admits reports while it codes: %t, and afterwards: %t", waiting, meanwhile(), after)
		}
	}
}
