package multiraft

import "time"

// A read waits for every entry that any copy has begun to apply, so a machine that waited inside Apply would stop the reads of
// all copies. One that is short of room says so beforehand. Its leader then lets no more into the log, while what is in the log
// is applied and read as usual. A follower has no say in that, so it rests between two entries, and its peers serve the reads.

// Paced is a Machine that keeps what it has applied in memory, until it has written it.
type Paced interface {
	// Admits reports whether a leader may put a command in the log now. It is called beside Apply, and must not call the group.
	Admits(command []byte) bool
	// Bulky reports whether a command may be much more work than its size suggests. It is called as Admits is.
	Bulky(command []byte) bool
	// Ready reports whether the machine can take its next command now. It is called between commands.
	Ready() bool
}

const (
	// restFor is how soon a machine that was not ready is asked again.
	restFor = 2 * time.Millisecond
	// restingLag is the guess at a rest's length that readers are given, so that they prefer another copy.
	restingLag = time.Second
)

func (g *Group) machineAdmits(command []byte) bool {
	machine, paced := g.apply.machine.(Paced)
	return !paced || machine.Admits(command)
}

func (g *Group) lineOf(command []byte) line {
	if machine, paced := g.apply.machine.(Paced); paced && machine.Bulky(command) {
		return bulkyLine
	}
	return plainLine
}

func isReady(m Machine) bool {
	machine, paced := m.(Paced)
	return !paced || machine.Ready()
}

// rest waits a moment for a machine that is not ready.
func (g *Group) rest(cut <-chan time.Time) {
	g.resting.Store(true)
	defer g.resting.Store(false)
	select {
	case <-g.ctx.Done():
	case <-time.After(restFor):
	case <-cut:
		g.cut()
	}
}
