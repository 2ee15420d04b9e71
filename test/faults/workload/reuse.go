package workload

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"example.com/freezeframe/test/faults/record"
)

// expiryPatience is how long after its time something may still be served, as faults pause the retention.
const expiryPatience = 80 * time.Second

// trace is a route that shows something of a meeting, by a text in its answer.
type trace struct{ what, key, path, text string }

// meet replays a meeting with a guest that has just ended, has a verdict issued and a link made, and returns where it shows.
func (w *Workload) meet(id, meeting string, guest int, rng *rand.Rand) (traces []trace) {
	r := w.pastRoom("", shortLivedSize, replayLength, rng)
	r.id, r.meeting, r.guest = id, meeting, guest
	r.queued = true // Only a sender's incident names the room.
	deliverAll(w.ctx, backlogs(w.open(w.ctx, r, rng)))
	var kept struct{ ID, Token string }
	room, q, turn := "/v1/rooms/"+id, "?"+spanQuery(r.question(guest, 0)).Encode(), 0
	for _, route := range []string{"/issued", "/shared"} {
		w.insist(w.ctx, &turn, func(node string) bool {
			e := &record.Event{Node: node}
			w.call(w.ctx, e, ticketPatience, w.AgentKey, room+route+q, struct{}{}, into(&kept))
			return e.OK()
		})
	}
	span := fmt.Sprintf("?from=%d&to=%d", r.start, r.end)
	return []trace{
		{"the list of names", w.AgentKey, room + "/names", name(guest)},
		{"the recording", w.AgentKey, room + "/recording", name(guest)},
		{"the search of people", w.AgentKey, "/v1/people/" + participant(guest) + "/sessions" + span, name(guest)},
		{"an issued verdict", w.AgentKey, room + "/issued/" + kept.ID, kept.ID},
		{"a customer's link", kept.Token, "/v1/shared", "reply"},
		{"the list of incidents", w.AgentKey, "/v1/incidents" + span, id},
	}
}

// awaitTraces waits until every process shows each trace, or none does, and records how that went.
func (w *Workload) awaitTraces(meeting string, traces []trace, shown bool, deadline time.Time) {
	for _, t := range traces {
		for _, node := range w.URLs() {
			var wrong error
			for tried := false; !tried || wrong != nil && time.Now().Before(deadline) && sleep(w.ctx, retryPause); tried = true {
				e, found := &record.Event{Node: node}, false
				w.call(w.ctx, e, ticketPatience, t.key, t.path, nil, func(text []byte) error {
					found = bytes.Contains(text, []byte(t.text))
					return nil
				})
				// A link's own token ends with the retention.
				gone := e.Status == http.StatusNotFound || e.Status == http.StatusUnauthorized && t.key != w.AgentKey
				wrong = nil
				if found != shown || !e.OK() && !gone {
					wrong = fmt.Errorf("%s answers %d %s, and shows it: %v", node, e.Status, e.Error, found)
				}
			}
			w.Record.Look(record.Expires, meeting+" in "+t.what, wrong)
		}
	}
}

// Reuse holds two meetings under one id, and looks for both once the first has expired. The Retention must be about three minutes.
func (w *Workload) Reuse() {
	rng, id := rand.New(rand.NewPCG(w.Seed, 0)), fmt.Sprint("faults-weekly-", record.Now())
	first := w.meet(id, "", racerSeat, rng)
	expires := time.Now().Add(w.Retention)
	sleep(w.ctx, w.Retention*2/3)
	w.awaitTraces("the first meeting", first, true, time.Now().Add(ticketPatience))
	sleep(w.ctx, time.Until(expires)-replayLength*time.Millisecond)
	second := w.meet(id, "later-", racerSeat+names, rng)
	w.awaitTraces("the first meeting, which has expired,", first, false, expires.Add(expiryPatience))
	w.awaitTraces("the second meeting", second, true, time.Now().Add(expiryPatience))
}
