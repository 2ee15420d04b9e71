package shard

import "time"

const (
	// mostSkipped is the most periods in a row that pass without a seal.
	mostSkipped = 4
	// From crowdedFrom sessions, a shard's seal takes seconds. Half as many then save more CPU than their memory is worth (journal/beside-the-reports.md).
	crowdedFrom = 60_000
)

// skipping lets periods pass without a seal while reports take little memory, and the shard is crowded, seals are slow or tickets wait.
//
// Much of a seal's cost is by session and not by report, so a starved node would otherwise do little else, and its followers would
// still be sealing at the next cut. A stretch grows only as large as one of a single period is when all is well, so memory does not.
type skipping struct {
	// highest is the most bytes of reports that a period has lately had, and room is what a stretch may grow to.
	highest, room    float64
	allowed, skipped int
	before           int // the stretch's bytes at the last skip
	crowded          bool
}

// cut notes a stretch of so many bytes of reports, in lanes of so many sessions.
func (k *skipping) cut(bytes, sessions int, length, period time.Duration) {
	const kept = 0.95 // from one seal to the next
	k.highest = max(float64(bytes)*period.Seconds()/max(length, period, 1).Seconds(), kept*k.highest)
	// A crowd that has been too large since it joined has never had a good period. Each of its sessions would send one report a second.
	k.room = max(k.highest, float64(sessions)*usualPartBytes*period.Seconds())
	k.allowed, k.skipped, k.before, k.crowded = 0, 0, 0, sessions >= crowdedFrom
}

// sealed allows one skip for each quarter of a period that the seal took.
func (k *skipping) sealed(took, period time.Duration) {
	k.allowed = min(int(4*took/max(1, period)), mostSkipped)
}

// giveWay allows a skip for the sake of tickets, which puts work off past a storm's peak. A second would gain less, and make a longer burst.
func (k *skipping) giveWay() { k.allowed = max(k.allowed, 1) }

// alternate has a crowded shard skip every other period. Neighbouring shards take turns, so that the work stays even.
// It reports whether the period's end counts at all, which it does not soon after a seal that was due by its size.
func (k *skipping) alternate(shard uint32, period int64, sinceCut, length time.Duration) (counts bool) {
	if k.crowded && (period+int64(shard))%2 == 0 {
		k.allowed = max(k.allowed, 1)
	}
	return !k.crowded || sinceCut > length*3/4
}

// due reports whether a stretch of so many bytes should be sealed now, given whether a period has ended.
func (k *skipping) due(bytes int, ended bool) bool {
	switch {
	case !ended:
		// When an overload is over the room fills in seconds, and the seals that were put off should not wait to meet the next.
		return k.skipped > 0 && float64(bytes) > k.room
	case k.skipped >= k.allowed, float64(2*bytes-k.before) > k.room: // with one more period like the last
		return true
	}
	k.skipped, k.before = k.skipped+1, bytes
	return false
}
