package rules_test

import (
	"context"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/query"
)

// asOldRelease returns what a node of release 1.0.0 reads of a query: it passes over the fields that it does not know.
func asOldRelease(q *window.Query) *window.Query {
	old := &window.Query{Grids: q.Grids, Probes: q.Probes, Moments: slices.Clone(q.Moments)}
	for i := range old.Moments {
		old.Moments[i].Relay, old.Moments[i].Until = "", 0
	}
	return old
}

type oldLanes struct{ *testRoom }

func (r oldLanes) Round(q rules.Question) (rules.Answer, error) {
	if q.Windows != nil {
		q.Windows = asOldRelease(q.Windows)
	}
	return r.testRoom.Round(q)
}

// The peers on the sender's relay come last by id, so old lanes list many others first.
func TestOldLanesGiveTheSamePeers(t *testing.T) {
	for fault, want := range map[string]string{"uplink host": "sender uplink host", "whole-relay z": "relay z"} {
		room := newRoom(t, parseScene(t, "host relay=z sends=mic,cam\na1..40 relay=a\nz1..5 relay=z wavers=yes\n20..30 "+fault).play(), nil)
		current := must(rules.Judge(room, "a1", wholeSpan, rules.Options{}))(t)
		if old := must(rules.Judge(oldLanes{room}, "a1", wholeSpan, rules.Options{}))(t); old.Digest != current.Digest || blame(old.Blame) != want {
			t.Errorf("%s: old lanes give %q, and new ones %q", fault, old.Sentence, current.Sentence)
		}
	}
}

type oldRooms struct{ query.Rooms }

type oldRoom struct{ query.Room }

func (r oldRooms) Open(ctx context.Context, id string) (query.Room, error) {
	room, err := r.Rooms.Open(ctx, id)
	return oldRoom{room}, err
}

func (r oldRoom) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	old := *q
	if q.Windows != nil {
		old.Windows = asOldRelease(q.Windows)
	}
	return r.Room.Ask(ctx, &old)
}

func TestOldLanesCountASlideShowAlike(t *testing.T) {
	rooms := loadCase(t, "testdata/cases/model-low-frame-rate")
	span := clock.Span{From: 1799089995000, To: 1799090075000}
	want := must(rooms.Service().Verdict(t.Context(), "b", "cas", span, query.Options{}))(t)
	got := must(query.New(oldRooms{rooms}, rooms.End).Verdict(t.Context(), "b", "cas", span, query.Options{}))(t)
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
	hit := slices.DeleteFunc(got.Witnesses, func(w verdict.Witness) bool { return !w.Affected })
	if got.Affected < 2 || got.Affected != got.Compared || len(hit) != got.Affected {
		t.Errorf("%q lists %d as hit", got.Sentence, len(hit))
	}
}
