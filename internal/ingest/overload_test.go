package ingest_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/ingest/ingesttest"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/report"
)

// leader is one shard that saves so many bytes a second, and refuses an entry that would wait over half a second.
type leader struct {
	perSecond       atomic.Int64
	received, saved atomic.Int64

	mu     sync.Mutex
	freeAt time.Time
}

func (*leader) Shards() int { return 1 }

func (l *leader) ProposeNow(ctx context.Context, shard uint32, entry []byte) ([]byte, error) {
	return l.Propose(ctx, shard, entry)
}

func (l *leader) Propose(ctx context.Context, _ uint32, entry []byte) (result []byte, err error) {
	const patience, commit = 500 * time.Millisecond, 50 * time.Millisecond
	perSecond := l.perSecond.Load()
	if perSecond == 0 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	_, kind, body := command.SplitDelivery(entry[2:])
	if kind == command.KindCompressedReports {
		// Applying takes a time for each report, however well it is compressed.
		body, err = command.Decompress(nil, body)
		if err != nil {
			return nil, err
		}
	}
	entry = append(command.NewReports(nil), body...)
	l.received.Add(int64(len(entry)))
	l.mu.Lock()
	wait := max(time.Until(l.freeAt), 0)
	done := time.Now().Add(wait + time.Duration(len(entry))*time.Second/time.Duration(perSecond))
	if wait <= patience {
		l.freeAt = done
	}
	l.mu.Unlock()
	if wait > patience {
		time.Sleep(patience)
		return nil, apierr.New(apierr.Overloaded, "busy")
	}
	time.Sleep(time.Until(done) + commit)
	l.saved.Add(int64(len(entry)))
	var part command.Part
	for rest := entry[2:]; len(rest) > 0 && err == nil; result = command.AppendOutcome(result, command.Outcome{}) {
		rest, err = part.Decode(rest)
	}
	return result, err
}

// clients each make a row a second, and behave as the client libraries do. They count rows.
type clients struct{ made, sent, acked atomic.Int64 }

func (all *clients) run(ctx context.Context, b *ingest.Batcher, at command.Address, row ingest.Run, rng *rand.Rand) {
	woken, held := make(chan struct{}, 1), 0
	sleep.For(ctx, time.Duration(rng.Int64N(int64(time.Second))))
	began, made := time.Now(), 0
	tick := time.Tick(time.Second)
	for ctx.Err() == nil {
		s, err := b.Open(at, func() {
			select {
			case woken <- struct{}{}:
			default:
			}
		})
		if err != nil {
			return
		}
		s.AwaitTurn(time.Now())
		giveUp := time.After(6 * time.Second)
		for sent, acked := 0, 0; ctx.Err() == nil; {
			due := int(time.Since(began)/time.Second) - made
			made, held = made+due, held+due
			all.made.Add(int64(due))
			p := s.Progress()
			all.acked.Add(int64(p.Accepted - acked))
			held, acked = held-(p.Accepted-acked), p.Accepted
			if p.Refusal != nil {
				break
			}
			if count := min(held, 256) - (sent - acked); count > 0 && !p.Waiting {
				run := ingest.Run{Layout: row.Layout, Count: count}
				for range count {
					run.Rows = append(run.Rows, row.Rows...)
				}
				sent += count
				all.sent.Add(int64(count))
				s.Add(time.Now(), run)
				continue
			}
			select {
			case <-woken:
			case <-tick:
			case <-giveUp:
				s.GiveUp()
			case <-ctx.Done():
			}
		}
		s.Close()
		sleep.For(ctx, s.Backoff()+time.Second+time.Duration(rng.Int64N(int64(5*time.Second))))
	}
}

// Twenty gateways share a shard, which loses most or all of its speed for a minute.
func TestOverloadDoesNotFeedItself(t *testing.T) {
	const fronts, clientsEach = 20, 100
	wide := ingesttest.Reports("a", 0, 1)
	for len(wide[0].Received) < 200 {
		wide[0].Received = append(wide[0].Received, wide[0].Received[0])
	}
	row := toRun(wide)
	demand := int64(fronts * clientsEach * len(row.Rows))
	for name, during := range map[string]int64{"a third of the demand": demand / 3, "an outage": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				var shard leader
				var all clients
				var running sync.WaitGroup
				defer running.Wait()
				defer time.Sleep(time.Minute) // for the leader's sleeps
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				shard.perSecond.Store(2 * demand)
				for front := range uint32(fronts) {
					b := ingest.New(&shard, ingest.Options{})
					context.AfterFunc(ctx, b.Close)
					for i := range uint32(clientsEach) {
						at := command.Address{Lane: uint64(i / 5), Slot: front*clientsEach + i}
						running.Go(func() { all.run(ctx, b, at, row, rand.New(rand.NewPCG(1, uint64(at.Slot)))) })
					}
				}
				wantBusy := func(when string, seconds, perSecond int64) {
					saved, received := shard.saved.Load(), shard.received.Load()
					time.Sleep(time.Duration(seconds) * time.Second)
					saved, received = shard.saved.Load()-saved, shard.received.Load()-received
					if saved < seconds*perSecond*9/10 || received > saved*5/3 {
						t.Errorf("%s the shard could save %d bytes, saved %d and received %d", when, seconds*perSecond, saved, received)
					}
				}
				time.Sleep(5 * time.Second)
				shard.perSecond.Store(during)
				wantBusy("in the overload", 60, during)
				shard.perSecond.Store(2 * demand)
				time.Sleep(10 * time.Second)
				wantBusy("10 s after it", 20, 2*demand)
				time.Sleep(50 * time.Second)
				made, sent, acked := all.made.Load(), all.sent.Load(), all.acked.Load()
				if made-acked > 2*fronts*clientsEach || sent > made*5/4 {
					t.Errorf("of %d rows, %d are acknowledged; %d were sent", made, acked, sent)
				}
			})
		})
	}
}

func TestASmallRoomDoesNotWaitBehindAKeynote(t *testing.T) {
	run(t, ingest.Options{ShardBytes: 64 << 10, Timeout: time.Hour}, func(r rig) {
		release, backlog := r.shards.Hold(), toRun(reports("a", 0, 100))
		viewer := func(lane uint64, slot uint32) *ingest.Stream {
			return r.open(command.Address{Shard: anna.Shard, Lane: lane, Slot: slot})
		}
		// Two lanes together fill over half of the queue.
		for lane := range uint64(2) {
			for s := viewer(lane, 0); s.Add(time.Now(), backlog); {
			}
		}
		refused, neighbour, other := viewer(0, 0), viewer(0, 1), viewer(anna.Lane, 0)
		if !refused.AwaitTurn(time.Now()) || !neighbour.AwaitTurn(time.Now()) || other.AwaitTurn(time.Now()) {
			r.Errorf("waiting: the refused %t, its neighbour %t, another room %t", refused.Progress().Waiting, neighbour.Progress().Waiting, other.Progress().Waiting)
		}
		time.Sleep(time.Minute)
		r.wantRefusing(anna.Shard)
		release()
		time.Sleep(time.Second)
		if refused.Progress().Waiting || neighbour.Progress().Waiting {
			r.Error("they still wait at an empty queue")
		}
	})
}

func TestSendersGoFirstInAnOverloadButDoNotTakeItAll(t *testing.T) {
	const clientsInAll = 500
	wide := ingesttest.Reports("a", 0, 1)
	wide[0].Received = slices.Repeat(wide[0].Received, 200)
	viewing := toRun(wide)
	wide[0].Sent = []report.Sent{{Track: "cam", Kind: report.Video}}
	sending := toRun(wide)
	// The least percentage of each kind's reports that is saved, by how many of ten clients are senders.
	for ofTen, want := range map[uint32]struct{ senders, viewers int64 }{1: {80, 15}, 7: {25, 10}} {
		bubble.Test(t, func(t *testing.T) {
			var shard leader
			var senders, viewers clients
			var running sync.WaitGroup
			defer running.Wait()
			defer time.Sleep(time.Minute) // for the leader's sleeps
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			shard.perSecond.Store(int64(clientsInAll * len(sending.Rows) / 3))
			b := ingest.New(&shard, ingest.Options{})
			defer b.Close()
			for slot := range uint32(clientsInAll) {
				kind, row := &viewers, viewing
				if slot%10 < ofTen {
					kind, row = &senders, sending
				}
				running.Go(func() { kind.run(ctx, b, command.Address{Slot: slot}, row, rand.New(rand.NewPCG(1, uint64(slot)))) })
			}
			time.Sleep(3 * time.Minute)
			saved := func(c *clients) int64 { return 100 * c.acked.Load() / c.made.Load() }
			if saved(&senders) < want.senders || saved(&viewers) < want.viewers {
				t.Errorf("with %d senders in ten, %d%% of their reports are saved, and %d%% of the viewers'", ofTen, saved(&senders), saved(&viewers))
			}
		})
	}
}

// A storm takes a tenth of what a keynote's shard needs, for half a minute. That makes a few seconds of backlog, which no client should be refused for.
func TestNewerReportsDoNotPassThoseThatAreHeldBack(t *testing.T) {
	const clientsInAll, seconds = 2000, 30
	// patience is the least for which a listener lets reports be held back.
	const patience = 9
	wide := ingesttest.Reports("a", 0, 1)
	wide[0].Received = slices.Repeat(wide[0].Received, 100)
	row := toRun(wide)
	bubble.Test(t, func(t *testing.T) {
		var shard leader
		defer time.Sleep(time.Minute) // for the leader's sleeps
		b := ingest.New(&shard, ingest.Options{})
		defer b.Close()
		streams, heldSince, longest := make([]*ingest.Stream, clientsInAll), make([]int, clientsInAll), 0
		for i := range streams {
			// Half are in the keynote, and the others in rooms of five.
			streams[i], _ = b.Open(command.Address{Lane: uint64(i % 2 * (1 + i/10)), Slot: uint32(i)}, func() {})
		}
		shard.perSecond.Store(1 << 30)
		for second := range seconds {
			if second == 3 { // the layouts have been sent
				shard.perSecond.Store(int64(clientsInAll * len(row.Rows) * 9 / 10))
			}
			for i, s := range streams {
				if !s.Progress().HeldBack {
					heldSince[i] = second
				}
				longest = max(longest, second-heldSince[i])
				if taken, _ := s.AddOrHold(time.Now(), row); !taken {
					t.Fatalf("in second %d client %d is refused", second, i)
				}
				time.Sleep(time.Second / clientsInAll)
			}
		}
		if longest == 0 || longest >= patience {
			t.Errorf("reports were held back for up to %d s, want some and under %d", longest, patience)
		}
	})
}
