package query

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// One slice of a keynote is heard for its own case, for its neighbours' and for those of each failing relay, and for each of them
// every few seconds until it closes. Nearly all of those juries would say the same. So while the room's watermark has not passed a
// slice, and its counts have hardly moved, what its last jury said stands for a while. No judgement that closes a case rests on that.

const (
	// A jury stands for one agePerStanding of the time since its span ended, within these limits. The least is under a round of the monitor's.
	agePerStanding              = 4
	leastStanding, mostStanding = time.Second, 30 * time.Second
	// It falls once the time watched or lost has changed by one part in mostDrift.
	mostDrift = 50
)

// Juries keeps what a process's latest juries have said of large rooms. The zero value is empty.
type Juries struct {
	mu    sync.Mutex
	slots map[juryKey]*jurySlot
}

// ShareJuries lets the service's judgements of cases use and keep those.
func (d *Service) ShareJuries(j *Juries) { d.juries = j }

type juryKey struct {
	room    string
	span    clock.Span
	onPanel bool
}

type jurySlot struct {
	// turn is held to use the rest, so that cases which are judged together share one jury.
	turn   chan struct{}
	heard  []rules.Testimony
	totals window.Cell
	until  time.Time
}

// slot returns that of a key. It is forgotten before long, with the names in it.
func (j *Juries) slot(key juryKey) *jurySlot {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.slots == nil {
		j.slots = map[juryKey]*jurySlot{}
	}
	if j.slots[key] == nil {
		j.slots[key] = &jurySlot{turn: make(chan struct{}, 1)}
		time.AfterFunc(2*mostStanding, func() {
			j.mu.Lock()
			defer j.mu.Unlock()
			delete(j.slots, key)
		})
	}
	return j.slots[key]
}

// sharesJuries reports whether a hearing may take another's jury.
func (q *inquest) sharesJuries(h *hearing) bool { return q.juries != nil && !h.closed() }

// recallOrHear is hearCounted, given everybody's counts in the hearing's span. Its result must not be changed.
func (q *inquest) recallOrHear(ctx context.Context, h *hearing, counts []window.Series) ([]rules.Testimony, error) {
	if !q.sharesJuries(h) {
		return hearCounted(ctx, h)
	}
	_, onPanel := h.room.(*jurysPanel)
	slot := q.juries.slot(juryKey{h.id, h.span, onPanel})
	select {
	case slot.turn <- struct{}{}:
		defer func() { <-slot.turn }()
	case <-ctx.Done():
		return hearCounted(ctx, h) // which words the failure
	}
	totals, now := totalsOf(counts), q.now()
	if now.Before(slot.until) && !drifted(slot.totals, totals) {
		return slot.heard, nil
	}
	heard, err := hearCounted(ctx, h)
	if err == nil && h.others.gap == nil {
		slot.heard, slot.totals, slot.until = heard, totals, now.Add(standsFor(heard, now.Sub(time.UnixMilli(h.span.To))))
	}
	return heard, err
}

func standsFor(heard []rules.Testimony, age time.Duration) time.Duration {
	// One report can settle a doubt, as the sender's does, and that moves no count.
	found := rules.FaultsIn(heard)
	if slices.ContainsFunc(found.Shared, func(t rules.Testimony) bool { return t.Side == verdict.Inconclusive }) {
		return leastStanding
	}
	return min(max(age/agePerStanding, leastStanding), mostStanding)
}

func totalsOf(counts []window.Series) (totals window.Cell) {
	for _, s := range counts {
		for _, c := range s.Cells {
			totals = totals.Plus(c)
		}
	}
	return totals
}

func drifted(was, is window.Cell) bool {
	moved := func(was, is int64) bool { return mostDrift*stat.Distance(was, is) > was }
	return moved(was.WatchedMs, is.WatchedMs) || moved(was.HitMs+was.QuietMs, is.HitMs+is.QuietMs)
}
