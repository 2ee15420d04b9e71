package multiraft

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// cutEvery is how often the machine is asked how much of the log it still needs.
const cutEvery = time.Second

// spareDiskBytes is the log of a busy node from one seal to the next.
const spareDiskBytes = 2 << 30

// erasures are those that the log may still hold the bytes of, oldest first. One is noted at each cut at most.
type erasures struct {
	pending []erasure
	latest  uint64
}

type erasure struct {
	index uint64
	tick  int
}

func (e *erasures) note(index uint64, now int) {
	if index > e.latest {
		e.latest, e.pending = index, append(e.pending, erasure{index, now})
	}
	// Merging makes the newer one due sooner.
	if n := len(e.pending); n > maxErasures {
		e.pending[n-2].index, e.pending = index, e.pending[:n-1]
	}
}

// olderThan reports whether one was noted before a tick.
func (e *erasures) olderThan(tick int) bool { return len(e.pending) > 0 && e.pending[0].tick < tick }

// drop forgets those up to base, and reports whether there were any.
func (e *erasures) drop(base uint64) (dropped bool) {
	for len(e.pending) > 0 && e.pending[0].index <= base {
		e.pending, dropped = e.pending[1:], true
	}
	return dropped
}

// pin keeps the log for a copy that is fetching the machine, and then until it has caught up.
type pin struct {
	sending int
	// sent is the bytes of snapshots since the pin began.
	sent int64
	// until is a tick some time after the copy was last seen to get on, and keep how far it had got.
	until int
	keep  uint64
}

// allowance returns how much of the log may be kept in place of usual, given what the slowest follower has and lacks.
func (p *pin) allowance(now int, usual int64, keep uint64, lacks int64) (bytes int64, holds bool) {
	if p.sending == 0 && now >= p.until {
		*p = pin{}
		return 0, false
	}
	if keep > p.keep && lacks > usual {
		p.until = now + pinTicks
	}
	p.keep = keep
	return usual*pinFactor + p.sent/pinShare, true
}

// shortOfSpace reports whether a disk is too full to keep log for a copy that is away. That copy
// can fetch history in its place, while a full disk would leave the shard with one copy that works.
func shortOfSpace(disk vfs.DiskUsage, err error) bool {
	return err == nil && disk.AvailBytes < min(spareDiskBytes, disk.TotalBytes/4)
}

// cut drops the entries that the machine has on disk, except a bounded amount that a follower still lacks.
func (g *Group) cut() {
	durable, erased, short := g.apply.machine.Durable(), g.apply.machine.Erased(), shortOfSpace(g.node.config.FS.GetDiskUsage(g.node.config.Dir))
	g.tendAside(erased, short)
	var expired uint64
	if expirer, is := g.apply.machine.(Expirer); is {
		expired = expirer.ExpiredIndex()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	a, config := &g.apply, &g.node.config
	a.durable = durable
	a.erasures.note(erased, g.ticks)
	a.expiries.note(expired, g.ticks)
	due := g.ticks - int(config.RetainErased/tick)
	g.log.Release(a.index)
	to, retain := min(durable, a.index, g.state.Commit), config.RetainBytes
	switch pinned, holds := a.pin.allowance(g.ticks, retain, g.follow.keep, g.log.BytesAfter(g.follow.keep)); {
	case holds:
		retain = pinned // erasures wait too, or a large shard could never be fetched
	case short, a.erasures.olderThan(due), a.expiries.olderThan(due):
		retain = 0
	}
	if keep := g.follow.keep; keep < to && g.log.BytesAfter(keep) <= retain && !g.damaged() {
		to = keep
	}
	// The best follower's backlog is measured in this log, and admit bounds it.
	if g.lead != nil && g.lead.bestFollower != 0 {
		to = min(to, g.lead.bestFollower)
	}
	if term, err := g.log.Term(to); err == nil {
		g.noteCut(to)
		g.state.Base, g.state.BaseTerm = to, term
		g.save()
	}
	// Other groups may be keeping their entries in the same files.
	if erasure, expiry := a.erasures.drop(g.state.Base), a.expiries.drop(g.state.Base); erasure || expiry {
		g.node.wal.Scrub(config.RetainErased)
	}
}
