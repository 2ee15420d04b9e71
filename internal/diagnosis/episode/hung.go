package episode

import (
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/report"
)

// hungMs is longer than any interval of a page in view that is running.
const hungMs = 3 * report.DefaultDur

// dropHungSwitches takes for missing each report that covers a hang and says that a stream was switched off.
// The switch may have come in its last moment, as people mute, hang up or reload when their page wakes. It copies what it changes.
func dropHungSwitches(a *account.Account) {
	all := a.Reports
	for i := len(all) - 1; i > 0; i-- {
		before, r := &all[i-1], &all[i]
		if r.Seq != before.Seq+1 || r.Hidden.On() || before.Hidden.On() {
			continue
		}
		// A client that closes as it wakes cannot tell a hang from a sleep, and some then leave the time out.
		length := r.Interval().Length()
		if r.Last.On() {
			length = max(length, r.At.End-before.At.End)
		}
		if length > max(hungMs, 2*before.Interval().Length()) && switchedOff(before, r) {
			a.Reports = slices.Concat(a.Reports[:i], a.Reports[i+1:])
		}
	}
}

// switchedOff reports whether a stream that the session sent went off between two reports, or all that it took in.
func switchedOff(before, r *account.Placed) bool {
	playing := func(t report.Received) bool { return !t.Paused.On() && !t.WasPaused.On() }
	if slices.ContainsFunc(before.Received, playing) && !slices.ContainsFunc(r.Received, playing) {
		return true
	}
	on := map[string]bool{}
	for i := range r.Sent {
		on[r.Sent[i].Track] = !r.Sent[i].EverMuted()
	}
	return slices.ContainsFunc(before.Sent, func(t report.Sent) bool { return !t.Muted.On() && !on[t.Track] })
}
