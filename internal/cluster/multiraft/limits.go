package multiraft

import "time"

// tick is the unit of all of Raft's timing. Time is counted in ticks, so a
// process that was stalled does not take its own absence for its leader's.
const tick = 50 * time.Millisecond

// Times, in ticks, within one site. See distance.go.
const (
	heartbeatTicks = 2
	// A follower that has not heard its leader for doubtTicks will vote for another, and is not preferred for reads.
	doubtTicks = 5
	// After campaignTicks it stands itself. Each follower waits staggerTicks more than the one before, so votes do not split.
	campaignTicks = 7
	staggerTicks  = 2
	// A leader that has not heard a majority for deafTicks falls silent, so that followers who can still hear it elect another.
	deafTicks = 6
	// quorumTicks is Raft's own period for a leader to step down or give up a handover.
	quorumTicks = 10
	// A replica is current if it applies, within lagTicks, all that was committed at their start.
	lagTicks = 10
	// A preferred leader must have been fit for steadyTicks before it gets the leadership back.
	steadyTicks = 30
	// That wait doubles, up to maxDoublings times, with each attempt to hand back, until there has been none for forgiveTicks.
	maxDoublings = 4
	forgiveTicks = 1200
	// A fit follower has synced what was committed syncedTicks ago. A handover must end within quorumTicks.
	syncedTicks = 3
	// A group whose commits take over twice promptTicks has no majority of quick disks.
	promptTicks = 5
	// A replica is not ready after leaderlessTicks without a leader, which is well over an election.
	leaderlessTicks = 40
	// longAgoTicks is beyond that at any distance.
	longAgoTicks = 5 * leaderlessTicks
	// handoverTicks is how long a stopping node waits for others to take over.
	handoverTicks = 40
	// retryTicks is the pause before a snapshot notice, a change of members or a handover is tried again.
	retryTicks = 5
	// pinTicks is how long the log is kept, after a snapshot has been sent, for its receiver to open it or take more entries.
	pinTicks = 600
)

// Sizes, in bytes.
const (
	// MaxCommandBytes is the largest command.
	MaxCommandBytes = 32 << 20
	// appendBytes and inflightBytes bound one message, and all unacknowledged ones, to a follower.
	appendBytes   = 1 << 20
	inflightBytes = 8 << 20
	// backlogBytes of a leader's log, at most, may wait to be committed or applied. See admission.go.
	backlogBytes = 8 << 20
	// The best follower may be bestFollowerFactor times as far behind, so that one can always take over quickly.
	bestFollowerFactor = 4
	// Commands up to smallBytes may use twice the backlog, so that a flood of reports does not stop the watermarks.
	smallBytes = 2 << 10
	// diskBacklogBytes may wait for the node's disk, over all groups.
	diskBacklogBytes = 128 << 20
	// defaultRetainBytes of a group's log are kept for a follower that is away: two minutes
	// at peak. It needs a snapshot after that. While one is sent, pinFactor times as much is kept.
	defaultRetainBytes = 512 << 20
	pinFactor          = 8
	// The pin also grows by one pinShare of the snapshot. So any shard can be fetched over a link that is that many times as fast as its log.
	pinShare = 8
)

const (
	// stallLimit is how long an fsync may take before the node gives up leading.
	stallLimit = time.Second
	// stuckLimit is when a disk that has not answered counts as one that has failed.
	stuckLimit = 10 * time.Second
	// maxErasures is how many erasures a group keeps the times of: over an hour's worth.
	maxErasures = 4096
	// maxPulls is how many snapshots a node fetches at once.
	maxPulls = 3
)
