package presence

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// fleet is three nodes and their edges, whose signals arrive in a seeded order.
type fleet struct {
	dice  *rand.Rand
	dir   string
	now   time.Time
	nodes [3]*Watch
	// up has the edges that run, and sent the signals that are under way.
	up   []bool
	sent []func()
}

func newFleet(t *testing.T, seed uint64, edges int) *fleet {
	f := &fleet{dice: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(), now: time.Unix(1_800_000_000, 0), up: make([]bool, edges)}
	for i := range f.nodes {
		f.startNode(i)
	}
	for i := range f.up {
		f.up[i] = true
	}
	f.pass(10)
	return f
}

func (f *fleet) startNode(i int) {
	f.nodes[i] = NewWatch(filepath.Join(f.dir, fmt.Sprint(i)), func() time.Time { return f.now })
}

func (f *fleet) Call(ctx context.Context, _, _ string, body []byte) ([]byte, error) {
	for i := range f.nodes {
		f.sent = append(f.sent, func() {
			if f.nodes[i] != nil {
				_, _ = f.nodes[i].Handle(ctx, body)
			}
		})
	}
	return nil, nil
}

func (f *fleet) signal(name string, watch *Watch, goodbye bool) {
	Beacon{
		Gateway: name, Watch: watch, Caller: f, Nodes: func() []string { return []string{"all"} }, Trouble: func() Trouble { return Trouble{} },
	}.tellAll(context.Background(), signal{Goodbye: goodbye})
}

// pass lets seconds go by. The edges that are given say goodbye in the first.
func (f *fleet) pass(seconds int, leaving ...int) {
	for _, i := range leaving {
		f.up[i] = false
		f.signal(fmt.Sprint("e", i), nil, true)
	}
	for range seconds {
		for i, node := range f.nodes {
			if node != nil {
				f.signal(fmt.Sprint("n", i), node, false)
			}
		}
		for i, up := range f.up {
			if up {
				f.signal(fmt.Sprint("e", i), nil, false)
			}
		}
		for _, i := range f.dice.Perm(len(f.sent)) {
			f.sent[i]()
		}
		f.sent, f.now = nil, f.now.Add(time.Second)
	}
}

// roll restarts nodes and the first two edges, in any order and at overlapping times.
func (f *fleet) roll() {
	for range 40 {
		var leaving []int
		switch node, edge := f.dice.IntN(len(f.nodes)), f.dice.IntN(2); {
		case f.dice.IntN(2) == 0 && f.nodes[node] == nil:
			f.startNode(node)
		case f.dice.IntN(3) == 0 && node > 0:
			f.nodes[node] = nil
		case f.up[edge]:
			leaving = append(leaving, edge)
		default:
			f.up[edge] = true
		}
		f.pass(1, leaving...)
	}
	for i, node := range f.nodes {
		if node == nil {
			f.startNode(i)
		}
	}
}

func TestRestartsNeitherInventNorHideAnEdge(t *testing.T) {
	for name, c := range map[string]struct {
		dead, retired bool
		edges         int
		want          Reason
	}{
		"all are back":    {edges: 3},
		"one has retired": {retired: true, edges: 2},
		"one is dead":     {dead: true, edges: 3, want: EdgeMissing},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(12) {
				f := newFleet(t, seed, 3)
				f.up[2] = !c.dead
				f.roll()
				f.up[0], f.up[1] = true, true
				if f.pass(1); c.retired {
					f.nodes[1] = nil
					f.pass(3, 2)
					f.startNode(1)
				}
				for _, seconds := range []int{15, 150} {
					f.pass(seconds)
					for i, node := range f.nodes {
						if edges, _ := node.memo.load(); node.Paused(0) != c.want || edges != c.edges {
							t.Fatalf("seed %d: node %d expects %d edges, and pauses for %q", seed, i, edges, node.Paused(0))
						}
					}
				}
			}
		})
	}
}

// The others have forgotten the goodbye by the time that two nodes return.
func TestANodeThatWasAwayLearnsThatAnEdgeHasRetired(t *testing.T) {
	for name, c := range map[string]struct {
		dies  bool // another edge, meanwhile
		want  Reason
		edges int
	}{"the rest serve": {edges: 2}, "another is dead": {dies: true, want: EdgeMissing, edges: 2}} {
		for seed := range uint64(12) {
			f := newFleet(t, seed, 3)
			f.nodes[1], f.nodes[2] = nil, nil
			f.pass(130, 2)
			f.up[1] = !c.dies
			f.pass(130)
			f.startNode(0)
			f.startNode(1)
			f.startNode(2)
			f.pass(15)
			for i, node := range f.nodes {
				if node.Paused(0) != c.want || node.Edges() != c.edges {
					t.Errorf("%s, seed %d: node %d expects %d edges, and pauses for %q", name, seed, i, node.Edges(), node.Paused(0))
				}
			}
		}
	}
}

func TestTheFileOfAnEarlierReleaseIsRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "edges")
	if err := os.WriteFile(path, []byte("version 1, edges 84\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if got := NewWatch(path, time.Now).Edges(); got != 84 {
		t.Errorf("%d edges are expected", got)
	}
}
