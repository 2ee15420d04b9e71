package observation

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

const (
	// meanwhileMs is how much of a gap in the person's reports is looked at. Whatever silenced them began about then.
	meanwhileMs = 60_000
	// sharedPercent of the others, hit in one second, is more than their own links explain.
	sharedPercent = 20
	// smallRoom is the largest audience of which all relays and streams are looked at.
	smallRoom = 300
)

// meanwhile says how the others fared while the person's own reports are missing. It asks for one grid.
func (o *observer) meanwhile() error {
	if o.verdict.Side != verdict.Inconclusive || o.verdict.Start != 0 {
		return nil
	}
	gap := o.longestGap()
	if gap.Length() < handOverMs || o.Now-gap.From < overdueMs {
		return nil
	}
	wholeGapMs := gap.Length()
	gap.To = min(gap.To, gap.From+meanwhileMs)
	// Trouble is sent at once and health is gathered, so the latest seconds show only those who were hit.
	// The seconds before the gap say how many there were.
	grid := window.Grid{Span: gap.Widen(overdueMs, 0)}
	// A report is placed within a second or so, and so may end a little after the gap has begun.
	last := o.self.latestBy(gap.From+handOverMs, func(r *account.Placed) bool { return len(r.Received) > 0 })
	if last != nil {
		grid.Relay, grid.From = last.Relay, sendersIn(last, o.Participant)
	}
	// A crowd's grid of all relays costs many tickets, and says little of somebody whose own streams are not known.
	if len(grid.From) == 0 && o.Audience > smallRoom {
		return nil
	}
	series, err := o.room.Grid(grid)
	if err != nil {
		return err
	}
	if others := o.othersIn(&grid, series, gap); others.watching > 0 {
		others.ofPanel, others.gapMs = o.room.OfPanel(), wholeGapMs
		o.note(verdict.Meanwhile, gap, meanwhileWords(others, grid.Relay, len(grid.From) > 0))
	}
	return nil
}

// longestGap returns the longest part of the span, up to now, on which the person's reports are missing.
func (o *observer) longestGap() (longest clock.Span) {
	if silent := o.first(func(f found) bool { return f.Kind == verdict.NoReports }); silent != nil {
		return silent.span()
	}
	if !o.self.ever(clock.Always, anyReport) {
		return longest // they may not have been in the room
	}
	for _, gap := range episode.MissingFrom(o.Accounts, o.Span, episode.Reads(o.Span)) {
		if gap.To = min(gap.To, o.Now); gap.Length() > longest.Length() {
			longest = gap
		}
	}
	return longest
}

// fared is how an audience fared during a gap.
type fared struct {
	// watching is how many they were, and hit how many of them were hit in the worst second.
	watching, hit int64
	// reporting is the most of them who have reported on one second of the gap.
	reporting int64
	// sharedMs is for how long many of them were hit together, and heardMs how much of gapMs nearly all have reported on.
	sharedMs, heardMs, gapMs int64
	// ofPanel says that only a large room's panel was counted.
	ofPanel bool
}

func (o *observer) othersIn(grid *window.Grid, series []window.Series, gap clock.Span) (f fared) {
	origin := grid.Origin()
	seconds := int((grid.Span.To - origin + 999) / 1000)
	streams := map[window.Stream][]window.Cell{}
	for _, s := range series {
		if streams[s.Stream] == nil {
			streams[s.Stream] = make([]window.Cell, seconds)
		}
		for _, c := range s.Cells {
			if sums := streams[s.Stream]; c.Step < int64(seconds) {
				sums[c.Step] = sums[c.Step].Plus(c)
			}
		}
	}
	type count struct{ watching, without int64 }
	inGap := make([]count, 0, seconds)
	for step := range seconds {
		watching, without := countAt(streams, step)
		if origin+int64(step)*1000 < gap.From {
			f.watching = max(f.watching, watching-1) // the person was still among them
		} else {
			f.reporting, inGap = max(f.reporting, watching), append(inGap, count{watching, without})
		}
	}
	f.watching = max(f.watching, f.reporting)
	many := func(people int64) bool { return people*100 >= sharedPercent*f.watching && people >= min(2, f.watching) }
	for _, second := range inGap {
		f.hit = max(f.hit, second.without)
		if many(second.without) {
			f.sharedMs += 1000
		}
		// Those who have not reported may have shared a trouble, if they are many.
		if !many(f.watching - second.watching) {
			f.heardMs += 1000
		}
	}
	return f
}

// countAt returns how many watched in one second, and how many of them were without picture or sound.
// One stream on which nothing arrives may be muted, so that counts only if all are so.
func countAt(streams map[window.Stream][]window.Cell, step int) (watching, without int64) {
	var watchedMs, hitMs int64
	emptyMs := int64(-1)
	for _, cells := range streams {
		c := cells[step]
		if c.WatchedMs == 0 {
			continue
		}
		watchedMs, hitMs = max(watchedMs, c.WatchedMs), max(hitMs, c.HitMs)
		if empty := c.HitMs + c.QuietMs; emptyMs < 0 || empty < emptyMs {
			emptyMs = empty
		}
	}
	return (watchedMs + 500) / 1000, (max(hitMs, emptyMs) + 500) / 1000
}
