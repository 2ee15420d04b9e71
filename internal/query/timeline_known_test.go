package query_test

import (
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

// The host's uplink is bad all through, and nothing shows whether the relay works.
func TestAnEpisodeInsideALongFaultSaysWhatATicketOnItsSpanSays(t *testing.T) {
	if knownbug.Expect(t, "the episode and the ticket disagree") {
		return
	}
	sc := orPanic(scenario.Select("uplink-throughout"))[0].Build(7401, scenario.Options{})
	p, room := pagesOf(t, sc), sc.Rooms()[0].Room.ID
	inside := clock.Span{From: 1799093463000, To: 1799093624000}
	ticket := orPanic(p.Verdict(t.Context(), room, "u-1001", inside, query.Options{}))
	episodes := orPanic(p.Timeline(t.Context(), room, query.View{Span: inside, Step: 1000})).Episodes
	if ticket.Side == verdict.None || len(episodes) != 1 {
		t.Fatalf("the ticket says %q, and the episodes are %+v", ticket.Sentence, episodes)
	}
	if episodes[0].Side != ticket.Side {
		t.Errorf("the episode and the ticket disagree:\n%s\n%s", episodes[0].Sentence, ticket.Sentence)
	}
}
