package fanout

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/scan"
)

// A verdict that is given again has read no account, and still has the names from its first hearing.
func TestANoteQuotesThePeopleOfAStamp(t *testing.T) {
	ctx, people := WithSources(t.Context()), []string{"u-0", "u-1"}
	noteSource(ctx, "7731", &command.Room{Home: 1})
	noteNames(ctx, "7731", &scan.Question{Stamp: &scan.StampQuestion{People: people}}, new(scan.Answer))
	if got := sourced(ctx, "7731", "issued/1", nil).Quotes; !slices.Equal(got, people) {
		t.Errorf("it quotes %v", got)
	}
}
