package query

import (
	"context"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
)

// Were the rules to read further, a report that is not late could change a final verdict.
func TestTheRulesLeaveRoomForPlacingReports(t *testing.T) {
	reads := rules.Reads(clock.Span{})
	if -reads.From+clock.LookBack > readsBefore || reads.To+max(clock.LookAhead, lane.MoveGuard) > readsAfter {
		t.Errorf("the rules read %v around a span", reads)
	}
}

// buggy is a room that panics on any question but the first of a timeline.
type buggy struct{}

func (b buggy) Open(context.Context, string) (Room, error) { return b, nil }

func (buggy) Ask(_ context.Context, q *scan.Question) (*scan.Answer, error) {
	if !q.Extent {
		panic("a bug")
	}
	return &scan.Answer{}, nil
}

func TestAPanicFailsOnlyItsQuestion(t *testing.T) {
	d, span := New(buggy{}, time.Now), clock.Span{From: 1000, To: 9000}
	if _, err := d.Timeline(t.Context(), "7731", View{Span: span, Participant: "u-1"}); !apierr.Is(err, apierr.Internal) {
		t.Errorf("the timeline gave %v", err)
	}
	if _, err := d.Verdict(t.Context(), "7731", "u-1", span, Options{}); !apierr.Is(err, apierr.Internal) {
		t.Errorf("the verdict gave %v", err)
	}
}
