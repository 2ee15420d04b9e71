package check

import (
	"cmp"
	"net/http"
	"slices"

	"example.com/freezeframe/test/faults/record"
)

// All in ms.
const (
	// noticeWithin is how much of an outage the service may take for serving time, before it can tell.
	noticeWithin = 3000
	// retryGap is the longest pause between failed attempts in which clients count as still trying.
	retryGap = 1000
)

type span struct{ from, to int64 }

// findOutages returns the times in which clients kept trying and not one report was acknowledged, less noticeWithin.
// It goes by what clients saw, so it needs no word from whoever caused them.
func findOutages(events []*record.Event) (outages []span) {
	var failures []span
	acks := []int64{never}
	for _, e := range events {
		if !e.Delivers() || e.Status == http.StatusNotFound {
			continue
		} else if e.OK() {
			acks = append(acks, e.End)
		} else {
			failures = append(failures, span{e.Start, e.End})
		}
	}
	slices.Sort(acks)
	slices.SortFunc(failures, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for len(failures) > 0 {
		failing := failures[0]
		for ; len(failures) > 0 && failures[0].from <= failing.to+retryGap; failures = failures[1:] {
			failing.to = max(failing.to, failures[0].to)
		}
		next, _ := slices.BinarySearch(acks, failing.from)
		for from := failing.from; from < failing.to; next++ {
			to := min(acks[next], failing.to)
			if to-from > noticeWithin {
				outages = append(outages, span{from + noticeWithin, to})
			}
			from = to
		}
	}
	return outages
}

// served returns the most time for which the service can have taken reports between two moments.
func (h *history) served(from, to int64) int64 { return outside(h.outages, from, to) }

// outside returns how much of the time between two moments is in none of the spans, which must not overlap.
func outside(spans []span, from, to int64) int64 {
	total := to - from
	for _, o := range spans {
		total -= max(0, min(o.to, to)-max(o.from, from))
	}
	return total
}

// waited returns for how long the service had waited for a report at a moment, and false if the report never held the watermark.
func (h *history) waited(s *session, m *made, at int64) (int64, bool) {
	// The watermark may have passed a joiner's first reports before the cluster heard of it.
	from := max(m.end, s.sent)
	return min(h.served(from, at), outside(h.overloads, from, at), outside(s.refused.noticed, from, at), outside(s.stranded.noticed, from, at)), !m.unowed && (s.founder || m.end > s.acked)
}

// watermarks checks that each verdict's status follows from its watermark, and that this has passed no unsent report too soon.
func (c *checker) watermarks(r *room) {
	for _, e := range r.answers() {
		v := e.Verdict
		if passed := v.Watermark >= e.Question.To+readsAfter; e.Kind == record.Ticket {
			c.hold(NotEarly, (passed && len(v.Waiting.Relays) == 0) == (v.Status != "provisional"), e, "%+v is %s at the watermark %d", e.Question, v.Status, v.Watermark)
		}
		c.hold(NotEarly, v.Watermark <= e.End+clockSlack+max(0, c.clockShift(e.Start, e.End)), e, "the watermark %d is in the future", v.Watermark)
		for _, s := range r.sessions {
			for _, m := range s.reports {
				if m.mayShow(e) {
					continue
				}
				if waited, holds := c.waited(s, m, e.End); holds {
					c.hold(NotEarly, v.Watermark <= m.end+placeSlack || waited >= c.lateness-clockSlack, e,
						"the watermark %d has passed %s seq %d, which ends at %d and was waited for only %d ms", v.Watermark, s.ID, m.seq, m.end, waited)
					break
				}
			}
		}
	}
}

// lateReports checks that each report that was marked late had had its allowance, outages apart.
func (c *checker) lateReports(r *room) {
	for _, s := range r.sessions {
		for _, m := range s.reports {
			if m.acked == never {
				continue
			}
			c.Counts["reports acknowledged"]++
			if m.late {
				c.Counts["reports late"]++
			}
			if waited, holds := c.waited(s, m, m.acked); holds && r.audited {
				c.hold(NotEarly, !m.late || waited >= c.lateness-clockSlack, &record.Event{Kind: record.Post, Room: r.id, Start: m.sent, End: m.acked},
					"%s seq %d, which ends at %d, is late after only %d ms of service", s.ID, m.seq, m.end, waited)
				if m.acked-max(m.end, s.sent) > c.lateness && !m.late {
					c.Counts["reports on time though older than the allowance"]++
				}
			}
		}
	}
}
