package query_test

import (
	"testing"
)

// What changes the reading stands in a header, a form's other fields, a signature, the lines below it, or another mail of the thread.
func TestNoTicketIsMisreadForWhatStandsAroundItsComplaint(t *testing.T) {
	expectNoMisreading(t, "testdata/tickets/overlapping", "margins/*.jsonl")
}

func TestATownInPassingIsAskedAbout(t *testing.T) {
	expectNoMisreading(t, "testdata/tickets/overlapping", "passing/towns.jsonl")
}
