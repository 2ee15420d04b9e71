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
	ask := func(awaited ...scan.Member) *verdict.Verdict {
		service := query.New(tampered{rooms, func(_ *scan.Question, a *scan.Answer) error {
			a.Watermark, a.Coverage.Awaited, a.Coverage.Named = first.JoinedAt, len(awaited), awaited
			return nil
		}}, rooms.End)
		return orPanic(service.Verdict(t.Context(), "1", "u-Dora", seconds(10, 40), query.Options{}))
	}
	diagnosed := orPanic(rooms.Service().Verdict(t.Context(), "1", "u-Dora", seconds(10, 40), query.Options{}))
	own := ask(scan.Member{Session: first.ID, Participant: first.Participant, From: first.JoinedAt, To: first.JoinedAt + 1, Open: true})
	anothers := ask(scan.Member{Session: "s-Bob", Participant: "u-Bob", From: first.JoinedAt, To: first.JoinedAt + 1, Open: true})

	if !strings.HasPrefix(own.Sentence, "Too early to tell: Dora has joined again since") ||
		!strings.HasPrefix(own.Advice, "Give no all-clear") || !strings.HasPrefix(own.Reply, "We cannot tell yet") {
		t.Errorf("while her session is awaited:\n%s\n%s\n%s", own.Sentence, own.Advice, own.Reply)
	}
	if !own.TooEarly || anothers.TooEarly {
		t.Errorf("too early: %v while her session is awaited, and %v while Bob's is", own.TooEarly, anothers.TooEarly)
	}
	if !strings.Contains(anothers.Sentence, "was not in the room") {
		t.Errorf("while Bob's is: %s", anothers.Sentence)
	}
	for _, v := range []*verdict.Verdict{own, anothers} {
		if v.Status != verdict.Provisional || v.Side != verdict.None || v.Digest != diagnosed.Digest {
			t.Errorf("%q has the side %s and the digest %s, and the recording gives %s", v.Sentence, v.Side, v.Digest, diagnosed.Digest)
		}
	}
}
