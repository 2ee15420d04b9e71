package fanout

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/query/ticketparse"
)

func TestAHugeRoomLeavesItsUsualCopyOnlyIfThatFailsOrIsFarBehind(t *testing.T) {
	const ms, committed = time.Millisecond, 1000
	copies := ring(3, 3)
	usual := usualCopies(copies)[0]
	for name, c := range map[string]struct {
		took, lag time.Duration
		behind    uint64
		err       error
		// batch is how long it took over the last batch, and others how long the other nodes did.
		batch, others time.Duration
		// heardFor is for how long it goes on answering other calls.
		heardFor time.Duration
		kept     bool
		// waits is how long two rounds in turn wait for the polls.
		waits time.Duration
	}{
		"the last to answer":   {took: 40 * ms, kept: true, waits: 80 * ms},
		"a little behind":      {lag: 200 * ms, behind: 30, kept: true},
		"slow to apply":        {lag: time.Second, behind: 30},
		"far behind":           {behind: 500},
		"stalled":              {batch: 2 * time.Second},
		"as overloaded as all": {batch: 2 * time.Second, others: time.Second, kept: true},
		"dead":                 {err: errors.New("refused")},
		"busy":                 {took: 300 * ms, heardFor: time.Second, kept: true, waits: 600 * ms},
		"busy, and then dead":  {took: time.Minute, heardFor: 70 * ms, waits: 70*ms + hedgeAfter},
		"paused":               {took: time.Minute, waits: hedgeAfter},
	} {
		bubble.Test(t, func(t *testing.T) {
			r := &Router{peers: new(rpc.Client)}
			r.moments = newMoments(func(shard uint32) []string { return copies[shard] }, func(addr string) (map[uint32]multiraft.Known, error) {
				k := multiraft.Known{Self: placement.ReplicaID(addr[len(addr)-1]), Voters: 3, Index: committed, Applied: committed}
				if addr == usual {
					time.Sleep(c.took)
					if k.Applied, k.Lag = committed-c.behind, c.lag; c.err != nil {
						return nil, c.err
					}
				}
				return map[uint32]multiraft.Known{0: k, 1: k, 2: k}, nil
			})
			r.health.noteSlow(usual)
			r.health.noteBatch(usual, c.batch)
			for _, addr := range copies[0] {
				r.health.noteBatch(addr, c.others)
			}
			began := time.Now()
			go func() {
				for time.Since(began) < c.heardFor {
					time.Sleep(70 * ms)
					r.health.noteHeard(usual)
				}
			}()
			for range 2 {
				if order := r.readQuorum(t.Context(), firstShards(3)).loyalOrder(t.Context()); (order[0][0] == usual) != c.kept || len(order[0]) != 3 {
					t.Errorf("the usual copy, %s, is %s, and the order is %v", usual, name, order)
				}
			}
			if waited := time.Since(began); waited != c.waits {
				t.Errorf("the usual copy is %s, and two rounds waited for %v", name, waited)
			}
			time.Sleep(time.Hour)
		})
	}
}

func TestAHugeRoomHedgesOnlyTheRoundsThatACopyNeedNotPrepareFor(t *testing.T) {
	minute := &clock.Span{To: 60_000}
	census, probe := &scan.Question{Late: minute, Coverage: new(scan.CoverageQuestion)}, &scan.Question{Late: minute, Windows: new(window.Query)}
	for name, c := range map[string]struct {
		request askRequest
		hedged  bool
	}{
		"a census":             {askRequest{Questions: []*scan.Question{census, census}}, true},
		"a probe of the panel": {askRequest{Questions: []*scan.Question{probe}, Only: []int{0, 1}}, true},
		"a probe of everybody": {askRequest{Questions: []*scan.Question{census, probe}}, false},
		"a glance":             {askRequest{Questions: []*scan.Question{{Saved: []clock.Span{*minute}, Stamps: true, During: *minute}}}, true},
		"a look for reports":   {askRequest{Questions: []*scan.Question{{People: []string{"anna"}, Hurry: true}}}, true},
		"some jurors' reports": {askRequest{Questions: []*scan.Question{{Late: minute, Accounts: new(scan.AccountsQuestion)}}}, false},
		"a list of everybody":  {askRequest{Questions: []*scan.Question{{Everyone: true}}}, false},
		"a search for a name":  {askRequest{Questions: []*scan.Question{{Find: ticketparse.Mention{{Typed: "Anna"}}}}}, false},
	} {
		c.request.Room.Lanes = 62
		if hedged := !(&round{router: new(Router), request: c.request}).spread().loyal; hedged != c.hedged {
			t.Errorf("%s is hedged: %v", name, hedged)
		}
	}
}

func TestAKeynotesNamesAreSoughtOnAnyCopy(t *testing.T) {
	search := askRequest{Room: command.Room{Lanes: 5, Panel: []int{1}}, Questions: []*scan.Question{{Find: ticketparse.Mention{{Typed: "Anna"}}}}}
	if kind := search.kind(); kind != lightRound {
		t.Errorf("the search is a round of kind %d", kind)
	}
}

func TestAKeynoteIsLoyalAndWaitsForNoNodeThatItDoesNotRead(t *testing.T) {
	if keynote, split := (command.Room{Lanes: 5, Panel: []int{1}}), (command.Room{Lanes: 5}); !loyal(&keynote) || loyal(&split) {
		t.Error("it is not the crowd that makes a room of five lanes loyal")
	}
	copies := ring(3, 3)
	usual := usualCopies(copies)
	slow := promote(copies[0], usual[0])[1]
	bubble.Test(t, func(t *testing.T) {
		r := &Router{peers: new(rpc.Client)}
		r.moments = newMoments(func(shard uint32) []string { return copies[shard] }, func(addr string) (map[uint32]multiraft.Known, error) {
			if addr == slow {
				time.Sleep(hedgeAfter / 2)
			}
			k := multiraft.Known{Self: placement.ReplicaID(addr[len(addr)-1]), Voters: 3, Index: 1000, Applied: 1000}
			return map[uint32]multiraft.Known{0: k, 1: k, 2: k}, nil
		})
		began := time.Now()
		if order := r.readQuorum(t.Context(), firstShards(3)).loyalOrder(t.Context()); order[2][0] != usual[2] || time.Since(began) > 0 {
			t.Errorf("the order is %v after %v, and the usual copies are %v", order, time.Since(began), usual)
		}
		time.Sleep(hedgeAfter)
	})
}

func TestALightRoundGoesToTheNodesOwnCopiesUnlessTheyAreBehind(t *testing.T) {
	const lagging = 1
	copies := ring(3, 3)
	self := promote(copies[0], usualCopies(copies)[0])[1]
	bubble.Test(t, func(t *testing.T) {
		r := &Router{peers: new(rpc.Client), judges: judges{self: self}}
		r.moments = newMoments(func(shard uint32) []string { return copies[shard] }, func(addr string) (map[uint32]multiraft.Known, error) {
			k := multiraft.Known{Self: placement.ReplicaID(addr[len(addr)-1]), Voters: 3, Index: 1000, Applied: 1000}
			known := map[uint32]multiraft.Known{0: k, 1: k, 2: k}
			if addr == self {
				k.Applied, k.Lag = 900, time.Second
				known[lagging] = k
			} else {
				time.Sleep(time.Millisecond)
			}
			return known, nil
		})
		for shard, order := range r.readQuorum(t.Context(), firstShards(3)).orderFor(t.Context(), lightRound) {
			if own := order[0] == self; own == (shard == lagging) {
				t.Errorf("%s asks shard %d in the order %v", self, shard, order)
			}
		}
		time.Sleep(hedgeAfter)
	})
}

func TestACrowdsProbesGoToTheLeadersOrToThoseWhoWillFollowThem(t *testing.T) {
	copies := ring(3, 3)
	for _, dead := range append([]string{"none"}, copies[0]...) {
		bubble.Test(t, func(t *testing.T) {
			r := &Router{peers: new(rpc.Client)}
			r.moments = newMoments(func(shard uint32) []string { return copies[shard] }, func(addr string) (map[uint32]multiraft.Known, error) {
				if addr == dead {
					return nil, errors.New("refused")
				}
				k := multiraft.Known{Self: placement.ReplicaID(addr[len(addr)-1]), Voters: 3, Index: 1000, Applied: 1000}
				return map[uint32]multiraft.Known{0: k, 1: k, 2: k}, nil
			})
			for shard, order := range r.readQuorum(t.Context(), firstShards(3)).orderFor(t.Context(), loyalRound) {
				want := copies[shard][0]
				if want == dead {
					want = copies[shard][1]
				}
				if order[0] != want {
					t.Errorf("with %s dead, shard %d of %v is asked in the order %v", dead, shard, copies[shard], order)
				}
			}
		})
	}
}

func TestATicketStepsAsideOnlyIfOtherRoomsAreSlow(t *testing.T) {
	for wait, want := range map[time.Duration]bool{othersWait / 2: false, 2 * othersWait: true} {
		bubble.Test(t, func(t *testing.T) {
			var stepped atomic.Bool
			stop := stepAsideIfSlow(OnDearRounds(t.Context(), func() { stepped.Store(true) }))
			time.Sleep(wait)
			stop()
			if time.Sleep(time.Second); stepped.Load() != want {
				t.Errorf("after a wait of %v it has stepped aside: %t", wait, !want)
			}
		})
	}
}
