package query_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

// The relay hits 6 of the room's 27 viewers, and 10 other rooms.
func TestAnEpisodeBlamesTheRelayThatItsTicketsBlame(t *testing.T) {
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

// In each, the audience's counts alone gave another blame, or no episode.
func TestASharedEpisodeSaysWhatItsViewersTicketsSay(t *testing.T) {
	for _, c := range []struct {
		kind string
		seed uint64
		room int
	}{
		{"late-witnesses", 100, 0}, {"own-relay", 106, 0}, {"sfu-stop", 121, 0}, {"dead-source", 121, 0}, {"sender-crash", 108, 0},
		{"shared-homes", 122, 2}, {"shared-homes", 302, 0}, {"relay-dies", 306, 0}, {"moderate-loss", 312, 0},
	} {
		t.Run(fmt.Sprint(c.kind, "-", c.seed), func(t *testing.T) {
			t.Parallel()
			sc := orPanic(scenario.Select(c.kind))[0].Build(c.seed, scenario.Options{})
			p, room := pagesOf(t, sc), sc.Rooms()[c.room]
			open, said := clock.Span{From: room.Open.From, To: room.Open.To}, map[verdict.Blame]int{}
			var most verdict.Blame
			for _, who := range room.People[:min(len(room.People), 9)] {
				if v := orPanic(p.Verdict(t.Context(), room.Room.ID, who.Participant, open, query.Options{})); v.Side != verdict.None {
					said[v.Blame]++
					if said[v.Blame] > said[most] {
						most = v.Blame
					}
				}
			}
			episodes := orPanic(p.Episodes(t.Context(), room.Room.ID, open)).Episodes
			// After a crash, the time without the sender's tracks is in doubt.
			if c.kind == "sender-crash" && len(episodes) == 2 && episodes[1].Side == verdict.Inconclusive && episodes[1].Start >= episodes[0].End {
				episodes = episodes[:1]
			}
			if len(episodes) != 1 || episodes[0].Blame != most {
				t.Errorf("the tickets say %v, and the episodes %+v", said, episodes)
			}
		})
	}
}

// The relay loses packets, and so does the other's uplink. Both tickets are inconclusive.
func TestACallsEpisodeBlamesNoSenderWhomNeitherTicketDoes(t *testing.T) {
	sc := orPanic(scenario.Select("shared-partial"))[0].Build(317, scenario.Options{})
	room := sc.Rooms()[3]
	episodes := orPanic(pagesOf(t, sc).Episodes(t.Context(), room.Room.ID, clock.Span{From: room.Open.From, To: room.Open.To})).Episodes
	if len(episodes) == 0 || slices.ContainsFunc(episodes, func(e verdict.Shared) bool { return e.Culprit == room.People[0].Participant }) {
		t.Errorf("the episodes are %+v", episodes)
	}
}
