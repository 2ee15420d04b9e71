// Package ingest is a gateway's part of the write path. It batches sessions' reports into log entries, with one queue
// for each shard.
//
//	client --> listener --> ingest --> hub (in a large cluster) --> the shard's leader --> Raft log --> lane
//
// The write path must save every acknowledged report exactly once, though any process on it may die, and it must stay
// steady when it is offered more than it can save. Three invariants give that. An item is a report, or a range of
// reports that the client has given up on.
//
//   - An item counts as saved only once its shard has accepted it, which is after a majority of the copies has fsynced
//     it.
//   - A stream's items settle in order, though several entries may be in flight.
//   - All that waits or is in flight is bounded, in bytes and in time, and what does not fit is refused.
//
// # Why nothing is lost or counted twice
//
// Only the two ends of the path keep anything. The client keeps each report until it is acknowledged, and the lane
// keeps a ledger of the sequence numbers that it has saved. Everything between them may forget or repeat. If a gateway
// dies, its clients send their reports to another. If an entry's fate is unknown, as after an election, its reports are
// sent again, and the ledger drops those that it has. So a gateway needs no disk, and any gateway can serve any
// session.
//
// Entries may reach the log in any order, and a lane takes reports in any order. But an ack on a stream is a count of
// its items from the first. An entry that has its answer therefore waits for all that were made before it (flights.go),
// and a stream ends at its first refusal.
//
// An ack also promises that later tickets will see the report. A late report may change the votes that a relay's owner
// has gathered, so its ack waits until that owner has a notice of it (notices.go).
//
// # Why an overload does not feed itself
//
// The clients' own buffers are the queue, so a refusal loses nothing. The danger is that refused clients return with
// ever larger backlogs, until the cluster does nothing but read and refuse them. Each step therefore passes the
// pressure back:
//
//   - A shard's leader refuses an entry that has waited too long for room in the log.
//   - That refusal shrinks this gateway's window of bytes in flight, as a loss does in TCP (congestion.go). Mere delay
//     does not, so a distant shard or a slow disk throttles nobody.
//   - The queue holds only what the shard will take soon. No lane may hold more than is still free, so small rooms get
//     through beside a keynote (queue.go).
//   - A stream that finds the queue full stays open, and its next few reports wait for a turn (heldback.go).
//   - A refused stream waits for a turn, and is asked for its backlog only when there is room for it (turns.go).
//     Senders go ahead of viewers, since every verdict on their audience needs their reports (line.go).
//
// Each session also has limits of its own, so that no single client can cause an overload (sessions.go, names.go).
//
// # Why a refusal makes no report late
//
// A session's lateness allowance must not run while we keep it from delivering. Each entry tells its shard that this
// gateway serves. When the gateway has no reports to send, or keeps clients waiting, a heartbeat says which
// (heartbeat.go). Rooms whose registrations are held up here are announced too (registrations.go). Package watermark
// says what a shard makes of these.
//
// # Why reports wait
//
// An entry costs the cluster as much as dozens of reports, so a stream's reports linger to share one. Their client is
// not held up by that. A backlog goes at once, and so does a post whose sender is waiting for the answer
// (gathering.go).
package ingest
