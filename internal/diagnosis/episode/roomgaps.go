package episode

import (
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// gaps is the parts of the span for which a person's reports are missing.
type gaps struct {
	// Own may hide an episode.
	Own spans
	// Beyond lies before or after all the room's reports: the meeting was over, or the time has not come, or a recording was cut there.
	Beyond spans
}

// FindGaps tells a person's own silence from the whole room's. Others' reports go on when one person's are held up.
func (q *Search) FindGaps(reportedMs int64) (gaps, error) {
	missing := MissingFrom(q.Accounts, q.Span, q.Reads)
	// A fault can hold up everybody's reports, so a glimpse of the span is not enough, unless the person has said that it was all.
	if len(missing) == 0 || reportedMs < enoughReportedMs && (reportedMs == 0 || !q.signedOff()) {
		return gaps{Own: missing}, nil
	}
	var reported clock.Span
	var errMs int64
	// idle says that the person's reports stop after all streams have, or all but their own,
	// so that no other report on a stream can stop with them.
	idle := true
	for i := range q.Accounts {
		if reports := q.Accounts[i].Reports; len(reports) > 0 {
			first, last := &reports[0], &reports[len(reports)-1]
			reported = reported.Cover(first.Interval()).Cover(last.Interval())
			errMs = max(errMs, min(int64(last.At.Err), window.Blur))
			leftAlone := slices.ContainsFunc(reports, func(r account.Placed) bool { return len(r.Received) > 0 })
			idle = idle && len(last.Received) == 0 && (len(last.Sent) == 0 || leftAlone)
		}
	}
	outer := missing.minus(spans{reported})
	if len(outer) == 0 {
		return gaps{Own: missing}, nil
	}
	others, err := q.othersReported(outer)
	if err != nil {
		return gaps{}, err
	}
	var found gaps
	for _, gap := range outer {
		// Clocks with no exchanges stop apart. That is allowed for only if the span outlasts them all: one that ends now cannot show it.
		slack := int64(togetherMs)
		if gap.Length() > togetherMs+2*window.Blur {
			slack += errMs + window.Blur
		}
		edge, past := clock.Instant(reported.To), clock.Span{From: reported.To + slack, To: clock.Always.To}
		if gap.To <= reported.From {
			// No fault holds up only the oldest reports, so clocks get the benefit of the doubt here.
			slack = togetherMs + errMs + window.Blur
			edge, past = clock.Instant(reported.From), clock.Span{From: clock.Always.From, To: reported.From - slack}
		}
		if (idle || others.Overlap(edge.Widen(slack, slack)) > 0) && others.Overlap(past) == 0 {
			found.Beyond = append(found.Beyond, gap)
		}
	}
	found.Own = missing.minus(found.Beyond)
	return found, nil
}

// signedOff reports whether every session of the person's has sent its last report.
func (q *Search) signedOff() bool {
	return !slices.ContainsFunc(q.Accounts, func(a account.Account) bool {
		return len(a.Reports) == 0 || !a.Reports[len(a.Reports)-1].Last.On()
	})
}

// othersReported returns when, in or near the gaps, somebody else reported on a stream.
func (q *Search) othersReported(outer spans) (spans, error) {
	var grids []*pendingGrid
	relay := ""
	if last := q.lastReportBy(clock.Always.To); last != nil {
		relay = q.narrowedTo(last.Relay)
	}
	for _, gap := range outer {
		near := gap.Widen(togetherMs+2*window.Blur+gapMs, togetherMs+2*window.Blur+gapMs)
		grids = append(grids, q.askSoon(window.Grid{Span: near.Intersect(q.Reads.Widen(-1000, -window.Reach-1000)), Relay: relay}))
	}
	own := reportedBy(q.Accounts)
	var times []clock.Span
	var senders []string
	for _, grid := range grids {
		all, err := q.await(grid)
		if err != nil {
			return nil, err
		}
		for _, series := range all {
			senders = append(senders, series.From)
			for _, c := range series.Cells {
				second := secondOf(&grid.Grid, c)
				if series.From == q.Person || c.WatchedMs > own.Overlap(second)+NoticeMs {
					times = append(times, second)
				}
			}
		}
	}
	// The grid knows only those who watch, and a sender may watch nobody.
	seen := unite(times)
	if !slices.ContainsFunc(outer, func(gap clock.Span) bool { return seen.Overlap(gap) <= togetherMs }) {
		return seen, nil
	}
	slices.Sort(senders)
	senders = slices.DeleteFunc(slices.Compact(senders), func(from string) bool { return from == q.Person })
	around := grids[0].Span.Cover(grids[len(outer)-1].Span)
	accounts, err := q.read(senders[:min(len(senders), mostSenders)], around)
	return unite(append(times, reportedBy(accounts)...)), err
}

func reportedBy(accounts []account.Account) spans {
	var all []clock.Span
	for i := range accounts {
		for j := range accounts[i].Reports {
			all = append(all, accounts[i].Reports[j].Interval())
		}
	}
	return unite(all)
}
