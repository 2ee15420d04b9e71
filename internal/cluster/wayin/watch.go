// Package wayin tells a shard's leader whether clients have any way into the cluster, and a gateway whether it can reach the nodes.
//
// A shard learns from its own log which gateways serve its sessions. But to a shard that hears nobody, a cluster whose
// edges are all down looks like one that has no clients. Only in the first must the allowance stand. So the nodes keep
// a few times: when any edge last served, when any edge and any node last had clients, and so on. A later time only
// ever replaces an earlier one, so the times can be passed on in any order and by any route, and no gateway is counted.
//
// Each second every gateway signals to a few nodes, and a node learns from the answers what those have heard.
package wayin

import (
	"context"
	"fmt"
	"sync"
	"time"

	"example.com/freezeframe/internal/lib/cborenc"
)

// Method is the peer method that a node gives to Watch.Handle.
const Method = "wayin.v1"

const (
	// recent allows for a late signal. In a cluster of more nodes than get each signal, news needs spreadsWithin longer to reach all.
	recent, spreadsWithin = 2 * signalEvery, 6 * signalEvery
	// edgesAwaited is how long clients are taken to wait for edges that have all gone. After that the cluster is taken to have none.
	edgesAwaited = 24 * time.Hour
	// mostOthers is how many other gateways an edge is told of. They are picked by chance.
	mostOthers = 16
	// HushedCrowd is how many open streams must fall silent together before the network is the likelier cause.
	HushedCrowd = 8
)

// event is something that a gateway can signal.
type event int

const (
	edgeServes event = iota
	edgeInUse
	// nodeInUse is a node that serves, and that clients use.
	nodeInUse
	// clientsShutOut is a gateway that is in use and does not serve.
	clientsShutOut
	overloaded
	clientHeard
	events
)

// Other is a gateway to which an edge's clients might move.
type Other struct {
	Gateway string `cbor:"1,keyasint"`
	// URL is its public port on the private network. It is empty if the gateway has not told it.
	URL string `cbor:"2,keyasint,omitempty"`
	// Speed is as in Health.
	Speed float64 `cbor:"3,keyasint,omitempty"`
}

type answer struct {
	// Ages has, for each event that is known, how many ms ago it last happened. Ages need no common clock.
	Ages map[event]int64 `cbor:"1,keyasint,omitempty"`
	// Others is nil unless it was asked for, and the node has run for long enough to know.
	Others *[]Other `cbor:"2,keyasint,omitempty"`
	// Hangs has the gateways that the node finds hung, dead or cut off, by their names.
	Hangs map[string]hang `cbor:"3,keyasint,omitempty"`
	// Uptime is for how many ms the node has run.
	Uptime int64 `cbor:"4,keyasint,omitempty"`
}

// Watch is what one node knows of the ways in.
type Watch struct {
	memo memo
	hung hungFile

	mu      sync.Mutex
	started time.Time
	last    [events]time.Time
	// witnessed is when a gateway last signalled an event to this node itself, or else when the news of it began.
	witnessed [events]time.Time
	// rounds is how many signals it takes a gateway to go round all nodes.
	rounds int
	others map[string]other
	ports  map[string]*port
	// stored is when the ports that this node has recalled were written to its disk.
	stored time.Time
}

type other struct {
	url           string
	silentStreams int
	heard         time.Time
	speed         float64
}

// NewWatch starts a watch. It keeps in the file at path whether clients come through edges,
// so that after a restart of everything no allowance runs before one is back. A file beside it has where to knock for gateways that hang.
func NewWatch(path string) *Watch {
	w := &Watch{memo: memo{path: path}, hung: hungFile{path: path + ".hung"}, started: time.Now(), rounds: 1, others: map[string]other{}, ports: map[string]*port{}}
	hangs, stored := w.hung.load()
	w.stored = stored
	w.suspect(hangs, stored)
	w.recall(w.hung.URLs)
	if w.memo.load() {
		w.AwaitEdges()
	}
	return w
}

// AwaitEdges says that clients came through edges until now, as those of the cluster that a backup is from did.
func (w *Watch) AwaitEdges() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.last[edgeInUse] = time.Now()
}

// Handle takes a Beacon's signal. Register it for Method.
func (w *Watch) Handle(_ context.Context, body []byte) ([]byte, error) {
	var s signal
	if err := cborenc.Unmarshal(body, &s); err != nil {
		return nil, fmt.Errorf("reading a gateway's signal: %w", err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	w.notePort(&s, now)
	if s.Leaves {
		return cborenc.Marshal(answer{}), nil
	}
	for e, happens := range [events]bool{
		edgeServes: s.Edge && s.Serves, edgeInUse: s.Edge && s.InUse, nodeInUse: !s.Edge && s.Serves && s.InUse,
		clientsShutOut: s.InUse && !s.Serves, overloaded: s.Overloaded,
	} {
		if happens {
			w.last[e], w.witnessed[e] = now, now
		}
	}
	w.note(clientHeard, now.Add(-time.Duration(s.SilentFor)*time.Millisecond))
	if s.Edge || s.InUse {
		w.others[s.Gateway] = other{s.URL, s.SilentStreams, now, s.Speed}
	}
	var a answer
	switch {
	case !s.Edge:
		a.Ages, a.Hangs, a.Uptime = w.ages(now), w.hangs(now), now.Sub(w.started).Milliseconds()
	case s.AskOthers && now.Sub(w.started) >= w.othersMemory():
		a.Others = new(w.othersThan(s.Gateway))
	}
	return cborenc.Marshal(a), nil
}

func (w *Watch) ages(now time.Time) map[event]int64 {
	ages := map[event]int64{}
	for e, at := range w.last {
		if !at.IsZero() {
			ages[event(e)] = ageOf(at, now)
		}
	}
	return ages
}

// ageOf rounds up, so that passing a time on never makes it newer.
func ageOf(at, now time.Time) int64 { return now.Sub(at).Milliseconds() + 1 }

// learn takes another node's answer to a signal. The ages count from when that was sent, for the same reason.
func (w *Watch) learn(a *answer, sent time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Duration(a.Uptime)*time.Millisecond >= time.Since(w.stored).Truncate(time.Millisecond) {
		w.yieldRecalled(sent)
	}
	w.suspect(a.Hangs, sent)
	for e := range events {
		age, known := a.Ages[e]
		if !known {
			continue
		}
		// After a real break in the news, and not just a late signal, the gateway needs some rounds to come to this node.
		if time.Since(w.last[e]) > w.margin()+recent {
			w.witnessed[e] = time.Now()
		}
		w.note(e, sent.Add(-time.Duration(age)*time.Millisecond))
	}
}

func (w *Watch) note(e event, at time.Time) {
	if at.After(w.last[e]) {
		w.last[e] = at
	}
}

// othersMemory allows for two lost signals.
func (w *Watch) othersMemory() time.Duration { return time.Duration(w.rounds+2) * signalEvery }

func (w *Watch) othersThan(asker string) []Other {
	others := []Other{}
	for name, o := range w.others {
		if len(others) == mostOthers {
			break
		}
		if name != asker {
			others = append(others, Other{Gateway: name, URL: o.url, Speed: o.speed})
		}
	}
	return others
}

// tend is called by the node's own Beacon each second.
func (w *Watch) tend(rounds int) {
	w.mu.Lock()
	w.rounds = rounds
	for name, o := range w.others {
		if time.Since(o.heard) > w.othersMemory() {
			delete(w.others, name)
		}
	}
	w.mu.Unlock()
	w.memo.store(w.NeedsEdges())
}

func (w *Watch) margin() time.Duration {
	if w.rounds > 1 {
		return recent + spreadsWithin
	}
	return recent
}

func (w *Watch) lately(e event) bool { return time.Since(w.last[e]) < w.margin() }

// reachesHere is lately for a gateway whose own calls arrive at this node. One that only other nodes hear
// can deliver nothing to the shards that this one leads, so it is no way in for them.
func (w *Watch) reachesHere(e event) bool {
	// One gateway may stop just before its turn here, and the next begin just after its own.
	return w.lately(e) && time.Since(w.witnessed[e]) < 2*w.othersMemory()+w.margin()
}

// NeedsEdges reports whether clients come through edges, as far as is known.
// They do until they use a node and no edge, or until the edges have long been gone. An idle edge shows only that nobody is in a call.
func (w *Watch) NeedsEdges() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.needsEdges()
}

func (w *Watch) needsEdges() bool {
	used := w.last[edgeInUse]
	away := min(time.Since(used), time.Since(w.last[edgeServes]))
	return !used.IsZero() && away < edgesAwaited && w.last[nodeInUse].Sub(used) < w.margin()
}

// Open reports whether clients have a way in. Nodes that no client uses count as one only if nobody is known to be waiting for another.
func (w *Watch) Open() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.hushed() && w.gatewayServes()
}

func (w *Watch) gatewayServes() bool {
	if w.reachesHere(edgeServes) || w.reachesHere(nodeInUse) {
		return true
	}
	return !w.lately(nodeInUse) && !w.lately(clientsShutOut) && !w.needsEdges()
}

// hushed reports whether the way to all the gateways seems to be cut, though each has too few streams to tell.
func (w *Watch) hushed() bool {
	if w.lately(clientHeard) {
		return false
	}
	silent := 0
	for _, o := range w.others {
		silent += o.silentStreams
	}
	return silent >= HushedCrowd
}

// Overloaded reports whether any gateway tells clients to wait.
func (w *Watch) Overloaded() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.lately(overloaded)
}
