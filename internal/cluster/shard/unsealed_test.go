package shard_test

import (
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/report"
)

// returns fails the test if some work hangs.
func returns(t *testing.T, what string, work func()) {
	t.Helper()
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	select {
	case <-done:
	case <-time.After(2 * time.Minute):
		t.Fatalf("%s does not return", what)
	}
}

const testShare = 16 << 10

// stalled is a copy with a share of testShare, whose seals hang until resume. Its twin has the same log and no limit.
type stalled struct {
	*shard.Shard
	twin   *shard.Shard
	resume func()
	// hanging is closed once a seal has been coded, and waits for the disk.
	hanging    chan struct{}
	from       command.Address
	index      uint64
	seq, bytes int
}

func newStalled(t *testing.T, shipper shard.Shipper) *stalled {
	gate, hanging := make(chan struct{}), make(chan struct{})
	hang := sync.OnceFunc(func() { close(hanging) })
	disk := withSegmentFault(vfs.NewMem(), errorfs.OpCreate, func() error {
		hang()
		<-gate
		return nil
	})
	options := shard.Options{History: history.Options{FS: disk}, SealEvery: time.Hour, Now: time.Now, Shipper: shipper, Windows: shard.NewWindowCache(1 << 20), Budget: shard.NewBudget(3 * 2 * testShare)}
	s := &stalled{Shard: must(shard.Open(0, "/shard", options)), twin: open(vfs.NewMem(), time.Hour), resume: sync.OnceFunc(func() { close(gate) }), hanging: hanging, index: 1}
	neighbour := must(shard.Open(1, "/neighbour", options))
	t.Cleanup(func() {
		s.resume()
		_, _, _ = s.Close(), s.twin.Close(), neighbour.Close()
	})
	places(s.twin)
	s.from = places(s.Shard)[0].Address
	return s
}

func (s *stalled) next() []byte {
	at := start + int64(s.seq)*1000
	return reports(s.from, &report.Report{Seq: int64(s.seq), T: at, Clock: []report.Exchange{{Sent: at - 40, Server: at - 20, Received: at}}})
}

// feed applies a report and a tick for as long as it may, or until twice the share has gone in.
func (s *stalled) feed(t *testing.T, may func() bool) {
	returns(t, "Apply", func() {
		for ; may() && s.bytes < 2*testShare; s.seq++ {
			s.bytes += len(s.next()) - len(command.NewReports(nil))
			s.apply(s.next())
			s.apply(tick(start))
		}
	})
}

func (s *stalled) apply(entry []byte) {
	s.index++
	must(s.Apply(s.index, entry))
	must(s.twin.Apply(s.index, entry))
}

func (s *stalled) check(t *testing.T, limit int) {
	t.Helper()
	if s.bytes < limit || s.bytes > limit+len(s.next()) {
		t.Errorf("it took %d bytes, where its limit is %d", s.bytes, limit)
	}
	returns(t, "a read", func() {
		if !reflect.DeepEqual(visible(s.Shard), visible(s.twin)) {
			t.Error("a read does not show all that was applied")
		}
	})
}

func TestALeaderWhoseSealStallsRefusesOnlyReportsAndIsStillRead(t *testing.T) {
	s := newStalled(t, nil)
	s.feed(t, func() bool {
		if !s.Admits(s.next()) {
			<-s.hanging // While a seal is being coded, a lower limit holds.
		}
		return s.Admits(s.next())
	})
	s.check(t, testShare/4*3)
	for _, refused := range [][]byte{command.Compress(nil, s.next()), append(command.NewDelivery(nil, 1), s.next()...)} {
		if s.Admits(refused) {
			t.Errorf("it admits a command of kind %d", refused[1])
		}
	}
	if !s.Ready() || !s.Admits(tick(start)) || !s.Admits(assign) || !s.Admits(cut(1)) {
		t.Error("it holds up more than reports")
	}
	s.resume()
	returns(t, "the seal", s.WaitForSeal)
	if !s.Admits(s.next()) {
		t.Error("it refuses reports after its seal is written")
	}
}

// Its leader has more memory, so it neither holds reports back nor orders a Cut.
func TestASmallFollowerSealsByItselfAndRestsAtItsShare(t *testing.T) {
	s := newStalled(t, &proposer{cuts: make(chan uint64, testShare)})
	s.feed(t, s.Ready)
	s.check(t, testShare)
	s.resume()
	returns(t, "the seal", s.WaitForSeal)
	if !s.Ready() || s.Durable() != s.index {
		t.Errorf("after the seal, Ready gives %v and history reaches %d of %d", s.Ready(), s.Durable(), s.index)
	}
}

func TestALeaderDoesNotRestAtItsPredecessorsCut(t *testing.T) {
	s := newStalled(t, &proposer{cuts: make(chan uint64, testShare)})
	for range 2 {
		until := s.seq + 3
		s.feed(t, func() bool { return s.seq < until })
		returns(t, "Apply", func() { s.apply(cut(s.index)) })
	}
	if !s.Ready() || s.Durable() != 0 {
		t.Errorf("Ready gives %v, and history reaches %d", s.Ready(), s.Durable())
	}
}
