package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"example.com/freezeframe/test/faults/record"
)

// calls checks each event by itself. The workload makes only valid requests, about rooms whose registration was acknowledged,
// though some have been erased or have expired since.
func (c *checker) calls() {
	drained := false
	for _, e := range c.events {
		switch {
		case e.Kind == record.Drained:
			drained = true
		case e.Kind == record.Fault:
			c.Counts["faults"]++
			c.Counts["faults: "+e.Fault.Name]++
			c.Checked[Recovers]++
		case e.Kind == record.Library, e.Kind == record.Hook:
		case e.Kind == record.Look:
			c.hold(Promise(e.Promise), e.Error == "", e, "%s: %s", e.Text, e.Error)
		case e.Kind == record.Quiet:
			c.Counts["with no fault: ms"] += int(e.End - e.Start)
			c.Counts["with no fault: nodes that stood for election"] += e.Count
		case e.Kind == record.Link && (e.OK() || e.Status == http.StatusUnauthorized):
			c.link(e)
		case e.Kind == record.Stuck, e.Kind == record.Crash:
			c.hold(Recovers, false, e, "%s", e.Error)
		case e.Kind == record.Mistake && (e.OK() || e.Status != 0 && e.RetryAfter == ""):
			c.hold(Once, refusalCode(e) == e.Text, e, "a request that must be refused as %s got %d %s", e.Text, e.Status, e.Error)
		case e.OK():
			c.Counts["calls answered"]++
			c.hold(ClearRefusal, e.Error == "", e, "the answer cannot be read: %s", e.Error)
			c.stillThere(e)
		case c.isGone(e):
			c.Counts["calls on what was erased or had expired"]++
		case e.Status != 0:
			c.Counts["calls refused"]++
			c.refusal(e)
		case e.Error != "":
			c.Counts["calls unanswered"]++
		}
		if server := e.Ack.Server; server != 0 || e.Kind == record.Time && e.OK() {
			right := func(at int64) bool { return at >= e.Start-clockSlack && at <= e.End+clockSlack }
			c.hold(RightTime, right(server) || right(server-c.clockShift(e.Start, e.End)), e, "the server's time is %d ms off", server-e.End)
		}
	}
	c.hold(Recovers, drained, c.events[len(c.events)-1], "the record ends before its closing audit")
	c.Counts["outages"] = len(c.outages)
}

func (c *checker) refusal(e *record.Event) {
	code := refusalCode(e)
	if code == expiredCode || code == "unknown_room" || strings.Contains(e.Error, "from when reports are kept") {
		c.hold(Expires, false, e, "%+v is refused too soon: %s", e.Question, e.Error)
	}
	if strings.Contains(e.Error, "this verdict has been final") {
		c.Counts["tickets refused as they would be provisional after a final"]++
	}
	_, err := strconv.Atoi(e.RetryAfter)
	temporary := e.Status == http.StatusTooManyRequests || e.Status == http.StatusServiceUnavailable
	c.hold(ClearRefusal, code != "" && temporary && err == nil, e, "status %d, Retry-After %q: %s", e.Status, e.RetryAfter, e.Error)
}

// refusalCode is empty unless the body is an error with a code and a message.
func refusalCode(e *record.Event) string {
	var body struct {
		Error struct{ Code, Message string }
	}
	if json.Unmarshal([]byte(e.Error), &body) != nil || body.Error.Message == "" {
		return ""
	}
	return body.Error.Code
}

// Latencies are the times that some tickets took, in ms.
type Latencies struct {
	Answered []int64
	Failed   int
}

func (l *Latencies) String() string {
	sorted := slices.Sorted(slices.Values(l.Answered))
	if len(sorted) == 0 {
		return fmt.Sprintf("none answered, %d not", l.Failed)
	}
	n := len(sorted)
	return fmt.Sprintf("%d answered, %d not; median %d ms, p99 %d ms, slowest %d ms", n, l.Failed, sorted[n/2], sorted[n*99/100], sorted[n-1])
}

// availability looks at the calls to the other processes while one alone was away.
func (c *checker) availability() {
	for _, f := range c.absences {
		if c.Away[f.Fault.Name] == nil {
			c.Away[f.Fault.Name] = &Latencies{}
		}
		tickets := c.Away[f.Fault.Name]
		for _, e := range c.events {
			if e.Node == "" || e.Restored || e.Start < f.Start || e.Start >= f.Fault.Until || slices.ContainsFunc(c.absences, func(away *record.Event) bool {
				return e.Node == away.Fault.Alone && cmp.Or(e.Unread, e.Start) <= away.Fault.Until && e.End >= away.Start
			}) || c.brokenEarlier(e) {
				continue
			}
			answered := c.answered(e)
			took := max(0, e.End-e.Start-e.Wait) // the time for which it asked to wait does not count
			if e.Kind == record.Ticket && answered {
				tickets.Answered = append(tickets.Answered, took)
			} else if e.Kind == record.Ticket {
				tickets.Failed++
			}
			if c.Timed && e.Kind == record.Ticket {
				c.hold(Prompt, answered && took <= ticketLimit, e, "status %d after %d ms %s", e.Status, e.End-e.Start, e.Error)
			}
			if c.Timed && f.Fault.Graceful {
				c.hold(Seamless, answered, e, "status %d: %s", e.Status, e.Error)
			}
		}
	}
}

// answered reports whether a call got the answer that a healthy cluster would give.
func (h *history) answered(e *record.Event) bool {
	return e.OK() || h.isGone(e) || e.Kind == record.Mistake && refusalCode(e) == e.Text || e.Odd && refusalCode(e) == "rate_limited" ||
		e.Kind == record.Link && e.Status == http.StatusUnauthorized
}

// brokenEarlier reports whether a call found its stream dead because a fault that is over had ended the process since the stream was last used.
func (h *history) brokenEarlier(e *record.Event) bool { return e.Status == 0 && h.restartedSinceUse(e) }

// readOldGoodbye reports whether a call found on its stream the goodbye of such a process.
func (h *history) readOldGoodbye(e *record.Event) bool {
	return e.Status == http.StatusServiceUnavailable && strings.Contains(e.Error, "shutting down") && h.restartedSinceUse(e)
}

func (h *history) restartedSinceUse(e *record.Event) bool {
	return e.Unread != 0 && slices.ContainsFunc(h.faults, func(f *record.Event) bool {
		return e.Unread <= f.End && f.End < e.Start && slices.Contains(f.Fault.Restarted, e.Node)
	})
}

// clockShift returns by how many ms all the cluster's clocks were ahead at some time between two moments. It then takes their time.
func (h *history) clockShift(from, to int64) int64 {
	for _, f := range h.faults {
		if f.Fault.ClockShift != 0 && to >= f.Start && (from <= f.End || f.Fault.ClockShift > 0) {
			return f.Fault.ClockShift
		}
	}
	return 0
}

// faultBefore names the latest fault that had begun at a moment.
func (h *history) faultBefore(at int64) string {
	name := "no fault"
	for _, e := range h.faults {
		if e.Start <= at {
			name = e.Fault.Name
		}
	}
	return name
}
