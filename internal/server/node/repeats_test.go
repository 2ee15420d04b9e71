package node_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// asker asks one ticket again and again. It gives the service the cluster's rooms and votes, and incidents of the test's own.
type asker struct {
	*cluster
	call
	service   *query.Service
	readings  atomic.Int64
	incidents []incident.Incident
}

func (a *asker) Open(ctx context.Context, id string) (query.Room, error) {
	room, err := a.nodes[0].Router.Open(ctx, id)
	return countedRoom{room, &a.readings}, err
}

func (a *asker) Votes(ctx context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	return patientVotes{a.nodes[0].Router}.Votes(ctx, q)
}

func (a *asker) IncidentsAt(context.Context, incident.Subject, clock.Span) ([]incident.Incident, error) {
	return a.incidents, nil
}

// countedRoom counts the questions that read reports.
type countedRoom struct {
	query.Room
	readings *atomic.Int64
}

func (r countedRoom) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	if q.Accounts != nil || q.Windows != nil {
		r.readings.Add(1)
	}
	return r.Room.Ask(ctx, q)
}

func (a *asker) askOf(service *query.Service) (v *verdict.Verdict, text string) {
	check(a.t, a.inTurn(func() (err error) {
		v, err = service.Verdict(a.ctx, a.id, "u-1", a.span(), query.Options{})
		return err
	}))
	v.Watermark = 0 // it moves
	return v, string(must(json.Marshal(v)))
}

func (a *asker) stampOf(ends clock.Span) (answer *scan.Answer) {
	check(a.t, a.inTurn(func() (err error) {
		answer, err = must(a.Open(a.ctx, a.id)).Ask(a.ctx, &scan.Question{Stamp: &scan.StampQuestion{Ends: ends}, Saved: []clock.Span{ends}})
		return err
	}))
	return answer
}

// expectNews checks that the next answer is new and right, and that the same is then soon given without reading a report.
func (a *asker) expectNews(after, before string) (text string) {
	a.t.Helper()
	_, text = a.askOf(a.service)
	if _, want := a.askOf(query.New(a, time.Now)); text != want || text == before {
		a.t.Fatalf("after %s the verdict is\n%s\nand not\n%s\nIt was\n%s", after, text, want, before)
	}
	a.eventually("after "+after+" a ticket reads no reports", func() bool {
		a.readings.Store(0)
		if _, again := a.askOf(a.service); again != text {
			a.t.Fatalf("after %s the verdict goes from\n%s\nto\n%s", after, text, again)
		}
		return a.readings.Load() == 0
	})
	return text
}

func TestARepeatReadsNoReportsUnlessSomethingHasChanged(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{LaneSize: 4, Lateness: time.Hour})
	a := &asker{cluster: c, call: call{id: "again", relay: "fra-1", opened: time.Now().Add(-10 * time.Minute).UnixMilli(), people: 16, hit: true, uplink: true}}
	a.service = query.New(a, time.Now)
	const straggler, unsynced = 14, 15
	router, sessions := c.nodes[0].Router, a.sessions()
	addresses := must(router.Registrar.Register(c.ctx, a.id, sessions))
	send := func(session int, reports []report.Report) { c.post(addresses, []batch{{session, reports}}) }
	for i := range straggler {
		send(i, a.reports(i, 0, callSeconds))
	}
	// These reports are placed by a clock that is 9 s slow, until the next brings a time exchange.
	slow := a.reports(unsynced, 0, callSeconds)
	for i := range slow {
		slow[i].T -= 9000
		slow[i].Clock[0].Sent -= 9000
		slow[i].Clock[0].Received -= 9000
		if i != 50 {
			slow[i].Clock = nil
		}
	}
	send(unsynced, slow[38:50])
	text := a.expectNews("the first reports", "")

	send(straggler, a.reports(straggler, 0, callSeconds-1))
	text = a.expectNews("a straggler's reports", text)

	// They move within this span, so its count of reports stays the same.
	moving := clock.Span{From: a.opened + 20_000, To: a.opened + 50_500}
	before := a.stampOf(moving)
	send(unsynced, slow[50:51])
	if after := a.stampOf(moving); after.Stamp == before.Stamp || after.Saved.Reports[0] != before.Saved.Reports[0] {
		t.Errorf("%+v and %+v have become %+v and %+v", before.Stamp, before.Saved, after.Stamp, after.Saved)
	}
	text = a.expectNews("a time exchange", text)

	v, _ := a.askOf(a.service)
	a.incidents = []incident.Incident{{ID: "i-1", Blame: v.Blame, Start: v.Start, End: v.End}}
	text = a.expectNews("an incident", text)

	sessions[1].LeftAt, sessions[1].LeftReason = a.span().To-1000, "PARTICIPANT_REMOVED"
	sessions[1].Measured = report.False
	must(router.Registrar.Register(c.ctx, a.id, sessions[1:2]))
	text = a.expectNews("a remark on the person", text)

	check(t, c.erase(a.id, "u-0", 0))
	if now := a.expectNews("the erasure of the host's name", text); !strings.Contains(text, "Guest 0") || strings.Contains(now, "Guest 0") {
		t.Errorf("%s\nhas become\n%s", text, now)
	}
}

func TestARepeatIsNotTakenFromARoomThatWasErased(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{Lateness: time.Hour})
	a := &asker{cluster: c, call: call{id: "reloaded", relay: "fra-1", opened: time.Now().Add(-10 * time.Minute).UnixMilli(), people: 4, hit: true, uplink: true}}
	a.service = query.New(a, time.Now)
	c.hold(a.call)
	c.finalOn(a.call)
	text := a.expectNews("the call", "")

	check(t, c.erase(a.id, "", 0))
	a.hit = false
	c.load(a.id, a.sessions()...)
	c.hold(a.call)
	c.eventually("it is closed", func() bool { v, err := c.ticket(a.call); return err == nil && v.Status != verdict.Provisional })
	a.expectNews("as many other reports have been loaded", text)
}

func TestARepeatFollowsTheOtherRoomsThatItsVerdictRead(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{Lateness: time.Hour})
	a := &asker{cluster: c, call: call{id: "pair", relay: "fra-1", opened: time.Now().Add(-10 * time.Minute).UnixMilli(), people: 2, hit: true}}
	a.service = query.New(a, time.Now)
	c.hold(a.call)
	alone := c.finalOn(a.call)
	a.expectNews("the call", "")

	for _, id := range []string{"second", "third", "fourth"} {
		other := a.call
		other.id = id
		c.hold(other)
	}
	v, text := a.askOf(a.service)
	if _, want := a.askOf(query.New(a, time.Now)); text != want || v.Digest == alone.Digest {
		t.Errorf("with other rooms the verdict is\n%s\nand not\n%s", text, want)
	}
}
