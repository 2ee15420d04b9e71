package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
)

// A session with no time exchanges is placed by its own clock, which is taken to be right within seconds. One that has stepped is not,
// and its owner would be held against witnesses from another time. But the backend says when the session began, and its reports say
// how long it has run. A clock that strays from that count has stepped, or else the device has slept or waited in a lobby.
// The reports do not say which, so they are left where they are, and no verdict rests on their time.

// strayOf returns how far ahead of that count a session's clock is at about a time, or 0 if it keeps to it or has time exchanges.
func strayOf(a *account.Account, at int64) int64 {
	unsynced := !slices.ContainsFunc(a.Reports, func(r account.Placed) bool { return r.At.Err < clock.UnsyncedErr || len(r.Clock) > 0 })
	pace := paceOf(a)
	if !unsynced || pace == 0 || a.Session.JoinedAt == 0 {
		return 0
	}
	counted, next, nearest := a.Session.JoinedAt, int64(0), clock.Always.To
	var stray int64
	for i := range a.Reports {
		r := &a.Reports[i]
		counted, next = counted+min(max(0, r.Seq-next), mostCount)*pace/1000+r.Interval().Length(), r.Seq+1
		// After a step back, two reports can claim the same time. The later is the one in doubt.
		if distance := max(stat.Distance(r.At.End, at), twoReportsMs); distance <= nearest {
			nearest, stray = distance, r.At.End-counted
		}
	}
	if stray >= -clock.UnsyncedErr-VagueErrMs && stray <= clock.UnsyncedErr+startUpMs {
		return 0
	}
	return stray
}

// paceOf returns the mean length of a session's ordinary reports in µs, or 0 if it has none.
func paceOf(a *account.Account) int64 {
	var ms, reports int64
	for i := range a.Reports {
		if r := &a.Reports[i]; r.Interval().Length() <= vagueDurMs && !r.Last.On() {
			ms, reports = ms+r.Interval().Length(), reports+1
		}
	}
	return 1000 * ms / max(1, reports)
}

// ClockStrays reports whether it is a viewer's episode, and their clock may have stepped by more than the witnesses allow for.
func (s *Episode) ClockStrays() bool {
	return s.Viewer != nil && s.ErrMs >= clock.UnsyncedErr && strayOf(s.Viewer, s.Span.From+s.Span.Length()/2) != 0
}

// strayedFrom reports whether a stream lost enough to notice at a time that would lie in the span, had its viewer's clock not strayed.
func (v *viewing) strayedFrom(span clock.Span) bool {
	var lostMs int64
	v.eachRun(func(run []sample) {
		if run[0].report.At.Err < clock.UnsyncedErr {
			return
		}
		during := run[0].span.Cover(run[len(run)-1].span)
		if stray := strayOf(v.account, during.From); stray != 0 && during.Widen(stray, -stray).Overlaps(span) {
			lostMs += lostIn(run)
		}
	})
	return Noticeable(v.Kind, lostMs)
}

// jumpedOutOfReach reports whether one of the person's clocks was seen to jump so far ahead that, if it stepped, their reports on the span's end are not read.
func (q *Search) jumpedOutOfReach() bool {
	return slices.ContainsFunc(q.Accounts, func(a account.Account) bool {
		return len(a.Reports) > 0 && strayOf(&a, a.Reports[0].At.End) == 0 && q.Span.To+strayOf(&a, q.Span.To) > q.Reads.To
	})
}
