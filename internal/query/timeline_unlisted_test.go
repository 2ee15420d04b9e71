package query_test

import (
	"context"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query"
)

// tolledTwice is a recording whose timelines have each toll taken of all sessions too.
type tolledTwice struct {
	asIfCrowded
	compare func(some, all *timeline.Toll)
}

type roomTolledTwice struct {
	query.Room
	compare func(some, all *timeline.Toll)
}

func (r tolledTwice) Open(ctx context.Context, id string) (query.Room, error) {
	room, err := r.asIfCrowded.Open(ctx, id)
	return roomTolledTwice{room, r.compare}, err
}

func (r roomTolledTwice) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	a, err := r.Room.Ask(ctx, q)
	if err == nil && q.Toll != nil {
		ofAll := *q.Toll
		ofAll.Streams = []timeline.Aired{{}} // which nobody takes in
		r.compare(a.Toll, orPanic(r.Room.Ask(ctx, &scan.Question{Toll: &ofAll})).Toll)
	}
	return a, err
}

func TestATimelinesTollSkipsOnlyThoseWhoLostNothing(t *testing.T) {
	t.Parallel()
	var hit, skipped int
	compare := func(some, all *timeline.Toll) {
		if !slices.Equal(some.Hit, all.Hit) || !slices.Equal(some.LostMs, all.LostMs) {
			t.Errorf("%v were hit, and with nobody skipped %v", some.Hit, all.Hit)
		}
		hit, skipped = hit+slices.Max(all.Hit), skipped+all.All.Sessions-some.All.Sessions
	}
	for seed := range uint64(24) {
		m := crashingMeeting(seed)
		rooms := m.rooms()
		orPanic(query.New(tolledTwice{asIfCrowded{rooms}, compare}, rooms.End).Timeline(t.Context(), "1", query.View{Span: m.span(), Step: 1000}))
	}
	if hit == 0 || skipped == 0 {
		t.Errorf("%d sessions were hit, and %d skipped", hit, skipped)
	}
}
