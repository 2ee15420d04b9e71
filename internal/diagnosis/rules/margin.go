package rules

import (
	"maps"
	"math"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/window"
)

// A panel has a few dozen people on each relay, so the share of them that a fault hit can be off by a tenth or more.
// The same people are in every ticket on that fault, and so is their luck.
//
// A panel's blame therefore stands only if it would also be the blame had chance put more of the hit in the panel, and had it put fewer.
// Otherwise everybody is read. That takes no margin in any one rule: the same tables decide three times.

// tilt is another draw of the panel on some relays. The zero value is the panel as it is.
type tilt struct {
	relays []string
	// sign is 1 if more of them were hit, and -1 if fewer were.
	sign int
}

// heedChance returns ErrThinPanel if another draw of the panel could have given the findings another blame.
func (q *evaluation) heedChance(heard []*episode.Group, findings []*finding, opt *Options) error {
	if !q.further.onPanel() {
		return nil
	}
	relays := dividedRelays(findings)
	if len(relays) == 0 {
		return nil
	}
	for _, sign := range []int{1, -1} {
		tilted, err := q.aside().classify(heard, tilt{relays, sign})
		if err != nil {
			return err
		}
		opt.prefer(tilted)
		if firstBlame(tilted) != firstBlame(findings) {
			return ErrThinPanel
		}
	}
	return nil
}

func firstBlame(findings []*finding) verdict.Blame {
	if len(findings) == 0 {
		return verdict.Blame{}
	}
	return findings[0].Blame
}

// aside returns an evaluation that begins with the same evidence, and whose further questions leave this one's findings as they are.
func (q *evaluation) aside() *evaluation {
	aside := *q
	e := &aside.further
	e.rooms, e.controls, e.seldomHit = maps.Clone(e.rooms), maps.Clone(e.controls), maps.Clone(e.seldomHit)
	e.peers, e.viewers, e.attendance = maps.Clone(e.peers), maps.Clone(e.viewers), maps.Clone(e.attendance)
	return &aside
}

// dividedRelays lists the relays on the way of the lost streams whose panels were neither hit nor spared as a whole.
// Most tickets have none, and are decided once. The sum over the other relays has thousands of witnesses, and needs no margin.
func dividedRelays(findings []*finding) (relays []string) {
	for _, f := range findings {
		for _, o := range f.group.Answer.Outcomes {
			onTheWay := o.Relay == f.facts.Link.Relay || o.Relay == f.facts.sender.Relay
			if onTheWay && divided(votesIn(&o)) && !slices.Contains(relays, o.Relay) {
				relays = append(relays, o.Relay)
			}
		}
	}
	return relays
}

// divided reports whether the lesser part is more than private trouble, or a lucky few, would make up.
func divided(v votes) bool {
	lesser := votes{min(v.hit, v.spared), max(v.hit, v.spared)}
	return lesser.hit >= episode.Several && lesser.atLeast(2*privatePercent)
}

func votesIn(o *window.Outcome) votes {
	return votes{hitIn(o), o.Classes[window.Clean] + o.Classes[window.Partly] + o.Classes[window.Grazed]}
}

// apply returns the outcomes of the other draw. Named people are in every draw.
func (t tilt) apply(outcomes []window.Outcome) []window.Outcome {
	if t.sign == 0 {
		return outcomes
	}
	outcomes = slices.Clone(outcomes)
	for i := range outcomes {
		if o := &outcomes[i]; o.By == "" && slices.Contains(t.relays, o.Relay) {
			moveToHit(o, t.sign*votesIn(o).chance())
		}
	}
	return outcomes
}

// chance is tellingDeviations of a sample's hits, in whole witnesses. It is 0 if they all agree.
func (v votes) chance() int {
	variance := float64(v.hit*v.spared) / float64(max(1, v.hit+v.spared))
	return int(math.Round(tellingDeviations * math.Sqrt(variance)))
}

// moveToHit has so many more of an outcome's witnesses be hit, or fewer. The classes of the hit keep their proportions, as do those of the rest.
func moveToHit(o *window.Outcome, witnesses int) {
	was := votesIn(o)
	if was.hit == 0 || was.spared == 0 {
		return
	}
	witnesses = min(max(witnesses, -was.hit), was.spared)
	scale := func(n *int, from, to int) { *n = (*n*to + from/2) / from }
	for _, n := range []*int{&o.Classes[window.Later], &o.Classes[window.Already], &o.Classes[window.Together], &o.Starved} {
		scale(n, was.hit, was.hit+witnesses)
	}
	for _, class := range []window.Class{window.Clean, window.Partly, window.Grazed} {
		scale(&o.Classes[class], was.spared, was.spared-witnesses)
	}
}
