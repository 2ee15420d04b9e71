package window

import (
	"cmp"
	"slices"
	"strings"
)

// selector is how a session is judged on one sender.
type selector struct {
	sender uint32
	// lost says that the tracks are among the probe's, and unsent is when the sender had nothing to send on any.
	lost   bool
	unsent Ticks
	tracks []watchedTrack
	// spared is the class of a session that reported throughout, and has no sign on them.
	spared Class
}

type watchedTrack struct {
	track
	ticks Ticks
}

// watched appends the subscription's tracks, as taken in during some ticks.
func (d *subscription) watched(all []watchedTrack, ticks Ticks) []watchedTrack {
	all = slices.Grow(all, len(d.tracks))
	for _, t := range d.tracks {
		all = append(all, watchedTrack{*t, ticks})
	}
	return all
}

// selectorsOf chooses, of all that a session took in, the tracks by which it is judged on each sender. It keeps the list.
func (c *scanner) selectorsOf(all []watchedTrack, reported Ticks) (selectors []selector) {
	slices.SortFunc(all, func(a, b watchedTrack) int { return cmp.Or(int(a.sender)-int(b.sender), int(a.index)-int(b.index)) })
	joined := all[:0]
	for _, t := range all {
		if last := len(joined) - 1; last >= 0 && joined[last].index == t.index {
			joined[last].ticks |= t.ticks
		} else {
			joined = append(joined, t)
		}
	}
	for len(joined) > 0 {
		n := 1
		for n < len(joined) && joined[n].sender == joined[0].sender {
			n++
		}
		selectors, joined = append(selectors, c.selectorOf(joined[:n], reported)), joined[n:]
	}
	return selectors
}

func (c *scanner) selectorOf(tracks []watchedTrack, reported Ticks) selector {
	best := unrelated
	for _, t := range tracks {
		if t.ticks&c.Core != 0 {
			best = max(best, t.match)
		}
	}
	ch := selector{sender: tracks[0].sender, lost: best >= sameKind, unsent: c.whole}
	// A sibling track says nothing of the lost one: audio survives much that video does not.
	ch.tracks = slices.DeleteFunc(tracks, func(t watchedTrack) bool { return t.match != best || best == sibling })
	var watched Ticks
	for i := range ch.tracks {
		t := &ch.tracks[i]
		if away := reported &^ t.ticks; away != 0 && t.picture {
			// A picture that was paused or hidden stands still until its next key frame.
			t.ticks &^= away.prolong(c.keyFrameTicks)
		}
		ch.unsent, watched = ch.unsent&t.idle, watched|t.ticks&^t.idle
	}
	ch.spared = c.classify(&traces{watched: watched, unsent: ch.unsent})
	return ch
}

// join joins a session's signs on the tracks of a selector.
func (ch *selector) join(signs []Ticks, reported Ticks, all *traces) {
	var watched, quiet, light, heavy, sharp, starved Ticks
	for i := range ch.tracks {
		t := &ch.tracks[i]
		s, counted := (*[signKinds]Ticks)(signs[t.index*signKinds:]), t.ticks&reported&^t.idle
		sharply := s[sharpSign] | s[sharpSign+1]
		heavily := sharply | s[vagueSign] | s[vagueSign+1]
		short := s[lightSign+1] | s[vagueSign+1] | s[sharpSign+1]
		sharplyQuiet := s[sharpQuietSign] | s[sharpQuietSign+1]
		silent := sharplyQuiet | s[vagueQuietSign] | s[vagueQuietSign+1]
		if t.vouched {
			// The sender was sending, so silence is a loss.
			sharply, heavily, short, silent = sharply|sharplyQuiet, heavily|silent, short|s[vagueQuietSign+1]|s[sharpQuietSign+1], 0
		}
		watched, quiet, light = watched|counted&^silent, quiet|counted&silent, light|counted&(s[lightSign]|s[lightSign+1])
		heavy, sharp, starved = heavy|counted&heavily, sharp|counted&sharply, starved|counted&short
	}
	all.watched, all.quiet, all.light, all.heavy, all.sharp, all.starved, all.unsent = watched, quiet, light, heavy, sharp, starved, ch.unsent
}

// status is what a session is to a probe.
type status uint8

const (
	leftOut status = iota
	spared
	affected
)

// judge counts the session in one of the batch's rows, c.weight times. By is its participant, if they are named.
func (c *scanner) judge(session uint32, by string) status {
	d := c.batch
	f := &d.rows[session]
	v, reported, stay, moved := &c.views[f.view], f.ticks, f.ticks, false
	if f.view != 0 && (f.next != 0 || by != "") {
		v, reported, stay, moved = c.ownView(f, by)
	}
	if reported&c.Core == 0 {
		return leftOut
	}
	if v.sends && c.weight > 0 {
		c.sources = append(c.sources, sending{d.first + session, v.relay.Relay})
	}
	var onset, hit Ticks
	var traces traces
	found, signs := leftOut, d.signs[int(session)*c.tracks*signKinds:]
	for i := range v.selectors {
		ch, counters := &v.selectors[i], &v.counters[i]
		if f.marked&senderBit(ch.sender) == 0 && reported == c.whole && !moved && ch.spared == Clean {
			if counters[Clean] += c.weight; ch.lost {
				found = max(found, spared)
			}
			continue
		}
		if ch.join(signs, reported, &traces); moved {
			// Whoever got away sooner was hit for less long, by the same fault.
			traces.watched &= stay
		}
		class := c.classify(&traces)
		if class == unseen {
			if !ch.lost && (traces.quiet&c.Core).Len() >= max(1, c.Need) {
				counters[silentCounter] += c.weight
			}
			continue
		}
		counters[class] += c.weight
		// Over a long episode, nearly everybody loses a stray packet at some time.
		if hit := (traces.heavy | traces.light) & c.Core; class >= Grazed && 4*(traces.starved&hit).Len() >= max(1, hit.Len()) {
			counters[starvedCounter] += c.weight
		}
		if ch.lost {
			found, hit = max(found, spared), hit|traces.heavy
		}
		if ch.lost && (class >= Later || class == Grazed && c.Slideshow) {
			found, onset = affected, onset|traces.sharp
		}
	}
	if found != leftOut {
		v.relay.Compared += int(c.weight)
		c.countHit(v.relay, hit)
	}
	if found == affected {
		v.relay.countAffected(moved, stay&c.aftermath != 0, int(c.weight))
		if onset != 0 {
			c.onsets[onset.First()] += c.weight
		}
	}
	return found
}

func (r *relay) countAffected(moved, stayed bool, n int) {
	if r.Affected += n; moved {
		r.Moved += n
	} else if stayed {
		r.Stayed += n
	}
}

// countHit notes only where each run of ticks starts and ends.
func (c *scanner) countHit(r *relay, hit Ticks) {
	if hit == 0 {
		return
	}
	if r.changes == nil {
		r.changes = &c.spareChanges.take(1)[0]
	}
	for n, edges := c.weight, hit^hit<<1; edges != 0; n, edges = -n, edges&(edges-1) {
		r.changes[edges.First()%len(r.changes)] += n
	}
}

// ownView makes a view for one session, which changed its shape or is counted under its name.
// It also returns when the session reported at all, when it was on the view's relay, and whether it was on another at the end.
func (c *scanner) ownView(f *row, by string) (v *view, reported, stay Ticks, moved bool) {
	presences := append(make([]presence, 0, 4), f.presence)
	for next := f.next; next != 0; next = c.batch.others[next-1].next {
		presences = append(presences, c.batch.others[next-1])
	}
	at, stay, moved := c.locate(presences)
	var own subscription
	var tracks []watchedTrack
	for _, s := range presences {
		seen := &c.views[s.view]
		reported, own.sends, tracks = reported|s.ticks, own.sends || seen.sends && seen.relay == at, seen.watched(tracks, s.ticks)
	}
	own.selectors = c.selectorsOf(tracks, reported)
	number := c.newView(&own, at, by)
	return &c.views[number], reported, stay, moved
}

// locate returns the session's relay as the episode began, when it was there, and whether it was on another at the end.
func (c *scanner) locate(presences []presence) (at *relay, stay Ticks, moved bool) {
	type host struct {
		*relay
		ticks Ticks
	}
	hosts := make([]host, 0, 4)
	for _, s := range presences {
		hosts = append(hosts, host{c.views[s.view].relay, s.ticks})
	}
	slices.SortFunc(hosts, func(a, b host) int { return strings.Compare(a.Relay, b.Relay) })
	for i := len(hosts) - 1; i > 0; i-- {
		if hosts[i].relay == hosts[i-1].relay {
			hosts[i-1].ticks |= hosts[i].ticks
		}
	}
	hosts = slices.CompactFunc(hosts, func(a, b host) bool { return a.relay == b.relay })
	// A report names the relay at its end, so look a little before the episode.
	const lookBackMs = 1000
	since := ^Ticks(0) << max(0, c.Core.First()-lookBackMs>>c.Ruler.Shift-c.Slack)
	first := slices.MinFunc(hosts, func(a, b host) int { return (a.ticks & since).First() - (b.ticks & since).First() })
	return first.relay, first.ticks, slices.ContainsFunc(hosts, func(h host) bool { return h.Relay != "" && h.ticks > first.ticks })
}
