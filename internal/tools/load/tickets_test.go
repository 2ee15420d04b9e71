package load

import (
	"testing"

	"example.com/freezeframe/internal/tools/load/crowd"
)

func TestOnlyATicketAheadOfItsOwnRegistrationIsPremature(t *testing.T) {
	delayed := []crowd.Delayed{{Room: "r", Session: "s-1", Registered: 5000}}
	for name, c := range map[string]struct {
		ticket
		want int64
	}{
		"before the acknowledgement": {ticket{room: "r", unknown: "s-1", due: 4999}, 1},
		"after it":                   {ticket{room: "r", unknown: "s-1", due: 5001}, 0},
		"about a prompt session":     {ticket{room: "r", unknown: "s-2", due: 4999}, 0},
		"in another room":            {ticket{room: "q", unknown: "s-1", due: 4999}, 0},
		"refused for another reason": {ticket{room: "r", due: 4999}, 0},
	} {
		if got := countPremature([]*ticket{&c.ticket}, delayed); got != c.want {
			t.Errorf("%s: %d, want %d", name, got, c.want)
		}
	}
}
