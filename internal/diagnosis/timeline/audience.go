package timeline

func newAudience(g Grid) (a Audience) {
	columns(g, &a.Watching, &a.Hit, &a.Quiet)
	return a
}

// viewing is one step of a track's audience, in ms summed over its viewers.
type viewing struct{ watchedMs, hitMs, quietMs int64 }

func (v viewing) plus(o viewing) viewing {
	return viewing{v.watchedMs + o.watchedMs, v.hitMs + o.hitMs, v.quietMs + o.quietMs}
}

// viewers turns a sum into a count. Any trouble counts as one viewer, so that a long step does not hide it.
func (g Grid) viewers(ms int64) int {
	if ms <= 0 {
		return 0
	}
	return int(max(1, (ms+g.Step/2)/g.Step))
}

// keepWorse takes a step of another track's audience if more were hit in it or, with as many, more got the track.
func (a Audience) keepWorse(g Grid, step int, v viewing) {
	watching, hit, quiet := g.viewers(v.watchedMs), g.viewers(v.hitMs), g.viewers(v.quietMs)
	if hit > a.Hit[step] || hit == a.Hit[step] && (watching-quiet > a.Watching[step]-a.Quiet[step] || a.Watching[step] == 0) {
		a.Watching[step], a.Hit[step], a.Quiet[step] = watching, hit, quiet
	}
}

func (a Audience) keepAllWorse(g Grid, steps map[int]viewing) {
	for step, v := range steps {
		a.keepWorse(g, step, v)
	}
}

// keepSumIfWorse takes the sum of some relays' audiences in each step in which more were hit by that, as two relays may have lost different tracks.
func (a Audience) keepSumIfWorse(relays []Relay) {
	for step := range a.Hit {
		var watching, hit int
		for i := range relays {
			watching, hit = watching+relays[i].Watching[step], hit+relays[i].Hit[step]
		}
		if hit > a.Hit[step] {
			a.Watching[step], a.Hit[step] = max(a.Watching[step], watching), hit
			a.Quiet[step] = min(a.Quiet[step], a.Watching[step]-hit)
		}
	}
}
