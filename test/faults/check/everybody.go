package check

import (
	"context"
	"fmt"
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

// recountWithin so many ms of a late report, an incident has been judged again, even if a fault took the monitor away.
const recountWithin = 60_000

// everybody holds each settled count of a whole room against the one on the clients' own copies of the reports.
// That count is outside the digest, so nothing else compares it.
func (c *checker) everybody(r *room, found func(e *record.Event, fault string)) error {
	counted := slices.DeleteFunc(slices.Clone(r.tickets), func(e *record.Event) bool {
		status := e.Verdict.Everybody.Status
		return status == "" || status == "provisional" || e.Restored || !r.wholeBy(e.Start-recountWithin)
	})
	if len(counted) == 0 {
		return nil
	}
	oracle, err := c.oracleAt(r, never, map[*made]*report.Report{})
	if err != nil {
		return err
	}
	service, truths := oracle.rooms.LinkingService(), map[record.Question]*verdict.Verdict{}
	for _, e := range counted {
		q, got := e.Question, e.Verdict.Everybody
		if truths[q] == nil {
			truths[q], err = service.Verdict(context.Background(), q.Room, q.Participant, clock.Span{From: q.From, To: q.To}, query.Options{})
			if err != nil {
				return err
			}
		}
		fault := ""
		if want := truths[q].Everybody; want == nil || got.Affected != want.Affected || got.Compared != want.Compared {
			fault = fmt.Sprintf("counts %+v in the whole room, and the clients' copies give %+v", got, want)
		}
		found(e, fault)
	}
	return nil
}

// wholeBy reports whether all of the room's sessions and reports had been acknowledged by a time.
func (r *room) wholeBy(at int64) bool {
	for _, s := range r.sessions {
		if s.acked > at {
			return false
		}
		for _, m := range s.reports {
			if m.acked > at {
				return false
			}
		}
	}
	return true
}
