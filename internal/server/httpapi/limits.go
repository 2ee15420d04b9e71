package httpapi

import (
	"runtime/debug"
	"sync"
	"time"

	"example.com/freezeframe/internal/lib/runtimetune"
)

// Sizes of requests. openapi.yaml states them to callers.
const (
	maxSessions = 10_000 // in one registration
	maxReports  = 1_000  // in one request
	maxDropped  = 1_000  // ranges in one request
	// maxBodyBytes is counted after decompression. It fits 1,000 reports of 150 tracks.
	maxBodyBytes = 32 << 20
	// maxItemBytes fits a report with the most tracks and the longest ids.
	maxItemBytes = 512 << 10
	maxFormBytes = 4 << 10 // the bodies of sign-in
	// maxPostsOfASession at once is well under a lane's turns and queue on one core.
	maxPostsOfASession = 64
)

// Memory for requests.
const (
	bodyBudgetBytes = 256 << 20
	smallBodyBytes  = 64 << 10
	firstPieceBytes = 4 << 10
	trustedBytes    = 32 << 10
	readStep        = 64 << 10
	maxPooledBytes  = 256 << 10
	// A session's large bodies may come so fast, counted after decompression. Usual reports meet ingest's own limit long before.
	bodyBurstBytes, bodyBytesPerSecond = 512 << 20, 4 << 20
	// unsentBudgetBytes bounds the large answers that their callers have yet to read.
	unsentBudgetBytes = 256 << 20
)

// memoryShare is the most that each budget may take of a small process's memory. A body takes twice its size while it is read.
// Half of a budget must still hold the largest body, and some small ones beside it.
var memoryShare = sync.OnceValue(func() int64 { return max(debug.SetMemoryLimit(-1)/12, 2*maxBodyBytes+8<<20) })

// Waits.
const (
	// DefaultTicketWait leaves time for the refusal to reach an agent who was promised an answer in two seconds.
	DefaultTicketWait = 1800 * time.Millisecond
	// longWait is for questions whose size is the caller's choice: timelines, every witness, a long span.
	longWait = 5 * time.Second
	// longSpan is twice the span of a free-text ticket.
	longSpan = 10 * time.Minute
	// writeWait outlasts an election with room to spare. Nobody is watching, and a refusal means sending it all again.
	writeWait = 5 * time.Second
	// stallLimit is how long a caller may take to send a body, or to take a part of an answer.
	stallLimit = 30 * time.Second
	// slowReader is how long a caller may take over a large answer before it is cut off, if other answers need the memory.
	slowReader        = 2 * time.Second
	retryAfterSeconds = "1"
	// preflightLifeSeconds is the longest that Chromium remembers a CORS answer.
	preflightLifeSeconds = 7200
)

// gates admit each kind of work apart, so that none can use up another's turns.
type gates struct{ tickets, rehearings, timelines, registrations, posts, exports, upkeep, members, vouches *gate }

// ticketTurns lets three nodes of 8 cores hear 100,000 tickets a minute on one room, at half a second each.
func ticketTurns(cores int) int { return max(16*cores, min(64*cores, 512)) }

func newGates() gates {
	cores := runtimetune.Cores()
	return gates{
		// Tickets wait for other nodes, so there are many turns to a core, but each more slows all that have one.
		// The wait outlasts an election, and still leaves a ticket half a second to be judged in.
		tickets: newGate("tickets", admission{turns: ticketTurns(cores), queue: 1024, shortQueue: 32 * cores, adapts: true, wait: 1300 * time.Millisecond}),
		// Held tickets pass this gate before that one, each time but the first. They never fill its queue, and take a small part of its turns.
		rehearings: newGate("hearings of held tickets", admission{turns: ticketTurns(cores) / 4, queue: mostHeld(cores), wait: releaseWait}),
		timelines:  newGate("timelines", admission{turns: max(8, 2*cores), queue: 128, wait: 2 * time.Second}),
		// A registration waits for an fsync. A million in a minute, sent one by one to one gateway, need about 2,000 of a room's turns.
		registrations: newGate("registrations", admission{turns: 8192, queue: 4096, wait: 2 * time.Second}),
		// A post holds its turn until it is committed, which takes 150 ms when a flood fills the cores. The turns must be enough
		// to fill a core meanwhile, or it goes to refusals: a client whose post is waiting sends no other. They queue by lane, as a token names no room.
		posts: newGate("posts of reports", admission{turns: 896 * cores, queue: 16 * cores, wait: 1300 * time.Millisecond}),
		// An export keeps a core busy, so they get at most half of them.
		exports: newGate("exports", admission{turns: max(2, cores/2), queue: 32, wait: 5 * time.Second}),
		// One backup at a time, and beside it one other change.
		upkeep: newGate("operator's requests", admission{turns: 2, queue: 64, wait: 2 * time.Second}),
		// In an outage other changes wait until they time out, and are sent again. These are the ones that can end it. They queue by node.
		members: newGate("changes of nodes", admission{turns: 8, queue: 64, wait: 2 * time.Second}),
		vouches: newGate("vouches", admission{turns: 8, queue: 64, wait: 2 * time.Second}),
	}
}

// forChange returns the gate of an operator's change, and its queue there.
func (g *gates) forChange(c *call) (_ *gate, queue string) {
	switch c.PathValue("action") {
	case "":
		return g.upkeep, "change"
	case vouch:
		return g.vouches, c.PathValue("node")
	}
	return g.members, c.PathValue("node")
}
