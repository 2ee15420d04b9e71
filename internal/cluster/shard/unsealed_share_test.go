package shard

import (
	"math"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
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
