package query_test

import (
	"context"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
)

// lostShard is a directory that cannot tell whether one id is a room.
type lostShard struct {
	query.Rooms
	id string
}

func (l lostShard) Lacks(_ context.Context, room string) (bool, error) {
	if room == l.id {
		return false, apierr.New(apierr.Unavailable, "its shard has no majority")
	}
	return true, nil
}

// "The meeting room TV" has the form of "meeting room Apollo", so a word in passing must be looked up too.
func TestAMailIsRefusedIfAndOnlyIfItMayNameARoomThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	rooms := roomsOf(t, "testdata/tickets")
	for words, id := range map[string]string{
		"Sorry, I mean 737.":               "737",
		"Sorry, I mean room kfp-wqzt-nbd.": "kfp-wqzt-nbd",
		"See kfp-wqzt-nbd.":                "kfp-wqzt-nbd",
		"Or was it in Apollo?":             "Apollo",
		"I used the meeting room TV.":      "TV",
	} {
		mail := "The video froze for me in room 7731 yesterday at 20:14. " + words + " Thanks, Tom Lee"
		for lost, refused := range map[string]bool{id: true, "another": false} {
			_, err := query.New(lostShard{rooms, lost}, time.Now).Ask(t.Context(), mail, "Europe/Berlin", query.Options{At: tuesdayMorning})
			if apierr.Is(err, apierr.Unavailable) != refused {
				t.Errorf("with %q out of reach, %q gets %v", lost, words, err)
			}
		}
	}
}
