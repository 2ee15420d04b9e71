package query_test

import (
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/report"
)

// Dora's first session is minutes behind with its reports, and her second began after the span.
func TestSomebodyWhoseEarlierSessionIsAwaitedIsNotCalledAbsent(t *testing.T) {
	rooms := talk{}.rooms(t)
	first := report.Session{ID: "s-Dora", Participant: "u-Dora", Name: "Dora", Role: report.Viewer, JoinedAt: at(-600)}
	second := first
	second.ID, second.JoinedAt = "s-Dora-2", at(50)
	orPanic(0, rooms.AddSession("1", &first))
	orPanic(0, rooms.AddSession("1", &second))
	for at := int64(50); at < 100; at++ {
		r := healthy(report.Viewer, at)
		r.Seq -= 50
		orPanic(0, rooms.AddReport("1", second.ID, &r))
	}
	// The coverage names one session of each person, which need not be the one that matters.
	ask := func() *verdict.Verdict {
		service := query.New(tampered{rooms, func(_ *scan.Question, a *scan.Answer) error {
			a.Watermark, a.Coverage.Awaited = first.JoinedAt, 2
			a.Coverage.Named = []scan.Member{{Session: second.ID, Participant: second.Participant, From: second.JoinedAt, Open: true}}
			return nil
		}}, rooms.End)
		return orPanic(service.Verdict(t.Context(), "1", "u-Dora", seconds(10, 40), query.Options{}))
	}
	diagnosed := orPanic(rooms.Service().Verdict(t.Context(), "1", "u-Dora", seconds(10, 40), query.Options{}))
	own := ask()
	first.LeftAt = at(-500)
	orPanic(0, rooms.AddSession("1", &first))
	ended := ask()

	if !strings.HasPrefix(own.Sentence, "Too early to tell: Dora has joined again since") ||
		!strings.HasPrefix(own.Advice, "Give no all-clear") || !strings.HasPrefix(own.Reply, "We cannot tell yet") {
		t.Errorf("while her session is awaited:\n%s\n%s\n%s", own.Sentence, own.Advice, own.Reply)
	}
	if !own.TooEarly || ended.TooEarly {
		t.Errorf("too early: %v while her session is awaited, and %v once it is known to have ended", own.TooEarly, ended.TooEarly)
	}
	if !strings.Contains(ended.Sentence, "was not in the room") {
		t.Errorf("once it is known to have ended: %s", ended.Sentence)
	}
	for _, v := range []*verdict.Verdict{own, ended} {
		if v.Status != verdict.Provisional || v.Side != verdict.None || v.Digest != diagnosed.Digest {
			t.Errorf("%q has the side %s and the digest %s, and the recording gives %s", v.Sentence, v.Side, v.Digest, diagnosed.Digest)
		}
	}
}
