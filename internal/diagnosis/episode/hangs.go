package episode

// One report covers a hang, and its flags and tracks are those of its last moment. People mute, hang up or reload when their page wakes,
// so what is off in it may have been on all through the hang, or for none of it.

import (
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// hungMs is longer than any interval of a page in view that is running.
const hungMs = 3 * report.DefaultDur

// undatedMs of a hang outside an episode are enough for a fault of their own.
const undatedMs = 15_000

// hangIn returns the time of the report at an index if it covers a hang, and otherwise an empty span.
func hangIn(a *account.Account, i int) clock.Span {
	r := &a.Reports[i]
	hang, usualMs := r.Interval(), int64(hungMs)
	if i > 0 && r.Last.On() {
		// A client that closes as it wakes cannot tell a hang from a sleep, and some then leave the time out.
		hang.From = min(hang.From, a.Reports[i-1].At.End)
	}
	if hang.Length() <= hungMs || r.Hidden.On() || i > 0 && (r.Seq != a.Reports[i-1].Seq+1 || a.Reports[i-1].Hidden.On()) {
		return clock.Span{}
	}
	// One hang may follow another. A very long one is the first report that is read.
	for j := max(0, i-usualReports); j < i; j++ {
		if length := a.Reports[j].Interval().Length(); j == max(0, i-usualReports) || length < usualMs {
			usualMs = length
		}
	}
	if hang.Length() <= 2*usualMs {
		return clock.Span{}
	}
	return hang
}

// lostOnlyInLongReports reports whether each of the reports that book a loss of what was sent has room for another fault beside the span.
func lostOnlyInLongReports(reports []*account.Placed, span clock.Span) bool {
	return !slices.ContainsFunc(reports, func(r *account.Placed) bool {
		lost := slices.ContainsFunc(r.Sent, func(t report.Sent) bool { return count(t.Lost) >= leastExplainPackets })
		return lost && r.Interval().Length()-r.Interval().Intersect(span).Length() < undatedMs
	})
}

// wasOn reports whether a track was on as the report at an index began. Of the first that is read, only its packets tell.
func wasOn(a *account.Account, i int, find finder) bool {
	if i > 0 {
		return isLive(find(&a.Reports[i-1]))
	}
	t := find(&a.Reports[0])
	return t != nil && a.Reports[0].Seq > 0 && !hangIn(a, 0).Empty() && rate(t.Packets, a.Reports[0].Interval().Length()) > pausePackets*1000
}

// unwatchedHang is hangIn, if all that the session took in is off in that report. It then says nothing of what was lost meanwhile.
func unwatchedHang(a *account.Account, i int) clock.Span {
	playing := func(t report.Received) bool { return !t.Paused.On() && !t.WasPaused.On() }
	if hang := hangIn(a, i); i > 0 && !hang.Empty() && slices.ContainsFunc(a.Reports[i-1].Received, playing) && !slices.ContainsFunc(a.Reports[i].Received, playing) {
		return hang
	}
	return clock.Span{}
}

// allOffAfterHang reports whether the same holds of all that it sent.
func allOffAfterHang(a *account.Account, i int) bool {
	stayedOn := func(t report.Sent) bool { return !t.EverMuted() }
	return i > 0 && !hangIn(a, i).Empty() && slices.ContainsFunc(a.Reports[i-1].Sent, isOn) && !slices.ContainsFunc(a.Reports[i].Sent, stayedOn)
}
