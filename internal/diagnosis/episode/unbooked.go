package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// FrozeUnbooked reports whether the person's browser, which books no freeze, showed somewhat fewer frames in fits,
// or while others on their relay booked freezes. The missing frames may have been freezes too.
func (q *Search) FrozeUnbooked() (bool, error) {
	var dips []clock.Span
	for i := range q.Accounts {
		found, fits := unbookedDips(&q.Accounts[i], q.Span)
		if dips = append(dips, found...); fits {
			return true, nil
		}
	}
	runs := slices.DeleteFunc(unite(dips).bridge(LullMs).within(spans{q.Span}), func(run clock.Span) bool { return run.Length() < LongMs })
	q.lookInto(runs, NoticeMs)
	return q.WorseUnreported(clock.Span{}, NoticeMs)
}

// unbookedDips returns the reports in which a camera with no freeze counter showed clearly fewer frames than it does at best.
// It leaves out half of them or fewer, which is a smaller layer or is measured as a loss. Fits says that many came close together, each
// of another depth than the report before, as they do not when a camera settles on a lower rate.
func unbookedDips(a *account.Account, span clock.Span) (dips []clock.Span, fits bool) {
	type shown struct {
		span clock.Span
		fps  int64
	}
	cameras := map[window.Stream][]shown{}
	for i := range a.Reports {
		r := &a.Reports[i]
		for j := range r.Received {
			if t := &r.Received[j]; t.Kind == report.Video && !t.FreezeMs.Known() && t.FramesDecoded.Known() && symptom.Watched(t, r.Hidden.On()) {
				stream := window.Stream{From: t.From, Track: t.Track}
				cameras[stream] = append(cameras[stream], shown{r.Interval(), rate(t.FramesDecoded, r.Interval().Length())})
			}
		}
	}
	for _, all := range cameras {
		rates := make([]int64, len(all))
		for i, s := range all {
			rates[i] = s.fps
		}
		slices.Sort(rates)
		best := rates[len(rates)*3/4]
		var uneven []int
		for i, s := range all {
			if kept := stat.Percent(s.fps, best); kept <= MostPercent || kept > 100-lossyDeficitPercent || !s.span.Overlaps(span) {
				continue
			}
			if dips = append(dips, s.span); i > 0 && stat.Percent(stat.Distance(s.fps, all[i-1].fps), best) >= leastUnmadePercent {
				uneven = append(uneven, i)
				fits = fits || len(uneven) >= stutterDips && i-uneven[len(uneven)-stutterDips] < stutterReports
			}
		}
	}
	return dips, fits
}
