package query

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/panics"
)

// A verdict of the panel on a shared fault also says how many that fault hit in the whole room. To count them costs as much as
// hundreds of tickets, so it is done once the reports are in, apart from any ticket, and kept for all of them. Until then it is an estimate.
//
// A sender's incident has that count already. A relay's is over all its rooms, so the room's part is counted as an incident's would be.

const (
	// keptCounts is far more slices with a shared fault than large rooms are asked about at once.
	keptCounts = 1024
	// A count that has failed or no longer holds is made again after recountAfter. Any other is after countLife, as other rooms can change.
	recountAfter, countLife = 25 * time.Second, 10 * time.Minute
	// countsAtOnce keeps tickets on many old faults from crowding out the rest.
	countsAtOnce = 2
	// countTakes at most, and the ticket that starts it waits for countWait of that.
	countTakes, countWait = 20 * time.Second, 500 * time.Millisecond
)

// tellOfPanel says in a verdict that it rests on the panel, if it does.
func (d *Service) tellOfPanel(ctx context.Context, h *hearing, v *verdict.Verdict) {
	if h.panel != panelCompared {
		return
	}
	v.Panel = panel.OneIn
	var counted string
	if v.Side == verdict.Sender || v.Side == verdict.Relay {
		v.Everybody = d.everybody(ctx, h, v)
		if all := v.Everybody; all.Status != verdict.Provisional {
			counted = message.NewPrinter(language.English).Sprintf("; %d of %d were hit in the whole room", all.Affected, all.Compared)
		}
	}
	v.Sentence = withPanelClause(v.Sentence, counted)
}

// withPanelClause says in a sentence that its counts are the panel's, and then some more.
func withPanelClause(sentence, more string) string {
	return fmt.Sprintf("%s (in a panel of one viewer in %d%s).", strings.TrimSuffix(sentence, "."), panel.OneIn, more)
}

// everybody gives the estimate wherever the count is not to be had, as the verdict stands without it.
func (d *Service) everybody(ctx context.Context, h *hearing, v *verdict.Verdict) *verdict.Everybody {
	var counted faultCounts
	switch {
	case !h.closed():
	case v.Side == verdict.Sender && v.Incident != "":
		counted = d.countOfIncident(ctx, h.id, v.Incident)
	default:
		counted = d.countOfSlice(ctx, h, v)
	}
	if fault := counted.behind(v); fault != nil {
		return &verdict.Everybody{Affected: fault.Affected, Compared: fault.Compared, Status: counted.status}
	}
	return &verdict.Everybody{Affected: v.Affected * panel.OneIn, Compared: v.Compared * panel.OneIn, Status: verdict.Provisional}
}

func (d *Service) countOfIncident(ctx context.Context, room, id string) faultCounts {
	found, _ := d.incidents.IncidentsAt(ctx, incident.Subject{Room: room}, incident.StartOf(id))
	for i := range found {
		if i := &found[i]; i.ID == id && i.Status != verdict.Provisional {
			return faultCounts{faults: []verdict.Shared{{Blame: i.Blame, Start: i.Start, End: i.End, Affected: i.Affected, Compared: i.Compared}}, status: i.Status}
		}
	}
	return faultCounts{}
}

func (d *Service) countOfSlice(ctx context.Context, h *hearing, v *verdict.Verdict) faultCounts {
	// Viewers date a fault a little differently, and should all get one count.
	start := v.Start
	if first := incident.StartOf(v.Incident); first.Widen(incident.LullMs, incident.LullMs).Contains(start) {
		start = first.From
	}
	slice := incident.Case{Subject: incident.Subject{Room: h.id}, Slice: start / incident.SliceMs}
	reads := slice.Span().Widen(incident.LullMs+1000+readsBefore, incident.LullMs+readsAfter)
	if h.first.Watermark < reads.To {
		return faultCounts{}
	}
	now, err := h.room.Ask(ctx, &scan.Question{Late: &reads, Saved: []clock.Span{reads}})
	if err != nil || len(now.Saved.Reports) == 0 {
		return faultCounts{}
	}
	return d.counts.get(ctx, slice, countBasis{now.Saved.Reports[0], now.Late}, d.countFaults)
}

// countBasis is how much a room has saved for the time of a count. It changes with a late report, and as the room's id goes to another meeting.
type countBasis struct{ reports, late int }

// faultCounts has a room's shared faults, with nothing but their blame, time and counts.
type faultCounts struct {
	faults []verdict.Shared
	status verdict.Status
}

// behind returns the fault that has a verdict's culprit and the most of its time, or nil.
func (c *faultCounts) behind(v *verdict.Verdict) (found *verdict.Shared) {
	var most int64
	for i, f := range c.faults {
		// A picture freezes a moment after its cause.
		shared := clock.Span{From: f.Start, To: f.End}.Widen(1000, 1000).Intersect(clock.Span{From: v.Start, To: v.End}).Length()
		if f.Side == v.Side && f.Culprit == v.Culprit && shared > most {
			found, most = &c.faults[i], shared
		}
	}
	return found
}

func (d *Service) countFaults(ctx context.Context, slice incident.Case) (counted faultCounts, err error) {
	defer panics.Panic("the count of a fault", &err)
	q := &inquest{Service: d, mayClose: true, status: verdict.Final}
	episodes, _, _, err := q.sharedIn(ctx, slice)
	for _, e := range episodes {
		counted.faults = append(counted.faults, verdict.Shared{Blame: e.Blame, Start: e.Start, End: e.End, Affected: e.Affected, Compared: e.Compared})
	}
	counted.status = q.status
	return counted, err
}

// countMemo keeps the counts of a process, and makes each in one goroutine at a time.
type countMemo struct {
	mu       sync.Mutex
	kept     *lru.Cache[incident.Case, *keptCount]
	underWay int
}

type keptCount struct {
	// latest has no status until a count has succeeded.
	latest faultCounts
	basis  countBasis
	began  time.Time
	// done is closed as the latest attempt ends.
	done chan struct{}
}

type counter func(context.Context, incident.Case) (faultCounts, error)

// get returns the count that was made on a basis, if there is one, and starts one if that is due.
// Whoever has no deadline, as diagnose has none, waits for as long as the count takes.
func (m *countMemo) get(ctx context.Context, key incident.Case, basis countBasis, count counter) faultCounts {
	_, hurried := ctx.Deadline()
	m.mu.Lock()
	defer m.mu.Unlock()
	kept := m.entry(key)
	switch {
	case kept.due(basis) && (!hurried || m.underWay < countsAtOnce):
		m.start(key, kept, basis, hurried, count)
	case hurried:
		return kept.on(basis)
	}
	if hurried {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, countWait)
		defer cancel()
	}
	done := kept.done
	m.mu.Unlock()
	select {
	case <-done:
	case <-ctx.Done():
	}
	m.mu.Lock()
	return kept.on(basis)
}

func (m *countMemo) entry(key incident.Case) *keptCount {
	if m.kept == nil {
		m.kept, _ = lru.New[incident.Case, *keptCount](keptCounts) // fails only for a size of zero
	}
	kept, known := m.kept.Get(key)
	if !known {
		kept = new(keptCount)
		m.kept.Add(key, kept)
	}
	return kept
}

func (k *keptCount) on(basis countBasis) faultCounts {
	if k.basis != basis {
		return faultCounts{}
	}
	return k.latest
}

func (k *keptCount) due(basis countBasis) bool {
	if status := k.on(basis).status; status == verdict.Final || status == verdict.Revised {
		return time.Since(k.began) >= countLife
	}
	return time.Since(k.began) >= recountAfter
}

// start needs the lock. The count belongs to no ticket, so it outlasts the one that starts it.
func (m *countMemo) start(key incident.Case, kept *keptCount, basis countBasis, hurried bool, count counter) {
	done := make(chan struct{})
	kept.began, kept.done = time.Now(), done
	m.underWay++
	go func() {
		defer close(done)
		ctx := context.Background()
		if hurried {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, countTakes)
			defer cancel()
		}
		counted, err := count(ctx, key)
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.underWay--; err == nil {
			kept.latest, kept.basis = counted, basis
		}
	}()
}
