package episode

import (
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// A viewer hears of a sender's mute from the platform, and in an outage never hears that it has ended. So the sender's own
// reports decide. Only for a sender who makes none, such as a telephone, does the viewer's word count, and only while the relay answers.

// mutedByHearsay returns when the stream was off by its viewer's word. The sender may be nil.
func (v *viewing) mutedByHearsay(from *Sender) spans {
	if from.speaksForItself() {
		return nil
	}
	muted := v.timesWhen(func(r *account.Placed, t *report.Received) bool { return t.SenderMuted.On() && inTouch(r, t) })
	for i := range muted {
		// The news of a mute may come a report later than its silence.
		muted[i] = muted[i].Widen(switchMs+report.DefaultDur, switchMs)
	}
	return unite(muted)
}

// speaksForItself reports whether the sender's reports say what they sent. The sender may be nil.
func (s *Sender) speaksForItself() bool { return s != nil && len(s.reported) > 0 }

// timesWhen returns the time of the reports on the stream that pass a test.
func (v *viewing) timesWhen(test func(*account.Placed, *report.Received) bool) spans {
	var times []clock.Span
	for _, e := range v.entries {
		if r := &v.account.Reports[e.report]; test(r, &r.Received[e.track]) {
			times = appendSpan(times, r.Interval())
		}
	}
	return unite(times)
}

func inTouch(r *account.Placed, _ *report.Received) bool { return !outOfTouch(r) }

func anyReport(*account.Placed, *report.Received) bool { return true }

// heldByHearsay reports whether, all through a silence, the viewer heard the relay and had been told that the track was off.
// If its sender says that it was on, the platform may have held it back on purpose, which is no fault of the relay's.
func heldByHearsay(silence []sample) bool {
	return !slices.ContainsFunc(silence, func(b sample) bool {
		return b.Dark() && (!b.saidMuted || outOfTouch(b.report) || 2*count(b.report.UnheardMs) > checkGapMs)
	})
}
