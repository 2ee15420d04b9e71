package check

import (
	"fmt"
	"slices"
	"testing"

	"example.com/freezeframe/test/faults/record"
)

func TestAnOverloadIsEveryShardRefusing(t *testing.T) {
	refusing := func(shard int, from, to int64) (events []*record.Event) {
		for at := from; at <= to; at += 1000 {
			body := fmt.Sprintf(`{"error":{"code":"overloaded","message":"reports for shard %d come too fast"}}`, shard)
			events = append(events, &record.Event{Kind: record.Post, Status: 429, Start: at - 10, End: at, Error: body})
		}
		return events
	}
	fault := &record.Event{Kind: record.Fault, End: 60_000, Fault: record.Trouble{Overload: true, Shards: 2}}
	for name, situation := range map[string]struct {
		events []*record.Event
		want   []span
	}{
		"both":        {slices.Concat(refusing(0, 5000, 20_000), refusing(1, 8000, 30_000)), []span{{11_000, 20_000}}},
		"only one":    {refusing(0, 5000, 20_000), nil},
		"in turns":    {slices.Concat(refusing(0, 5000, 20_000), refusing(1, 20_000, 30_000)), nil},
		"with a lull": {slices.Concat(refusing(0, 5000, 40_000), refusing(1, 5000, 10_000), refusing(1, 20_000, 30_000)), []span{{8000, 10_000}, {23_000, 30_000}}},
	} {
		if got := findOverloads(append(situation.events, fault)); !slices.Equal(got, situation.want) {
			t.Errorf("%s: got %v, want %v", name, got, situation.want)
		}
	}
}
