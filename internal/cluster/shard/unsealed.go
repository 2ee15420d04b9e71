package shard

import (
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane"
)

// Reports stay in memory from when they are applied until their seal is written. When seals are slower than reports, something
// has to wait, and it must not be Apply, since tickets wait for that. Each copy has a share of the node's memory:
//
//   - With a quarter of it waiting for a seal, one falls due. While a leader codes a seal, it admits at most that quarter.
//     Otherwise, when reports come faster than its cores can seal them, each seal would be larger than the one before.
//   - With three quarters of it taken, as behind a slow disk, a leader admits no more reports. Ticks, registrations and tickets go on.
//   - With all of it taken, a copy rests between two entries until its seal is written. The last quarter has room for what a leader
//     had already admitted, so this is for a follower that is slower or smaller than its leader. Its backlog waits in the log, on disk.
//
// The postings of long names count too. One registration of those can take several shares, so a node admits no other until that is sealed.

const (
	// mostShareBytes bounds a share on a large machine. Larger seals would only lengthen the replay after a restart.
	mostShareBytes = 768 << 20
	// A shorter period between seals than the usual 30 s needs that much less.
	// A share of many periods would save no more in an overload, and memory would grow for as long.
	shareBytesPerSecond = mostShareBytes / 30.0
	// leastShareBytes has the largest command in its last quarter.
	leastShareBytes = 128 << 20
	// largeCommandBytes is some hundreds of sessions. No other command but reports is so long in usual work.
	largeCommandBytes = 64 << 10
	// catchUpWithin is how long a follower rests at a Cut for the checkpoint before it. After that it cuts later, and codes its own blocks.
	catchUpWithin = 10 * time.Second
)

// Budget is the memory that a node has for unsealed reports. Its copies get equal shares, so one that is stuck takes nothing from the rest.
type Budget struct {
	bytes  int64
	copies atomic.Int64
	// overdrawn is the copy that a registration has last taken beyond its share.
	overdrawn atomic.Pointer[Shard]
}

// NewBudget returns the budget of a node that may use so many bytes in all. Sessions, caches and the collector need the rest.
func NewBudget(memory int64) *Budget { return &Budget{bytes: memory / 3} }

// share is the memory that this copy has for unsealed reports.
func (s *Shard) share() int64 {
	budget, needed := s.opt.Budget, int64(s.opt.SealEvery.Seconds()*shareBytesPerSecond)
	return min(budget.bytes/max(1, budget.copies.Load()), max(needed, leastShareBytes), mostShareBytes)
}

// addUnsealed counts bytes of the log that stay in memory until the next seal is written.
func (s *Shard) addUnsealed(bytes int) {
	s.changed.bytes += bytes
	s.sealer.unsealed.Add(int64(bytes))
}

// addPostings counts the memory of a registration.
func (s *Shard) addPostings(bytes int) {
	s.addUnsealed(bytes)
	if bytes > 0 && s.sealer.unsealed.Load() > s.share() {
		s.opt.Budget.overdrawn.Store(s)
	}
}

// awaitsSeal reports whether a copy is overdrawn, and will soon be no longer. One that cannot seal must not stop the others.
func (b *Budget) awaitsSeal() bool {
	s := b.overdrawn.Load()
	if s != nil && s.sealer.unsealed.Load() > s.share() && s.closing.Err() == nil && !s.sealer.failing.Load() {
		return true
	}
	b.overdrawn.CompareAndSwap(s, nil)
	return false
}

// addWindows counts the windows of a lane's new reports, which may take up to so many bytes.
//
// Windows are made when a question or the seal needs them, which is too late to refuse the reports. So once they could take
// half of the share, the rest are made as the reports come, and count with what they really take.
func (s *Shard) addWindows(l *lane.Lane, mostBytes int) {
	if mostBytes == 0 {
		return
	}
	s.changed.mostWindowBytes += mostBytes
	if int64(s.changed.mostWindowBytes) > s.share()/2 {
		s.addUnsealed(l.WeighWindows())
	}
}

// roomBeside returns how many bytes of reports a leader admits while it codes a seal, of which a share is done.
//
// A starved node takes a minute over a seal. If it let the whole quarter in at once, it would then save nothing until the seal's end.
func (s *Shard) roomBeside(done float64) int64 {
	// This part of the quarter is let in at once, so that a seal which keeps up holds nobody back.
	const headStart = 0.25
	return int64(float64(s.share()/4) * (headStart + (1-headStart)*done))
}

// paceByCoding sets the ceiling for a seal of so many bytes and reports. It returns the function that raises it as they are coded.
func (s *Shard) paceByCoding(bytes, reports int) (progress func(reports int)) {
	coded := 0
	progress = func(more int) {
		coded += more
		s.sealer.ceiling.Store(int64(bytes) + s.roomBeside(float64(coded)/float64(max(reports, 1))))
	}
	progress(0)
	return progress
}

// Admits makes the shard a multiraft.Paced.
func (s *Shard) Admits(entry []byte) bool {
	if command.HasReports(entry) {
		unsealed, ceiling := s.sealer.unsealed.Load(), s.sealer.ceiling.Load()
		return unsealed < s.share()/4*3 && (ceiling == 0 || unsealed < ceiling)
	}
	return len(entry) < largeCommandBytes || !s.opt.Budget.awaitsSeal()
}

// Bulky is true of compressed reports.
func (*Shard) Bulky(entry []byte) bool { return command.IsCompressed(entry) }

// Ready is false only while a seal is under way, which ends without the help of any later entry.
func (s *Shard) Ready() bool {
	sealer := &s.sealer
	switch {
	case !sealer.busy.Load(), sealer.failed.Load() != nil: // the next tick returns the failure
		return true
	case sealer.unsealed.Load() > s.share():
		return false
	case s.changed.order == nil, sealer.failing.Load(), time.Since(s.changed.orderedAt) > catchUpWithin:
		return true
	}
	// A follower that cuts where the others did can borrow their blocks. That is not worth stopping a leader, or a shard that has none.
	return s.cutsInLog() && s.opt.Shipper.Codes(s.id, "")
}
