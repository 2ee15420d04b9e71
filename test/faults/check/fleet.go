package check

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/freezeframe/test/faults/record"
)

// othersLag is how far behind, in ms, a provisional verdict may read other rooms.
const othersLag = 5000

// lagOf returns how far behind an answer may have read other rooms.
func lagOf(e *record.Event) int64 {
	if e.Verdict.Status == "final" || e.Verdict.Status == "revised" {
		return 0
	}
	return othersLag
}

// mayBeBehindItsRelay reports whether a relay's watermark can have passed a report's end by a moment. It cannot wait for a session that is not yet registered.
func (h *history) mayBeBehindItsRelay(end, registered, at int64) bool {
	return end < registered+clockSlack || h.served(end, at) >= h.lateness-clockSlack
}

// others returns the rooms that share a relay with r.
func (h *history) others(r *room) []*room {
	return slices.DeleteFunc(slices.Clone(h.fleets[r.fleet]), func(o *room) bool { return o == r })
}

// othersReading says whether all that other rooms ever sent, and their erasures, were acknowledged before a ticket,
// and whether any of that can have been behind the relay's watermark.
func (h *history) othersReading(r *room, e *record.Event) (complete, mayBeLate, mayBeErased bool) {
	complete = true
	for _, o := range h.others(r) {
		complete = complete && (o.erasure.sent == never || o.erasure.mustShow(e))
		mayBeErased = mayBeErased || o.erasure.mayShow(e)
		for _, s := range o.sessions {
			for _, m := range s.reports {
				if m.end >= e.Question.To+readsAfter+placeSlack {
					continue
				}
				complete = complete && (m.mustShow(e) || o.erasure.mustShow(e))
				mayBeLate = mayBeLate || m.mayShow(e) && h.mayBeBehindItsRelay(m.end, s.acked, min(m.acked, e.End))
			}
		}
	}
	return complete, mayBeLate, mayBeErased
}

// othersMayHaveAdded reports whether a later ticket may have read a report of another room that an earlier one did not.
func (h *history) othersMayHaveAdded(r *room, earlier, later *record.Event) bool {
	between := func(m *made) bool {
		return m.end < later.Question.To+readsAfter+placeSlack && m.mayShow(later) && !m.mustShow(earlier)
	}
	for _, o := range h.others(r) {
		for _, s := range o.sessions {
			if slices.ContainsFunc(s.reports, between) {
				return true
			}
		}
	}
	return false
}

// otherRooms checks what is particular to verdicts that rest on other rooms. The replay checks their findings.
func (c *checker) otherRooms(r *room) {
	finals := map[versioned]*record.Event{}
	for _, e := range r.tickets {
		if e.Verdict.Status == "final" && !e.Restored {
			finals[versionOf(e)] = e
		}
	}
	for _, e := range r.tickets {
		v := e.Verdict
		if len(v.Strangers) > 0 {
			c.Counts["verdicts with other rooms as witnesses, "+v.Status]++
		}
		for _, o := range c.others(r) {
			c.hold(OtherRooms, !strings.Contains(strings.Join(v.Strangers, " "), o.id), e, "the witnesses %v give away the room %s", v.Strangers, o.id)
		}
		switch {
		case e.Culprit == "":
		case r.fleet == "":
			c.Counts["verdicts beside an odd client with side "+v.Side]++
			c.hold(Outvoted, v.Culprit == e.Culprit || v.Side == "inconclusive", e, "%+v blames %s %q, and the fault was %s's", e.Question, v.Side, v.Culprit, e.Culprit)
		case v.Status == "provisional":
		default:
			c.hold(OtherRooms, v.Culprit == e.Culprit && len(v.Strangers) > 0, e,
				"%+v blames %s %q with %d other rooms as witnesses, and the fault was %s's", e.Question, v.Side, v.Culprit, len(v.Strangers), e.Culprit)
		}
		_, _, ownMayBeLate := r.reading(e)
		_, _, mayBeErased := c.othersReading(r, e)
		if final := finals[versionOf(e)]; r.audited && final != nil && v.Status == "revised" && !ownMayBeLate && !mayBeErased && !e.Restored {
			c.hold(OtherRooms, v.Digest != final.Verdict.Digest, e, "%+v is revised by other rooms, and has the digest that it had when it was final", e.Question)
		}
	}
}

// relayWatermarks checks that a verdict which reads other rooms is not final while one of them owes a report on the relay, within the allowance.
func (c *checker) relayWatermarks(r *room) {
	for _, e := range r.tickets {
		if e.Verdict.Status != "final" || e.Restored || !e.Awaits && len(e.Verdict.Strangers) == 0 {
			continue
		}
		for _, o := range c.others(r) {
			for _, s := range o.sessions {
				at := slices.IndexFunc(s.reports, func(m *made) bool { return !m.mayShow(e) })
				if at < 0 || o.erasure.mayShow(e) || s.sent < c.upgraded {
					continue
				}
				// A relay's watermark cannot wait for a session that is not yet registered.
				m := s.reports[at]
				if waited, holds := c.waited(s, m, e.End); holds && (e.Awaits || m.end > s.acked+clockSlack) && bytes.Contains(m.text, []byte(r.fleet)) {
					c.hold(NotEarly, m.end+clockSlack >= e.Question.To+readsAfter || waited >= c.lateness-clockSlack, e,
						"%+v is final, and %s of %s owes seq %d, which was waited for only %d ms", e.Question, s.ID, o.id, m.seq, waited)
				}
			}
		}
	}
}

// evidence has diagnose judge each export that carries other rooms' evidence, and expects the digests that the cluster gave just before.
func (c *checker) evidence(r *room) error {
	for _, export := range r.evidence {
		for _, o := range c.others(r) {
			c.hold(OtherRooms, !strings.Contains(export.Text, o.id), export, "the export gives away the room %s", o.id)
		}
		if err := c.totals(r, export); err != nil {
			return err
		}
		asked := slices.DeleteFunc(slices.Clone(r.tickets), func(e *record.Event) bool { return e.Culprit == "" || e.Verdict.Status == "provisional" })
		path := filepath.Join(c.Dir, r.id+".jsonl")
		if err := os.WriteFile(path, []byte(export.Text), 0o600); err != nil {
			return err
		}
		digests, err := c.diagnose(c.Binary, path, asked)
		if err != nil {
			return err
		}
		for _, e := range asked {
			c.hold(OtherRooms, e.Verdict.Digest == digests[e.Question], e,
				"%+v has the digest %s, and diagnose gives %q on the export with its evidence", e.Question, e.Verdict.Digest, digests[e.Question])
		}
	}
	return nil
}
