package presence

import "time"

// EdgeMissing reports whether fewer edges are heard than should be serving, or one that is silent may still have its clients.
func (w *Watch) EdgeMissing() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.now()
	for _, f := range w.gateways {
		if f.isLost(now) {
			return true
		}
	}
	return w.liveEdges(now) < w.edges
}

func (w *Watch) liveEdges(now time.Time) (n int) {
	for _, f := range w.gateways {
		if f.Stateless && f.live(now) {
			n++
		}
	}
	return n
}

func (f *gateway) hasLeft() bool { return f.Stateless && f.Goodbye }

func (w *Watch) leftEdges() (names []string) {
	for name, f := range w.gateways {
		if f.hasLeft() {
			names = append(names, name)
		}
	}
	return names
}

// learnEdges takes another node's count, as this one has been away and its disk may be new.
// The higher count stands, unless it is from before the other fell.
func (w *Watch) learnEdges(s signal, now time.Time) {
	switch places := s.Edges + len(s.Left); {
	case w.dates.outdates(s.dates):
		return
	case s.outdates(w.dates), places > w.places:
		w.places, w.dates = places, s.dates
	case places == w.places && s.Lowered > w.dates.Lowered:
		w.dates = s.dates
	}
	for _, name := range s.Left {
		if w.gateways[name] == nil {
			w.noteGoodbye(name, now)
		}
	}
	w.recount(now)
}

// learnGoodbyes takes those that another node has heard, if this one lacks edges. It may have been cut off as they left.
func (w *Watch) learnGoodbyes(s signal, now time.Time) {
	if s.Fell == 0 || s.Edges >= w.edges || w.liveEdges(now) >= w.edges {
		return
	}
	for _, name := range s.Left {
		if f := w.gateways[name]; f != nil && !f.Goodbye && !f.live(now) && (f.heard.UnixMilli() <= s.Fell+sameEvent || w.mayBeStale(f)) {
			w.noteGoodbye(name, now)
		}
	}
	if !s.GaveUp && s.outdates(w.dates) {
		w.learnEdges(s, now)
	}
	w.recount(now)
}

// mayBeStale reports whether a gateway's latest signal may have waited on its way, while this node hung or the link stalled.
func (w *Watch) mayBeStale(f *gateway) bool {
	return f.heard.Sub(w.woke).Abs() < silentAfter || f.heard.Sub(f.resumed) < silentAfter
}

func (w *Watch) noteGoodbye(edge string, now time.Time) {
	w.gateways[edge] = &gateway{signal: signal{Gateway: edge, Stateless: true, Goodbye: true}, heard: now, hearsay: true}
}

// noteFull dates the count by the edge that was heard longest ago, which may have left since.
func (w *Watch) noteFull(now time.Time) {
	all := now
	for _, f := range w.gateways {
		switch {
		case !f.Stateless || !f.live(now):
		case w.mayBeStale(f):
			return
		case f.heard.Before(all):
			all = f.heard
		}
	}
	if w.dates.Full = max(w.dates.Full, all.UnixMilli()); w.dated && !w.fullKept {
		w.keep()
		w.fullKept = true
	}
}

// told returns the dates that other nodes, and the file, may have.
func (w *Watch) told() dates {
	if !w.dated {
		return w.dates.asInRelease3()
	}
	return w.dates
}

func (w *Watch) keep() { w.memo.store(w.edges, w.told()) }

// stop must come last. If all the edges that it hears have just left, the whole cluster is being stopped, and the node's next run expects them back.
// That count has no dates, so the word of any node that stays up outdates it.
func (w *Watch) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.dated && w.liveEdges(w.now()) == 0 && w.now().Sub(w.lastLeftAt) < restartTime {
		w.memo.store(w.beforeFalls, dates{})
	}
}

// noteFall must come before the count falls. An edge that left over restartTime before the next has retired.
func (w *Watch) noteFall(now time.Time) {
	if now.Sub(w.fellAt) > restartTime {
		w.beforeFalls = 0
	}
	w.beforeFalls, w.fellAt = max(w.beforeFalls, w.edges), now
}

func (w *Watch) recount(now time.Time) {
	left := len(w.leftEdges())
	w.places = max(w.places, w.liveEdges(now)+left)
	if edges := w.places - left; edges != w.edges {
		if edges < w.edges {
			w.noteFall(now)
		}
		w.edges, w.fullKept = edges, false
		w.keep()
	}
}

// expectedEdges also forgets what is long gone. The node's own Beacon calls it every second.
func (w *Watch) expectedEdges(dated bool) (edges int, left []string, _ dates) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.now()
	w.dated = w.dated || dated
	if !w.counted.IsZero() && now.Sub(w.counted) > silentAfter {
		w.woke = now
	}
	w.counted = now
	live, memory := w.liveEdges(now), outageMemory
	for name, f := range w.gateways {
		// While one is missing, another that has left keeps its place. Its return must not be taken for a replacement.
		if now.Sub(f.heard) > strandedTime && (!f.hasLeft() || live >= w.edges) {
			if delete(w.gateways, name); f.hasLeft() {
				w.places--
			}
		}
	}
	for _, f := range w.gateways {
		if f.takesClients(now) {
			memory = shortfallMemory
		}
	}
	switch {
	case live >= w.edges:
		if w.shortSince = (time.Time{}); live > 0 {
			w.noteFull(now)
		}
	case w.shortSince.IsZero(), live < w.lastLive:
		w.shortSince, w.fullKept = now, false
	case now.Sub(w.shortSince) > memory:
		w.places = 0
		w.dates.lower(now, w.shortSince, true)
		w.recount(now)
	}
	w.lastLive = live
	return w.edges, w.leftEdges(), w.told()
}
