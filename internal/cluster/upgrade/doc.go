// Package upgrade converts the data of releases 1.0.0 to 3.1.0, and of the previews of 4.0.0. It is the one place that knows their commands.
// The data of 4.0.0 needs only the first step below.
//
// History, the archive and the shards' keys are read where they lie. What needs converting is the tail of each shard's
// log: the entries after a copy's last checkpoint, which today's code applies in its own way. That takes three steps.
//
//  1. A node changes nothing until the old cluster has stopped (stop.go). It then marks its directory, which no
//     earlier release opens again.
//  2. Raft starts on the old logs as after a power cut. So each shard's leader has the most complete log of a majority,
//     and a disk that was rolled back or lost is met in the usual way. Every copy applies the tail in memory, translated
//     to today's commands (commands.go). It serves nobody and writes no checkpoint.
//  3. Two copies that began at different checkpoints may now differ, as one had the old release apply what the other has
//     translated. So the leader finds a checkpoint that a majority began at, and names it in a Convert entry (origin.go).
//     The copies that began there are equal, and go on. Any other fetches their next checkpoint.
//
// The first Convert in the log stands, and nothing but the log is written before it. So a crash at any point leaves the old
// checkpoints and the whole tail, and a majority holds the result before any copy replaces its old state or serves a client.
// If that majority loses its disks before the third copy has fetched, the third goes on from its own checkpoint (origin_lost.go).
//
// The state machine's part is in shard/convert.go, and Raft's in multiraft/origin.go.
package upgrade
