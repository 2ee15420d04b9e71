package ticketparse

import (
	"strings"
	"testing"
	"time"
)

func parsing(text string) time.Duration {
	began := time.Now()
	_, _ = Parse(text)
	return time.Since(began)
}

// A ticket is parsed before it takes a turn, and with no deadline. So none may cost far more than prose of its length.
func TestATicketOfManyLabelsIsParsedQuickly(t *testing.T) {
	const tolerated = 25
	fill := func(piece string) string { return strings.Repeat(piece, MaxBytes/len(piece)) }
	prose := fill("Hello, my video in room 7731 froze for a while, and I missed what Grace said.\n")
	// Allocations stand in for prose's own cost, which no comparison with itself would bound.
	if allocations := testing.AllocsPerRun(1, func() { parsing(prose) }); allocations > 50*MaxBytes {
		t.Errorf("prose takes %v allocations", allocations)
	}
	for _, piece := range []string{"to:\n", "Agent:", "a..", "date: x\n", "> ", "[#1", "Re: #1 ", "room ", "in a ", "From: a\n", "1 ", "X-Location: a\n", "Country: a ", "Thanks\nAb Cd\n", "0 1 ", "🇬🇧", "<blockquote><br>", "&amp;", "1:11 <a@b>: ", "a <a@b>:\n", "Ab. "} {
		text := fill(piece)
		// A busy moment slows one measurement, and a fault slows them all.
		var took, usual time.Duration
		for try := 0; try == 0 || try < 10 && took > tolerated*usual; try++ {
			took, usual = parsing(text), parsing(prose)
		}
		if took > tolerated*usual {
			t.Errorf("%d bytes of %q took %v, and prose %v", len(text), piece, took, usual)
		}
	}
}
