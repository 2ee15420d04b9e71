package query_test

import (
	"fmt"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

func TestOtherEpisodesNameTheCohortThatTheirOwnVerdictsDo(t *testing.T) {
	t.Parallel()
	m := meeting{people: 4, senders: 1, seconds: 190, noCameras: true, downlink: map[int]runs{1: {{40, 52}, {100, 110}, {160, 170}}}}
	rooms := offline.New(offline.Options{})
	for n := range 24 {
		m.addTo(rooms, fmt.Sprint(n), fmt.Sprint("r", n%3), func(i int) string {
			if i == 1 {
				return "failing"
			}
			return fmt.Sprint("sound-", (n+i)%4)
		})
	}
	service := rooms.LinkingService()
	others := orPanic(service.Verdict(t.Context(), "0", person(1), m.span(), query.Options{})).OtherEpisodes
	if len(others) != 2 {
		t.Fatalf("the other episodes are %+v", others)
	}
	for _, e := range others {
		own := orPanic(service.Verdict(t.Context(), "0", person(1), clock.Span{From: e.Start, To: e.End}, query.Options{}))
		if own.Cohort == nil || e.Cohort == nil || *e.Cohort != *own.Cohort || e.Incident != own.Incident {
			t.Errorf("%+v gets %q, of incident %q", e, own.Sentence, own.Incident)
		}
	}
}
