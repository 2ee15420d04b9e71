package ingest_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/ingest/ingesttest"
	"example.com/freezeframe/internal/lane/notice"
	"example.com/freezeframe/internal/lib/apierr"
)

var straggler = command.Address{Shard: 1, Lane: ingesttest.LateLane, Slot: 3, Check: 99}

// runWithoutOwners begins with the owners of all votes out of reach.
func runWithoutOwners(t *testing.T, test func(r rig, ownersBack *atomic.Bool)) {
	var back atomic.Bool
	awaitOwners := func(_ context.Context, _ uint32, awaited notice.Owners) notice.Owners {
		if back.Load() {
			return 0
		}
		return awaited
	}
	run(t, ingest.Options{AwaitOwners: awaitOwners}, func(r rig) { test(r, &back) })
}

func TestAWelcomeConfirmsNoLateReportBeforeItsOwnerKnows(t *testing.T) {
	runWithoutOwners(t, func(r rig, ownersBack *atomic.Bool) {
		confirmed := func() int64 {
			stream := r.open(straggler)
			if !stream.Inquire(time.Now()) {
				r.Fatal("no inquiry was made")
			}
			time.Sleep(5 * time.Second)
			return stream.EndInquiry().Next
		}
		r.want(r.save(straggler, reports("a", 0, 40)), apierr.Unavailable)
		if count := confirmed(); count != 0 {
			r.Errorf("%d reports are confirmed while finals may still omit them", count)
		}
		ownersBack.Store(true)
		if count := confirmed(); count != 40 {
			r.Errorf("%d of 40 reports are confirmed once the owner knows", count)
		}
	})
}

// The report's own shard is well. But the owner could come back on the other side of a cut, and give finals that omit it.
// So the report is refused for as long as the owner is out of reach, dead or not, and no other report is.
func TestOnlyALateReportIsRefusedAndOnlyWhileItsOwnerIsDown(t *testing.T) {
	runWithoutOwners(t, func(r rig, ownersBack *atomic.Bool) {
		r.want(r.save(straggler, reports("a", 0, 1)), apierr.Unavailable)
		timely := straggler
		timely.Lane++
		r.want(r.save(timely, reports("a", 0, 1)), "")
		ownersBack.Store(true)
		r.want(r.save(straggler, reports("a", 0, 1)), "")
	})
}

func TestAClientThatWaitsForAnOwnerStopsNoClock(t *testing.T) {
	runWithoutOwners(t, func(r rig, _ *atomic.Bool) {
		for range 60 {
			stream, err := r.Open(straggler, func() {})
			r.want(err, "")
			stream.Add(time.Now(), toRun(reports("a", 0, 1)))
			time.Sleep(2 * time.Second)
			r.want(stream.Progress().Refusal, apierr.Unavailable)
			// The listener does this for each client that it tells to stay and try again.
			stream.NoteOverload()
			stream.Backoff()
			stream.Close()
			r.wantRefusing()
		}
	})
}
