package fanout

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/lib/cborenc"
)

// tickingLogs are shards on a ring of nodes, each of which commits an entry every microsecond.
type tickingLogs struct {
	*Router
	began time.Time
	polls atomic.Int64
}

func (l *tickingLogs) committed() uint64 { return 1 + uint64(time.Since(l.began).Microseconds()) }

func newTickingLogs(nodes int) *tickingLogs {
	l, copies := &tickingLogs{Router: &Router{peers: new(rpc.Client)}, began: time.Now()}, ring(nodes, nodes)
	l.erasuresHeard, _ = lru.New[namesErased, time.Time](8)
	l.moments = newMoments(func(shard uint32) []string { return copies[shard] }, func(addr string) (map[uint32]multiraft.Known, error) {
		l.polls.Add(1)
		var node int
		_, err := fmt.Sscanf(addr, "n%d", &node)
		known := map[uint32]multiraft.Known{}
		for back := range 3 {
			known[uint32((node+nodes-back)%nodes)] = multiraft.Known{Self: placement.ReplicaID(node), Voters: 3, Index: l.committed()}
		}
		time.Sleep(10 * time.Millisecond)
		return known, err
	})
	return l
}

func (l *tickingLogs) indexOf(ctx context.Context, shard uint32) uint64 {
	return l.readQuorum(ctx, []uint32{shard}).index(shard)
}

func TestAStormSharesItsPollsAndEachReadCoversAllBeforeIt(t *testing.T) {
	const tickets = 2000 // in a second
	for nodes, mostPolls := range map[int]int64{3: 1010, 12: 1030, 60: 64 * 60} {
		bubble.Test(t, func(t *testing.T) {
			l, shards := newTickingLogs(nodes), firstShards(nodes)
			var storm sync.WaitGroup
			for range tickets {
				storm.Go(func() {
					acknowledged, came := l.committed(), time.Now()
					quorum := l.readQuorum(t.Context(), shards)
					for _, shard := range shards {
						if got := quorum.index(shard); got < acknowledged || time.Since(came) > 30*time.Millisecond {
							t.Errorf("a read at %d got %d, after %v", acknowledged, got, time.Since(came))
						}
					}
				})
				time.Sleep(time.Second / tickets)
			}
			storm.Wait()
			if l.polls.Load() > mostPolls {
				t.Errorf("%d tickets sent %d nodes %d polls", tickets, nodes, l.polls.Load())
			}
			time.Sleep(time.Second)
		})
	}
}

func TestATicketKeepsItsMomentUntilItMustSeeMore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newTickingLogs(3)
		defer time.Sleep(time.Second)
		ctx := l.AsOfNow(t.Context())
		if first, second := l.indexOf(ctx, 0), l.indexOf(ctx, 1); first != 1 || second != 1 || l.polls.Load() != 3 {
			t.Errorf("two reads got %d and %d, with %d polls", first, second, l.polls.Load())
		}
		saw(ctx, 0, 7)
		if same, other := l.indexOf(ctx, 0), l.indexOf(ctx, 1); same != 7 || other != 1 {
			t.Errorf("after a read saw more of a shard, that has %d and another %d", same, other)
		}
		if now := l.committed(); l.indexOf(asOfEachRead(ctx), 1) < now {
			t.Error("a call within the process kept its caller's moment")
		}
		room, erasedBy := &command.Room{Lanes: 2, NamesErased: 1}, l.committed()
		l.heedErasures(ctx, "keynote", room)
		if l.indexOf(ctx, 1) < erasedBy {
			t.Error("a further lane is read as it was before an erasure that the home lane has seen")
		}
		later, came := l.AsOfNow(t.Context()), l.committed()
		l.indexOf(later, 0)
		l.heedErasures(later, "keynote", room)
		if l.indexOf(later, 1) != came {
			t.Error("an erasure that was known already cost a second moment")
		}
	})
}

func TestAStormsNotesShareEntries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var entries atomic.Uint64
		var stored sync.Map
		batches := newNoteBatches(func(_ uint32, entry []byte) (uint64, error) {
			var notes []command.Note
			mark, err := entries.Add(1), cborenc.Unmarshal(entry[2:], &notes)
			time.Sleep(500 * time.Millisecond)
			for _, note := range notes {
				stored.Store(note.Key, mark)
			}
			return mark, err
		})
		var storm sync.WaitGroup
		for i := range 1000 {
			storm.Go(func() {
				key, came := fmt.Sprint(i), time.Now()
				mark, err := batches.put(t.Context(), 0, &command.Note{Key: key})
				if at, _ := stored.Load(key); err != nil || at != mark || time.Since(came) > 525*time.Millisecond {
					t.Errorf("note %s got the mark %d after %v, and is at %v: %v", key, mark, time.Since(came), at, err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		storm.Wait()
		if entries.Load() > batchesPerSecond+batchBurst+1 {
			t.Errorf("a second's notes took %d entries", entries.Load())
		}
	})
}

func TestTimeThatWentOnDistanceIsNotCalledOverload(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		j := journeyOf(Begin(t.Context()))
		for range 3 { // rounds, each to two nodes
			j.travel(100 * time.Millisecond)
			j.travel(250 * time.Millisecond)
			time.Sleep(260 * time.Millisecond)
		}
		if err := j.tooFar(); err == nil || !strings.Contains(err.Error(), "750 ms") {
			t.Errorf("after three long round trips: %v", err)
		}
		time.Sleep(time.Second)
		if err := j.tooFar(); err != nil {
			t.Errorf("after a second more in a queue: %v", err)
		}
	})
}

// BenchmarkReadIndex is what each ticket on a room that spans all shards adds to a moment that others have polled.
func BenchmarkReadIndex(b *testing.B) {
	for _, nodes := range []int{12, 60} {
		b.Run(fmt.Sprint(nodes, " shards"), func(b *testing.B) {
			l, shards := newTickingLogs(nodes), firstShards(nodes)
			ctx := l.AsOfNow(b.Context())
			l.readQuorum(ctx, shards)
			for b.Loop() {
				quorum := l.readQuorum(ctx, shards)
				quorum.awaitUsual()
				for shard := range quorum.order() {
					quorum.index(shard)
				}
			}
		})
	}
}
