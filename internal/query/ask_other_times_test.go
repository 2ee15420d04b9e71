package query_test

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
)

// The person's page is the reference: it reads all of their reports, where the list reads only those that the windows nominate.
func TestAnAnswerToFreeTextListsTheOtherEpisodesThatThePersonsPageHas(t *testing.T) {
	t.Parallel()
	service, listed := serviceOf(t, "testdata/tickets/week"), 0
	for _, ticket := range labelledTickets(t, "testdata/tickets/week/unseen21.jsonl") {
		v, err := service.Ask(t.Context(), ticket.Text, ticket.Zone, query.Options{At: ticket.At})
		if err != nil {
			continue
		}
		read, others := v.Reading, v.Reading.OtherTimes
		var got, want []int64
		for _, e := range others.Episodes {
			// A long report at the edge of what is searched can show an episode just outside it.
			if slices.ContainsFunc(others.Searched, func(s verdict.Searched) bool { return e.End > s.From && e.Start < s.To }) {
				got = append(got, e.Start)
			}
		}
		for _, searched := range others.Searched {
			for from := searched.From; from < searched.To; from += timeline.MaxLength {
				span := clock.Span{From: from, To: min(from+timeline.MaxLength, searched.To)}
				page, err := service.Person(t.Context(), read.Room, query.View{Span: span, Participant: read.Participant})
				if err != nil {
					t.Fatal(err)
				}
				for _, e := range page.Episodes {
					if e.End <= read.From || e.Start >= read.To {
						want = append(want, e.Start)
					}
				}
			}
		}
		unlisted := slices.ContainsFunc(want, func(start int64) bool { return !slices.Contains(got, start) })
		invented := slices.ContainsFunc(got, func(start int64) bool { return !slices.Contains(want, start) })
		if invented || unlisted && !others.Incomplete {
			t.Errorf("%q lists %+v, and the pages have %v", ticket.Text, others, want)
		}
		listed += len(got)
	}
	if listed == 0 {
		t.Error("no answer lists an episode")
	}
}

// Anika is in the room for ten hours each day.
func TestAMistypedDayShowsBesideTheEpisodeThatWasMeant(t *testing.T) {
	t.Parallel()
	rooms, service := watchedFourDays(t)
	const text = "Anika, room 5521, Tuesday 21:14"
	v, err := service.Ask(t.Context(), text, "Europe/Berlin", query.Options{})
	if err != nil {
		t.Fatal(err)
	}
	others := v.Reading.OtherTimes
	if len(others.Episodes) != 1 || others.Episodes[0].Text != "Wed 6 Jan 21:14:10 for 10 s" {
		t.Fatalf("it lists %+v", others)
	}
	rooms.outOfReach = clock.Instant(others.Episodes[0].Start)
	v, err = service.Ask(t.Context(), text, "Europe/Berlin", query.Options{})
	if err != nil || !v.Reading.OtherTimes.Incomplete {
		t.Errorf("with that episode out of reach, the ticket gets %+v, %v", v, err)
	}
}
