package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/auth"
)

// openRig has room 7731 filled, with a watermark that has not passed its tickets' time.
type openRig struct {
	*rig
	closed, erased, overloaded, oldLanes atomic.Bool
	hearings, glances, hurries           atomic.Int64
	digest                               string
}

func newOpenRig(t *testing.T) *openRig {
	b := &openRig{rig: newRig(t)}
	b.cluster.onAnswer = func(q *scan.Question, a *scan.Answer) error {
		switch {
		case q.Coverage != nil:
			b.hearings.Add(1)
		case q.Hurry:
			b.hurries.Add(1)
		case q.Late == nil && q.People == nil:
			b.glances.Add(1)
		}
		if !b.closed.Load() {
			a.Watermark = opened
		}
		if b.oldLanes.Load() {
			a.Saved = scan.Saved{}
		}
		switch {
		case b.erased.Load():
			return apierr.New(apierr.UnknownRoom, "erased")
		case b.overloaded.Load() && q.Coverage != nil:
			return apierr.New(apierr.Overloaded, "busy")
		}
		return nil
	}
	b.fillRoom()
	b.digest = b.want(http.StatusOK, ticketLine, b.as(auth.Agent), "").json["digest"].(string)
	b.hearings.Store(0)
	return b
}

// hold asks a ticket, and makes a change 3 s later. It returns the answer, and how long that took.
func (b *openRig) hold(line, body string, change func()) (reply, time.Duration) {
	var changing sync.WaitGroup
	defer changing.Wait()
	changing.Go(func() {
		time.Sleep(3 * time.Second)
		change()
	})
	began := time.Now()
	return b.do(line, b.as(auth.Agent), body), time.Since(began)
}

func (b *openRig) addWitness() { b.fillSession("u-5", "Di") }

func TestAHeldTicketIsAnsweredWhenThereIsNews(t *testing.T) {
	const text = "Bo, room 7731, around 20:12"
	for name, c := range map[string]struct {
		line, body string
		// noSince leaves the digest out.
		noSince bool
		change  func(*openRig)
		code    int
		status  string
		// It is answered from then on, within a second and the slack.
		after, slack time.Duration
		sameness     bool
	}{
		"nothing happens":              {line: ticketLine, change: func(*openRig) {}, status: "provisional", after: 20 * time.Second, sameness: true},
		"a witness reports":            {line: ticketLine, change: (*openRig).addWitness, status: "provisional", after: 3 * time.Second},
		"a witness, with no digest":    {line: ticketLine, noSince: true, change: (*openRig).addWitness, status: "provisional", after: 20 * time.Second},
		"the watermark passes":         {line: ticketLine, change: func(b *openRig) { b.closed.Store(true) }, status: "final", after: 3 * time.Second, sameness: true},
		"it passes, with no digest":    {line: ticketLine, noSince: true, change: func(b *openRig) { b.closed.Store(true) }, status: "final", after: 3 * time.Second, sameness: true},
		"the room is erased":           {line: ticketLine, change: func(b *openRig) { b.erased.Store(true) }, code: http.StatusNotFound, after: 3 * time.Second},
		"a witness, for free text":     {line: "GET /v1/verdict?q=" + strings.ReplaceAll(text, " ", "+"), change: (*openRig).addWitness, status: "provisional", after: 3 * time.Second},
		"a witness, for a posted text": {line: "POST /v1/verdict?", body: fmt.Sprintf(`{"q": %q}`, text), change: (*openRig).addWitness, status: "provisional", after: 3 * time.Second},
		"a witness, in lanes that cannot count": {line: ticketLine, status: "provisional", after: 3 * time.Second, change: func(b *openRig) {
			b.oldLanes.Store(true)
			b.addWitness()
		}},
		"a witness, as the nodes are busy for 4 s": {line: ticketLine, status: "provisional", after: 7 * time.Second, slack: longestRest, change: func(b *openRig) {
			b.overloaded.Store(true)
			b.addWitness()
			time.Sleep(4 * time.Second)
			b.overloaded.Store(false)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				b := newOpenRig(t)
				digest := b.want(http.StatusOK, c.line, b.as(auth.Agent), c.body).json["digest"].(string)
				line := c.line + "&wait=20000"
				if !c.noSince {
					line += "&since=" + digest
				}
				got, took := b.hold(line, c.body, func() { c.change(b) })
				if got.Code != max(c.code, http.StatusOK) || took < c.after || took > c.after+time.Second+c.slack {
					t.Fatalf("got %d after %s: %.200s", got.Code, took, got.Body)
				}
				if c.code == 0 && (got.json["status"] != c.status || (got.json["digest"] == digest) != c.sameness) {
					t.Errorf("got a %s verdict with digest %s, after %s", got.json["status"], got.json["digest"], digest)
				}
			})
		})
	}
}

func TestATicketThatIsNewsAlreadyIsNotHeld(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b, began := newOpenRig(t), time.Now()
		b.want(http.StatusOK, ticketLine+"&wait=25000&since="+strings.Repeat("0", 32), b.as(auth.Agent), "")
		b.want(http.StatusOK, ticketLine+"&wait=0&since="+b.digest, b.as(auth.Agent), "")
		b.want(http.StatusNotFound, "GET /v1/rooms/7731/verdict?participant=u-9&wait=25000&"+span, b.as(auth.Agent), "")
		b.want(http.StatusBadRequest, fmt.Sprintf("GET /v1/rooms/7731/verdict?participant=u-1&wait=25000&from=%d&to=%d", opened, opened+2*query.MaxSpan), b.as(auth.Agent), "")
		b.closed.Store(true)
		b.want(http.StatusOK, ticketLine+"&wait=25000&since="+b.digest, b.as(auth.Agent), "")
		b.want(http.StatusOK, ticketLine+"&wait=25000", b.as(auth.Agent), "")
		if took := time.Since(began); took > 0 {
			t.Errorf("they took %s", took)
		}
	})
}

func TestATicketThatWaitsForItsStatusIsHeardOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newOpenRig(t)
		b.hold(ticketLine+"&wait=10000", "", b.addWitness)
		if hearings := b.hearings.Load(); hearings != 1 {
			t.Errorf("it was heard %d times", hearings)
		}
	})
}

func TestAWaitThatIsOutOfRangeIsRefused(t *testing.T) {
	b := newOpenRig(t)
	for _, bad := range []string{"wait=25001", "wait=-1", "wait=2s", "wait=1.5", "wait=99999999999999999999", "since=abc", "since=" + strings.ToUpper(b.digest)} {
		name, _, _ := strings.Cut(bad, "=")
		for _, line := range []string{ticketLine, "GET /v1/verdict?q=Bo,+room+7731,+around+20:12"} {
			if got := b.want(http.StatusBadRequest, line+"&"+bad, b.as(auth.Agent), ""); !strings.HasPrefix(got.error("message"), name+" must") {
				t.Errorf("%s: %s", bad, got.Body)
			}
		}
	}
}

func TestHeldTicketsAreBoundedShareTheirGlancesAndOutliveAShutdown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const held = 40
		b, stopping := newOpenRig(t), make(chan struct{})
		b.Stopping, b.watches.held.most = stopping, 2*held
		// Were they to keep their turns, the second would never be heard.
		b.gates.tickets = newGate("tickets", admission{turns: 2, queue: held, wait: time.Second})
		line := ticketLine + "&wait=25000&since=" + b.digest
		var callers sync.WaitGroup
		for range held {
			callers.Go(func() { b.want(http.StatusOK, line, b.as(auth.Agent), "") })
			synctest.Wait()
		}
		began := time.Now()
		b.want(http.StatusTooManyRequests, line, b.as(auth.Agent), "")
		b.want(http.StatusOK, ticketLine, b.as(auth.Agent), "")

		b.hearings.Store(0)
		b.glances.Store(0)
		time.Sleep(4 * time.Second)
		if hearings, glances := b.hearings.Load(), b.glances.Load(); hearings > 0 || glances > 20 {
			t.Errorf("4 s of waiting took %d hearings and %d glances", hearings, glances)
		}
		close(stopping)
		callers.Wait()
		b.want(http.StatusOK, line, b.as(auth.Agent), "")
		if took := time.Since(began); took != 4*time.Second || len(b.watches.rooms) > 0 {
			t.Errorf("all were answered after %s, and %d rooms are still watched", took, len(b.watches.rooms))
		}
	})
}

func TestAHeldTicketIsHeardAgainAfterARegistration(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newOpenRig(t)
		b.hold(ticketLine+"&wait=10000&since="+b.digest, "", func() {
			b.register("7731", "u-9", "Eve")
			time.Sleep(time.Second)
			if hearings := b.hearings.Load(); hearings != 2 {
				t.Errorf("a second after the registration, it has been heard %d times", hearings)
			}
		})
	})
}

func TestAHeldTicketsRefusalIsNotForWhoeverHasSignedOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newOpenRig(t)
		cookie, _, _ := strings.Cut(b.want(http.StatusOK, "POST /auth/session", "", `{"key": "`+b.as(auth.Agent)+`"}`).Header().Get("Set-Cookie"), ";")
		var agent sync.WaitGroup
		defer agent.Wait()
		agent.Go(func() {
			time.Sleep(3 * time.Second)
			b.want(http.StatusOK, "DELETE /auth/session", "", "", "Cookie", cookie)
			b.erased.Store(true)
		})
		b.want(http.StatusUnauthorized, ticketLine+"&wait=20000&since="+b.digest, "", "", "Cookie", cookie)
	})
}

func TestEveryHeldTicketsRoomIsGlancedAtInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const cores = 2
		w := newWatches(nil, cores)
		var mu sync.Mutex
		var longest time.Duration
		began, last := time.Now(), map[string]time.Duration{}
		w.glance = func(_ context.Context, room string, _ []clock.Span) (*query.Glance, error) {
			mu.Lock()
			defer mu.Unlock()
			longest, last[room] = max(longest, time.Since(began)-last[room]), time.Since(began)
			return new(query.Glance), nil
		}
		for room := range mostHeld(cores) {
			_, stop := w.follow(fmt.Sprint(room), clock.Span{})
			defer stop()
		}
		time.Sleep(10 * time.Second)
		mu.Lock()
		defer mu.Unlock()
		if len(last) < mostHeld(cores) || longest > 1500*time.Millisecond {
			t.Errorf("%d rooms were glanced at, up to %s apart", len(last), longest)
		}
	})
}

// An owner gives out the same page for up to 4 s, so the time between two hearings must count from when that was gathered.
func TestAHeldTicketIsHeardBeforeWhatItReadOfOtherRoomsIsFiveSecondsOld(t *testing.T) {
	for _, age := range []time.Duration{time.Millisecond, 2900 * time.Millisecond, 4 * time.Second} {
		h := heldTicket{waiting: waiting{since: "a digest"}, rest: longestRest}
		h.last.Waiting = &verdict.Waiting{Until: 1, OthersAge: age.Milliseconds()}
		if rest, prompted := h.restAfter(sight{}); !prompted || age+rest >= 5*time.Second {
			t.Errorf("with votes that are %s old, the next hearing is due after %s: %t", age, rest, prompted)
		}
	}
}

func TestATicketWaitsBrieflyForWhatItsPersonHasGathered(t *testing.T) {
	const asked = opened + 68_000
	for name, c := range map[string]struct {
		// now is when the ticket on the time up to asked comes. The person has reported for the room's first 60 s.
		now               int64
		delivers, flooded bool
		side              string
		least, atMost     time.Duration
	}{
		"they come":             {asked + 1000, true, false, "none", 50 * time.Millisecond, 70 * time.Millisecond},
		"they do not":           {asked + 1000, false, false, "inconclusive", 150 * time.Millisecond, 200 * time.Millisecond},
		"the person is offline": {asked + 5000, false, false, "inconclusive", 0, 0},
		"others are refused":    {asked + 1000, false, true, "inconclusive", 0, 0},
		"their reports are in":  {opened + 61_000, false, false, "inconclusive", 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				b := newOpenRig(t)
				b.Now = func() time.Time { return time.UnixMilli(c.now) }
				b.service = query.New(b.cluster, b.Now)
				token := b.register("7731", "u-1", "Anna Kowalska")
				if c.flooded {
					leave, _ := b.gates.tickets.enter(t.Context(), "7731")
					defer leave()
					b.gates.tickets.rooms["7731"].refused = time.Now()
				}
				var client sync.WaitGroup
				defer client.Wait()
				if c.delivers {
					client.Go(func() {
						time.Sleep(50 * time.Millisecond)
						b.want(http.StatusOK, "POST /v1/reports", token, healthyReports(60, 69))
					})
				}
				began := time.Now()
				got := b.want(http.StatusOK, fmt.Sprintf("GET /v1/rooms/7731/verdict?participant=u-1&from=%d&to=%d", opened+50_000, asked), b.as(auth.Agent), "")
				took, hurried := time.Since(began), b.hurries.Load() == 1
				if got.json["side"] != c.side || took < c.least || took > c.atMost || hurried != (c.atMost > 0) {
					t.Errorf("after %s, hurried %t: %s", took, hurried, got.json["sentence"])
				}
			})
		})
	}
}

func TestATicketAllowsForTheClockOfAClientWithoutTimeExchanges(t *testing.T) {
	const now = opened + 100_000
	service := query.New(nil, func() time.Time { return time.UnixMilli(now) })
	for _, c := range []struct {
		silentMs, errMs int64
		waits           bool
	}{{12_000, 10, false}, {12_000, 3000, true}, {16_000, 3000, false}, {500, 10, false}, {500, 3000, true}} {
		v := &verdict.Verdict{Reading: &verdict.Reading{From: now - 10_000, To: now}, Waiting: &verdict.Waiting{ReportedTo: now - c.silentMs, ReportedErr: c.errMs}}
		if v.Side = verdict.Inconclusive; service.LacksGathered(v) != c.waits {
			t.Errorf("%+v", c)
		}
	}
}

// healthyReports is a post of a viewer's reports from one seq up to another.
func healthyReports(first, end int) string {
	var reports []string
	for seq := first; seq < end; seq++ {
		reports = append(reports, fmt.Sprintf(`{"seq": %d, "t": %d, "clock": [{"sent": %[2]d, "server": %[2]d, "received": %[2]d}], "relay": "fra-3",
			"received": [{"track": "cam", "from": "host", "kind": "video", "packets": 200, "frames_decoded": 30, "freeze_ms": 0}]}`, seq, opened+1000*(seq+1)))
	}
	return `{"reports": [` + strings.Join(reports, ",") + `]}`
}
