package query

import (
	"context"
	"slices"
	"testing"

	"example.com/freezeframe/internal/query/ticketparse"
)

// staleDirectory is a surviving copy that has heard of no room.
type staleDirectory struct{ Rooms }

func (staleDirectory) Lacks(context.Context, string) bool { return true }

func TestACopyThatMayBeBehindRulesOutNoIDLikeTheNamedRooms(t *testing.T) {
	ticket, err := ticketparse.Parse("the video froze for me in room 741 at about 17:46. Sorry, I mean 737. See form12. Thanks, Anna")
	if err != nil {
		t.Fatal(err)
	}
	var ids []string
	for _, rival := range (&Service{rooms: staleDirectory{}}).rivalsOf(t.Context(), ticket, "741") {
		ids = append(ids, rival.Room)
	}
	if !slices.Equal(ids, []string{"737"}) {
		t.Errorf("the rivals are %v", ids)
	}
}
