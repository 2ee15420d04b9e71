package multiraft

import (
	"bytes"
	"testing"
	"time"
)

// reporting is a machine whose bulky commands begin with an r.
type reporting struct{ Machine }

func (reporting) Admits([]byte) bool        { return true }
func (reporting) Bulky(command []byte) bool { return command[0] == 'r' }
func (reporting) Ready() bool               { return true }

// No time passes in the storm, so nothing is applied.
func TestAStormOfOneKindOfCommandLeavesTheOtherItsWindow(t *testing.T) {
	const size = 16 << 10
	join, joins, reports := bytes.Repeat([]byte("j"), smallBytes), bytes.Repeat([]byte("j"), size), bytes.Repeat([]byte("r"), size)
	for name, c := range map[string]struct{ storm, other []byte }{
		"single joins": {join, reports}, "batches of joins": {joins, reports}, "reports": {reports, joins},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.run(2 * steadyTicks)
			g := s.leader().group()
			g.apply.machine = reporting{g.apply.machine}
			g.admission.noteApplied(1, time.Minute) // It is so slow that it has the least window.
			letIn := func(command []byte) uint64 {
				before := g.last().index
				for range 100 {
					g.Submit(command, Shared, func([]byte, error) {})
				}
				return g.last().index - before
			}
			letIn(c.storm)
			if got, want := letIn(c.other), uint64(leastWindow/size+1); got != want {
				t.Errorf("%d commands of the other kind were let in, want %d", got, want)
			}
		})
	}
}
