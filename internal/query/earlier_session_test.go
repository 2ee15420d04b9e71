package query_test

import (
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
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
	for want, awaited := range map[verdict.Side][]scan.Member{
		verdict.Inconclusive: {{Session: first.ID, Participant: first.Participant, From: first.JoinedAt, To: first.JoinedAt + 1, Open: true}},
		verdict.None:         {{Session: "s-Bob", Participant: "u-Bob", From: first.JoinedAt, To: first.JoinedAt + 1, Open: true}},
	} {
		service := query.New(tampered{rooms, func(_ *scan.Question, a *scan.Answer) error {
			a.Watermark, a.Coverage.Awaited, a.Coverage.Named = first.JoinedAt, len(awaited), awaited
			return nil
		}}, rooms.End)
		v := orPanic(service.Verdict(t.Context(), "1", "u-Dora", clock.Span{From: at(10), To: at(40)}, query.Options{}))
		if v.Side != want {
			t.Errorf("while %s is awaited: %s", awaited[0].Session, v.Sentence)
		}
	}
}
