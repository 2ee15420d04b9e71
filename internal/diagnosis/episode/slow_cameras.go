package episode

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// A camera that slows down evenly leaves no mark in its audience's counts. So a search of the whole room reads the senders' own.

// everyPicture returns a loss of nothing for each picture, by which its sender is read after those who were seen to be lost.
func (q *Search) everyPicture(series []window.Series) (losses []Loss) {
	for i := range series {
		if s := &series[i]; s.Kind != report.Audio && (len(losses) == 0 || losses[len(losses)-1].From != s.From) {
			losses = append(losses, Loss{Stream: s.Stream, Span: q.Span})
		}
	}
	return losses
}

// unmadeSpikes returns the slide shows in some series, which are in order.
// Each is put to the viewers on the relay where the least else was seen of its sender then, as another fault hides it from those whom that hit.
// One that is mostly among the spikes on every relay is left to those, but for the seconds that lead up to them.
func (q *Search) unmadeSpikes(series []window.Series, seen []spike) (spikes []spike) {
	seenOn := map[feed]spans{}
	for _, g := range seen {
		seenOn[feed{g.From, g.relay}] = append(seenOn[feed{g.From, g.relay}], g.Span)
	}
	for on, times := range seenOn {
		seenOn[on] = unite(times)
	}
	for len(series) > 0 && q.Late() == nil {
		from, end := series[0].From, 1
		for end < len(series) && series[end].From == from {
			end++
		}
		own := slices.DeleteFunc(q.Senders[from].encoderSpikes(series[:end]), func(g spike) bool { return !g.slideshow })
		var runs spans
		for _, g := range own {
			runs = append(runs, g.Span)
		}
		for _, run := range unite(runs) {
			hiddenMs := func(s window.Series) int64 { return seenOn[feed{from, s.Relay}].Overlap(run) }
			clearest := slices.MinFunc(series[:end], func(a, b window.Series) int { return cmp.Compare(hiddenMs(a), hiddenMs(b)) })
			known := seenOn[feed{from, clearest.Relay}].within(spans{run})
			for _, g := range own {
				leadsUp := len(known) > 0 && g.Span.To <= known[0].From && run.From+twoReportsMs <= known[0].From
				if run.Overlaps(g.Span) && (2*hiddenMs(clearest) < run.Length() || leadsUp) {
					g.relay = clearest.Relay
					spikes = append(spikes, g)
				}
			}
		}
		series = series[end:]
	}
	return spikes
}

// Starved returns when a picture was held to a fraction of its usual frames, or a source gave nothing.
func (all Sources) Starved(stream window.Stream) []clock.Span {
	s := all.senders[stream.From]
	return unite(slices.Concat(timesWhen(s.outputOf(stream), (*output).starved), s.deadTimes(stream), s.soundless(stream)))
}

// soundless returns when a microphone that was on sent no packet at all, for longer than a pause in speech usually is.
func (s *Sender) soundless(stream window.Stream) spans {
	if s == nil || stream.Kind != report.Audio {
		return nil
	}
	var times []clock.Span
	for _, a := range s.accounts {
		for i := range a.Reports {
			if r := &a.Reports[i]; sendsNothing(sentIn(r, stream.Track)) {
				times = appendSpan(times, r.Interval())
			}
		}
	}
	return slices.DeleteFunc(unite(times).bridge(VagueErrMs), func(run clock.Span) bool { return run.Length() < LullMs })
}
