package listener

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/wire"
)

// smallQueue has room for 30 reports.
var smallQueue = ingest.Options{ShardBytes: 1000, Timeout: time.Hour}

func TestReportsThatFindTheQueueFullAreSavedWithNoNewHello(t *testing.T) {
	everyWay(t, Config{}, smallQueue, func(r *rig) {
		release := r.shards.Hold()
		c, want := r.join("1"), slices.Concat(reports("a", 0, 61), reports("b", 61, 5), reports("a", 66, 5))
		c.send(rows(want[:30]))
		c.send(rows(want[30:60]))
		c.send(rows(want[60:]), message(flush)) // these would fit, but must not pass the others
		c.sync()
		if _, overloaded := r.config.Batcher.Load(); !overloaded {
			r.Error("the client's allowance runs while its reports are held back")
		}
		r.wantSaved(1, nil)
		release()
		c.wantAck(uint64(len(want)))
		r.wantSaved(1, want)
	})
}

func TestABacklogIsRefusedAfterWhatWasHeldBackIsSaved(t *testing.T) {
	everyWay(t, Config{}, smallQueue, func(r *rig) {
		release := r.shards.Hold()
		c, want := r.join("1"), reports("a", 0, 120)
		c.send(rows(want[:30]))
		c.send(rows(want[30:60]))
		c.send(rows(want[60:]))
		c.sync()
		release()
		c.wantAck(60)
		c.wantRefusal(apierr.Overloaded, wire.Retry)
		r.wantSaved(1, want[:60])
	})
}

func TestHeldBackReportsAreRefusedBeforeTheirClientWouldLeave(t *testing.T) {
	config := Config{timeouts: never}
	config.timeouts.ack = 200 * time.Millisecond
	everyWay(t, config, smallQueue, func(r *rig) {
		release := r.shards.Hold()
		first, second := r.join("1"), r.join("1")
		first.send(rows(reports("a", 0, 30)))
		first.sync()
		second.send(rows(reports("a", 30, 30)))
		second.wantRefusal(apierr.Overloaded, wire.Retry)
		// The refusal raises everybody's pace, which the first hears of when its ack is next due.
		if f := first.want(wire.SetPace); f.Pace != busyPace {
			r.Errorf("got %+v", f)
		}
		release()
		first.wantAck(30)
		r.wantSaved(1, reports("a", 0, 30))
	})
}

func TestHeldBackReportsAreRefusedWhenTheirShardIsOutOfReach(t *testing.T) {
	everyWay(t, Config{}, smallQueue, func(r *rig) {
		cut := make(chan struct{})
		r.shards.Before(func(context.Context, uint32) error {
			<-cut
			return errors.New("no route")
		})
		first, second := r.join("1"), r.join("1")
		first.send(rows(reports("a", 0, 30)))
		first.sync()
		second.send(rows(reports("a", 30, 30)))
		second.sync()
		close(cut)
		second.wantRefusal(apierr.Unavailable, wire.Retry)
	})
}
