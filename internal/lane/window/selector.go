package window

import (
	"cmp"
	"slices"

	"example.com/freezeframe/report"
)

// match is how a track relates to the probe's streams. A session is judged on its best matches of each sender.
type match uint8

const (
	unrelated match = iota // its sender lost nothing in the episode
	sibling                // another kind of track from a sender who did
	sameKind               // the same kind under another id, as after a rejoin
	same
)

// watchedTrack is what a probe knows of a track, and when a session took it in.
type watchedTrack struct {
	track
	match   match
	picture bool
	// vouched says that the probe knows when it was idle.
	vouched     bool
	idle, ticks Ticks
}

func (p *Probe) match(id track, of *Stream) watchedTrack {
	t := watchedTrack{track: id, picture: of.Kind != report.Audio}
	for i := range p.Streams {
		probed := &p.Streams[i]
		if probed.From != of.From {
			continue
		}
		if probed.Stream == *of || probed.Kind == of.Kind && !t.vouched {
			t.vouched, t.idle = true, probed.Idle
		}
		switch {
		case !probed.Lost:
		case probed.Stream == *of:
			t.match = same
		case probed.Kind == of.Kind:
			t.match = max(t.match, sameKind)
		default:
			t.match = max(t.match, sibling)
		}
	}
	return t
}

// selector is how a session is judged on one sender.
type selector struct {
	sender uint32
	// probed says that the probe lists a lost stream of the sender.
	probed bool
	// lost says that the tracks are among the probe's, and unsent is when the sender had nothing to send on any.
	lost   bool
	unsent Ticks
	tracks []watchedTrack
	// kinds says which of the sender's joined trails is for it.
	kinds kinds
	// steady is the sight of a session that reported throughout, and spared its class if it has no sign on them.
	steady sight
	spared Class
}

// watch notes that a session took in a subscription's tracks during some ticks.
func (j *judge) watch(all []watchedTrack, subscription uint32, ticks Ticks) []watchedTrack {
	for _, id := range j.legend.subscriptions[subscription].tracks {
		t := j.tracks[id.index()]
		t.ticks = ticks
		all = append(all, t)
	}
	return all
}

// appendSelectors chooses, of all that a session took in, the tracks by which it is judged on each sender,
// in order of their numbers. It keeps the list.
func (j *judge) appendSelectors(selectors []selector, all []watchedTrack, reported Ticks) []selector {
	slices.SortFunc(all, func(a, b watchedTrack) int { return cmp.Compare(a.track, b.track) })
	joined := all[:0]
	for _, t := range all {
		if last := len(joined) - 1; last >= 0 && joined[last].track == t.track {
			joined[last].ticks |= t.ticks
		} else {
			joined = append(joined, t)
		}
	}
	for len(joined) > 0 {
		n := 1
		for n < len(joined) && joined[n].sender() == joined[0].sender() {
			n++
		}
		selectors, joined = append(selectors, j.selectorOf(joined[:n], reported)), joined[n:]
	}
	return selectors
}

func (j *judge) selectorOf(tracks []watchedTrack, reported Ticks) selector {
	best := unrelated
	for _, t := range tracks {
		if t.ticks&j.Core != 0 {
			best = max(best, t.match)
		}
	}
	ch := selector{sender: tracks[0].sender(), probed: tracks[0].match != unrelated, lost: best >= sameKind, unsent: j.whole}
	ch.kinds = j.kinds[ch.sender]
	// A sibling track says nothing of the lost one: audio survives much that video does not.
	ch.tracks = slices.DeleteFunc(tracks, func(t watchedTrack) bool { return t.match != best || best == sibling })
	var watched Ticks
	for i := range ch.tracks {
		t := &ch.tracks[i]
		if away := reported &^ t.ticks; away != 0 && t.picture {
			// A picture that was paused or hidden stands still until its next key frame.
			t.ticks &^= away.prolong(j.keyFrameTicks)
		}
		ch.unsent, watched = ch.unsent&t.idle, watched|t.ticks&^t.idle
	}
	ch.steady = j.sightOf(watched, ch.unsent)
	ch.spared, _ = j.classify(ch.steady, 0, 0, 0, 0)
	return ch
}

// join joins a session's signs on the tracks of a selector, on a ruler that begins at one of a page's ticks.
// It takes the trails from those of its sender on, and returns those that follow its tracks.
func (ch *selector) join(trails []trail, first uint, reported Ticks, all *traces) []trail {
	var watched, quiet, touched, heavy, sharp, starved Ticks
	for i := range ch.tracks {
		t := &ch.tracks[i]
		counted, silent := t.ticks&reported&^t.idle, Ticks(0)
		for ; len(trails) > 0 && trails[0].track <= t.track; trails = trails[1:] {
			switch s := &trails[0]; {
			case s.track != t.track, s.joins != 0 && s.joins != ch.kinds:
			case s.quiet && !t.vouched:
				silent |= s.touched.from(first)
			default:
				// If the probe knows that the sender was sending, silence is a loss too.
				touched, heavy = touched|counted&s.touched.from(first), heavy|counted&s.heavy.from(first)
				sharp, starved = sharp|counted&s.sharp.from(first), starved|counted&s.starved.from(first)
			}
		}
		watched, quiet = watched|counted&^silent, quiet|counted&silent
	}
	all.watched, all.quiet, all.touched, all.heavy, all.sharp, all.starved = watched, quiet, touched, heavy, sharp, starved
	return trails
}
