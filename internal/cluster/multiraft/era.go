package multiraft

import (
	"example.com/freezeframe/internal/storage/durable"
	"example.com/freezeframe/internal/storage/wal"
)

// A vouch may be mistaken, and the absent copy may then have committed entries that the group went on without.
// So a vouch starts a new era: a jump in terms that no absent copy can have reached. Its entries outrank all older ones, and
// no term is used twice. Before a copy follows a leader of a later era, it checks that the leader has what it has committed.
// If not, it is emptied and filled again.

const eraBits = 32

func era(term uint64) uint64 { return term >> eraBits }

func nextEra(term uint64) uint64 { return (era(term) + 1) << eraBits }

// eraCheck is a copy's part in that.
type eraCheck struct {
	// passed is the latest era whose history is known to include the copy's.
	passed uint64
	// failed is the answer of a leader whose history does not.
	failed *message
}

// committed returns the last entry that the copy can no longer take back. Its term is 0 if only the machine has it.
func (g *Group) committed() position {
	index := max(g.state.Commit, g.apply.index)
	term, _ := g.log.Term(index)
	return position{term, index}
}

// sharesHistory reports whether the copy may follow the sender. If it cannot tell, it asks.
func (g *Group) sharesHistory(leader *message) bool {
	if era(leader.term) <= max(g.eras.passed, era(g.last().term)) {
		return true
	}
	if at := g.committed(); g.apply.tried && g.eras.failed == nil {
		g.send(message{kind: msgCompare, to: leader.from, index: at.index, logTerm: at.term})
	}
	return false
}

func (g *Group) receiveComparison(m *message) {
	switch {
	case m.kind == msgCompare && g.lead != nil:
		// A copy from before the start of the log would need a snapshot anyway.
		term, err := g.log.Term(m.index)
		last := g.last()
		g.send(message{
			kind: msgCompared, to: m.from, hint: m.index, reject: m.index > 0 && (err != nil || term != m.logTerm),
			term: g.state.Term, logTerm: last.term, index: last.index, context: g.members.encode(),
		})
	case m.kind != msgCompared || m.hint != g.committed().index || era(m.term) <= max(g.eras.passed, era(g.last().term)):
	case !m.reject:
		g.eras.passed = era(m.term)
	case g.eras.failed == nil:
		g.logger.Error("the group went on without this copy after a vouch, and may lack some of its entries: it will be fetched again")
		g.eras.failed = m
		g.quarantine()
		g.node.config.spawn(func() {
			if err := g.node.discard(g); err != nil {
				g.logger.Error("cannot empty the copy: restart the node", "err", err)
			}
		})
	}
}

// discard replaces a copy that failed the check with an empty one. The leader's word is enough to start it,
// as all that the old one promised is either in the leader's log or given up.
func (n *Node) discard(old *Group) error {
	n.following.Lock()
	defer n.following.Unlock()
	current := n.view.Load()
	if current.groups[old.number] != old || old.ctx.Err() != nil {
		return nil
	}
	old.close()
	// The machine goes first: a log that is left behind fails the check again.
	if err := durable.RemoveDir(n.config.FS, n.machineDir(old.number)); err != nil {
		return err
	}
	old.log.Drop()
	leader := old.eras.failed
	state := wal.State{Owner: uint64(old.id), Term: max(leader.term, old.state.Term), Lossy: true, Members: string(leader.context)}
	g := n.newGroup(old.number, n.wal.Create(old.number, state), old.want)
	g.do(func() {
		g.eras.passed, g.recovery.vouched = era(leader.term), true
		g.recovery.testimony[leader.from] = testimony{term: leader.term, last: position{leader.logTerm, leader.index}, led: true}
		g.weigh()
	})
	n.view.Store(current.with(g))
	n.start(g)
	return nil
}
