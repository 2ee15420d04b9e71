package ingest

import (
	"slices"
	"time"
)

// Refusing lists the shards whose heartbeat would now say that their clients are kept waiting.
func (b *Batcher) Refusing() (shards []uint32) {
	for _, q := range b.allQueues() {
		q.mu.Lock()
		if q.condition(time.Now(), false).Refuses() {
			shards = append(shards, q.shard)
		}
		q.mu.Unlock()
	}
	slices.Sort(shards)
	return shards
}
