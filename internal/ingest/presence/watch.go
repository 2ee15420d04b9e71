package presence

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/lib/cborenc"
)

const (
	// overdueAfter pauses the allowance before a gateway is known to be dead: a needless pause costs only a moment.
	overdueAfter = beaconEvery * 3 / 2
	// silentAfter allows for two lost signals.
	silentAfter = 3 * beaconEvery
	// reconnectTime is how long clients take to move to another gateway. It is all
	// the pause that one node's loss of a shard can cause: a node that is cut off sends its clients away at once.
	reconnectTime = 5 * time.Second
	// strandedTime outlasts the 90 s for which an edge that is cut off keeps its clients. Another edge is no replacement for it until then.
	strandedTime = 2 * time.Minute
	// restartTime is how long the last edge is expected back after its goodbye. After that it counts as retired.
	restartTime = 30 * time.Second
	// shortfallMemory is how long edges that left with no goodbye, or lost a shard, are expected back while reports come in elsewhere.
	// A dead edge and one that is cut off look alike, so this is both the longest cut that makes no report late and what a death costs.
	shortfallMemory = 10 * time.Minute
	// outageMemory is the same when no gateway gets any. After it, the cluster is taken to have no edges any more.
	outageMemory = 24 * time.Hour
	// loneRefusal is a little longer than a gateway tells of one refusal. That client got in elsewhere: one that is shut out keeps trying.
	loneRefusal = 12 * time.Second
	// refusalsApart ends a run of refusals. A shorter gap may not outlast the clients' way back, and then lets no allowance run.
	refusalsApart = 30 * time.Second
	// hushedCrowd is how many open streams must fall silent together before the network is the likelier cause.
	// A gateway closes a silent stream in the end, which bounds the pause.
	hushedCrowd = 8
)

type gateway struct {
	signal
	heard time.Time
	// resumed is when it was last heard again after a silence with no goodbye.
	resumed time.Time
	// hearsay says that another node has told of its goodbye, which may be long past.
	hearsay bool
	// awaySince is when it began to send away the clients of each shard, and of allShards.
	awaySince map[int64]time.Time
	// fullSince and fullAt are when its latest run of refusals began, and last went on.
	fullSince, fullAt time.Time
}

const allShards = -1

// Watch is what one node knows of the gateways.
type Watch struct {
	now  func() time.Time
	memo memo

	mu       sync.Mutex
	started  time.Time
	gateways map[string]*gateway
	awaited  awaited
	met      map[string]bool // the nodes that it has heard since it started
	// places is the most stateless edges seen at once. It is a count, not names, so that any edge can replace a dead one.
	// One that says goodbye keeps its place while it is remembered, so hearing of that twice, or of its return, adds nothing.
	places int
	// edges is how many should be serving: the places, less those that have left.
	edges int
	dates dates
	// toldFull is the latest Full of the nodes' signals.
	toldFull int64
	// dated says that the cluster has DatesVersion, and fullKept that the file has a time since which no edge has come or gone.
	dated, fullKept bool
	// shortSince is when the number of live edges, which was lastLive a second ago, last fell below that.
	shortSince time.Time
	lastLive   int
	lastLeftAt time.Time // when the last edge that was heard said goodbye
	// beforeFalls is the most edges that were expected in the latest run of falls of that count, which ended at fellAt.
	beforeFalls int
	fellAt      time.Time
	// counted is when the edges last were, and woke when that last came after a hang of this node.
	counted, woke time.Time
}

// NewWatch starts a watch. It keeps the number of edges in the file at path, so that after
// a restart of everything no window closes before they are back. An empty path keeps nothing.
func NewWatch(path string, now func() time.Time) *Watch {
	w := &Watch{now: now, started: now(), memo: memo(path), gateways: map[string]*gateway{}, awaited: awaited{}, met: map[string]bool{}}
	w.edges, w.dates = w.memo.load()
	w.places, w.dated = w.edges, w.dates != w.dates.asInRelease3()
	return w
}

// Joined says that the node has become a member, which may take any time. Gateways signal only to members.
func (w *Watch) Joined() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.started = w.now()
}

// Handle takes a Beacon's signal. Register it for Method.
func (w *Watch) Handle(_ context.Context, body []byte) ([]byte, error) {
	var s signal
	if err := cborenc.Unmarshal(body, &s); err != nil {
		return nil, fmt.Errorf("reading a presence signal: %w", err)
	}
	if w.hear(s); s.AskOthers {
		return w.tellOthers(s.Gateway), nil
	}
	return nil, nil
}

func (w *Watch) hear(s signal) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, before := w.now(), w.gateways[s.Gateway]
	f := &gateway{signal: s, heard: now}
	if before != nil {
		f.awaySince, f.resumed, f.fullSince, f.fullAt = before.awaySince, before.resumed, before.fullSince, before.fullAt
		if !before.Goodbye && !before.live(now) {
			f.resumed = now
		}
	}
	f.noteAway(now)
	w.gateways[s.Gateway], w.toldFull = f, max(w.toldFull, s.Full)

	switch {
	case !s.Stateless && (now.Sub(w.started) < reconnectTime || !w.met[s.Gateway]):
		w.met[s.Gateway] = true
		w.learnEdges(s, now)
	case !s.Stateless:
		w.learnGoodbyes(s, now)
	case s.Goodbye || before == nil || !before.live(now):
		if s.Goodbye {
			w.dates.lower(now, now, false)
		}
		if w.recount(now); s.Goodbye && w.liveEdges(now) == 0 {
			w.lastLeftAt = now
		}
		if !s.Goodbye && w.liveEdges(now) == 1 {
			w.shortSince = time.Time{} // the first one back from an outage: give the others their time
		}
	}
}

func (f *gateway) noteAway(now time.Time) {
	before := f.awaySince
	f.awaySince = nil
	note := func(shard int64) {
		if f.awaySince == nil {
			f.awaySince = map[int64]time.Time{}
		}
		since, known := before[shard]
		if !known {
			since = now
		}
		f.awaySince[shard] = since
	}
	for _, shard := range f.Trouble.Unreachable {
		note(int64(shard))
	}
	if f.Trouble.TurningAway {
		if note(allShards); now.Sub(f.fullAt) > refusalsApart {
			f.fullSince = now
		}
		f.fullAt = now
	}
}

func (f *gateway) live(now time.Time) bool { return !f.Goodbye && now.Sub(f.heard) < silentAfter }

// isBeingLeft reports whether a gateway has fallen silent, and its clients may not have reached another yet.
// One that hangs, or loses its power, leaves their sockets open. They then stay until an ack is overdue.
func (f *gateway) isBeingLeft(now time.Time) bool {
	noticed := silentAfter
	if !f.Stateless { // an edge strands them for longer anyway
		noticed = max(noticed, time.Duration(f.Trouble.Patience)*time.Millisecond)
	}
	silence := now.Sub(f.heard)
	return !f.Goodbye && silence > overdueAfter && silence < noticed+reconnectTime
}

// away says whether the gateway sends the shard's clients elsewhere, and whether they may still be on their way.
func (f *gateway) away(shard uint32, now time.Time) (away, moving bool) {
	for _, key := range [...]int64{int64(shard), allShards} {
		if since, ok := f.awaySince[key]; ok {
			away, moving = true, moving || now.Sub(since) < reconnectTime
		}
	}
	return away, moving
}

// strands reports whether clients may be waiting at an edge that cannot get their reports to the shard.
func (f *gateway) strands(shard uint32, now time.Time) bool {
	since, lost := f.awaySince[int64(shard)]
	return f.isLost(now) || f.Stateless && f.live(now) && lost && now.Sub(since) < shortfallMemory
}

// turnsAway reports whether the gateway is refusing new clients, who may have no other to go to.
func (f *gateway) turnsAway(now time.Time) bool {
	since, does := f.awaySince[allShards]
	return does && now.Sub(since) > loneRefusal && now.Sub(f.fullSince) < shortfallMemory
}

// isLost reports whether an edge has fallen silent so lately that no other is a replacement for it.
func (f *gateway) isLost(now time.Time) bool {
	return f.Stateless && !f.Goodbye && !f.live(now) && now.Sub(f.heard) < strandedTime
}

// Serving reports whether the shard's lateness allowance may run, and counts the tick if not.
// A node on its first run need not wait to hear from the gateways, since it has no clients on their way back.
func (w *Watch) Serving(shard uint32, firstRun bool) bool {
	reason := w.Paused(shard)
	if reason == Starting && firstRun {
		reason = w.trouble(shard)
	}
	if reason != "" {
		pauses.WithLabelValues(string(reason)).Inc()
	}
	return reason == ""
}

// Reason is why an allowance is paused.
type Reason string

// The reasons.
const (
	Starting     Reason = "starting"     // this node has not heard from the gateways yet
	Overload     Reason = "overload"     // a gateway tells the shard's clients to wait
	Reconnecting Reason = "reconnecting" // a gateway's clients are moving to another
	NoWayIn      Reason = "no_way_in"    // most edges, or most nodes, take no reports for the shard
	Unheard      Reason = "unheard"      // an edge, or all the gateways, hold open streams that nothing reaches
	EdgeMissing  Reason = "edge_missing" // an edge is dead, or cut off from the shard with its clients
	TurningAway  Reason = "turning_away" // a gateway is full
)

// Overloaded reports whether any gateway tells some shard's clients to wait.
func (w *Watch) Overloaded() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, f := range w.gateways {
		if f.live(w.now()) && len(f.Trouble.Overloaded) > 0 {
			return true
		}
	}
	return false
}

// Paused says why the shard's allowance is paused, and is empty if it runs.
func (w *Watch) Paused(shard uint32) Reason {
	w.mu.Lock()
	starting := w.now().Sub(w.started) < reconnectTime
	w.mu.Unlock()
	if starting {
		return Starting
	}
	return w.trouble(shard)
}

// trouble is the reason that the gateways give, by their signals or their silence.
func (w *Watch) trouble(shard uint32) Reason {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.now()
	var overloaded, moving, heard, stranded, hushedEdge, turningAway bool
	var usableEdges, usableNodes, nodes, waiting int
	for _, f := range w.gateways {
		moving = moving || f.isBeingLeft(now)
		if stranded = stranded || f.strands(shard, now); !f.live(now) {
			continue
		}
		// A node is hushed whenever its clients use the edges, so a few silent streams there mean nothing.
		hushedEdge = hushedEdge || f.Stateless && f.Trouble.Waiting >= hushedCrowd
		heard, waiting = heard || !f.Trouble.Hushed, waiting+f.Trouble.Waiting
		turningAway = turningAway || f.turnsAway(now)
		away, recently := f.away(shard, now)
		overloaded, moving = overloaded || slices.Contains(f.Trouble.Overloaded, shard), moving || recently
		switch {
		case f.Stateless && !away:
			usableEdges++
		case !f.Stateless && !away:
			usableNodes, nodes = usableNodes+1, nodes+1
		case !f.Stateless:
			nodes++
		}
	}
	switch {
	case overloaded:
		return Overload
	case 2*usableEdges < w.edges, 2*usableNodes < nodes, w.edges == 0 && now.Sub(w.lastLeftAt) < restartTime:
		return NoWayIn
	case hushedEdge, !heard && waiting >= hushedCrowd:
		return Unheard
	case moving:
		return Reconnecting
	case stranded, w.liveEdges(now) < w.edges:
		return EdgeMissing
	case turningAway:
		return TurningAway
	}
	return ""
}
