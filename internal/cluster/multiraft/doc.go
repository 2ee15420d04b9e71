// Package multiraft runs a node's copies of many Raft groups over one log file and shared connections.
//
// It gives the state machines above it two guarantees:
//
//   - A command that was acknowledged is never lost, though any one copy may lose its disk, or come back with an old
//     one.
//   - A read sees every command that was acknowledged before the read began, whichever copy serves it.
//
// Where it cannot keep them, it refuses to serve. Only an operator's vouch overrules that. Without one, neither guarantee
// rests on a clock. Time is counted in ticks, which decide when to hold an election, but never whether an answer is right.
//
// Raft itself is go.etcd.io/raft. The rest of this comment is about what we add to it, and why that is safe. The code
// calls a copy a replica, and its state a machine.
//
// # Writes
//
// The leader appends a command, and acknowledges it once a majority has fsynced it. All of a node's groups write to one
// log, so that one fsync serves them all. A read may have to wait behind whatever is in the log, so the leader lets in
// only what its machine can apply soon. Other commands wait briefly, and are then refused (admission.go, paced.go).
//
// # Reads without a leader
//
// Raft's own read asks the leader, and so stalls for an election whenever the leader dies. Asking a majority for their
// commit indexes would not do instead, since at first only the leader knows that an entry is committed.
//
// We therefore keep one more invariant: no copy applies an entry until two voters know that it is committed (known.go).
// Whatever has been acknowledged or read is then known to two of the three, and any two answers include one of those. A
// reader takes the higher of two commit indexes, and reads from any copy that has applied that far.
//
// The argument fails in two cases, in which a copy does not answer. One is just after a start, because the commit index
// is not fsynced. The other is a change of voters, during which two copies need not meet every majority. The reader
// then falls back on the leader, which proves with a round of heartbeats that it still leads (read.go).
//
// # Starting on a disk that cannot be trusted
//
// Raft is safe only if a copy remembers its votes and its acks. A disk that was emptied, or put back from a snapshot,
// has forgotten some, and nothing on it shows that. Say that A and B have committed an entry which C lacks, and B
// forgets it. B and C could then elect a leader without the entry.
//
// So every start is treated as such a loss (recovery.go). The copy stays in quarantine until both peers have told it
// their terms and the ends of their logs. Any majority that counted on it includes one of them, so their answers cover
// all that it can have forgotten. It takes the highest term as if it had voted in it. Until its own log reaches the
// best of theirs, it votes as if its log ended there, and does not stand.
//
// That would make a restart wait for a dead peer. To avoid it, a copy anchors itself beforehand: it tells one peer
// where its log ends, and ignores the other until it is released (anchor.go). Every majority that counts the copy then
// includes the first peer, whose word alone ends the quarantine. The anchor is kept only in memory, where no snapshot
// of a disk can bring it back. A vouch ends it only on the operator's word that the peer has stopped (anchor_holder.go).
//
// # Vouches and eras
//
// A copy that crashed with no anchor, while a peer is away, cannot prove that its disk is good. An operator may vouch
// for it (vouch.go). If that is a mistake, the absent peer has committed entries that the group now lacks. Those are
// lost, but the two histories must still never be mixed. So a vouch starts an era, which is a jump in terms that no
// absent copy can have reached (era.go). Before a copy follows a leader of a later era, it checks that the leader has
// all that it has committed. If not, it fetches the group's machine, and only then sets its own aside (aside.go).
// Readers name an index together with its era, so a copy of the other history cannot answer them (mark.go).
//
// # Damage and bugs
//
// A damaged log is cut where it becomes unreadable, which is the same as coming back with an old disk. A damaged
// machine leaves the log whole, so the copy goes on voting while it fetches a peer's (repair.go). Nothing is deleted
// until its replacement is on disk, so a fault that hits every copy at once loses none of them.
//
// A machine that panics has met a bug, which the same log would bring on at every start. Ending the process would take
// all the node's other groups with it, and skipping the entry would lose it. So only that copy halts (halt.go).
package multiraft
