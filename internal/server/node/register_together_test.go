package node_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// roomOf puts half of the sessions in a room of several lanes, and the rest in five small ones.
func roomOf(s report.Session) string {
	if last := s.ID[len(s.ID)-1]; last%2 == 1 {
		return "call-" + string(last)
	}
	return "keynote"
}

// atOnce registers each session in a request of its own, at each gateway in turn.
func (c *cluster) atOnce(sessions []report.Session) ([]command.Address, []error) {
	addresses, errs := make([]command.Address, len(sessions)), make([]error, len(sessions))
	var requests sync.WaitGroup
	for i := range sessions {
		requests.Go(func() {
			var got []command.Address
			got, errs[i] = c.nodes[i%len(c.nodes)].Router.Registrar.Register(c.ctx, roomOf(sessions[i]), sessions[i:i+1])
			copy(addresses[i:], got)
		})
	}
	requests.Wait()
	return addresses, errs
}

func TestRegistrationsThatComeTogetherEachGetTheirOwnOutcome(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{LaneSize: 16})
	const people = 90
	person := func(i int) report.Session {
		return report.Session{ID: fmt.Sprint("s-", i), Participant: fmt.Sprint("u-", i), Name: fmt.Sprintf("Name %d.", i)}
	}
	var twice []report.Session
	for i := range 2 * people {
		twice = append(twice, person(i%people))
	}
	first, errs := c.atOnce(twice)
	distinct := map[command.Address]bool{}
	for i, at := range first {
		distinct[at] = true
		if errs[i] != nil || at != first[i%people] {
			t.Fatalf("session %d gets %v, %v, and also %v", i%people, at, errs[i], first[i%people])
		}
	}
	if len(distinct) != people {
		t.Fatalf("%d sessions have %d addresses", people, len(distinct))
	}

	check(t, c.erase("keynote", "u-40", 0))
	var mixed []report.Session
	for i := range 2 * people {
		mixed = append(mixed, person(i))
	}
	// Every ninth of the repeats gives its id to another stay.
	conflicts := func(i int) bool { return i < people && i%9 == 0 }
	for i := range mixed {
		if conflicts(i) {
			mixed[i].JoinedAt = time.Now().Add(time.Minute).UnixMilli()
		}
	}
	again, errs := c.atOnce(mixed)
	for i, err := range errs {
		if conflicts(i) && !apierr.Is(err, apierr.Conflict) || !conflicts(i) && (err != nil || i < people && again[i] != first[i]) {
			t.Errorf("session %d gets %v, %v", i, again[i], err)
		}
	}
	if all := strings.Join(must(c.export("keynote")), "\n"); strings.Count(all, "Name ") != people-1 || strings.Contains(all, "Name 40.") {
		t.Errorf("the room has %d names of %d, or the erased one", strings.Count(all, "Name "), people-1)
	}
}
