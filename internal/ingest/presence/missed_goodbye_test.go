package presence

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/lib/knownbug"
)

func (f *fleet) expect(t *testing.T, when string, edges int, want Reason) {
	t.Helper()
	for i, node := range f.nodes {
		if node.Paused(0) != want || node.Edges() != edges {
			t.Errorf("%s: node %d expects %d edges, and pauses for %q", when, i, node.Edges(), node.Paused(0))
		}
	}
}

// cutOff lets seconds go by in which node 1 runs, and hears nobody. The edges that are given say goodbye in the first.
func (f *fleet) cutOff(seconds int, leaving ...int) {
	alone := f.nodes[1]
	f.nodes[1] = nil
	for range seconds {
		f.pass(1, leaving...)
		alone.expectedEdges(true)
		leaving = nil
	}
	f.nodes[1] = alone
}

func TestANodeThatWasCutOffLearnsThatAnEdgeHasRetired(t *testing.T) {
	for name, c := range map[string]struct {
		cut   func(*fleet)
		edges int
		want  Reason
	}{
		"it misses only the goodbye":   {func(f *fleet) { f.cutOff(1, 2) }, 2, ""},
		"for five seconds":             {func(f *fleet) { f.cutOff(5, 2) }, 2, ""},
		"until that is forgotten":      {func(f *fleet) { f.cutOff(200, 2) }, 2, ""},
		"it restarts meanwhile":        {func(f *fleet) { f.cutOff(5, 2); f.startNode(1); f.cutOff(200) }, 2, ""},
		"it hears another at the time": {func(f *fleet) { f.cutOff(1, 2); f.pass(1, 1) }, 1, ""},
		"another edge dies meanwhile":  {func(f *fleet) { f.up[1] = false; f.cutOff(200, 2) }, 2, EdgeMissing},
		"the edge returns, and dies":   {func(f *fleet) { f.cutOff(5, 2); f.up[2] = true; f.pass(5); f.up[2] = false }, 3, EdgeMissing},
	} {
		for seed := range uint64(3) {
			f := newFleet(t, seed, 3)
			c.cut(f)
			f.pass(10)
			f.expect(t, name, c.edges, c.want)
			f.pass(150) // longer than strandedTime
			f.expect(t, name+", later", c.edges, c.want)
		}
	}
}

func TestANodeThatWasCutOffMakesNoOtherForgetAnEdge(t *testing.T) {
	for name, cut := range map[string]func(*fleet){
		"it missed an edge's return": func(f *fleet) { f.pass(2, 2); f.up[2] = true; f.cutOff(5); f.up[2] = false },
		"it gave them all up": func(f *fleet) {
			f.up[2] = false
			f.cutOff(10)
			f.now = f.now.Add(outageMemory)
			f.nodes[0].shortSince, f.nodes[2].shortSince = f.now, f.now // as if a further edge had just been lost
			f.cutOff(2)
		},
	} {
		f := newFleet(t, 0, 3)
		cut(f)
		if f.pass(15); f.nodes[1].Edges() != 2 || f.nodes[0].Edges() != 3 || f.nodes[0].Paused(0) != EdgeMissing {
			t.Errorf("%s: it expects %d edges, and another node %d", name, f.nodes[1].Edges(), f.nodes[0].Edges())
		}
	}
}

// Node 0 stops with a count that then goes out of date. In the end all the nodes start at once.
func TestNoStaleCountOfEdgesIsImposed(t *testing.T) {
	const edges = 30
	var most []int
	for i := range edges - 2 {
		most = append(most, 2+i)
	}
	restore := func(f *fleet) {
		for i := range f.up {
			f.up[i] = true
		}
		f.pass(8)
	}
	for name, c := range map[string]struct {
		story func(*fleet)
		edges int
		want  Reason
	}{
		"it alone heard goodbyes, and those edges came back": {func(f *fleet) {
			f.nodes[1], f.nodes[2] = nil, nil
			f.pass(130, most...)
			f.nodes[0] = nil
			f.startNode(1)
			f.startNode(2)
			restore(f)
			f.up[0] = false
		}, edges, EdgeMissing},
		"it heard more goodbyes, and missed the last": {func(f *fleet) {
			f.cutOff(1, most...)
			restore(f)
			f.nodes[0], f.nodes[2] = nil, nil
			f.pass(130, 0)
		}, edges - 1, ""},
	} {
		f := newFleet(t, 0, edges)
		c.story(f)
		for i := range f.nodes {
			f.startNode(i)
		}
		f.pass(10)
		f.expect(t, name, c.edges, c.want)
	}
}

func TestANodeWithANewDiskLearnsOfTheEdgesHoweverLongItWaitsForItsPeers(t *testing.T) {
	f := newFleet(t, 0, 2)
	f.up, f.nodes = nil, [3]*Watch{2: NewWatch("", f.nodes[2].now)}
	f.pass(60)
	if f.nodes[2].Joined(); f.nodes[2].Paused(0) != Starting {
		t.Error("the allowance runs before it has heard anybody")
	}
	f.pass(60)
	f.startNode(0)
	f.startNode(1)
	f.pass(10)
	f.expect(t, "in the end", 2, NoWayIn)
}

// The last edge has retired, and one node alone restarts.
func TestANodeThatRestartsAloneExpectsNoRetiredEdge(t *testing.T) {
	f := newFleet(t, 0, 1)
	f.pass(2, 0)
	f.signal("n1", f.nodes[1], true)
	f.nodes[1] = nil
	f.pass(200)
	f.startNode(1)
	f.pass(10)
	f.expect(t, "in the end", 0, "")
}

// Edges 0 and 1 run at first. In the end the nodes stop cleanly, and start before any edge.
func TestACleanStopRemembersOnlyTheEdgesThatItStopped(t *testing.T) {
	for name, c := range map[string]struct {
		story func(*fleet)
		edges int
	}{
		"both leave, one after the other": {func(f *fleet) { f.pass(25, 0); f.pass(20, 1) }, 2},
		"one was replaced":                {func(f *fleet) { f.pass(2, 0); f.up = append(f.up, true); f.pass(5); f.pass(2, 1, 2) }, 2},
		"its successor came first":        {func(f *fleet) { f.up = append(f.up, true); f.pass(2); f.pass(40, 0); f.pass(2, 1, 2) }, 2},
		"one had retired":                 {func(f *fleet) { f.pass(40, 0); f.pass(2, 1) }, 1},
		"one was cut off":                 {func(f *fleet) { f.up[0] = false; f.pass(10); f.pass(2, 1) }, 2},
		"one is back for a moment":        {func(f *fleet) { f.pass(2, 0, 1); f.up[0] = true; f.pass(2); f.pass(2, 0) }, 2},
	} {
		f := newFleet(t, 0, 2)
		c.story(f)
		for i, node := range f.nodes {
			f.signal(fmt.Sprint("n", i), node, true)
			f.startNode(i)
		}
		f.sent = nil
		f.pass(10)
		f.expect(t, name, c.edges, NoWayIn)
	}
}

func TestAnEdgesSlowRestartReplacesNoneThatIsCutOff(t *testing.T) {
	f := newFleet(t, 0, 2)
	f.up[0] = false
	f.pass(10)
	f.pass(130, 1)
	f.up[1] = true
	f.pass(10)
	f.expect(t, "while one is cut off", 2, EdgeMissing)
	f.up[0] = true
	f.pass(10)
	f.expect(t, "once it is back", 2, "")
}

func TestNoNewDateIsToldOrKeptBeforeTheUpgrade(t *testing.T) {
	f := newFleet(t, 0, 0)
	w := NewWatch(f.dir+"/earlier", f.nodes[0].now)
	for _, goodbye := range []bool{false, true} {
		_, _ = w.Handle(context.Background(), cborenc.Marshal(signal{Gateway: "e0", Stateless: true, Goodbye: goodbye}))
		_, _, told := w.expectedEdges(false)
		if kept, err := os.ReadFile(string(w.memo) + datesSuffix); err == nil || told != told.asInRelease3() {
			t.Errorf("it tells %+v, and keeps %q", told, kept)
		}
	}
}

// On waking it reads a signal that the edge had sent before its goodbye. Once the others have forgotten the name, it waits out strandedTime.
func TestANodeThatHungLearnsThatAnEdgeHasRetired(t *testing.T) {
	for seconds, learns := range map[int]int{5: 15, 200: 130} {
		f := newFleet(t, 0, 2)
		hung := f.nodes[1]
		f.nodes[1] = nil
		f.pass(5)
		f.pass(seconds, 1)
		f.nodes[1] = hung
		for _, edge := range []string{"e0", "e1"} {
			hung.hear(signal{Gateway: edge, Stateless: true})
		}
		f.pass(learns)
		f.expect(t, fmt.Sprint("after ", seconds, " s"), 1, "")
	}
}

// In a rolling deployment e2 takes the place of e1, while some clients keep to e0.
func TestAnEdgeOfANewNameReplacesNoneThatIsCutOff(t *testing.T) {
	if knownbug.Expect(t, `and pauses for ""`) {
		return
	}
	f := newFleet(t, 0, 2)
	f.up[0] = false
	f.pass(10)
	f.up = append(f.up, true)
	f.pass(5)
	f.pass(170, 1)
	f.expect(t, "while one is cut off", 2, EdgeMissing)
}

// The node runs on, and what the edges had sent before the goodbye arrives when its link is back.
func TestANodeWhoseLinkStalledLearnsThatAnEdgeHasRetired(t *testing.T) {
	for name, c := range map[string]struct {
		leaving []int
		edges   int
		want    Reason
	}{"it retires": {[]int{1}, 1, ""}, "it dies": {nil, 2, EdgeMissing}} {
		f := newFleet(t, 0, 2)
		f.cutOff(5)
		f.up[1] = false
		f.cutOff(7, c.leaving...)
		for _, edge := range []string{"e0", "e1"} {
			f.nodes[1].hear(signal{Gateway: edge, Stateless: true})
		}
		f.pass(15)
		f.expect(t, name, c.edges, c.want)
	}
}

func TestANodeThatRestartsWaitsForTheRegistrationsOfASilentEdge(t *testing.T) {
	f := newFleet(t, 0, 2)
	f.pass(600)
	f.up[0] = false
	f.pass(5)
	f.startNode(1)
	for second := 6; second < 130; second++ {
		f.pass(1)
		_, waits := f.nodes[1].Joining(time.Hour)[watermark.EveryRoom]
		if second < 115 && !waits || second > 125 && waits {
			t.Fatalf("after %d s, every room waits: %v", second, waits)
		}
	}
}
