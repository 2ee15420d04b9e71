package episode

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// spike is a run of seconds in which many of a stream's viewers on one relay were hit.
type spike struct {
	Loss
	relay string
	// quiet says that it began with silence alone, which is no loss if the track was off.
	quiet bool
	// ended says that the viewers were seen to get the stream again.
	ended bool
	// harmPercent is the share of its time that the average viewer lost.
	harmPercent int64
	// slideshow says that only the sender's low frame rate shows it.
	slideshow bool
	// lone says that it was the only viewer's on the relay.
	lone bool
	// shared says that it lasted for several seconds, and that more than one viewer was hit in the average one.
	shared bool
	// peak says that it is the part of a longer one in which several of a relay's few viewers were hit.
	peak bool
	// minority says that too few were hit for a spike of the whole audience.
	minority bool
	// seconds is what the average viewer lost in each.
	seconds []Loss
}

// spikesOf finds the spikes in a grid of one-second steps, leaving out what the senders excuse.
func (q *Search) spikesOf(grid *window.Grid, all []window.Series) (spikes []spike) {
	var off, sparse, cut, failing spans
	pictures := picturesIn(all)
	for i := 0; i < len(all) && q.Late() == nil; i++ {
		series := &all[i]
		if i == 0 || series.Stream != all[i-1].Stream {
			off, sparse = q.Senders[series.From].idleFor(series.Stream, reachedAny(grid, all, series.Stream))
			off = append(off, q.hearsay[series.Stream]...)
			// Reports straddle the seconds, and a picture takes a key frame to come back.
			if series.Kind != report.Audio {
				off = append(off, sparse...)
			}
			cut, failing = q.Senders[series.From].cutBack(series.Stream), q.Senders[series.From].failing(series.Stream)
			for j := range off {
				// A switch reaches no viewer early, so the margin before it is needed only once.
				off[j] = off[j].Widen(report.DefaultDur-switchMs, report.DefaultDur)
			}
			off = unite(off).minus(failing)
		}
		if q.Senders[series.From].disowns(series.Stream) && !slices.ContainsFunc(series.Cells, flowing) {
			continue
		}
		if neverCounted(series) && 2*off.Overlap(grid.Span) < int64(len(series.Cells))*1000 {
			q.unshown = true
			continue
		}
		var run []window.Cell
		flush := func() {
			if len(run) > 0 {
				g := newSpike(series, run, grid)
				// It ran into a pause, and the viewers went on reporting.
				g.ended = q.bookPauses[series.Stream] && series.Cells[len(series.Cells)-1].Step > run[len(run)-1].Step+keyFrameMs/1000
				spikes = append(append(spikes, peaksIn(series, run, grid)...), g)
			}
			run = nil
		}
		// A wait for a key frame counts after all if the picture is not back by the time that it is resuming.
		var waiting []window.Cell
		resuming := clock.Always.From
		cells, booksPauses := withoutPauses(grid, series, pictures[feed{series.From, series.Relay}], q.Senders[series.From])
		if booksPauses {
			q.bookPauses[series.Stream] = true
		}
		for _, c := range connected(cells) {
			second := secondOf(grid, c)
			wait := takingUpMs(series, c.Step)
			if wait > 0 {
				resuming = max(resuming, second.To+wait)
			}
			if sparse.Overlap(second) > 0 {
				c.LostMs, c.QuietMs = max(0, c.LostMs-c.QuietMs), 0
			}
			layerStopped := starving(c) && cut.Overlap(second) > 0
			if layerStopped {
				// What those few lost is not averaged away.
				c.LostMs = max(c.LostMs, c.WatchedMs*SpikePercent/100)
			}
			switch {
			case off.Overlap(second) > 0:
				waiting = nil
				if series.Kind != report.Audio {
					resuming = second.To + keyFrameMs - report.DefaultDur
				}
				continue
			case c.WatchedMs < NoticeMs:
				continue // A second that was barely watched does not show that the stream came back.
			case !spiking(c) && !layerStopped:
				// The first of those who take a picture up may be too few for a spike.
				if wait == 0 || c.HitMs+c.QuietMs == 0 {
					resuming = clock.Always.From
				}
				waiting = nil
				if len(run) > 0 && c.Step == run[len(run)-1].Step+1 && sparse.Overlap(second) == 0 {
					flush()
					spikes[len(spikes)-1].ended = true
				}
				continue
			case second.To <= resuming && failing.Overlap(second) == 0:
				waiting = append(waiting, c)
				continue
			case len(run) > 0 && c.Step > run[len(run)-1].Step+1:
				flush()
			}
			run, waiting, resuming = append(append(run, waiting...), c), nil, clock.Always.From
		}
		flush()
	}
	return spikes
}

// feed is a sender as one relay's viewers get them.
type feed struct{ from, relay string }

// picturesIn arranges the series of cameras by feed.
func picturesIn(all []window.Series) map[feed][]*window.Series {
	pictures := map[feed][]*window.Series{}
	for i := range all {
		if s := &all[i]; s.Kind == report.Video && len(pictures[feed{s.From, s.Relay}]) < mostSentTracks {
			pictures[feed{s.From, s.Relay}] = append(pictures[feed{s.From, s.Relay}], s)
		}
	}
	return pictures
}

// connected leaves out the silence with which a series begins, while its first viewers are setting up.
func connected(cells []window.Cell) []window.Cell {
	for i, c := range cells {
		if cells[0].Step == 0 || (c.Step-cells[0].Step)*1000 > 2*connectMs {
			break
		}
		if c.HitMs > c.QuietMs || stat.Percent(c.QuietMs, c.WatchedMs) < SpikePercent {
			return cells[i:]
		}
	}
	return cells
}

// takingUpMs is how long the viewers may seem hit from a step on, if many of them took the stream up in it.
// Those who resume a stream book their pause then, and a picture first waits for its key frame, however brief the pause was.
func takingUpMs(series *window.Series, step int64) int64 {
	i, found := slices.BinarySearchFunc(series.Cells, step, func(c window.Cell, step int64) int { return cmp.Compare(c.Step, step) })
	if !found || i == 0 {
		return 0
	}
	before, c := series.Cells[i-1], series.Cells[i]
	unwatchedMs, newcomersMs := (step-before.Step-1)*1000, c.WatchedMs-before.WatchedMs
	onlyNewcomersHit := stat.Percent(newcomersMs, c.WatchedMs) >= SpikePercent/2 && !spiking(before) &&
		!spiking(window.Cell{WatchedMs: before.WatchedMs, HitMs: max(0, c.HitMs+c.QuietMs-newcomersMs)})
	switch {
	case series.Kind != report.Audio && (unwatchedMs > 0 || onlyNewcomersHit):
		return keyFrameMs
	case unwatchedMs >= LongMs:
		return LullMs
	}
	return 0
}

// inViewMs is for how much of the episode a series shows somebody watching one of its pictures.
func (s *Episode) inViewMs(grid *window.Grid, series *window.Series) (ms int64) {
	if series.Kind == report.Audio || !slices.Contains(s.streams, series.Stream) {
		return 0
	}
	for _, c := range series.Cells {
		ms += min(c.WatchedMs, secondOf(grid, c).Intersect(s.Span).Length())
	}
	return ms
}

func spiking(c window.Cell) bool {
	return c.WatchedMs >= NoticeMs && stat.Percent(c.HitMs+c.QuietMs, c.WatchedMs) >= SpikePercent
}

// starving reports whether more viewers got nothing than have trouble of their own.
func starving(c window.Cell) bool {
	return c.QuietMs >= NoticeMs && stat.Percent(c.QuietMs, c.WatchedMs) >= layerPercent
}

func flowing(c window.Cell) bool { return 2*(c.HitMs+c.QuietMs) < c.WatchedMs }

// MayHoldSpike reports whether a step of so many seconds may hold one in which a shared episode shows.
// It allows for an audience that grows or shrinks by a third within the step.
func MayHoldSpike(c window.Cell, seconds int64) bool {
	return 3*100*seconds*(c.HitMs+c.QuietMs) >= 2*SpikePercent*max(1, c.WatchedMs) || hitsMinority(c, seconds)
}

func newSpike(series *window.Series, run []window.Cell, grid *window.Grid) spike {
	lost := func(c window.Cell) int64 { return min(1000, c.LostMs*1000/c.WatchedMs) }
	s := spike{Loss: Loss{Stream: series.Stream}, relay: series.Relay}
	var hitMs int64
	for _, c := range run {
		s.LostMs, hitMs = s.LostMs+lost(c), hitMs+c.HitMs+c.QuietMs
		s.seconds = append(s.seconds, Loss{Span: secondOf(grid, c), LostMs: lost(c)})
	}
	s.shared = len(run) >= Several && hitMs >= leastSharedMs*int64(len(run))
	s.quiet = slices.ContainsFunc(run[:min(len(run), 3)], func(c window.Cell) bool { return c.QuietMs > c.HitMs })
	s.lone = !slices.ContainsFunc(run, func(c window.Cell) bool { return c.WatchedMs >= leastSharedMs })
	first, last := run[0], run[len(run)-1]
	s.Span = secondOf(grid, first).Cover(secondOf(grid, last))
	// The first and last second are hit only in part. A report's loss is smeared over its interval, so they seem fuller.
	edge := func(c, inner window.Cell) int64 { return 1000 - min(1000, lost(c)*1000/max(1, lost(inner))) }
	if len(run) > 1 {
		s.Span = s.Span.Widen(-min(900, edge(first, run[1])), -min(900, edge(last, run[len(run)-2])))
	}
	s.harmPercent = stat.Percent(s.LostMs, s.Span.Length())
	return s
}

// wentWithItsSender reports whether a picture was wholly lost while its sender had no connection for most of that time.
// An audience's counts do not tell a picture's outage from its freeze, so for a sender without speech their own word must.
func (q *Search) wentWithItsSender(g *spike) bool {
	from := q.Senders[g.From]
	return from != nil && g.Kind == report.Video && g.harmPercent >= 100-deficitPercent && 2*from.timesOf(g.Stream).stranded().Overlap(g.Span) > g.Span.Length()
}

// audienceEpisodes joins the spikes of each sender on each relay into episodes, and returns the weightiest in the span.
func (q *Search) audienceEpisodes(grid *window.Grid, all []window.Series, spikes []spike) []*Episode {
	slices.SortStableFunc(spikes, func(a, b spike) int { return cmp.Compare(a.Span.From, b.Span.From) })
	type key struct {
		from, relay string
		doubtful    bool
		peak        bool
		minority    bool
	}
	var episodes []*Episode
	latest := map[key]*Episode{}
	for _, g := range spikes {
		opening := clock.Span{From: g.Span.From, To: g.Span.From + report.DefaultDur}
		k := key{g.From, g.relay, g.quiet && !q.Senders[g.From].ReportedOn(opening), g.peak, g.minority}
		s := latest[k]
		if s == nil || g.Span.From-s.Span.To > LullMs {
			s = &Episode{From: g.From, Link: Link{Relay: g.relay}, Doubtful: k.doubtful, ErrMs: VagueErrMs / 2, Slideshow: true, lone: true}
			s.older = g.Span.From < grid.Origin()+LullMs
			if g.peak {
				s.part = sharedPart
			} else if g.minority {
				s.part = minorityPart
			}
			latest[k] = s
			episodes = append(episodes, s)
		}
		if g.Span.To >= s.Span.To {
			s.Cut, s.Unfinished = !g.ended, !g.ended
		}
		s.add(g.Loss)
		s.Slideshow, s.lone = s.Slideshow && g.slideshow, s.lone && (g.lone || g.minority)
		if g.Kind == report.Audio {
			// Speech comes back with the network, so it dates the fault best.
			if !s.Speech {
				s.core = nil
			}
			s.seconds = append(s.seconds, g.seconds...)
			s.Speech, s.sharedSpeech = true, s.sharedSpeech || g.shared
			s.HarmPercent = max(s.HarmPercent, g.harmPercent)
			s.Outage = s.Outage || g.harmPercent >= 100-deficitPercent
		}
		s.Outage = s.Outage || q.wentWithItsSender(&g)
		s.Dark[g.Kind] = s.Dark[g.Kind] || g.quiet
		if g.Kind == report.Audio || !s.Speech {
			s.core = unite(append(s.core, g.Span))
		}
	}
	q.AudienceGrazed = slices.ContainsFunc(episodes, q.grazes)
	episodes = slices.DeleteFunc(episodes, func(s *Episode) bool {
		// What is little for the average viewer may be an episode for several, and a lead need only say whom to ask.
		return !s.weigh() && (q.Person != "" || s.lone && s.part != minorityPart || s.Span.Length() < LullMs)
	})
	for _, s := range episodes {
		// Speech may have paused while the fault went on.
		if s.Span.Length() > 2*s.CoreSpan().Length()+keyFrameMs {
			s.core = spans{s.Span}
		}
		q.prolongWhileStranded(s, grid, all)
	}
	episodes = costliest(episodes, q.Span)
	episodes = withoutSamePeaks(episodes)
	for _, s := range episodes {
		for i := 0; i < len(all) && !s.SiblingIntact; i++ {
			s.SiblingIntact = s.sparedSibling(grid, &all[i])
		}
		for i := 0; i < len(all) && !s.InView; i++ {
			s.InView = s.inViewMs(grid, &all[i]) >= LullMs
		}
		// Speech that stops alone may be a pause which the relay did not forward.
		onlySpeech := s.Speech && s.SiblingIntact
		s.Doubtful = s.Doubtful || onlySpeech && !q.Senders[s.From].ReportedOn(s.Span)
		s.LossFirst = q.Senders[s.From].heardOfLossEarly(s.CoreSpan())
	}
	return episodes
}

// lostUnwitnessed reports whether the sender lost many packets in the span, at a time on which its audience has no report.
func (s *Sender) lostUnwitnessed(grid *window.Grid, audience []window.Series, span clock.Span) bool {
	if s == nil || len(audience) == 0 {
		return false
	}
	var seconds []clock.Span
	for i := range audience {
		for _, c := range audience[i].Cells {
			seconds = append(seconds, secondOf(grid, c))
		}
	}
	watched := unite(seconds)
	return slices.ContainsFunc(s.accounts, func(a *account.Account) bool {
		return slices.ContainsFunc(a.Reports, func(r account.Placed) bool {
			return span.Contains(r.At.End) && slices.ContainsFunc(r.Sent, lostHeavily) && watched.Overlap(r.Interval()) == 0
		})
	})
}

func lostHeavily(t report.Sent) bool {
	return count(t.Lost) >= leastExplainPackets && stat.Percent(count(t.Lost), count(t.Packets)) >= SeverePercent
}

func secondOf(grid *window.Grid, c window.Cell) clock.Span {
	from := grid.Origin() + c.Step*1000
	return clock.Span{From: from, To: from + 1000}
}

// sparedSibling reports whether a series is another track of the episode's sender, which the same viewers got throughout.
func (s *Episode) sparedSibling(grid *window.Grid, series *window.Series) bool {
	if series.From != s.From || series.Relay != s.Link.Relay || slices.Contains(s.streams, series.Stream) {
		return false
	}
	var ms int64
	for _, c := range series.Cells {
		// Where pauses are booked as lost, speech that is heard half of the time is whole.
		if during := secondOf(grid, c).Intersect(s.Span).Length(); !spiking(c) {
			ms += during
		} else if series.Kind == report.Audio && 10*c.LostMs < 9*c.WatchedMs {
			ms += during / 2
		}
	}
	return 2*ms > s.Span.Length()
}
