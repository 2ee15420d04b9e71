package check

import (
	"slices"

	"example.com/freezeframe/test/faults/record"
)

// heldTickets checks that a ticket which asks to wait is not sent back with nothing new. All other checks hold for its verdict as for any.
func (c *checker) heldTickets(r *room) {
	for _, e := range r.tickets {
		if e.Wait == 0 || e.Start <= c.upgraded || c.mayBeStopping(e) {
			continue
		}
		news := e.Verdict.Status != "provisional" || e.Since != "" && e.Verdict.Digest != e.Since
		timeUp := e.End-e.Start >= e.Wait-placeSlack
		c.hold(Held, news || timeUp, e, "%+v was to wait for %d ms, and came back with no news", e.Question, e.Wait)
		if news && e.End-e.Start > clockSlack {
			c.Counts["tickets that were held for over a second until there was news"]++
		}
	}
}

// mayBeStopping reports whether a call's process was restarted in a fault of its time. One that is told to stop holds no ticket.
func (h *history) mayBeStopping(e *record.Event) bool {
	return slices.ContainsFunc(h.faults, func(f *record.Event) bool {
		return f.Start <= e.End && e.Start <= f.End && (f.Fault.Graceful || slices.Contains(f.Fault.Restarted, e.Node))
	})
}
