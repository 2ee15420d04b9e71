package query_test

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

// The relay hits 6 of the room's 27 viewers, and 10 other rooms.
func TestAnEpisodeBlamesTheRelayThatItsTicketsBlame(t *testing.T) {
	if knownbug.Expect(t, "no episode blames the relay") {
		return
	}
	kind, options := orPanic(scenario.Select("shared-mixed"))[0], scenario.Options{Rooms: 24, Start: 1799226440000}
	// It depends on how the reports fall into seconds.
	options.Start += 1799226446036 - kind.Build(9102, options).Rooms()[0].People[0].JoinedAt
	sc := kind.Build(9102, options)
	p, room, span := pagesOf(t, sc), sc.Rooms()[0].Room.ID, clock.Span{From: 1799226467747, To: 1799226525932}
	ticket := orPanic(p.Verdict(t.Context(), room, "u-1022", span, query.Options{}))
	if ticket.Side != verdict.Relay {
		t.Fatal(ticket.Sentence)
	}
	episodes := orPanic(p.Episodes(t.Context(), room, span)).Episodes
	if !slices.ContainsFunc(episodes, func(e verdict.Shared) bool { return e.Culprit == ticket.Culprit }) {
		t.Errorf("no episode blames the relay, though the ticket says %q: %+v", ticket.Sentence, episodes)
	}
}
