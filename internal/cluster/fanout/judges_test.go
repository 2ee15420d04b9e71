package fanout

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/bubble"
)

func TestAHugeRoomsJudgesAreBesideItsHomeAndStayWhenOneSlowsDown(t *testing.T) {
	m := new(placement.Map)
	for i := range 24 {
		m.Nodes = append(m.Nodes, placement.Node{Addr: fmt.Sprint("n", i), State: placement.Active})
	}
	home := judgesBeside(m, "keynote", nil)[:3]
	judges := judgesBeside(m, "keynote", home)
	if len(judges) != judgesApart || slices.ContainsFunc(judges, func(addr string) bool { return slices.Contains(home, addr) }) {
		t.Fatalf("the judges beside %v are %v", home, judges)
	}
	m.NodeAt(judges[0]).Slow = true
	if now := judgesBeside(m, "keynote", home); !slices.Equal(now[:judgesApart-1], judges[1:]) {
		t.Errorf("once the first of %v is slow, the judges are %v", judges, now)
	}
	small := *m
	small.Nodes = m.Nodes[:judgesApartFrom-1]
	for name, m := range map[string]*placement.Map{"a small cluster": &small, "no map": nil} {
		if got := judgesBeside(m, "keynote", home); got != nil {
			t.Errorf("%s has the judges %v", name, got)
		}
	}
}

func TestOnlyANodeThatHasEveryLaneCanBeASoleJudge(t *testing.T) {
	for _, c := range []struct{ nodes, shards, holders int }{{3, 4, 3}, {4, 2, 2}, {4, 4, 0}, {24, 4, 0}} {
		copies := ring(c.shards, c.nodes)
		if got := holdersOfAll(firstShards(c.shards), func(shard uint32) []string { return copies[shard] }); len(got) != c.holders {
			t.Errorf("of %v, these have every shard: %v", copies, got)
		}
	}
}

func TestTheFirstSoleJudgeGetsEveryTicketUntilItFailsOrIsFull(t *testing.T) {
	later := time.Now().Add(time.Hour)
	for want, first := range map[string]judgeState{
		"a": {pending: soleJudgeTakes - 1},
		"b": {failed: later},
		"":  {pending: soleJudgeTakes},
	} {
		j := judges{nodes: map[string]judgeState{"a": first}}
		if got := j.firstOf([]string{"a", "b", "c"}); got != want {
			t.Errorf("with a first judge of %+v, %q gets the ticket", first, got)
		}
	}
}

func TestACrowdsRoundsStayWithItsSoleJudgeUntilThatFails(t *testing.T) {
	copies := ring(4, 3)
	ranked := inRank("keynote", slices.Clone(copies[0]))
	for name, c := range map[string]struct {
		self, dead, behind string
		probes, census     string
	}{
		"at the judge":            {self: ranked[0], probes: ranked[0], census: ranked[0]},
		"beside it":               {self: ranked[2], probes: ranked[0], census: ranked[2]},
		"beside a dead one":       {self: ranked[2], dead: ranked[0], probes: ranked[1], census: ranked[2]},
		"at the next":             {self: ranked[1], dead: ranked[0], probes: ranked[1], census: ranked[1]},
		"at one that has to mend": {self: ranked[0], behind: ranked[0], probes: ranked[1], census: ranked[1]},
	} {
		bubble.Test(t, func(t *testing.T) {
			r := &Router{peers: new(rpc.Client), judges: judges{self: c.self}}
			r.moments = newMoments(func(shard uint32) []string { return copies[shard] }, func(addr string) (map[uint32]multiraft.Known, error) {
				k := multiraft.Known{Self: placement.ReplicaID(addr[len(addr)-1]), Voters: 3, Index: 1000, Applied: 1000}
				switch addr {
				case c.dead:
					return nil, errors.New("refused")
				case c.behind:
					k.Applied = 10
				}
				return map[uint32]multiraft.Known{0: k, 1: k, 2: k, 3: k}, nil
			})
			r.health.noteSlow(c.self)
			for kind, want := range map[roundKind]string{loyalRound: c.probes, lightRound: c.census} {
				read := r.readQuorum(t.Context(), firstShards(4))
				read.soleJudges = ranked
				for shard, order := range read.orderFor(t.Context(), kind) {
					if order[0] != want || len(order) != 3 {
						t.Errorf("%s: a round of kind %d asks shard %d in the order %v, and the judges are %v", name, kind, shard, order, ranked)
					}
				}
			}
			time.Sleep(hedgeAfter)
		})
	}
}
