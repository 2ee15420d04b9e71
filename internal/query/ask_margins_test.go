package query_test

import (
	"testing"

	"example.com/freezeframe/internal/lib/knownbug"
)

// What changes the reading stands in a header, a form's other fields, a signature, the lines below it, or another mail of the thread.
func TestNoTicketIsMisreadForWhatStandsAroundItsComplaint(t *testing.T) {
	expectNoMisreading(t, "testdata/tickets/overlapping", "margins/*.jsonl")
}

// Asking about every unknown word with a capital nearly doubles the needless questions. See journal/ticket-machines-and-towns.md.
func TestAnUnlistedTownInPassingIsAskedAbout(t *testing.T) {
	if knownbug.Expect(t, "was misread as") {
		return
	}
	expectNoMisreading(t, "testdata/tickets/overlapping", "open/towns.jsonl")
}
