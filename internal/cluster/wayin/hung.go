package wayin

import (
	"context"
	"sync"
	"time"

	"example.com/freezeframe/internal/lane/watermark"
)

// A gateway that stops signalling may have died, and then refuses a client at once. But if its process hangs or its machine
// has vanished, each client that tries it waits in vain. Or it is well, but has lost the nodes, and holds up
// clients that it cannot tell them of. Only its port can show which, so the nodes knock there as a client would.
//
// A node counts only what its own knocks have found. From the other nodes and from its disk it learns merely where to knock.
// So a node that has just started finds a hang that began before it, and one that was cut off, to which every port
// seemed to hang, misleads nobody.

const (
	// knockEvery leaves a hung gateway's backlog room for hours of knocks.
	knockEvery, knockWithin = 4 * time.Second, time.Second
	// hungAwaited is how long clients are taken to go on trying a gateway that has stopped signalling. A vanished machine never refuses.
	hungAwaited = 10 * time.Minute
)

// Finding is what a knock at a gateway's public port meets.
type Finding uint8

// The findings.
const (
	untried Finding = iota
	Refuses
	// Hangs is neither an answer nor a refusal in time.
	Hangs
	// CutOff is the gateway's own answer that it has lost most nodes, and Answers is any other.
	CutOff
	Answers
)

// port is a gateway's public port, as a node knows it.
type port struct {
	url string
	// missed is when some node found that the signals had stopped. It is zero while they come.
	heard, missed, knocked time.Time
	found                  Finding
	// recalled says that the node knows of it only from before its restart.
	recalled bool
	// fitFor is the latest cluster version that may be taken while the gateway is away, or 0 if that is unknown.
	fitFor int
}

// knockIsDue is true each second at a port that answers, as its gateway may be about to find that it is cut off.
func (p *port) knockIsDue(now time.Time) bool {
	return p.found == Answers || now.Sub(p.knocked) >= knockEvery
}

// hang is what a node passes on about a port that hangs or refuses, or whose gateway is cut off.
type hang struct {
	URL string `cbor:"1,keyasint"`
	// Age is how many ms ago the gateway was missed.
	Age int64 `cbor:"2,keyasint"`
	// Refuses says that the port is closed, as it is after a goodbye too.
	Refuses bool `cbor:"3,keyasint,omitempty"`
	// FitFor is as in a port.
	FitFor int `cbor:"4,keyasint,omitempty"`
}

// notePort runs under the watch's lock, as do hangs, suspect and yieldRecalled.
func (w *Watch) notePort(s *signal, now time.Time) {
	if s.Leaves || s.URL == "" {
		delete(w.ports, s.Gateway)
		return
	}
	w.ports[s.Gateway] = &port{url: s.URL, heard: now, fitFor: s.fitFor()}
}

// hangs returns the gateways that hang, are dead or are cut off, by their names.
func (w *Watch) hangs(now time.Time) map[string]hang {
	found := map[string]hang{}
	for name, p := range w.ports {
		if p.found != untried && p.found != Answers {
			found[name] = hang{p.url, ageOf(p.missed, now), p.found == Refuses, p.fitFor}
		}
	}
	return found
}

// suspect has this node knock at the ports that hung at some time, unless it has heard those gateways since they were missed.
func (w *Watch) suspect(hangs map[string]hang, at time.Time) {
	for name, h := range hangs {
		missed := at.Add(-time.Duration(h.Age) * time.Millisecond)
		if h.Refuses && missed.After(w.started) {
			continue // This node has missed that gateway itself, or has heard a goodbye that the other has not.
		}
		if p := w.ports[name]; p == nil || p.missed.IsZero() && (p.recalled || p.heard.Before(missed)) {
			w.ports[name] = &port{url: h.URL, missed: missed, fitFor: h.FitFor}
		}
	}
}

// recall has this node miss the gateways that it knew before its restart, as one may have hung while no node ran.
func (w *Watch) recall(urls map[string]string) {
	for name, url := range urls {
		if w.ports[name] == nil {
			w.ports[name] = &port{url: url, heard: w.started, recalled: true}
		}
	}
}

// yieldRecalled leaves those to a node that had run since they were stored when it was asked. It may have heard their goodbyes, and tells of any that has failed.
// But it tells only once it has knocked, and may be restarted before then. So until it has had the time, this node only puts off its own knocks.
func (w *Watch) yieldRecalled(asked time.Time) {
	// It misses a gateway, and knocks, at its own next signal. One more is to spare.
	hasKnocked := asked.Sub(w.started) > w.missedAfter()+2*signalEvery+knockWithin
	for name, p := range w.ports {
		switch {
		case !p.recalled:
		case hasKnocked:
			delete(w.ports, name)
		default:
			p.heard, p.missed, p.found = asked, time.Time{}, untried
		}
	}
}

// missedAfter is how long a gateway may go without a signal to one node.
func (w *Watch) missedAfter() time.Duration {
	return time.Duration(w.rounds)*signalEvery + signalEvery/2
}

// storePorts keeps for a restart where to knock.
func (w *Watch) storePorts() {
	if !w.hung.storing.TryLock() {
		return
	}
	defer w.hung.storing.Unlock()
	w.mu.Lock()
	now, urls := time.Now(), map[string]string{}
	for name, p := range w.ports {
		urls[name] = p.url
	}
	hangs := w.hangs(now)
	w.mu.Unlock()
	w.hung.store(hangs, urls, now)
}

// knock tries the ports of the gateways that have fallen silent.
func (w *Watch) knock(ctx context.Context, knocking *sync.WaitGroup, try func(context.Context, Other) Finding) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	for name, p := range w.ports {
		if p.missed.IsZero() && now.Sub(p.heard) > w.missedAfter() {
			p.missed = now
		}
		switch {
		case p.missed.IsZero():
		case now.Sub(p.missed) > hungAwaited:
			delete(w.ports, name)
		case p.knockIsDue(now):
			p.knocked = now
			knocking.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, knockWithin)
				defer cancel()
				found := try(ctx, Other{Gateway: name, URL: p.url})
				w.mu.Lock()
				defer w.mu.Unlock()
				p.found = found
			})
		}
	}
}

// Doubts returns the signs that clients may be held up unseen.
func (w *Watch) Doubts() watermark.Doubts {
	w.mu.Lock()
	defer w.mu.Unlock()
	found := map[Finding]int{}
	for _, p := range w.ports {
		found[p.found]++
	}
	return watermark.Doubts{
		Hushed: w.hushed() && w.gatewayServes(), Hung: min(found[Hangs], watermark.MostHung), CutOff: found[CutOff] > 0, Dead: found[Refuses] > 0,
	}
}
