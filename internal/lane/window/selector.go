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
	index, sender uint32
	match         match
	picture       bool
	// vouched says that the probe knows when it was idle.
	vouched     bool
	idle, ticks Ticks
}

func (p *Probe) match(of *track) watchedTrack {
	t := watchedTrack{index: of.index, sender: of.sender, picture: of.Kind != report.Audio}
	for _, probed := range p.Streams {
		if probed.From != of.From {
			continue
		}
		if probed.Stream == of.Stream || probed.Kind == of.Kind && !t.vouched {
			t.vouched, t.idle = true, probed.Idle
		}
		switch {
		case !probed.Lost:
		case probed.Stream == of.Stream:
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
	// lost says that the tracks are among the probe's, and unsent is when the sender had nothing to send on any.
	lost   bool
	unsent Ticks
	tracks []watchedTrack
	// spared is the class of a session that reported throughout, and has no sign on them.
	spared Class
}

// watched appends a subscription's tracks, as taken in during some ticks.
func (j *judge) watched(all []watchedTrack, d *subscription, ticks Ticks) []watchedTrack {
	all = slices.Grow(all, len(d.tracks))
	for _, index := range d.tracks {
		t := j.tracks[index]
		t.ticks = ticks
		all = append(all, t)
	}
	return all
}

// selectorsOf chooses, of all that a session took in, the tracks by which it is judged on each sender,
// in order of their numbers. It keeps the list.
func (j *judge) selectorsOf(all []watchedTrack, reported Ticks) (selectors []selector) {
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
	ch := selector{sender: tracks[0].sender, lost: best >= sameKind, unsent: j.whole}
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
	ch.spared = j.classify(&traces{watched: watched, unsent: ch.unsent})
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
	all.watched, all.quiet, all.touched, all.heavy, all.sharp, all.starved, all.unsent = watched, quiet, light|heavy, heavy, sharp, starved, ch.unsent
}
