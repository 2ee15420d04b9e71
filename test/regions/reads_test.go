package regions_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/report"
)

// With a leader in region a, a write is acknowledged long before it reaches region c, which only b can tell of it in time.
func TestANearCopyAnswersWithAllThatOtherRegionsHaveAcknowledged(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := found(t, map[string]time.Duration{"ab": 20 * ms, "ac": 400 * ms, "bc": 20 * ms})
		var rooms sync.WaitGroup
		for i := range 12 {
			rooms.Go(func() {
				m := call{id: fmt.Sprint("call", i), opened: time.Now().Add(-time.Minute).UnixMilli()}
				for person := range 10 {
					session := report.Session{ID: fmt.Sprint("s", person), Participant: m.person(person), Role: report.Viewer, JoinedAt: m.opened}
					if _, err := c.processes[nearEdge].Router.Registrar.Register(c.ctx, m.id, []report.Session{session}); err != nil {
						t.Error(err)
					}
					path := m.ticket(person, 0)
					if person%2 == i%2 {
						path = m.freeText(person)
					}
					if got := c.ask("c1:1", path); got.Status == "" {
						t.Errorf("somebody who has just been registered gets %+v", got)
					}
				}
			})
		}
		rooms.Wait()
	})
}
