package notice_test

import (
	"testing"

	"example.com/freezeframe/internal/lane/notice"
)

// A read that waited for an index from before a vouch would wait until the log had grown that long again.
func TestAFloorIsOfTheLatestEraOfItsShardsLog(t *testing.T) {
	t.Parallel()
	owner := notice.Restore(notice.State{})
	for i, step := range []struct{ era, index, floor uint64 }{{0, 900, 900}, {5, 100, 100}, {0, 950, 100}, {5, 90, 100}, {5, 120, 120}} {
		owner.Post(notice.Notice{From: 1, Index: step.index, Era: step.era, Stripes: notice.AllStripes}, uint64(i))
		if got := owner.Board().Floors[1]; got != step.floor {
			t.Errorf("after %+v, the floor is %d", step, got)
		}
	}
}
