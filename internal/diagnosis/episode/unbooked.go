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

// FrozeUnbooked reports whether the person's browser, which books no freeze, showed somewhat fewer frames
// while others on their relay booked freezes. Those frames may have been freezes too, or have come evenly.
func (q *Search) FrozeUnbooked() (bool, error) {
	var dips []clock.Span
	for i := range q.Accounts {
		dips = append(dips, unbookedDips(&q.Accounts[i])...)
	}
	runs := slices.DeleteFunc(unite(dips).bridge(LullMs).within(spans{q.Span}), func(run clock.Span) bool { return run.Length() < LongMs })
	q.lookInto(runs, NoticeMs)
	return q.WorseUnreported(clock.Span{}, NoticeMs)
}

// unbookedDips returns the reports in which a camera with no freeze counter showed clearly fewer frames than it does at best.
// It leaves out half of them or fewer, which is a smaller layer or is measured as a loss.
func unbookedDips(a *account.Account) (dips []clock.Span) {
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
		for _, s := range all {
			if kept := stat.Percent(s.fps, rates[len(rates)*3/4]); kept > MostPercent && kept <= 100-lossyDeficitPercent {
				dips = append(dips, s.span)
			}
		}
	}
	return dips
}
