package httpapi

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/panics"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/report"
)

// call is one request, with what is known of its caller and its subject.
// Reading a parameter notes it for the audit log.
type call struct {
	*http.Request
	who     auth.Caller
	subject audit.Entry
	judged  bool // the subject is a verdict's
	query   url.Values
	// audited says that the route is, and answered that the entry of its answer has been written.
	audited, answered bool
	// looksUp says that the route gives out stored data, and withheld that none of it may leave, for want of an entry.
	looksUp, withheld bool
	// admission is how long it took to find out who calls, which for a sign-in means asking the cluster.
	admission time.Duration
	// held is how long it waited because its caller asked for that, which is no part of the time to answer.
	held time.Duration
}

// handler answers a call, or returns the error to answer with.
type handler func(http.ResponseWriter, *call) error

// serve wraps a route in what all of them share: access, errors, metrics and the audit log.
func (s *Server) serve(rt endpoint) http.Handler {
	seconds := requestSeconds.WithLabelValues(rt.name)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		start, c := time.Now(), &call{Request: r, subject: audit.Entry{Action: rt.name}, audited: rt.audited}
		c.looksUp = rt.who.console || rt.name == "backup"
		control := http.NewResponseController(w)
		_ = control.SetWriteDeadline(start.Add(2 * stallLimit))
		if r.ContentLength != 0 {
			_ = control.SetReadDeadline(start.Add(stallLimit))
		}
		w.Header().Set("Cache-Control", "no-store")
		err := s.admit(c, rt.who)
		c.admission = time.Since(start)
		if err == nil {
			err = s.answer(w, c, rt)
		}
		if err == nil {
			s.auditAnswer(c)
		} else {
			e := reason(err)
			s.auditFailure(c, e)
			refusals.WithLabelValues(rt.name, countedAs(r, e.Code)).Inc()
			switch {
			case c.withheld:
				err = nil // nothing has left that would have to be broken off
			case rt.visited && strings.Contains(r.Header.Get("Accept"), "text/html"):
				_ = redirect(w, auth.FrontPage+"#refused="+string(e.Code))
			case !errors.Is(err, errCutShort):
				writeRefusal(w, e)
			}
		}
		if c.withheld {
			refuseUnrecorded(w)
		}
		seconds.Observe((time.Since(start) - c.held).Seconds())
		if errors.Is(err, errCutShort) {
			panic(http.ErrAbortHandler)
		}
	})
}

// answer runs a route's handler. The server would log its panic among the failed handshakes, which nobody reads.
func (s *Server) answer(w http.ResponseWriter, c *call, rt endpoint) (err error) {
	var panicked error
	defer func() {
		if panicked != nil {
			err = errors.Join(panicked, errCutShort) // a part of the answer may have been sent
		}
	}()
	defer panics.Panic(rt.name, &panicked)
	if rt.audited {
		w = &auditedWriter{w, s, c}
	}
	if rt.who.console || slices.Contains(rt.who.roles, auth.Backend) {
		return s.answerWhole(w, c, rt.handle)
	}
	return rt.handle(w, c)
}

func (c *call) about(r *verdict.Reading) {
	c.subject.Room, c.subject.Participant, c.subject.From, c.subject.To = r.Room, r.Participant, r.From, r.To
	c.judged = true
}

func (c *call) param(name string) string {
	if c.query == nil {
		// Go drops a parameter with a semicolon in it, and a typed ticket may well have one.
		c.query, _ = url.ParseQuery(strings.ReplaceAll(c.URL.RawQuery, ";", "%3B"))
	}
	return c.query.Get(name)
}

// slash stands in for the id "/" while a path is matched, since ServeMux takes
// that segment for the path's end. It is not UTF-8, so it is no other id.
const slash = "\xff/"

func hideSlashIDs(u *url.URL) {
	if u.RawPath == "" {
		return
	}
	segments := strings.Split(u.RawPath, "/")
	for i, segment := range segments {
		if strings.EqualFold(segment, "%2F") {
			segments[i] = url.PathEscape(slash)
		}
	}
	u.RawPath = strings.Join(segments, "/")
	u.Path, _ = url.PathUnescape(u.RawPath) // it was valid before
}

// id returns the named id from the path, or else from the query.
func (c *call) id(name string, note *string) (string, error) {
	id := c.PathValue(name)
	switch id {
	case slash:
		id = "/"
	case "":
		id = c.param(name)
	}
	if err := report.CheckID(name, id); err != nil {
		return "", invalid(err)
	}
	*note = id
	return id, nil
}

func (c *call) room() (string, error) { return c.id("room", &c.subject.Room) }

func (c *call) participant() (string, error) { return c.id("participant", &c.subject.Participant) }

// millis returns a time or duration. If it is absent, that is otherwise, or an error if otherwise is nil.
func (c *call) millis(name string, otherwise *int64) (int64, error) {
	text := c.param(name)
	if text == "" && otherwise != nil {
		return *otherwise, nil
	}
	ms, err := strconv.ParseInt(text, 10, 64)
	if err != nil || ms < 0 {
		return 0, apierr.New(apierr.Invalid, "%s must be given as a whole number of milliseconds, and not negative", name)
	}
	// No report lies beyond, and sums of times must not overflow.
	return min(ms, 2*report.MaxTime), nil
}

// span returns from and to, both of which are required.
func (c *call) span() (clock.Span, error) { return c.spanWithin(nil, nil) }

// openSpan returns from and to, where one that is absent sets no bound.
func (c *call) openSpan() (clock.Span, error) {
	all := clock.Always
	span, err := c.spanWithin(&all.From, &all.To)
	return span, cmp.Or(err, query.CheckUnit("from", span.From), query.CheckUnit("to", span.To))
}

func (c *call) spanWithin(from, to *int64) (span clock.Span, err error) {
	span.From, err = c.millis("from", from)
	if err != nil {
		return span, err
	}
	span.To, err = c.millis("to", to)
	if err != nil {
		return span, err
	}
	if span.Empty() {
		return span, apierr.New(apierr.Invalid, "from must be before to")
	}
	c.subject.From = max(0, span.From)
	if span.To != clock.Always.To {
		c.subject.To = span.To
	}
	return span, nil
}
