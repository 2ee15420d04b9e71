package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
)

// A ticket that asks to wait is held by the gateway that took it. Between two hearings it has no turn, and only follows the
// glances at its room, which all of the room's held tickets share. Whatever it is answered with comes from a hearing made just then,
// so that has all that was acknowledged meanwhile, and nothing that was erased.

const (
	// maxWait is under the 30 s after which many proxies give up on an answer.
	maxWait = 25 * time.Second
	// Two hearings of a held ticket are firstRest apart at least. That doubles up to longestRest while they find the same.
	firstRest, longestRest = 250 * time.Millisecond, 1500 * time.Millisecond
	// No glance sees other rooms. So a verdict that has read them is heard again when what it read is othersLife old, by when their owner has newer votes.
	// One that lanes cannot stamp is heard as often.
	othersLife = 4500 * time.Millisecond
	// releaseWait is how long the held tickets of a process that is stopping may queue for their last hearings. It has 5 s for all requests.
	releaseWait = 3 * time.Second
)

var digestForm = regexp.MustCompile(`^[0-9a-f]{32}$`)

// waiting is what a caller asks to wait for.
type waiting struct {
	atMost time.Duration
	// since is the digest that the caller has. If it is empty, only the status counts.
	since string
}

func (c *call) waiting() (w waiting, _ error) {
	if text := c.param("wait"); text != "" {
		ms, err := strconv.ParseInt(text, 10, 64)
		if err != nil || ms < 0 || ms > maxWait.Milliseconds() {
			return w, apierr.New(apierr.Invalid, "wait must be a whole number of milliseconds, from 0 to %d", maxWait.Milliseconds())
		}
		w.atMost = time.Duration(ms) * time.Millisecond
	}
	w.since = c.param("since")
	if w.since != "" && !digestForm.MatchString(w.since) {
		return w, apierr.New(apierr.Invalid, "since must be the digest of an earlier verdict: 32 hexadecimal digits, in lower case")
	}
	return w, nil
}

// standing is as much of a verdict as says whether it is news, and what could change it.
type standing struct {
	Digest    string           `json:"digest"`
	Watermark int64            `json:"watermark"`
	Waiting   *verdict.Waiting `json:"waiting"`
	Reading   verdict.Reading  `json:"reading"`
}

// heldTicket is one that asks to wait.
type heldTicket struct {
	server *Server
	call   *call
	ticket *ticket
	waiting
	until time.Time

	// last is the latest verdict, which was no news. stamp is that of a glance from before its hearing, or unstamped.
	last  standing
	stamp uint64
	rest  time.Duration
}

// holdTicket returns a ticket's ruling once it is news, or the time is up.
func (s *Server) holdTicket(c *call, t *ticket, w waiting) (*ruling, error) {
	h := &heldTicket{server: s, call: c, ticket: t, waiting: w, until: time.Now().Add(w.atMost), stamp: unstamped, rest: firstRest}
	if t.parsed != nil && t.Options.At == 0 {
		t.Options.At = s.Now().UnixMilli() // "5 minutes ago" must not move meanwhile
	}
	leave, err := s.watches.admit(t.Room)
	if err != nil {
		return nil, err
	}
	defer leave()
	news, err := h.begin()
	if news != nil || err != nil {
		return news, err
	}
	news, err = h.awaitNews()
	// The caller may have signed out meanwhile, or lost their key. A refusal can hold names too.
	if refused := s.admit(c, agents); refused != nil {
		return nil, refused
	}
	return news, err
}

func (h *heldTicket) awaitNews() (news *ruling, err error) {
	for news == nil {
		if err := h.awaitChange(); err != nil {
			return nil, err
		}
		news, err = h.hearAgain()
		if isPassing(err) && !h.isOver() {
			h.stamp = unstamped
		} else if err != nil {
			return nil, err
		}
	}
	return news, nil
}

// isOver reports whether the ticket is to be held no longer.
func (h *heldTicket) isOver() bool { return !time.Now().Before(h.until) || h.server.isStopping() }

// begin makes the first hearing. It glances at the room before that, so that nothing can come unseen in between.
// If only the status counts, and the glance shows that to be provisional, no hearing is needed yet.
func (h *heldTicket) begin() (news *ruling, _ error) {
	if t := h.ticket; t.parsed == nil { // free text has no span yet
		began := time.Now()
		ctx, cancel := context.WithTimeout(h.call.Context(), min(h.atMost, firstRest))
		defer cancel()
		glance, openUntil, err := h.server.service.GlanceAhead(ctx, t.Room, t.Participant, t.Span)
		h.call.held += time.Since(began)
		if err == nil { // or else the hearing finds out why
			h.stamp = sightOf(glance, 0).stamp
		}
		if openUntil != 0 && h.since == "" {
			h.last = standing{Watermark: glance.Watermark, Waiting: &verdict.Waiting{Until: openUntil}, Reading: verdict.Reading{Room: t.Room}}
			return nil, nil
		}
	}
	return h.hear(h.call.Context())
}

// hear returns the ticket's ruling if that is news or the wait is over, and otherwise nil.
func (h *heldTicket) hear(ctx context.Context) (news *ruling, _ error) {
	ctx, repay := h.server.memory.Lend(ctx)
	defer repay()
	err := h.server.ruleAnywhere(ctx, h.ticket, h.call.about, func(r *ruling) error {
		h.last = standing{}
		if err := json.Unmarshal(r.JSON, &h.last); err != nil {
			return fmt.Errorf("a held ticket's verdict: %w", err)
		}
		if h.last.Waiting != nil {
			h.last.Waiting.OthersAge = r.OthersAge
		}
		changed := h.since != "" && h.last.Digest != h.since
		settled := r.Status != verdict.Provisional || h.last.Waiting == nil
		if changed || settled || h.isOver() {
			kept := *r
			kept.JSON, news = bytes.Clone(r.JSON), &kept
		}
		return nil
	})
	return news, err
}

// hearAgain lets only a few held tickets at a time compete with new ones. Many may be due together, as when a room's watermark jumps.
func (h *heldTicket) hearAgain() (news *ruling, err error) {
	ctx, began, stopping := h.call.Context(), time.Now(), h.server.isStopping()
	h.ticket.waited = 0
	longest := h.server.patience(h.ticket) / 2
	if stopping {
		longest = releaseWait
	}
	queueing, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	err = h.server.gates.rehearings.pass(queueing, h.last.Reading.Room, func() (err error) {
		if !stopping {
			h.ticket.waited = time.Since(began)
		}
		news, err = h.hear(fanout.Begin(ctx))
		return err
	})
	if news == nil {
		h.call.held += time.Since(began)
	}
	return news, err
}

// awaitChange returns when the ticket is worth another hearing. It fails if the caller has left.
func (h *heldTicket) awaitChange() error {
	heard := time.Now()
	defer func() { h.call.held += time.Since(heard) }()
	var counted clock.Span
	if h.since != "" {
		counted = clock.Span{From: h.last.Reading.From, To: h.last.Reading.To}
	}
	sights, stop := h.server.watches.follow(h.last.Reading.Room, counted)
	defer stop()
	timeUp := time.After(time.Until(h.until))
	var due <-chan time.Time
	for latest := (sight{stamp: h.stamp}); ; {
		select {
		case <-timeUp:
			return nil
		case <-h.server.Stopping:
			return nil
		case <-h.call.Context().Done():
			return h.call.Context().Err()
		case latest = <-sights:
			if rest, prompted := h.restAfter(latest); prompted {
				due = time.After(time.Until(heard.Add(rest)))
			}
		case <-due:
			h.stamp, h.rest = latest.stamp, min(2*h.rest, longestRest)
			return nil
		}
	}
}

// restAfter says how long after the last hearing the next is due, if a sight gives a reason for one.
func (h *heldTicket) restAfter(now sight) (_ time.Duration, prompted bool) {
	awaited := h.last.Waiting
	closes := now.watermark >= awaited.Until
	untilStale := max(firstRest, othersLife-time.Duration(awaited.OthersAge)*time.Millisecond)
	switch {
	case now.gone, closes && h.last.Watermark < awaited.Until:
		return firstRest, true
	case closes: // only other rooms keep it provisional
		return min(h.rest, untilStale), true
	case h.since == "":
		return 0, false
	case now.stamp != h.stamp:
		return min(h.rest, untilStale), true
	}
	readsOthers := awaited.OthersAge > 0 || len(awaited.Relays) > 0
	return untilStale, readsOthers || now.stamp == unstamped
}

func (s *Server) isStopping() bool {
	select {
	case <-s.Stopping:
		return true
	default:
		return false
	}
}
