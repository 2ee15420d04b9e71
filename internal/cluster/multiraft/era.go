package multiraft

import (
	"errors"
	"sort"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/storage/durable"
	"example.com/freezeframe/internal/storage/wal"
)

// A vouch may be mistaken, and the absent copy may then have committed entries that the group went on without.
// So a vouch starts a new era: a jump in terms that no absent copy can have reached. Its entries outrank all older ones, and
// no term is used twice. Before a copy follows a leader of a later era, it checks that the leader has what it has committed.
// If not, it fetches the group's machine, and only then sets its own aside (aside.go).

const (
	eraBits = 32
	// eraEpoch is the start of 2026, and lastTimedEra leaves a clock that is decades ahead room to count on.
	eraEpoch     = 1767225600
	lastTimedEra = 1 << 30
)

func era(term uint64) uint64 { return term >> eraBits }

// nextEra returns the first term of a new era. A disk that was put back may have forgotten the last one, which only an absent
// copy remembers. So eras are numbered by the second, if that is higher. A wrong clock can do no worse than leave that out.
func nextEra(term uint64, now time.Time) uint64 {
	second := min(max(0, now.Unix()-eraEpoch), lastTimedEra)
	return max(era(term)+1, uint64(second)) << eraBits
}

var (
	errForked   = errors.New("the group went on without this copy")
	errReplaced = errors.New("the copy is being replaced")
)

// eraCheck is a copy's part in that.
type eraCheck struct {
	// passed is the latest era whose history is known to include the copy's.
	passed uint64
	// failed is the answer of a leader whose history does not.
	failed *message
	// cut has, for each term, the last of its indexes that this process has cut from the log.
	cut map[uint64]uint64
}

// era returns the latest era that the copy's history is known to be a part of.
func (g *Group) era() uint64 { return max(g.eras.passed, era(g.last().term)) }

// committed returns the last entry that the copy can no longer take back. Its term is 0 if only the machine has it.
func (g *Group) committed() position {
	index := max(g.state.Commit, g.apply.index)
	term, _ := g.log.Term(index)
	return position{term, index}
}

// sharesHistory reports whether the copy may follow the sender. If it cannot tell, it asks.
func (g *Group) sharesHistory(leader *message) bool {
	if era(leader.term) <= g.era() {
		return true
	}
	if at := g.committed(); g.apply.tried && g.eras.failed == nil {
		g.send(message{kind: msgCompare, to: leader.from, index: at.index, logTerm: at.term})
	}
	return false
}

// noteCut keeps the ends of the terms in the log up to an index, so that a copy that is away for long can still be compared.
func (g *Group) noteCut(to uint64) {
	for from := g.state.Base; from <= to; {
		term, _ := g.log.Term(from)
		from += uint64(sort.Search(int(to-from+1), func(i int) bool {
			other, _ := g.log.Term(from + uint64(i))
			return other != term
		}))
		g.eras.cut[term] = from - 1
	}
}

// includes reports whether this copy's history is sure to hold an entry that another has committed.
func (g *Group) includes(theirs position) bool {
	if term, err := g.log.Term(theirs.index); err == nil || theirs.index > g.state.Base || theirs.term == 0 {
		return theirs.index == 0 || err == nil && term == theirs.term
	}
	// A log that has an entry of some term has all earlier ones of that term. And all that one era commits is one history.
	own, _ := g.log.Term(g.state.Commit)
	return theirs.term == g.state.BaseTerm || theirs.index <= g.eras.cut[theirs.term] || era(own) == era(theirs.term)
}

func (g *Group) receiveComparison(m *message) {
	switch theirs := decodeMembers(m.context); {
	case m.kind == msgCompare && g.lead != nil:
		g.answerComparison(m.from, m.index, !g.includes(position{m.logTerm, m.index}))
	case m.kind != msgCompared:
	case m.reject && outgrown(&g.members, &theirs):
		g.giveWay(m)
	case m.hint != g.committed().index || era(m.term) <= g.era():
	case !m.reject:
		g.eras.passed = era(m.term)
	case outgrown(&theirs, &g.members):
		g.answerComparison(m.from, 0, true)
	default:
		g.giveWay(m)
	}
}

// outgrown reports whether a lone voter's members are from before the group grew. Its
// era rests on its own disk alone, so it is the one to give way, though that era is later.
func outgrown(lone, other *members) bool {
	return len(lone.voters) == 1 && len(other.voters) > 1 && other.seq > lone.seq
}

func (g *Group) answerComparison(to placement.ReplicaID, index uint64, differs bool) {
	last := g.last()
	g.send(message{
		kind: msgCompared, to: to, hint: index, reject: differs,
		term: g.state.Term, logTerm: last.term, index: last.index, context: g.members.encode(),
	})
}

// giveWay has the copy replaced by one with the history of the answer's sender.
func (g *Group) giveWay(answer *message) {
	g.logger.Error("the group went on without this copy after a vouch, and may lack some of its entries: it will be fetched again, and then set aside")
	g.eras.failed = answer
	g.quarantine()
	g.recovery.waiting = "was left out by a vouch, and is being fetched again"
	g.wakeMachine()
}

// replace fetches the group's machine beside the copy's own. Until that is done nothing on the
// disk changes, so after a crash the copy fails the check again.
func (g *Group) replace() error {
	if err := g.pullFromAny(g.pullBeside); err != nil {
		if g.ctx.Err() == nil {
			g.logger.Warn("no peer has given a snapshot", "err", err)
		}
		return errForked
	}
	g.node.config.spawn(func() {
		if err := g.node.supplant(g); err != nil {
			g.logger.Error("cannot set the copy aside: restart the node", "err", err)
		}
	})
	return errReplaced
}

// supplant puts the fetched machine, with an empty log, in the place of a copy that failed the check. The leader's
// word is enough to start it, as all that the old one promised is either in the leader's log or given up.
func (n *Node) supplant(old *Group) error {
	n.following.Lock()
	defer n.following.Unlock()
	current := n.view.Load()
	if current.groups[old.number] != old || old.ctx.Err() != nil {
		return nil
	}
	old.close()
	// The machine goes first: a log that is left behind fails the check again.
	if err := old.setAside(); err != nil {
		return err
	}
	if err := durable.Rename(n.config.FS, n.fetchedDir(old.number), n.machineDir(old.number)); err != nil {
		return err
	}
	old.log.Drop()
	n.wal.Scrub(0) // no erasure will reach its entries any more
	leader := old.eras.failed
	state := wal.State{Owner: uint64(old.id), Term: max(leader.term, old.state.Term), Lossy: true, Members: string(leader.context)}
	g := n.newGroup(old.number, n.wal.Create(old.number, state), old.want)
	g.do(func() {
		g.eras.passed, g.recovery.vouched = era(leader.logTerm), true
		g.recovery.testimony[leader.from] = testimony{term: leader.term, last: position{leader.logTerm, leader.index}, led: true}
		g.weigh()
	})
	n.view.Store(current.with(g))
	n.start(g)
	return nil
}
