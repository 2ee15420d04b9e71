package presence

import "time"

// sameEvent, in ms, is how far apart two nodes' times of one goodbye may be.
const sameEvent = 1000

// lower must come before the recount. A clock that has gone back must not make the new count look older.
func (w *Watch) lower(now time.Time) { w.lowered = max(now.UnixMilli(), w.lowered+sameEvent+1) }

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
// The higher count stands, unless it is from before the other was lowered.
func (w *Watch) learnEdges(s signal, now time.Time) {
	switch ahead := s.Lowered - w.lowered; {
	case ahead < -sameEvent:
		return
	case ahead > sameEvent:
		w.places, w.lowered = 0, s.Lowered
	}
	w.places = max(w.places, s.Edges+len(s.Left))
	for _, name := range s.Left {
		if w.gateways[name] == nil {
			w.gateways[name] = &gateway{signal: signal{Gateway: name, Stateless: true, Goodbye: true}, heard: now}
		}
	}
	w.recount(now)
}

func (w *Watch) recount(now time.Time) {
	left := len(w.leftEdges())
	w.places = max(w.places, w.liveEdges(now)+left)
	if edges := w.places - left; edges != w.edges {
		w.edges = edges
		w.memo.store(edges, w.lowered)
	}
}

// expectedEdges also forgets what is long gone. The node's own Beacon calls it every second.
func (w *Watch) expectedEdges() (edges int, left []string, lowered int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.now()
	for name, f := range w.gateways {
		if now.Sub(f.heard) > strandedTime {
			if delete(w.gateways, name); f.hasLeft() {
				w.places--
			}
		}
	}
	live, memory := w.liveEdges(now), outageMemory
	for _, f := range w.gateways {
		if f.takesClients(now) {
			memory = shortfallMemory
		}
	}
	switch {
	case live >= w.edges:
		w.shortSince = time.Time{}
	case w.shortSince.IsZero(), live < w.lastLive:
		w.shortSince = now
	case now.Sub(w.shortSince) > memory:
		w.places = 0
		w.lower(now)
		w.recount(now)
	}
	w.lastLive = live
	return w.edges, w.leftEdges(), w.lowered
}
