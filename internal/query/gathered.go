package query

import (
	"context"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/sleep"
)

// A healthy client gathers up to ten seconds of reports, so a ticket on the last few may be inconclusive only for want of those.
// It then has them fetched, and waits a moment. journal/holding-tickets.md has what that gains and costs.
const (
	// A session whose newest report is younger than promptMs has nothing gathered. If it is older than gatheredMs, the client is cut off.
	promptMs, gatheredMs = 1500, 11_500
	// gatheredWait is how long the reports are awaited, and gatheredLook the time between two looks for them.
	gatheredWait, gatheredLook = 190 * time.Millisecond, 15 * time.Millisecond
)

// reportedTo returns when the newest report of the sessions that are still open ends. One that has sent none counts from its joining.
func reportedTo(sessions []scan.Member) (to int64) {
	for i := range sessions {
		if s := &sessions[i]; s.Open {
			to = max(to, s.To)
		}
	}
	return to
}

// LacksGathered reports whether a verdict is undecided while its person's client may have reports on its span at hand.
func (d *Service) LacksGathered(v *verdict.Verdict) bool {
	if v.Side != verdict.Inconclusive || v.Waiting == nil {
		return false
	}
	now := d.now().UnixMilli()
	reported, slack := v.Waiting.ReportedTo, v.Waiting.ReportedErr
	gathers := now-reported+slack > promptMs && now-reported-slack < gatheredMs
	return gathers && clock.Span{From: reported - slack, To: now}.Overlaps(clock.Span{From: v.Reading.From, To: v.Reading.To})
}

// AwaitGathered has the reports that a verdict lacks fetched, and says whether they came in time.
// Each read under the context must see what is new by then.
func (d *Service) AwaitGathered(ctx context.Context, v *verdict.Verdict) (came bool) {
	ctx, cancel := context.WithTimeout(ctx, gatheredWait)
	defer cancel()
	about := v.Reading
	for first := true; first || sleep.For(ctx, gatheredLook); first = false {
		room, err := d.open(ctx, about.Room)
		if err != nil {
			return false
		}
		answer, err := room.Ask(ctx, &scan.Question{People: []string{about.Participant}, During: clock.Span{From: about.From, To: about.To}, Hurry: first})
		if err != nil {
			return false
		}
		if reportedTo(answer.People) != v.Waiting.ReportedTo {
			return true
		}
	}
	return false
}
