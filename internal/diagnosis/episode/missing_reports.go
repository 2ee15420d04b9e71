package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// MissingFrom returns the parts of the span for which a person's reports are missing.
// It sees only the reports that end in reads, and never when the backend says that they left.
func MissingFrom(accounts []account.Account, span, reads clock.Span) spans {
	var gaps []clock.Span
	reported, joins := slices.ContainsFunc(accounts, func(a account.Account) bool { return len(a.Reports) > 0 }), joinsOf(accounts)
	for i := range accounts {
		a := &accounts[i]
		if len(a.Reports) == 0 {
			// An older session with nothing here has most likely ended, if the person is here in another.
			if joined := a.Session.JoinedAt; !reported {
				gaps = append(gaps, clock.Span{From: joined, To: span.To})
			} else if joined >= reads.From {
				gaps = append(gaps, silence(joins, joined, joined, 0, span))
			}
			continue
		}
		if first := &a.Reports[0]; first.Seq > 0 {
			gaps = append(gaps, clock.Span{From: a.Session.JoinedAt, To: first.Interval().From - int64(first.At.Err)})
		} else {
			gaps = append(gaps, lateStart(accounts, a))
		}
		// A step of the clock that was taken for a sleep puts some reports too late, and the rest of those beyond what is read.
		awake := clock.Always.To
		for j := 1; j < len(a.Reports); j++ {
			switch before, r := &a.Reports[j-1], &a.Reports[j]; {
			case r.Seq != before.Seq+1 && before.At.End > r.At.End:
				gaps = append(gaps, clock.Span{From: awake, To: r.Interval().From})
			case r.Seq != before.Seq+1:
				gaps = append(gaps, clock.Span{From: before.At.End, To: r.Interval().From})
			case !isNext(before, r):
				awake = before.At.End
			}
			if hang := unwatchedHang(a, j); !hang.Empty() {
				gaps = append(gaps, hang)
			}
		}
		last := &a.Reports[len(a.Reports)-1]
		next := last.Interval().Length()
		if last.Hidden.On() {
			next = max(next, backgroundMs)
		}
		// A report so long that it ends after what may be read is not missing.
		if !last.Last.On() && last.At.End+next < reads.To {
			gaps = append(gaps, silence(joins, a.Session.JoinedAt, last.At.End, min(int64(last.At.Err), window.Blur), span))
		}
	}
	for i := range gaps {
		gaps[i] = gaps[i].Intersect(span)
	}
	return unite(gaps)
}

// joinsOf returns when each session began, in order.
func joinsOf(accounts []account.Account) []int64 {
	joins := make([]int64, len(accounts))
	for i := range accounts {
		joins[i] = accounts[i].Session.JoinedAt
	}
	slices.Sort(joins)
	return joins
}

// Unread returns the parts of the span on which the person's reports are missing, or are so long that they end after what may be read.
func (q *Search) Unread() spans {
	return unite(append(MissingFrom(q.Accounts, q.Span, q.Reads), q.BeyondReads()...))
}

// BeyondReads returns the parts of the span that follow the last report here of a session that has not ended and makes long reports, as a hidden app does.
func (q *Search) BeyondReads() spans {
	var ends []clock.Span
	joins := joinsOf(q.Accounts)
	for i := range q.Accounts {
		reports := q.Accounts[i].Reports
		if len(reports) == 0 {
			continue
		}
		last := &reports[len(reports)-1]
		long := last.Hidden.On() || last.Interval().Length() > q.Reads.To-q.Span.To
		if long && !last.Last.On() && last.At.End < q.Span.To-TailMs {
			ends = append(ends, silence(joins, q.Accounts[i].Session.JoinedAt, last.At.End, 0, q.Span).Intersect(q.Span))
		}
	}
	return unite(ends)
}

// startUpMs is how long an app may take from joining to the start of its first report.
const startUpMs = 10_000

// lateStart is the time for which a person was in the room before a session's first report, unless an app needs as long to start.
// A token that an outage held up leaves the same reports as a wait in a lobby, so neither is called healthy.
func lateStart(accounts []account.Account, a *account.Account) clock.Span {
	first := &a.Reports[0]
	gap := clock.Span{From: a.Session.JoinedAt, To: first.Interval().From - int64(first.At.Err)}
	if a.Session.JoinedAt == 0 || gap.Length() <= startUpMs {
		return clock.Span{}
	}
	if last := lastReportBy(accounts, gap.To); last != nil {
		gap.From = max(gap.From, last.At.End)
	}
	if gap.Length() <= startUpMs {
		return clock.Span{}
	}
	return gap
}

// silence is the time from a session's falling silent until the person's next session, unless that is too short to matter.
// Joins has, in order, when each of their sessions began, this one's own too. The clock that dates it may be off by errMs.
func silence(joins []int64, own, since, errMs int64, span clock.Span) clock.Span {
	gap := clock.Span{From: since, To: span.To}
	next, _ := slices.BinarySearch(joins, since-gapMs+1)
	if next < len(joins) && joins[next] == own {
		next++
	}
	if next < len(joins) {
		gap.To = min(gap.To, joins[next])
	}
	if gap.From > span.From && (gap.Length() < TailMs+errMs || gap.To < span.To && gap.Length() < gapMs) {
		return clock.Span{}
	}
	return gap
}

// sharpen places each report by the best of its neighbours on the same clock. A path that is
// congested makes exchanges lopsided just when the person's trouble must be dated.
func sharpen(a *account.Account) {
	const stepMs, driftShare = 250, 5000
	borrow := func(r, from *account.Placed) {
		earlier, later := r, from
		if r.Seq > from.Seq {
			earlier, later = from, r
		}
		elapsed := later.T - earlier.T
		if later.Seq != earlier.Seq+1 || stat.Distance(elapsed, later.Interval().Length()) > stepMs {
			return
		}
		err := int64(from.At.Err) + 1 + elapsed/driftShare
		end := from.At.End + r.T - from.T
		// A report with no exchanges was placed by a guess, which takes a long step for a sleep.
		fits := len(r.Clock) == 0 && r.Seq < from.Seq || stat.Distance(end, r.At.End) <= err+int64(r.At.Err)
		if r.At.Err > VagueErrMs/2 && err < int64(r.At.Err) && fits {
			r.At = clock.Placement{End: end, Err: int32(err)}
		}
	}
	for i := 1; i < len(a.Reports); i++ {
		borrow(&a.Reports[i], &a.Reports[i-1])
	}
	for i := len(a.Reports) - 2; i >= 0; i-- {
		borrow(&a.Reports[i], &a.Reports[i+1])
	}
}
