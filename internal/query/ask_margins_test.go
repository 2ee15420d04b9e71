package query_test

import (
	"testing"

	"example.com/freezeframe/internal/lib/knownbug"
)

// What changes the reading stands in a header, a form's other fields, a signature, the lines below it, or another mail of the thread.
func TestNoTicketIsMisreadForWhatStandsAroundItsComplaint(t *testing.T) {
	expectNoMisreading(t, "testdata/tickets/overlapping", "margins/*.jsonl")
}

// A zone may follow "p.m." or stand apart from its time, and a length may have several parts.
func TestNoZoneOrLengthIsReadInPart(t *testing.T) {
	expectNoMisreading(t, "testdata/tickets/overlapping", "passing/[zlu]*.jsonl")
}

func TestATownInPassingIsAskedAbout(t *testing.T) {
	expectNoMisreading(t, "testdata/tickets/overlapping", "passing/towns.jsonl")
}

// Chats, forms, forwarded mails and agents' notes, with near misses of each rule that lets them through.
func TestTicketsAsDesksGetThemAreReadWithFewQuestions(t *testing.T) {
	expectNoMisreading(t, "testdata/tickets/overlapping", "desks/*.jsonl")
}

func TestATownThatOpensATicketIsNotTakenForAnAgentsName(t *testing.T) {
	if !knownbug.Expect(t, "was misread as") {
		expectNoMisreading(t, "testdata/tickets/overlapping", "misread/*.jsonl")
	}
}
