package query

import (
	"context"
	"slices"
	"testing"

	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/query/ticketparse"
)

// staleDirectory is a surviving copy that has heard of no room.
type staleDirectory struct{ Rooms }

func (staleDirectory) Lacks(context.Context, string) bool { return true }

func TestACopyThatMayBeBehindRulesOutNoIDLikeTheNamedRooms(t *testing.T) {
	if ids := rivalsBesideAStaleCopy(t, "Sorry, I mean 737. See form12."); !slices.Equal(ids, []string{"737"}) {
		t.Errorf("the rivals are %v", ids)
	}
}

// rivalsBesideAStaleCopy returns the ids that are looked up for a mail on room 741, which goes on with some words.
func rivalsBesideAStaleCopy(t *testing.T, words string) (ids []string) {
	t.Helper()
	ticket, err := ticketparse.Parse("the video froze for me in room 741 at about 17:46. " + words + " Thanks, Anna")
	if err != nil {
		t.Fatal(err)
	}
	for _, rival := range (&Service{rooms: staleDirectory{}}).rivalsOf(t.Context(), ticket, "741") {
		ids = append(ids, rival.Room)
	}
	return ids
}

func TestACopyThatMayBeBehindRulesOutNoIDThatTheMailCallsARoom(t *testing.T) {
	if ids := rivalsBesideAStaleCopy(t, "Sorry, I mean room kfp-wqzt-nbd."); !slices.Contains(ids, "kfp-wqzt-nbd") {
		t.Errorf("the rivals are %v", ids)
	}
}

// The same word must get the mail no refusal if it is no room, and the copy cannot tell.
func TestACopyThatMayBeBehindRulesOutNoIDOfAnotherForm(t *testing.T) {
	if knownbug.Expect(t, "the rivals are") {
		return
	}
	if ids := rivalsBesideAStaleCopy(t, "See kfp-wqzt-nbd."); !slices.Contains(ids, "kfp-wqzt-nbd") {
		t.Errorf("the rivals are %v", ids)
	}
}

// A look-up needs the majority of the word's shard. Yet "I was in meeting room Apollo" has the same form, and must have one.
func TestAWordThatFollowsRoomInPassingNeedsNoLookUp(t *testing.T) {
	if knownbug.Expect(t, "the rivals are") {
		return
	}
	if ids := rivalsBesideAStaleCopy(t, "I used the meeting room TV."); slices.Contains(ids, "TV") {
		t.Errorf("the rivals are %v", ids)
	}
}
