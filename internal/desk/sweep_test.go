package desk_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/desk/desktest"
)

func TestASweepFindsATicketThoughTheDesksClockIsAhead(t *testing.T) {
	const ahead = 160 * time.Second
	forEachVendor(t, func(r *rig) {
		r.network = func(_ *http.Request, serve func() *http.Response) (*http.Response, error) {
			response := serve()
			response.Header.Set("Date", time.Now().Add(-ahead).UTC().Format(http.TimeFormat))
			return response, nil
		}
		r.pass(10*time.Minute + 10*time.Second)
		unannounced := complaint
		unannounced.Created = time.Now().Add(-ahead)
		id := r.File(unannounced)
		r.pass(15 * time.Minute)
		r.expect(id, "the viewer")
	})
}

// The server that answers need not have the clock that dates the tickets.
func TestASweepFindsATicketThatIsDatedBeforeTheVendorsAnswers(t *testing.T) {
	forEachVendor(t, func(r *rig) {
		r.pass(20*time.Minute + 10*time.Second)
		unannounced := complaint
		unannounced.Created = time.Now().Add(-10 * time.Minute)
		id := r.File(unannounced)
		r.pass(6 * time.Minute)
		r.expect(id, "the viewer")
	})
}

func TestANewQueueBeginsAtTheVendorsTime(t *testing.T) {
	for _, skew := range []time.Duration{-3 * time.Hour, -10 * time.Minute, 10 * time.Minute, 3 * time.Hour} {
		forEachVendor(t, func(r *rig) {
			r.Skew = skew
			before := r.File(complaint)
			time.Sleep(time.Minute)
			r.pass(time.Second)
			unannounced, announced := r.File(complaint), r.submit(complaint)
			r.pass(time.Minute)
			r.expect(announced, "the viewer")
			r.pass(5 * time.Minute)
			r.expect(unannounced, "the viewer")
			r.expect(before)
		})
	}
}

func TestIntercomsLimitIsWaitedOutByItsOwnClock(t *testing.T) {
	for _, skew := range []time.Duration{-10 * time.Minute, 10 * time.Minute} {
		withRig(t, "intercom", func(r *rig) {
			r.Skew, r.Limit = skew, 2
			r.pass(time.Minute)
			id := r.submit(complaint)
			r.pass(15 * time.Second)
			r.expect(id, "the viewer")
			if refused := r.Calls("limited"); refused != 1 {
				r.t.Errorf("with a skew of %v, %d calls were refused", skew, refused)
			}
		})
	}
}

func TestASweepFindsATicketBehindAPageOfImportedOnes(t *testing.T) {
	const imported = 100
	withRig(t, "zendesk", func(r *rig) {
		r.pass(time.Minute)
		id := r.File(complaint)
		for range imported {
			r.File(desktest.Ticket{Customer: anna, Closed: true, Created: time.Now().AddDate(-1, 0, 0)})
		}
		r.pass(15 * time.Minute)
		r.expect(id, "the viewer")
	})
}

func TestASweepOfZendeskStopsWhereTheLastOneDid(t *testing.T) {
	withRig(t, "zendesk", func(r *rig) {
		lists := map[string]*atomic.Int64{"-id": {}, "-updated_at": {}}
		r.network = func(request *http.Request, serve func() *http.Response) (*http.Response, error) {
			if isList(request) {
				lists[request.URL.Query().Get("sort")].Add(1)
			}
			return serve(), nil
		}
		fileOld := func(count int) {
			for range count {
				r.File(desktest.Ticket{Closed: true, Created: time.Now().AddDate(-1, 0, 0)})
			}
		}
		fileOld(1000)
		r.pass(time.Minute)
		id, before := r.File(complaint), lists["-id"].Load()
		fileOld(250)
		r.pass(5 * time.Minute)
		r.expect(id, "the viewer")
		if pages := lists["-id"].Load() - before; pages > 4 {
			r.t.Errorf("the sweep read %d pages", pages)
		}
		before = lists["-updated_at"].Load()
		r.pass(5 * time.Minute)
		if pages := lists["-updated_at"].Load() - before; pages != 1 {
			r.t.Errorf("with nothing changed, the sweep read %d pages of changes", pages)
		}
	})
}
