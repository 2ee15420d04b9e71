package hub

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
)

// echoes are shards whose result for each command is the command itself. The tests run on a virtual clock, where a hang is a deadlock and fails at once.
type echoes struct {
	takes      time.Duration
	leaderless bool
	refusal    error

	mu      sync.Mutex
	entries [][]byte
}

func (*echoes) SplitProposal(body []byte) (uint32, []byte, error) {
	shard, entry := dispatch.Proposed(body)
	return shard, entry, nil
}

func (e *echoes) Led(uint32) bool { return !e.leaderless }

func (e *echoes) ProposePatiently(ctx context.Context, _ uint32, entry []byte) ([]byte, error) {
	e.mu.Lock()
	e.entries = append(e.entries, entry)
	e.mu.Unlock()
	select {
	case <-time.After(e.takes):
		return entry[2:], e.refusal
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func hand(b *Bundler, within time.Duration, shard uint32, entry []byte) (result []byte, err error) {
	done := make(chan struct{})
	body := dispatch.AppendProposal(appendDeadline(nil, time.Now().Add(within)), 1, shard, entry)
	b.Handle(body, func(r []byte, e error) {
		result, err = r, e
		close(done)
	})
	clear(body) // as the connection's reader uses it again
	<-done
	return result, err
}

func delivery(gateway uint64, size int) []byte {
	return append(command.NewDelivery(nil, gateway), make([]byte, size)...)
}

func TestManyEdgesShareAShardsEntryAndEachGetsItsOwnResult(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const edges, shards = 400, 3
		cluster := new(echoes)
		b := NewBundler(cluster)
		var handing sync.WaitGroup
		for i := range uint64(edges * shards) {
			for _, entry := range [][]byte{delivery(i, 1000), command.Encode(command.KindHeartbeat, &command.Heartbeat{Gateway: 1<<60 + i})} {
				handing.Go(func() {
					if got, err := hand(b, time.Second, uint32(i%shards), entry); err != nil || !bytes.Equal(got, entry) {
						t.Errorf("command %d got another's result, or %v", i, err)
					}
				})
			}
		}
		handing.Wait()
		withReports := 0
		for _, entry := range cluster.entries {
			if command.HasReports(entry) {
				withReports++
			} else if len(entry) > heartbeatsBytes {
				t.Errorf("%d bytes of heartbeats would wait at an overloaded leader", len(entry))
			}
		}
		if withReports != shards || len(cluster.entries) > 4*shards || b.held != 0 {
			t.Errorf("%d entries were made, %d of them with reports, and %d bytes are still held", len(cluster.entries), withReports, b.held)
		}
	})
}

func TestWhenAHubGivesUp(t *testing.T) {
	overloaded := apierr.New(apierr.Overloaded, "too much")
	for name, test := range map[string]struct {
		cluster *echoes
		within  time.Duration
		shard   uint32
		entry   []byte
		want    error
		by      time.Duration
	}{
		"a slow leader is awaited":    {&echoes{takes: 4 * time.Second}, time.Minute, 1, delivery(1, 9), nil, longestTry},
		"but not for ever":            {&echoes{takes: time.Hour}, time.Minute, 1, delivery(1, 9), context.DeadlineExceeded, longestTry},
		"nor past the edge's wait":    {&echoes{takes: time.Hour}, 2 * time.Second, 1, delivery(1, 9), context.DeadlineExceeded, 2 * time.Second},
		"no leader is seen":           {&echoes{takes: time.Hour, leaderless: true}, time.Minute, 1, delivery(1, 9), context.Canceled, leaderlessFor + time.Second/10},
		"the shard refuses":           {&echoes{refusal: overloaded}, time.Minute, 1, delivery(1, 9), overloaded, time.Second / 10},
		"it wakes from a pause":       {new(echoes), -time.Second, 1, delivery(1, 9), errStale, 0},
		"the command is no gateway's": {new(echoes), time.Minute, 1, command.Encode(command.KindErase, nil), errKind, 0},
		"the command is empty":        {new(echoes), time.Minute, 1, nil, errKind, 0},
		"it is for the directory":     {new(echoes), time.Minute, placement.Directory, delivery(1, 9), errKind, 0},
	} {
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			if _, err := hand(NewBundler(test.cluster), test.within, test.shard, test.entry); !errors.Is(err, test.want) || time.Since(began) > test.by {
				t.Errorf("%s: got %v after %v, want %v by %v", name, err, time.Since(began), test.want, test.by)
			}
		})
	}
}

func TestAHubHoldsOnlySoMuch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := NewBundler(&echoes{takes: time.Second / 2})
		b.held = mostHeld - 3500
		var handing sync.WaitGroup
		var refused atomic.Int32
		for range 5 {
			handing.Go(func() {
				if _, err := hand(b, time.Minute, 1, delivery(1, 1000)); errors.Is(err, errFull) {
					refused.Add(1)
				}
			})
		}
		handing.Wait()
		if _, err := hand(b, time.Minute, 1, delivery(1, 1000)); refused.Load() != 2 || err != nil {
			t.Errorf("with room for three, %d of five were refused, and one that came after them got %v", refused.Load(), err)
		}
	})
}

// A hub sends each node a packet at each of its moments, however many edges it has.
func TestAHubsEdgesShareAFewMoments(t *testing.T) {
	for nodes, want := range map[int]int{12: 4, 24: 2, 100: 1} {
		moments := map[time.Duration]bool{}
		for lot := range 1000 {
			moments[phase(time.Second, nodes, 3, lot)] = true
		}
		if len(moments) != want {
			t.Errorf("among %d nodes they have %d moments, want %d", nodes, len(moments), want)
		}
	}
}
