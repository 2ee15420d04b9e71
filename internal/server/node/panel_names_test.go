package node_test

import (
	"context"
	"fmt"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/server/node"
)

// lanesCounted has the most lanes that have answered one of its rooms' questions.
type lanesCounted struct {
	query.Rooms
	room query.Room
	most *atomic.Int64
}

func (l lanesCounted) Open(ctx context.Context, id string) (_ query.Room, err error) {
	l.room, err = l.Rooms.Open(ctx, id)
	return l, err
}

func (l lanesCounted) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	answer, err := l.room.Ask(ctx, q)
	if err == nil {
		l.most.Store(max(l.most.Load(), int64(answer.Lanes)))
	}
	return answer, err
}

func TestACrowdOfNamesakesIsAskedBackFromThePanelsLanes(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{LaneSize: 24})
	c.nodes[0].Router.SmallPanelFrom = smallPanelFrom
	layout, _ := c.nodes[0].Route.Map()
	check(t, c.nodes[0].Change(c.ctx, placement.Change{Action: placement.Configure, Settings: layout.Settings}))
	m := call{id: "crowded", relay: "fra-1", opened: time.Now().Add(-time.Hour).UnixMilli(), people: 200}
	// One session in four is picked, so 10 of the Annas are and 5 of the Toms.
	sessions := webcast(m)
	for i := range sessions {
		sessions[i].Name = []string{"Anna Kowalska", "Anna Kowalska", "Tom Lee", fmt.Sprint("Guest ", i)}[min(3, i/4%10)]
	}
	c.holdWebcast(c.nodes[0].Router, m, sessions)
	exported := offline.New(offline.Options{})
	check(t, exported.Load(c.ctx, "export", must(c.recording(m.id, m.span().Widen(200_000, 200_000)))))

	var most atomic.Int64
	service := query.New(lanesCounted{Rooms: c.nodes[1].Router, most: &most}, time.Now)
	ticket := func(who string) string {
		return who + ", room crowded, " + time.UnixMilli(m.span().From).UTC().Format("2006-01-02 15:04")
	}
	askedBack := func(who string, candidates int) (lanes int64) {
		t.Helper()
		var err error
		c.eventually("the ticket gets a turn", func() bool {
			most.Store(0)
			_, err = service.Ask(c.ctx, ticket(who), "UTC", query.Options{})
			return !apierr.Is(err, apierr.Overloaded)
		})
		_, want := exported.Service().Ask(c.ctx, ticket(who), "UTC", query.Options{})
		if !apierr.Is(err, apierr.Ambiguous) || len(apierr.From(err).Candidates) != candidates || !reflect.DeepEqual(apierr.From(err), apierr.From(want)) {
			t.Fatalf("%s gets %+v, and from diagnose %+v", who, err, want)
		}
		return most.Load()
	}
	lanes := []int64{askedBack("Anna Kowalska", 10), askedBack("Anna Kowalska", 10), askedBack("Tom Lee", 20)}
	if lanes[1] >= min(lanes[0], lanes[2]) {
		t.Errorf("the first crowd, the next one and a name with none were sought in %v lanes", lanes)
	}

	// This Anna is in no lane of the panel, and her id still settles the ticket.
	askedBack("Anna Kowalska", 10)
	c.eventually("the ticket with an id is answered", func() bool {
		v, err := service.Ask(c.ctx, ticket("Anna Kowalska u-160"), "UTC", query.Options{})
		return err == nil && v.Reading.Participant == "u-160"
	})
}
