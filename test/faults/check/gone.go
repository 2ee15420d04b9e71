package check

import (
	"io"
	"net/http"
	"strings"

	"example.com/freezeframe/test/faults/record"
)

const expiredCode = "expired"

func (r *room) noteErasure(e *record.Event) {
	if e.Question.Participant == "" {
		// A repeat finds no room if the attempt before it went through.
		r.erasure.note(e)
		if e.Status == http.StatusNotFound {
			r.erasure.acked = min(r.erasure.acked, e.End)
		}
	}
	for _, s := range r.sessions {
		if s.Participant == e.Question.Participant {
			s.nameErasure.note(e)
			if s.nameErasureOver == 0 && (e.OK() || e.Status == http.StatusNotFound) {
				s.nameErasureOver = e.End
			}
		}
	}
}

// nameErasure returns the erasure of the name in a free-text ticket.
func (r *room) nameErasure(e *record.Event) delivery {
	if e.Kind == record.Ticket && e.Text != "" || e.Kind == record.Glimpse {
		for _, s := range r.sessions {
			if s.Participant == e.Question.Participant {
				return s.nameErasure
			}
		}
	}
	return undelivered()
}

// nameErasedDuring reports whether the erasure of any name in the room ran beside a call.
func (r *room) nameErasedDuring(e *record.Event) bool {
	for _, s := range r.sessions {
		over := s.nameErasure.mustShow(e) || s.nameErasureOver != 0 && s.nameErasureOver < e.Start
		if s.nameErasure.mayShow(e) && !over {
			return true
		}
	}
	return false
}

// halfUnnamed reports whether a ticket in free text ran beside the erasure of a name that several sessions had. It may then find only those of other times.
func (r *room) halfUnnamed(e *record.Event) bool {
	sessions := 0
	for _, s := range r.sessions {
		if s.Participant == e.Question.Participant {
			sessions++
		}
	}
	erasure := r.nameErasure(e)
	return e.Kind == record.Ticket && e.Text != "" && sessions > 1 && erasure.mayShow(e) && !erasure.mustShow(e)
}

// mayHaveExpired reports whether a time can have been past retention during a call.
func (h *history) mayHaveExpired(at int64, e *record.Event) bool {
	return h.retention > 0 && at < e.End-h.retention+clockSlack
}

// stayMayHaveExpired reports whether all that a session had surely reported can have been past retention. Its name then goes too.
func (h *history) stayMayHaveExpired(s *session, e *record.Event) bool {
	end := s.joined
	for _, m := range s.reports {
		if m.mustShow(e) {
			end = m.end
		}
	}
	return h.mayHaveExpired(end, e)
}

// readsFrom returns the earliest time that a call needs, and false if it needs no span.
func readsFrom(e *record.Event) (int64, bool) {
	if e.Kind == record.Ticket || e.Kind == record.Witnesses {
		return e.Question.From - readsBefore, true
	}
	return e.Question.From, e.Kind == record.Timeline || e.Kind == record.Moment
}

// isGone reports whether a call got 404, with the right code, for something that can have been erased or have expired.
func (h *history) isGone(e *record.Event) bool {
	r := h.rooms[roomKey(e)]
	if r == nil {
		return false
	}
	overtaken := r.erasure.mayShow(e) && !r.erasure.mustShow(e)
	if e.Status != http.StatusNotFound {
		// An export holds the room's names too. It breaks off, or is told to try again if it has sent nothing. So is a call that would store a name.
		toldToRetry := e.Status == http.StatusServiceUnavailable && e.RetryAfter != "" && strings.Contains(e.Error, "erased")
		if e.Kind == record.Export {
			return (toldToRetry || e.Error == io.ErrUnexpectedEOF.Error()) && (overtaken || r.nameErasedDuring(e))
		}
		return toldToRetry && e.Kind == record.Glimpse && (overtaken || r.nameErasure(e).mayShow(e) && !r.nameErasure(e).mustShow(e))
	}
	switch from, needsSpan := readsFrom(e); refusalCode(e) {
	case "unknown_room":
		return r.erasure.mayShow(e)
	case "unknown_participant":
		return r.nameErasure(e).mayShow(e) || e.Kind == record.Glimpse && r.erasure.mayShow(e)
	case "not_found": // the erasure of a name takes the room's issued verdicts and links along
		return e.Kind == record.Glimpse && (r.erasure.mayShow(e) || r.nameErasure(e).mayShow(e)) || r.halfUnnamed(e)
	case expiredCode:
		// A read that an erasure overtakes cannot tell it from an expiry.
		return needsSpan && h.mayHaveExpired(from, e) || overtaken
	}
	return false
}

// stillThere checks that a call that succeeded was not about something that had been erased or had expired.
func (c *checker) stillThere(e *record.Event) {
	r := c.rooms[roomKey(e)]
	if r == nil || e.Kind == record.Erase || e.Kind == record.Stays {
		return
	}
	if e.Kind == record.Glimpse {
		c.glimpse(r, e)
		return
	}
	if r.erasure.sent != never || r.nameErasure(e).sent != never {
		c.hold(Erased, !r.erasure.mustShow(e), e, "the room is served, and was erased at %d", r.erasure.acked)
		c.hold(Erased, !r.nameErasure(e).mustShow(e), e, "%q finds a name that was erased at %d", e.Text, r.nameErasure(e).acked)
	}
	// The answer's own watermark shows how late the cluster knew it to be, however slow it was.
	if from, needsSpan := readsFrom(e); needsSpan && c.mayHaveExpired(from-readsBefore, e) {
		c.hold(Expires, e.Verdict.Watermark-c.retention <= from+clockSlack, e, "%+v is answered at the watermark %d, and has expired", e.Question, e.Verdict.Watermark)
	}
}

// link checks that a customer's link works until it expires and no longer, and gives nobody else away.
func (c *checker) link(e *record.Event) {
	c.hold(Links, !e.Named, e, "the link gives away another person or an id: %s", e.Text)
	if expires := e.Question.To; c.clockShift(e.Question.From, e.End) == 0 {
		c.hold(Links, e.OK() && e.Start < expires+clockSlack || !e.OK() && e.End > expires-clockSlack, e, "status %d, and the link expires at %d", e.Status, expires)
	}
}

// glimpse checks that no route serves a name once its erasure, or its room's, is acknowledged, whatever raced with that.
func (c *checker) glimpse(r *room, e *record.Event) {
	if r.erasure.mustShow(e) || r.nameErasure(e).mustShow(e) {
		c.hold(Erased, !e.Named, e, "%s has the name of %s, erased at %d", e.Text, e.Question.Participant, min(r.erasure.acked, r.nameErasure(e).acked))
	} else if e.Named {
		c.Counts["names seen before a raced erasure, in "+e.Text]++
	}
}
