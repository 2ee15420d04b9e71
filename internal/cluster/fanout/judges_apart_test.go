package fanout

import (
	"fmt"
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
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
