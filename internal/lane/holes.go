package lane

import (
	"iter"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// Limits on the memory that one session's disorder may take.
const (
	maxGaps    = 4096
	maxWaiting = 8192
)

// A session that is Scattered may still continue each of its runs, and such reports may wait too. These bound them.
const (
	// mostWaiting leaves room for a client to go on, and to fill a few holes at once.
	mostWaiting = maxWaiting + 1024
	// mostWaitingTracks is over all of them. Each question goes through those, and each seal stores them.
	mostWaitingTracks = 256 << 10
)

// AtLimits reports whether a session is Scattered, or its WaitingIsFull.
func (l *Lane) AtLimits(slot uint32) bool { return l.Scattered(slot) || l.WaitingIsFull(slot) }

// Scattered reports whether a session has so many holes that it may only fill them.
func (l *Lane) Scattered(slot uint32) bool {
	s := &l.sessions[l.seatOf(slot)]
	return !s.steady && (s.ledger.Gaps() >= maxGaps || s.loose.waiting() >= maxWaiting)
}

// FillHoles reports whether reports make no new hole: each follows a saved one or the one before it, or is saved already.
func (l *Lane) FillHoles(slot uint32, heads iter.Seq[*report.Head]) bool {
	saved, previous := &l.sessions[l.seatOf(slot)].ledger, int64(-1)
	for head := range heads {
		if head.Seq != previous+1 && !saved.Has(head.Seq-1) && !saved.Has(head.Seq) {
			return false
		}
		previous = head.Seq
	}
	return true
}

// WaitingIsFull reports whether a session has all the waiting reports that it may.
func (l *Lane) WaitingIsFull(slot uint32) bool {
	if l.waiting == 0 {
		return false
	}
	s := &l.sessions[l.seatOf(slot)]
	return !s.steady && s.loose.full()
}

// MayWait reports whether any of some reports, which come by rising seq, might have to wait for a neighbour.
// The lowest missing seq does not count, so a client that sends in order always gets on.
func (l *Lane) MayWait(slot uint32, heads iter.Seq[*report.Head]) bool {
	saved := &l.sessions[l.seatOf(slot)].ledger
	lowest := saved.MissingFrom(0)
	for head := range heads {
		if head.Seq == lowest {
			lowest = saved.MissingFrom(lowest + 1)
		} else if !saved.Has(head.Seq) && !clock.StampOf(head).Anchored {
			return true
		}
	}
	return false
}

func (o *loose) full() bool {
	if n := o.waiting(); n >= mostWaiting || n*2*report.MaxTracks < mostWaitingTracks {
		return n >= mostWaiting
	}
	tracks := 0
	for i := range o.Waiting {
		shape := &o.Waiting[i].Layout.Shape
		tracks += len(shape.Sent) + len(shape.Received)
	}
	return tracks >= mostWaitingTracks
}
