package presence_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/freezeframe/internal/ingest/presence"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/bubble"
)

// world is node n0, whose watch is under test, and the gateways that signal to it.
type world struct {
	*testing.T
	path    string
	running sync.WaitGroup

	mu       sync.Mutex
	watch    *presence.Watch
	gateways map[string]*gateway
}

type gateway struct {
	world   *world
	leave   context.CancelFunc
	cut     bool
	trouble presence.Trouble
	contact presence.Contact
}

func (f *gateway) Call(ctx context.Context, _, method string, body []byte) ([]byte, error) {
	f.world.mu.Lock()
	defer f.world.mu.Unlock()
	if f.cut || method != presence.Method {
		return nil, errors.New("unreachable")
	}
	return f.world.watch.Handle(ctx, body)
}

// start starts gateways: nodes if their names begin with n, and otherwise edges.
func (w *world) start(names ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, name := range names {
		ctx, leave := context.WithCancel(w.Context())
		f := &gateway{world: w, leave: leave}
		beacon := presence.Beacon{Gateway: name, Caller: f, Contact: &f.contact, Nodes: func() []string { return []string{"n0"} }}
		beacon.Trouble = func() presence.Trouble {
			w.mu.Lock()
			defer w.mu.Unlock()
			return f.trouble
		}
		if name[0] == 'n' {
			beacon.Watch = w.watch // so the other nodes know what n0 knew when they started
		}
		w.gateways[name] = f
		w.running.Go(func() { beacon.Run(ctx) })
	}
}

func (w *world) change(edit func(*gateway), names ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, name := range names {
		edit(w.gateways[name])
	}
}

func (w *world) kill(names ...string) {
	w.change(func(f *gateway) { f.cut = true; f.leave() }, names...)
}

func (w *world) drain(names ...string) { w.change(func(f *gateway) { f.leave() }, names...) }

func (w *world) say(t presence.Trouble, names ...string) {
	w.change(func(f *gateway) { f.trouble = t }, names...)
}

func (w *world) restart(path string) {
	w.kill("n0")
	w.mu.Lock()
	w.watch = presence.NewWatch(path, time.Now)
	w.mu.Unlock()
	w.start("n0")
}

// after waits, and checks shard 1.
func (w *world) after(seconds int, want presence.Reason) {
	w.Helper()
	time.Sleep(time.Duration(seconds) * time.Second)
	synctest.Wait()
	if got := w.watch.Paused(1); got != want || w.watch.Serving(1, false) != (want == "") || want != presence.Starting && w.watch.Serving(1, true) != (want == "") {
		w.Fatalf("paused for %q, want %q", got, want)
	}
}

// waits ticks for some time, and checks whether every room then waits for registrations.
func (w *world) waits(seconds int, allowance time.Duration, want bool) {
	w.Helper()
	var got bool
	for range 4 * seconds {
		time.Sleep(time.Second / 4)
		_, got = w.watch.Joining(allowance)[watermark.EveryRoom]
	}
	if got != want {
		w.Fatalf("every room waits: %v", got)
	}
}

func TestWhenTheAllowanceRuns(t *testing.T) {
	const runs, minute = "", 60
	cutOff := presence.Trouble{Unreachable: []uint32{1}}
	idle := presence.Trouble{Hushed: true}
	for name, situation := range map[string]func(w *world){
		"overload pauses its shard for as long as it lasts": func(w *world) {
			w.say(presence.Trouble{Overloaded: []uint32{2}}, "e0")
			w.after(2, runs)
			w.say(presence.Trouble{Overloaded: []uint32{1}}, "e0")
			w.after(5*minute, presence.Overload)
			w.say(presence.Trouble{}, "e0")
			w.after(2, runs)
		},
		"a dead node pauses it briefly": func(w *world) {
			w.kill("n1")
			w.after(2, presence.Reconnecting)
			w.after(2, presence.Reconnecting)
			w.after(5, runs)
		},
		"a silent node with streams pauses it until their clients have given it up": func(w *world) {
			w.say(presence.Trouble{Patience: 45_000}, "n1", "n2")
			w.after(2, runs)
			w.kill("n1")
			w.after(48, presence.Reconnecting)
			w.after(3, runs)
			w.kill("n2")
			w.after(20, presence.Reconnecting)
			w.start("n2")
			w.after(1, runs)
		},
		"a dead edge pauses it until it is back": func(w *world) {
			w.kill("e0")
			w.after(20, presence.EdgeMissing)
			w.start("e0")
			w.after(1, runs)
		},
		"a dead edge is given up after ten minutes, and so is the next": func(w *world) {
			w.kill("e0")
			w.after(9*minute, presence.EdgeMissing)
			w.after(2*minute, runs)
			w.kill("e1")
			w.after(9*minute, presence.EdgeMissing)
			w.after(2*minute, runs)
		},
		"one of two edges that is cut off pauses it, also while the other restarts": func(w *world) {
			w.drain("e2")
			w.change(func(f *gateway) { f.cut = true }, "e0")
			w.after(3*minute, presence.EdgeMissing)
			w.drain("e1")
			w.after(5, presence.NoWayIn)
			w.start("e1")
			w.after(3*minute, presence.EdgeMissing)
			w.restart(w.path)
			w.after(3*minute, presence.EdgeMissing)
			w.change(func(f *gateway) { f.cut = false }, "e0")
			w.after(2, runs)
		},
		"a new edge replaces one that is cut off once that has let its clients go": func(w *world) {
			w.change(func(f *gateway) { f.cut = true }, "e0")
			w.after(10, presence.EdgeMissing)
			w.start("e3")
			w.after(100, presence.EdgeMissing)
			w.after(15, runs)
		},
		"an edge that is cut off late in another's absence gets its own time": func(w *world) {
			w.start("e3", "e4")
			w.after(2, runs)
			w.kill("e0")
			w.after(9*minute, presence.EdgeMissing)
			w.change(func(f *gateway) { f.cut = true }, "e1")
			w.after(9*minute, presence.EdgeMissing)
		},
		"an edge that none of its clients reaches pauses it": func(w *world) {
			w.say(presence.Trouble{Hushed: true, Waiting: 8}, "n0")
			w.after(2, runs)
			w.say(presence.Trouble{Hushed: true, Waiting: 8}, "e0")
			w.after(2*minute, presence.Unheard)
		},
		"a front that is cut off knows it, and pauses it meanwhile": func(w *world) {
			w.change(func(f *gateway) { f.cut = true }, "e0")
			w.after(9, presence.EdgeMissing)
			cut, other := w.gateways["e0"].contact.Err(), w.gateways["e1"].contact.Err()
			w.change(func(f *gateway) { f.cut = false }, "e0")
			w.after(2, runs)
			if healed := w.gateways["e0"].contact.Err(); cut == nil || other != nil || healed != nil {
				w.Errorf("contact when cut off: %v; of another edge: %v; when healed: %v", cut, other, healed)
			}
		},
		"open streams that all fall silent pause it, until any front hears a client": func(w *world) {
			w.say(presence.Trouble{Hushed: true}, "n0", "n1", "n2")
			w.say(presence.Trouble{Hushed: true, Waiting: 2}, "e0", "e1", "e2")
			w.after(2, runs)
			w.say(presence.Trouble{Hushed: true, Waiting: 4}, "e0")
			w.after(2*minute, presence.Unheard)
			w.say(presence.Trouble{}, "n2")
			w.after(2, runs)
		},
		"a goodbye does not pause it": func(w *world) {
			w.drain("n1", "e0", "e1")
			w.after(1, runs)
			w.after(3, runs)
		},
		"one edge that lost the shard pauses it for up to ten minutes": func(w *world) {
			w.say(cutOff, "e0")
			w.after(2, presence.Reconnecting)
			w.after(9*minute, presence.EdgeMissing)
			w.after(minute, runs)
		},
		"one node that lost the shard pauses it briefly": func(w *world) {
			w.say(cutOff, "n1")
			w.after(2, presence.Reconnecting)
			w.after(5, runs)
		},
		"one gateway that is full pauses it meanwhile, for up to ten minutes": func(w *world) {
			w.say(presence.Trouble{TurningAway: true}, "n1")
			w.after(30, presence.TurningAway)
			w.say(presence.Trouble{}, "n1")
			w.after(2, runs)
			w.say(presence.Trouble{TurningAway: true}, "e0")
			w.after(2, presence.Reconnecting)
			w.after(9*minute, presence.TurningAway)
			w.after(minute, runs)
		},
		"a lone refusal pauses it only while that client moves": func(w *world) {
			for range 3 {
				w.say(presence.Trouble{TurningAway: true}, "e0")
				w.after(2, presence.Reconnecting)
				w.after(8, runs)
				w.say(presence.Trouble{}, "e0")
				w.after(5, runs)
			}
		},
		"refusals with short gaps pause it for ten minutes in all": func(w *world) {
			for round := range 32 {
				w.say(presence.Trouble{TurningAway: true}, "e0")
				w.after(18, map[bool]presence.Reason{true: presence.TurningAway}[round < 28])
				w.say(presence.Trouble{}, "e0")
				w.after(3, runs)
			}
			w.after(30, runs)
			w.say(presence.Trouble{TurningAway: true}, "e0")
			w.after(18, presence.TurningAway)
		},
		"most edges that send clients away pause it for good": func(w *world) {
			w.say(cutOff, "e0")
			w.say(presence.Trouble{TurningAway: true}, "e1")
			w.after(30*minute, presence.NoWayIn)
		},
		"most nodes that lost the shard pause it for good": func(w *world) {
			w.say(cutOff, "n1", "n2")
			w.after(30*minute, presence.NoWayIn)
		},
		"dead edges are awaited, and any may replace them": func(w *world) {
			w.say(idle, "n0", "n1", "n2")
			w.kill("e0", "e1", "e2")
			w.after(60*minute, presence.NoWayIn)
			w.start("e3")
			w.after(minute, presence.NoWayIn)
			w.start("e4")
			w.after(1, presence.EdgeMissing)
			w.start("e5")
			w.after(1, runs)
		},
		"a lone survivor becomes the whole fleet": func(w *world) {
			w.kill("e0", "e1")
			w.after(9*minute, presence.NoWayIn)
			w.after(2*minute, runs)
		},
		"the last edge may restart": func(w *world) {
			w.drain("e0", "e1", "e2")
			w.after(20, presence.NoWayIn)
			w.start("e0")
			w.after(1, runs)
		},
		"the last edge may retire, also across a restart": func(w *world) {
			w.say(idle, "n0", "n1", "n2")
			w.drain("e0", "e1", "e2")
			w.after(32, runs)
			w.restart(w.path)
			w.after(6, runs)
		},
		"a clean stop of everything remembers the edges": func(w *world) {
			w.drain("e0", "e1", "e2")
			w.after(2, presence.NoWayIn)
			w.drain("n0", "n1", "n2")
			time.Sleep(time.Minute)
			w.restart(w.path)
			w.say(idle, "n0")
			w.after(30*minute, presence.NoWayIn)
			w.start("e0", "e1", "e2")
			w.after(1, runs)
		},
		"a gateway that is lost or restarts has every room wait, also in another pause": func(w *world) {
			w.waits(5, time.Hour, false)
			w.kill("n1")
			w.waits(2, time.Hour, true)
			w.waits(56, time.Hour, true)
			w.waits(4, time.Hour, false)
			w.kill("e0")
			w.waits(2, 20*time.Second, true)
			w.waits(16, 20*time.Second, true)
			w.waits(4, 20*time.Second, false)
			w.waits(2*minute, time.Hour, false)
			w.drain("n2")
			w.waits(1, time.Hour, true)
			w.start("n2")
			w.waits(4, time.Hour, true)
			w.waits(2, time.Hour, false)
		},
		"rooms wait for a dead node for no longer than the allowance, and for one that has shut down for 30 s": func(w *world) {
			w.kill("n1")
			w.waits(4, 5*time.Second, true)
			w.waits(2, 5*time.Second, false)
			w.waits(2*minute, time.Hour, false)
			w.drain("e0")
			w.waits(29, time.Hour, true)
			w.waits(2, time.Hour, false)
		},
		"rooms wait for an edge that is cut off, and then for a retry": func(w *world) {
			w.change(func(f *gateway) { f.cut = true }, "e0")
			w.waits(minute, time.Hour, true)
			w.change(func(f *gateway) { f.cut = false }, "e0")
			w.waits(29, time.Hour, true)
			w.waits(3, time.Hour, false)
		},
		"no restart renews the rooms' wait for a dead edge": func(w *world) {
			w.kill("e0")
			w.waits(115, time.Hour, true)
			w.waits(10, time.Hour, false)
			w.drain("e1")
			w.waits(2, time.Hour, true)
			w.start("e1")
			w.waits(10, time.Hour, false)
			w.restart(w.path)
			w.waits(10, time.Hour, false)
			w.after(0, presence.EdgeMissing)
		},
		"an edge that is cut off is missing, and rooms wait for it, though a new one fills the count": func(w *world) {
			w.change(func(f *gateway) { f.cut = true }, "e0")
			w.waits(4, time.Hour, true)
			w.start("e3")
			w.waits(110, time.Hour, true)
			missing := w.watch.EdgeMissing()
			if w.waits(8, time.Hour, false); !missing || w.watch.EdgeMissing() {
				w.Errorf("it is missing while it keeps its clients: %v, and afterwards: %v", missing, w.watch.EdgeMissing())
			}
		},
		"dead edges are given up once clients report at the nodes": func(w *world) {
			w.kill("e0", "e1", "e2")
			w.after(9*minute, presence.NoWayIn)
			w.after(2*minute, runs)
		},
		"a restart of everything remembers the edges": func(w *world) {
			w.kill("n1", "n2", "e0", "e1", "e2")
			w.restart(w.path)
			w.say(idle, "n0")
			w.after(1, presence.Starting)
			w.after(30*minute, presence.NoWayIn)
		},
		"a node with a new disk learns of the edges from the others": func(w *world) {
			w.kill("e0", "e1", "e2")
			w.restart("")
			w.say(idle, "n0", "n1", "n2")
			w.after(30*minute, presence.NoWayIn)
		},
		"a cluster without edges waits for none": func(w *world) {
			w.kill("n1", "n2", "e0", "e1", "e2")
			w.restart("")
			w.after(6, runs)
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "edges")
			bubble.Test(t, func(t *testing.T) {
				w := &world{T: t, path: path, watch: presence.NewWatch(path, time.Now), gateways: map[string]*gateway{}}
				t.Cleanup(w.running.Wait)
				w.start("n0", "n1", "n2", "e0", "e1", "e2")
				w.after(1, presence.Starting)
				w.after(5, runs)
				situation(w)
			})
		})
	}
}

// reaching answers only for the nodes that it lists.
type reaching []string

func (r reaching) Call(_ context.Context, addr, _ string, _ []byte) ([]byte, error) {
	if !slices.Contains(r, addr) {
		return nil, errors.New("unreachable")
	}
	return nil, nil
}

func TestAGatewayIsCutOffWhenMostNodesDoNotAnswer(t *testing.T) {
	nodes := []string{"n0", "n1", "n2"}
	for reached, want := range []bool{true, true, false, false} {
		bubble.Test(t, func(t *testing.T) {
			var contact presence.Contact
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			presence.Beacon{
				Caller: reaching(nodes[:reached]), Contact: &contact,
				Nodes: func() []string { return nodes }, Trouble: func() presence.Trouble { return presence.Trouble{} },
			}.Run(ctx)
			if contact.CutOff() != want || (contact.Err() != nil) != (reached == 0) {
				t.Errorf("with %d nodes of 3: cut off %v, %v", reached, contact.CutOff(), contact.Err())
			}
		})
	}
}

func TestAnEdgeLearnsOfTheGatewaysThatTakeClients(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := &world{T: t, watch: presence.NewWatch("", time.Now), gateways: map[string]*gateway{}}
		t.Cleanup(w.running.Wait)
		w.start("n0", "n1", "e0", "e1", "e2")
		w.say(presence.Trouble{Hushed: true}, "n1")
		time.Sleep(time.Second)
		if _, known := w.gateways["e0"].contact.Others(); known {
			t.Error("a node that has just started named the others")
		}
		w.kill("e2")
		time.Sleep(10 * time.Second)
		others, _ := w.gateways["e0"].contact.Others()
		if len(others) != 2 || !slices.Contains(others, presence.Other{Gateway: "e1"}) || !slices.Contains(others, presence.Other{Gateway: "n0"}) {
			t.Errorf("got %v, want e1 and n0", others)
		}
	})
}

func TestAFirstRunWaitsOnlyForAGatewayInTrouble(t *testing.T) {
	for name, fault := range map[string]func(w *world){
		"an edge dies":          func(w *world) { w.kill("e0") },
		"an edge is overloaded": func(w *world) { w.say(presence.Trouble{Overloaded: []uint32{1}}, "e0") },
	} {
		bubble.Test(t, func(t *testing.T) {
			w := &world{T: t, watch: presence.NewWatch("", time.Now), gateways: map[string]*gateway{}}
			t.Cleanup(w.running.Wait)
			before := w.watch.Serving(1, true)
			w.start("n0", "e0", "e1")
			if w.after(1, presence.Starting); !before || !w.watch.Serving(1, true) {
				t.Error("a first run waits with no reason")
			}
			fault(w)
			if w.after(3, presence.Starting); w.watch.Serving(1, true) {
				t.Errorf("the allowance runs though %s", name)
			}
		})
	}
}
