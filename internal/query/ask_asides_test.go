package query_test

import "testing"

// A room is named in passing, a ticket comes days late, or only its signature shows the writer's zone.
func TestNoTicketIsMisreadForWhatItSaysInPassing(t *testing.T) {
	expectNoMisreading(t, "testdata/tickets/overlapping", "asides/*.jsonl")
}
