package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/window"
)

// votes counts the witnesses that can tell: those that shared an episode, and those that were spared it.
type votes struct{ hit, spared int }

func (v votes) any() bool { return v.hit+v.spared > 0 }

func (v votes) atLeast(share int) bool { return v.hit > 0 && 100*v.hit >= share*(v.hit+v.spared) }

func (v votes) most() bool { return v.atLeast(episode.MostPercent) && v.hit > v.spared }

// cleared reports whether there are witnesses, and most were spared.
func (v votes) cleared() bool { return v.any() && v.hit < v.spared }

func (v votes) plus(o votes) votes { return votes{v.hit + o.hit, v.spared + o.spared} }

// whole reports whether these viewers were all hit, as far as can be asked: a fault that was
// severe misses nobody behind it, but a mild one is a matter of luck.
func (t *facts) whole(v votes) bool {
	if !t.severe() && t.Viewer != nil {
		return v.most()
	}
	// A queue in front of the viewer is what an office's link does.
	return v.atLeast(wholePercent) || v.hit >= crowd && v.atLeast(crowdPercent) && !t.Link.Queued()
}

// count counts the witnesses of one sender that pass the filter. The person whose episode it is is not among them.
func (t *facts) count(from string, filter func(*window.Outcome) bool) votes {
	fates := t.fates(from, filter)
	v := votes{hit: fates[window.Together], spared: fates[window.Clean]}
	// A fault that overtook the viewer's own trouble, or came soon after their first hiccup, is still shared.
	if v.hit+fates[window.Later] >= episode.Several || t.overtaken() || !t.severe() || t.Viewer == nil {
		v.hit += fates[window.Later]
	} else {
		fates[window.Partly] += fates[window.Later]
	}
	// One witness who was in trouble already may have trouble of their own. Several show that the fault is older than it seemed.
	// An audience's episode is that witness's own.
	if v.hit+fates[window.Already] > 1 || t.Viewer == nil {
		v.hit += fates[window.Already]
	}
	if !t.severe() {
		// An audience's episode is made of those who lost something. Light loss joins in only if the sender accounts for it.
		if t.Viewer != nil || t.sender.LossExplains(0) || t.sender.FramesFell {
			v.hit += fates[window.Grazed]
		} else {
			v.spared += fates[window.Grazed]
		}
		// Luck spares some for part of a long episode, but not three in four, and none from steady loss.
		steady := t.LossPercent >= episode.UnmistakablePercent || t.Viewer == nil && t.sender.Clean(0) && !t.sender.FramesFell
		if (steady || episode.Several*v.hit <= fates[window.Partly]) && t.CoreSpan().Length() >= episode.LongMs {
			v.spared += fates[window.Partly]
		}
		return v
	}
	if t.Outage || v.hit == 0 || t.CoreSpan().Length() >= episode.LongMs {
		v.spared += fates[window.Partly] + fates[window.Grazed]
	}
	return v
}

func (t *facts) fates(from string, filter func(*window.Outcome) bool) (fates [window.Fates]int) {
	for i := range t.bySender[from] {
		o := &t.bySender[from][i]
		switch {
		case !filter(o):
		case t.Viewer != nil && o.By == t.Viewer.Session.Participant:
			// The viewer's second device may share their link, so it can only clear the relay.
			fates[window.Clean] += o.Fates[window.Clean]
		default:
			for fate, n := range o.Fates {
				fates[fate] += n
			}
		}
	}
	return fates
}

// overtaken reports whether the witnesses were hit together, but after this episode began.
func (t *facts) overtaken() bool {
	fates := t.fates(t.From, anywhere)
	return fates[window.Later] >= episode.Several && fates[window.Later] > fates[window.Together]+fates[window.Already]+fates[window.Clean]
}

// forestalled reports whether most of the witnesses who were hit were in trouble before the episode began.
func (t *facts) forestalled() bool {
	fates := t.fates(t.From, anywhere)
	return fates[window.Already] > fates[window.Together]+fates[window.Later]
}

// starved reports whether most of the witnesses who were hit were missing packets.
func (t *facts) starved() bool {
	var starved, hit int
	for _, o := range t.bySender[t.From] {
		starved += o.Starved
		hit += o.Fates[window.Grazed] + o.Fates[window.Later] + o.Fates[window.Already] + o.Fates[window.Together]
	}
	return 2*starved > hit
}

// silent counts the witnesses who got nothing of a sender, and cannot say if anything was sent.
func (t *facts) silent(from string, filter func(*window.Outcome) bool) (n int) {
	for i := range t.bySender[from] {
		if o := &t.bySender[from][i]; filter(o) {
			n += o.Silent
		}
	}
	return n
}

// crowdFed reports whether many froze with no packet missing. The viewer's own slight loss is then beside the point.
func (t *facts) crowdFed() bool {
	return t.LossPercent < episode.SeverePercent && !t.Outage && t.count(t.From, anywhere).hit >= episode.Several && !t.starved()
}

func anywhere(*window.Outcome) bool { return true }

func on(relay string) func(*window.Outcome) bool {
	return func(o *window.Outcome) bool { return o.Relay == relay }
}

// beside passes the witnesses on other relays. Those that name none could be on any.
func beside(relay string) func(*window.Outcome) bool {
	return func(o *window.Outcome) bool { return o.Relay != relay && o.Relay != "" }
}

func without(participant string, filter func(*window.Outcome) bool) func(*window.Outcome) bool {
	return func(o *window.Outcome) bool { return o.By != participant && filter(o) }
}

// own is the viewer's own vote on a sender. An audience's episode has none.
func (t *facts) own(from string) votes {
	switch {
	case t.Viewer == nil:
	case t.concurrent(from) != nil:
		return votes{hit: 1}
	case slices.Contains(t.Intact, from):
		return votes{spared: 1}
	}
	return votes{}
}

// countWithOwn is poll, with the viewer's vote if they pass the filter.
func (t *facts) countWithOwn(from string, filter func(*window.Outcome) bool) votes {
	v := t.count(from, filter)
	if t.Viewer != nil && filter(&window.Outcome{Relay: t.Link.Relay, By: t.Viewer.Session.Participant}) {
		v = v.plus(t.own(from))
	}
	return v
}

// concurrent returns the same viewer's, or relay's, episode of a sender during this one.
func (t *facts) concurrent(from string) *episode.Episode {
	for _, s := range t.all {
		if s.From == from && s.Viewer == t.Viewer && (s.Viewer != nil || s.Link.Relay == t.Link.Relay) && s.Doubtful == t.Doubtful &&
			2*s.Span.Intersect(t.CoreSpan()).Length() >= t.CoreSpan().Length() {
			return s
		}
	}
	return nil
}

func (t *facts) turnout(relay string) window.Turnout {
	for _, turnout := range t.answer.Turnouts {
		if turnout.Relay == relay {
			return turnout
		}
	}
	return window.Turnout{}
}
