package ingest

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/skew"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/lib/sleep"
)

// A shard runs the allowance of this gateway's sessions only while the gateway's entries say that it serves. Each entry
// of reports says so. A heartbeat is sent only where those fall short: while a shard has sessions here but gets no
// reports, and while the gateway does not serve them. A shard that has had no session here for a while gets a
// goodbye, and then nothing.

const (
	// News goes at the next heartbeatCheck. A heartbeat that only renews the last word goes on a whole second of the wall
	// clock, so that those of all gateways share a shard's appends and fsyncs.
	heartbeatCheck = 250 * time.Millisecond
	// renewAfter is a little over the longest linger, so that a steady flow of entries needs no heartbeat.
	// With the wait for a whole second, it must stay below the silence that a shard allows.
	renewAfter = maxLinger + 250*time.Millisecond
	// heartbeatTimeout ends a heartbeat in time for the next, which has later news.
	heartbeatTimeout = 2 * time.Second
	// idleAfter outlasts the minute between a background tab's posts, and the default allowance of a client that has gone quiet.
	idleAfter = 2 * time.Minute
	// renameAfter, in seconds, is when a session that is still kept waiting is named again. It may have delivered elsewhere
	// meanwhile, and a shard takes one that goes unnamed for its allowance and the watermark.Lapse to have stopped trying.
	renameAfter = 60
	// slowPart is the longest that a part takes to be saved while the gateway serves.
	slowPart = maxLinger + slowEntry
	// namelessMemory is long enough for a session whose name was lost to have been refused and named again.
	namelessMemory = 90 * time.Second
)

// pulse is a queue's part in the heartbeats. The queue's lock guards it.
type pulse struct {
	streams int
	// usedAt is when the last stream was closed.
	usedAt time.Time
	// refusedAt is when the shard last refused an entry for overload.
	refusedAt time.Time
	// refusingSince is when the gateway began to keep the shard's clients waiting, and is zero while it does not.
	refusingSince time.Time
	// othersServe is the shard's answer to the last heartbeat.
	othersServe bool
	// known says that the shard may know of this gateway, and so is owed heartbeats or a goodbye.
	known bool
	// servingAt and toldAt are when the last entry of reports, and the last heartbeat, were sent. told is what that said.
	servingAt, toldAt time.Time
	told              watermark.Condition
	inFlight          bool
	// unnamed has the sessions that are kept waiting here, and that the shard may take for another gateway's.
	unnamed map[command.Address]struct{}
	// namelessAt is when the gateway last failed clients without naming them.
	namelessAt time.Time
}

func (p *pulse) inUse(now time.Time) bool { return p.streams > 0 || now.Sub(p.usedAt) < idleAfter }

// keepsWaiting notes that a session must wait for want of room, so that its allowance stands too. It runs under the queue's lock.
func (q *queue) keepsWaiting(s *Stream, now time.Time) {
	q.overloadedAt = now
	q.name(s)
}

// name has the next heartbeat name a session, unless one has lately. It runs under the queue's lock.
func (q *queue) name(s *Stream) {
	second, a := q.batcher.second(), s.allowance
	if q.batcher.options.Gateway == 0 || a.namedAt != 0 && second-a.namedAt < renameAfter {
		return
	}
	a.namedAt = second
	if s.accepted == 0 { // or else its reports have just named it
		q.pulse.unnamed[s.at] = struct{}{}
	}
}

// nameStuck names the newcomers whose first parts are slow to reach the shard. It runs under the queue's lock.
func (q *queue) nameStuck(now time.Time) {
	stuckBefore := now.Sub(q.batcher.started) - slowPart - q.batcher.options.WriteTrips()
	nameIn := func(e *entry) {
		for _, p := range e.parts {
			if p.at > stuckBefore {
				return
			}
			if !p.stream.known && !p.stream.allowance.delivered {
				q.name(p.stream)
			}
		}
	}
	for _, f := range q.flights.list {
		nameIn(f.entry)
	}
	for _, e := range q.waiting {
		nameIn(e)
	}
}

// condition runs under the queue's lock.
func (q *queue) condition(now time.Time, shut bool) watermark.Condition {
	switch {
	case !q.pulse.inUse(now):
		return watermark.Leaving
	case len(q.pulse.unnamed) > command.MostWaiting, now.Sub(q.pulse.refusedAt) < troubleMemory:
		return watermark.Swamped
	case q.overloaded(now), now.Sub(q.failedAt) < troubleMemory, !q.sentAt.IsZero() && now.Sub(q.sentAt) > slowEntry+q.batcher.options.WriteTrips():
		if now.Sub(q.pulse.namelessAt) < namelessMemory {
			return watermark.Refusing
		}
		return watermark.RefusingByName
	case shut:
		return watermark.Shut
	}
	return watermark.Serving
}

// OverloadedSince is since when this gateway has kept the clients of the stream's shard waiting.
// It is zero if it does not, or if the shard knows of no gateway that would do better.
func (s *Stream) OverloadedSince() time.Time {
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	if !s.queue.pulse.othersServe {
		return time.Time{}
	}
	return s.queue.pulse.refusingSince
}

// nextHeartbeat returns nil if none is due. Unless it renews, only news is.
func (q *queue) nextHeartbeat(now time.Time, shut, renews bool) *command.Heartbeat {
	q.mu.Lock()
	defer q.mu.Unlock()
	p := &q.pulse
	q.nameStuck(now)
	if q.failure != nil {
		clear(p.unnamed) // by the time that the shard is in reach, they will have gone elsewhere or will deliver
	}
	if q.failure != nil || shut {
		p.namelessAt = now
	}
	condition := q.condition(now, shut)
	if !condition.Refuses() {
		p.refusingSince = time.Time{}
	} else if p.refusingSince.IsZero() {
		p.refusingSince = now
	}
	news := condition != p.told || len(p.unnamed) > 0
	renewed := now.Sub(p.toldAt) < renewAfter || condition == watermark.Serving && now.Sub(p.servingAt) < renewAfter
	if due := news || !renewed && renews; !due || p.inFlight || !p.known {
		return nil
	}
	beat := &command.Heartbeat{Gateway: q.batcher.options.Gateway, Condition: condition}
	for at := range p.unnamed {
		if len(beat.Waiting) == command.MostWaiting {
			break
		}
		beat.Waiting = append(beat.Waiting, at)
	}
	p.inFlight, p.told, p.toldAt = true, condition, now
	return beat
}

func (q *queue) sendHeartbeat(ctx context.Context, beat *command.Heartbeat) {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout+q.batcher.options.WriteTrips())
	defer cancel()
	encoded, err := q.batcher.proposer.Propose(ctx, q.shard, command.Encode(command.KindHeartbeat, beat))
	var result command.Result
	if err == nil {
		err = cborenc.Unmarshal(encoded, &result)
	}
	heartbeats.Inc()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.pulse.inFlight = false
	if err != nil {
		return // the next makes up for it
	}
	q.pulse.othersServe = result.OthersServe
	for _, at := range beat.Waiting {
		delete(q.pulse.unnamed, at)
	}
	if beat.Condition == watermark.Leaving && !result.KeepBeating && !q.pulse.inUse(time.Now()) {
		q.pulse.known = false
	}
}

// Beat sends heartbeats until ctx ends, and then says that the gateway is shut. End it once the gateway has sent its clients away.
// shut reports whether the gateway is failing clients that it cannot name.
func (b *Batcher) Beat(ctx context.Context, shut func() bool) {
	var sending sync.WaitGroup
	defer sending.Wait()
	outlasting := context.WithoutCancel(ctx)
	b.introduce()
	var second int64
	for sleep.For(ctx, skew.UntilNext(heartbeatCheck)) {
		now, isShut := time.Now(), shut()
		renews := now.Unix() != second
		second = now.Unix()
		for _, q := range b.allQueues() {
			if beat := q.nextHeartbeat(now, isShut, renews); beat != nil {
				sending.Go(func() { q.sendHeartbeat(outlasting, beat) })
			}
		}
	}
	sending.Wait() // or one could overtake the last
	// Some clients may know no other gateway, and any shard may have such a client yet to come. So a stop is no goodbye.
	for _, q := range b.allQueues() {
		sending.Go(func() {
			q.sendHeartbeat(outlasting, &command.Heartbeat{Gateway: b.options.Gateway, Condition: watermark.Shut})
		})
	}
}

// introduce has one heartbeat go to every shard. If the gateway's last run died, a shard that waits
// for its sessions asks for more, and runs their allowance for as long as those come.
func (b *Batcher) introduce() {
	for shard := range uint32(b.proposer.Shards()) {
		if q, err := b.queue(shard); err == nil {
			q.mu.Lock()
			q.pulse.known = true
			q.mu.Unlock()
		}
	}
}

func (b *Batcher) allQueues() []*queue {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Collect(maps.Values(b.queues))
}

// Load reports whether the gateway has lately had any session, and whether it has told any to wait. One session's rate limit does not count.
func (b *Batcher) Load() (inUse, overloaded bool) {
	now := time.Now()
	for _, q := range b.allQueues() {
		q.mu.Lock()
		inUse, overloaded = inUse || q.pulse.inUse(now), overloaded || q.overloaded(now)
		q.mu.Unlock()
	}
	return inUse, overloaded
}
