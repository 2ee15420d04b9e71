package fanout

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/query"
)

// A thousand tickets in 10 s find their owner busy.
func TestABusyOwnersTicketsAddUpAllRoomsSeldomUnlessTheyMayBeFinal(t *testing.T) {
	const tickets, watermark = 1000, 2_000_000
	for name, test := range map[string]struct {
		question   query.VotesQuestion
		gatherings int
	}{
		"the room is open":    {query.VotesQuestion{}, 4},
		"the relays are open": {query.VotesQuestion{Until: watermark + 1}, 4},
		"all is settled":      {query.VotesQuestion{Until: watermark}, tickets},
		"a revised verdict":   {query.VotesQuestion{Until: watermark + 1, Whole: true}, tickets},
	} {
		bubble.Test(t, func(t *testing.T) {
			spacing := newOwnGatherings()
			var gatherings, gaps int
			test.question.Wants = []relayvote.Want{{Relay: relayvote.AllRelays, Seconds: relayvote.Seconds{First: 1600, Next: 1690}}}
			for range tickets {
				time.Sleep(10 * time.Millisecond)
				votes, _ := spacing.sparingly(&test.question, func(q *query.VotesQuestion) (*query.Votes, error) {
					if q.Wants[0].Seconds.Len() > 0 {
						gatherings++
					}
					return &query.Votes{Evidence: []relayvote.Evidence{{Watermark: watermark}}}, nil
				})
				if votes.Gap != nil {
					gaps++
				}
			}
			if gatherings != test.gatherings || gaps != tickets-gatherings {
				t.Errorf("%s: the shards added up their rooms %d times, and %d tickets named a gap", name, gatherings, gaps)
			}
		})
	}
}
