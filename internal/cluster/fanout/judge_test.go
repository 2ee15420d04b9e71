package fanout

import (
	"fmt"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/bubble"
)

// The monitor's own node always answers first, and used to judge everything.
func TestRoomsCasesAreSpreadOverTheCopiesThatAnswer(t *testing.T) {
	const rooms = 300
	bubble.Test(t, func(t *testing.T) {
		defer time.Sleep(pollWait)
		judges := func(lastAnswersAfter time.Duration) (of map[string]string, load map[string]int) {
			r, delays := &Router{peers: new(rpc.Client)}, map[string]time.Duration{"a": 0, "b": time.Millisecond, "c": lastAnswersAfter}
			r.moments = newMoments(func(uint32) []string { return []string{"a", "b", "c"} }, func(addr string) (map[uint32]multiraft.Known, error) {
				time.Sleep(delays[addr])
				return map[uint32]multiraft.Known{0: {Self: placement.ReplicaID(addr[0]), Voters: 3, Index: 5, Applied: 5}}, nil
			})
			of, load = map[string]string{}, map[string]int{}
			for i := range rooms {
				room := fmt.Sprint(i)
				of[room] = r.readQuorum(t.Context(), []uint32{0}).judgeOf(0, room)
				load[of[room]]++
			}
			return of, load
		}
		usual, load := judges(2 * time.Millisecond)
		if min(load["a"], load["b"], load["c"]) < rooms/4 {
			t.Errorf("the rooms went to %v", load)
		}
		meanwhile, _ := judges(pollWait)
		for room, judge := range meanwhile {
			if judge == "c" || usual[room] != "c" && judge != usual[room] {
				t.Errorf("while c hangs, room %s goes from %s to %s", room, usual[room], judge)
			}
		}
	})
}
