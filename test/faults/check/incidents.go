package check

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"

	"example.com/freezeframe/test/faults/record"
)

// scope returns the rooms of an incident of a fleet's relay or of one room, unless they are not all in the closing audit.
// A timed check also takes an id's later meetings, and a fleet of which a room was erased.
func (c *checker) scope(i record.Incident, list *record.Event) []*room {
	rooms := c.fleets[i.Culprit]
	if r := c.lastLife(i.Room); rooms == nil && r != nil && r.fleet == "" && (c.Timed || r == c.rooms[roomKey(&record.Event{Room: i.Room})]) {
		rooms = []*room{r}
	}
	erasureCounts := c.Timed && len(rooms) > 1 && rejudged(rooms, list)
	if slices.ContainsFunc(rooms, func(r *room) bool {
		return !r.audited && (!erasureCounts || r.erasure.acked == never) || r.sessions["s-0"].sent < c.ownIncidentsFrom
	}) {
		return nil
	}
	return rooms
}

// lastLife returns the last room that had an id, if any did.
func (h *history) lastLife(id string) (r *room) {
	for e := (&record.Event{Room: id}); h.rooms[roomKey(e)] != nil; e.Life++ {
		r = h.rooms[roomKey(e)]
	}
	return r
}

// punctual reports whether all of the rooms' reports came within the allowance. After one that did not, a final incident takes some seconds to be judged again.
func (c *checker) punctual(rooms []*room) bool {
	for _, r := range rooms {
		for _, s := range r.sessions {
			if s.late || slices.ContainsFunc(s.reports, func(m *made) bool {
				return m.late || r.fleet != "" && (m.end < s.acked+clockSlack || c.served(m.end, m.acked) >= c.lateness-clockSlack)
			}) {
				return false
			}
		}
	}
	return true
}

// rejudged reports whether the rooms' last report came so long before the list that their incidents must have been judged again since.
func rejudged(rooms []*room, list *record.Event) bool {
	since := list.Start - record.RejudgedWithin.Milliseconds()
	for _, r := range rooms {
		if r.erasure.sent != never && r.erasure.acked > since {
			return false
		}
		for _, s := range r.sessions {
			if slices.ContainsFunc(s.reports, func(m *made) bool { return m.acked > since }) {
				return false
			}
		}
	}
	return true
}

// incidents holds the closing list of incidents against diagnose on the clients' own reports, and against the webhook's posts. It follows digests.
func (c *checker) incidents() error {
	at := slices.IndexFunc(c.events, func(e *record.Event) bool { return e.Kind == record.Incidents })
	if at < 0 || !slices.ContainsFunc(slices.Collect(maps.Values(c.rooms)), func(r *room) bool { return r.audited }) { // a drill audits none
		return nil
	}
	list := c.events[at]
	offline, err := diagnoseIncidents(c.Binary, filepath.Join(c.Dir, allFile))
	if err != nil {
		return err
	}
	listed := map[string]bool{}
	for _, got := range list.Incidents {
		c.hold(Incidents, !listed[got.ID], list, "%+v is listed twice", got)
		listed[got.ID] = true
		if r := c.lastLife(got.Room); r != nil && (c.Timed || r == c.rooms[roomKey(&record.Event{Room: got.Room})]) {
			c.hold(Erased, !r.erasure.mustShow(list), list, "%+v is of a room that was erased", got)
		}
		if rooms := c.scope(got, list); rooms != nil && got.Status != "provisional" && (c.punctual(rooms) || rejudged(rooms, list)) {
			want := offline[got.ID]
			want.Status = got.Status
			c.hold(Incidents, got == want, list, "the cluster has %+v, and diagnose gives %+v", got, want)
			c.Counts["incidents held against diagnose: "+got.Side+", "+got.Status]++
		}
	}
	for _, want := range offline {
		if rooms := c.scope(want, list); rooms != nil && want.Start < list.Question.To && (c.punctual(rooms) || len(rooms) > 1 || c.Timed && rejudged(rooms, list)) {
			c.hold(Incidents, listed[want.ID], list, "diagnose gives %+v, and the cluster has no such incident", want)
		}
	}
	var underOldRules map[string]record.Incident
	if c.OldBinary != "" && c.ownIncidentsFrom != 0 {
		underOldRules, err = diagnoseIncidents(c.OldBinary, filepath.Join(c.Dir, auditedFile))
		if err != nil {
			return err
		}
	}
	c.named(list, underOldRules)
	if list.All {
		c.hooks(list)
	}
	return nil
}

// diagnoseIncidents returns those that a binary finds in a recording, by id.
func diagnoseIncidents(binary, recordingPath string) (map[string]record.Incident, error) {
	out, err := exec.Command(binary, "diagnose", recordingPath, "--incidents").Output()
	if err != nil {
		return nil, fmt.Errorf("diagnose --incidents: %w", err)
	}
	found := map[string]record.Incident{}
	for line := range bytes.Lines(out) {
		var i record.Incident
		if err := json.Unmarshal(line, &i); err != nil {
			return nil, fmt.Errorf("diagnose --incidents: %w", err)
		}
		found[i.ID] = i
	}
	return found, nil
}

// named checks that the incident that a verdict names blames the same culprit at the same time, and that a final one is named.
// An id that is not in the closing list may have been withdrawn.
// Until an upgrade has had an incident judged again, it may be as the earlier release's diagnose gives it.
func (c *checker) named(list *record.Event, underOldRules map[string]record.Incident) {
	// An incident lasts until its culprit has been well for so long, in ms.
	const lull = 5000
	listed := map[string]record.Incident{}
	for _, i := range list.Incidents {
		listed[i.ID] = i
	}
	for _, r := range c.rooms {
		for _, e := range r.tickets {
			v := e.Verdict
			same := func(i record.Incident, slack int64) bool {
				return i.Side == v.Side && i.Culprit == v.Culprit && (i.Room == "" || i.Room == r.id) && i.Start-slack < v.End && (i.End == 0 || v.Start < i.End+slack)
			}
			if i, found := listed[v.Incident]; found {
				old, had := underOldRules[i.ID]
				stoodSo := had && e.Start < c.upgraded+record.RejudgedWithin.Milliseconds() && same(old, lull)
				c.hold(Incidents, same(i, lull) || stoodSo, e, "%+v blames %s %q in %d..%d, and names %+v", e.Question, v.Side, v.Culprit, v.Start, v.End, i)
				c.Counts["verdicts that name an incident"]++
			}
			if len(e.Incidents) > 0 && (c.Timed || !e.Hurried) && same(e.Incidents[0], 0) {
				c.hold(Incidents, v.Incident != "", e, "%+v does not name %+v", e.Question, e.Incidents[0])
			}
		}
	}
}

// hooks checks that posts are signed, that a repeat is the same event, and that each fleet's incident was opened and then ended.
func (c *checker) hooks(list *record.Event) {
	events, told := map[string]*record.Event{}, map[string][]string{}
	for _, e := range c.events {
		if e.Kind != record.Hook {
			continue
		}
		c.hold(Webhook, e.Error == "" && e.Session != "", e, "the post %q cannot be verified: %s", e.Session, e.Error)
		id := e.Incidents[0].ID
		if first := events[e.Session]; first != nil {
			c.hold(Webhook, first.Text == e.Text && first.Incidents[0].ID == id, e, "%s is %s of %s, and was %s of %s", e.Session, e.Text, id, first.Text, first.Incidents[0].ID)
			c.Counts["webhook posts that were repeats"]++
			continue
		}
		events[e.Session], told[id] = e, append(told[id], e.Text)
		c.hold(Webhook, told[id][0] == "incident.opened", e, "the events of %s are %v", id, told[id])
	}
	for _, i := range list.Incidents {
		if events := told[i.ID]; c.fleets[i.Culprit] != nil && i.Status != "provisional" {
			c.hold(Webhook, len(events) > 1 && events[len(events)-1] == "incident.ended", list, "the events of %+v are %v", i, events)
		}
	}
}
