package timeline

import "example.com/freezeframe/internal/lane/window"

func newAudience(g Grid) (a Audience) {
	columns(g, &a.Watching, &a.Hit, &a.Quiet)
	return a
}

func (a Audience) clear() {
	clear(a.Watching)
	clear(a.Hit)
	clear(a.Quiet)
}

// addMs adds cells, from their step first on, to an audience that is still in ms summed over viewers.
func (a Audience) addMs(cells []window.Cell, first int64, sending []sending) {
	for i := range cells {
		cell := &cells[i]
		step := cell.Step - first
		a.Watching[step] += int(cell.WatchedMs)
		switch sending[step] {
		case on:
			a.Hit[step] += int(cell.HitMs + cell.QuietMs)
		case off:
			a.Quiet[step] += int(cell.HitMs + cell.QuietMs)
		case unheard:
			a.Hit[step] += int(cell.HitMs)
			a.Quiet[step] += int(cell.QuietMs)
		}
	}
}

// toViewers turns the sums into counts. Any trouble counts as one viewer, so that a long step does not hide it.
func (a Audience) toViewers(g Grid) {
	for _, column := range [...][]int{a.Watching, a.Hit, a.Quiet} {
		for step, ms := range column {
			if ms > 0 {
				column[step] = max(1, (ms+int(g.Step)/2)/int(g.Step))
			}
		}
	}
}

// keepWorse takes each step of another track's audience in which more were hit or, with as many, more got the track.
func (a Audience) keepWorse(o Audience) {
	for step, hit := range o.Hit {
		got, had := o.Watching[step]-o.Quiet[step], a.Watching[step]-a.Quiet[step]
		if hit > a.Hit[step] || hit == a.Hit[step] && (got > had || a.Watching[step] == 0) {
			a.Watching[step], a.Hit[step], a.Quiet[step] = o.Watching[step], hit, o.Quiet[step]
		}
	}
}
