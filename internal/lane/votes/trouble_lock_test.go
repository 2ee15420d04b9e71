package votes

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/relayvote"
)

func TestNotingTroubleDoesNotWaitForAReaderOfThePages(t *testing.T) {
	const second = 1_799_000_000
	b, visits := NewBook(), 0
	b.openPage(pageID{relay: "fra-1", lane: 1, first: second})
	b.eachPage(relayvote.Seconds{First: second, Next: second + 1}, func(*relayID, *Counted) {
		visits++
		noted := make(chan struct{})
		go func() {
			b.Voter(1, false).NoteCohortTrouble(second)
			close(noted)
		}()
		select {
		case <-noted:
		case <-time.After(time.Minute):
			t.Fatal("the note waits for the reader")
		}
	})
	if visits != 1 || len(b.troubles) == 0 {
		t.Errorf("%d pages were read, and %d troubles noted", visits, len(b.troubles))
	}
}
