package listener

import (
	"syscall"
	"time"

	"example.com/freezeframe/internal/lane/watermark"
)

// StrandedAfter is how long a gateway keeps clients whose shard it cannot reach. Most often no other gateway could do better, and the
// handshakes of all who moved would drown the cluster. But the fault may be this gateway's alone, so they move in time for the lateness allowance.
const StrandedAfter = 90 * time.Second

type timeouts struct {
	hello      time.Duration // for a handshake, a request's header, and a connection with no open channel
	idle       time.Duration
	linger     time.Duration // how much longer than idle an HTTP connection is kept, while nobody needs its place
	ack        time.Duration // the longest that an ack is put off
	crowdedAck time.Duration // the same for a connection that joins a crowd
	turn       time.Duration // the longest that a Welcome is put off
	heldBack   time.Duration // how often reports that wait for room are looked at. So long a wait raises the pace, as a refusal does
	stranded   time.Duration // how long a client is kept at a gateway that cannot reach its shard
	close      time.Duration // for the client to read a refusal, which closing first could lose to a reset
}

func (t *timeouts) keepAlive() time.Duration { return t.idle + t.linger }

var defaultTimeouts = timeouts{
	hello: 10 * time.Second,
	idle:  150 * time.Second, // a background tab reports once a minute, and may miss once
	// Together they outlast the 600 s and 900 s for which Google's and Cloudflare's balancers reuse a connection.
	linger: 810 * time.Second,
	ack:    10 * time.Second,
	// A write costs as much as five reads, and no person waits for it. This outlasts the gap between any client's time
	// exchanges, which is up to 30 s, so acks ride on those.
	// The price is that a client takes this much longer to notice a server that hangs.
	crowdedAck: 35 * time.Second,
	close:      2 * time.Second,
	turn:       6 * time.Second, // a client gives a Welcome 10 s
	heldBack:   2 * time.Second,
	stranded:   StrandedAfter,
}

const (
	// bodyHellos times the wait for a header is the 30 s that a body has.
	bodyHellos = 3
	// crowd is the number of streams from which their cost is more than an idle process has anyway.
	crowd = 200
	// ackItems is how many unacknowledged items show that a client is sending a backlog, and waits for acks.
	ackItems = 64
	// retryAfter is the least wait after a refusal that keeps the connection.
	retryAfter = time.Second

	// leaversPerSecond about doubles a full front's usual handshakes.
	leaversPerSecond, leaversBurst = 20, 100
	// After leavingTakes all that are left go, so that none is here when the shard lets this gateway lapse.
	leavingTakes = watermark.Lapse*time.Millisecond - StrandedAfter - 10*time.Second

	// busyPace more than halves the CPU per report. It holds for busyPaceFor after an overload.
	busyPace    = 5
	busyPaceFor = time.Minute
	// turnedAwayMemory outlasts the back-off of the clients that were turned away.
	turnedAwayMemory = 10 * time.Second

	// A connection may send this much, for each open channel, whether or not it holds
	// reports. It is twice a session's limit, so that only a flood of other frames meets it.
	linkBurst, linkPerSecond = 32 << 20, 128 << 10
	// messageCost is about what reading a message costs, in bytes of rows.
	messageCost = 256

	// maxBuffered bounds the bytes of unfinished messages, but for short ones, in all.
	maxBuffered, alwaysBuffered = 128 << 20, 4 << 10
	// maxChannels bounds the memory of sessions that share connections, at about 1 KiB each.
	maxChannels    = 500_000
	maxHeaderBytes = 32 << 10
)

// defaultMaxConnections leaves a tenth of the open files, or more of a small
// limit, to the disk, the peers and plain HTTP. Go has raised the limit as far as it can.
func defaultMaxConnections() int {
	files := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // on failure, the usual limit stands
	limit := int(min(files.Cur, 1<<20))
	return limit - max(limit/10, min(limit/2, 2000))
}

// spareConnections is how many connections beyond the streams are served, so that a
// full server still answers tickets and health checks. As many again are let in to be refused.
func spareConnections(streams int) int { return max(streams/64, 128) }
