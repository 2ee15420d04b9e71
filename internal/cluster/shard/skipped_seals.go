package shard

import "time"

// mostSkipped is the most periods in a row that pass without a seal.
const mostSkipped = 4

// skipping lets periods pass without a seal while seals are slow or tickets wait, and reports take little memory.
//
// Much of a seal's cost is by session and not by report, so a starved node would otherwise do little else, and its followers would
// still be sealing at the next cut. A stretch grows only as large as one of a single period is when all is well, so memory does not.
type skipping struct {
	// highest is the most bytes of reports that a period has lately had, and room is what a stretch may grow to.
	highest, room    float64
	allowed, skipped int
	before           int // the stretch's bytes at the last skip
}

// cut notes a stretch of so many bytes of reports, in lanes of so many sessions.
func (k *skipping) cut(bytes, sessions int, length, period time.Duration) {
	const kept = 0.95 // from one seal to the next
	k.highest = max(float64(bytes)*period.Seconds()/max(length, period, 1).Seconds(), kept*k.highest)
	// A crowd that has been too large since it joined has never had a good period. Each of its sessions would send one report a second.
	k.room = max(k.highest, float64(sessions)*usualPartBytes*period.Seconds())
	k.allowed, k.skipped, k.before = 0, 0, 0
}

// sealed allows one skip for each quarter of a period that the seal took.
func (k *skipping) sealed(took, period time.Duration) {
	k.allowed = min(int(4*took/max(1, period)), mostSkipped)
}

// giveWay allows a skip for the sake of tickets. That puts work off past a storm's peak, and one seal of two periods costs
// about a quarter less than two. A second skip would gain less, and make a longer burst.
func (k *skipping) giveWay() { k.allowed = max(k.allowed, 1) }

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
