package placement

import "slices"

// FoundingShards is the number of shards that the cluster was founded with. Keys that must never move are hashed over them.
func (m *Map) FoundingShards() int {
	if m.Growth == nil {
		return len(m.Shards)
	}
	return m.Growth.FoundingShards
}

// RunningShards is the number of shards that have been formed.
func (m *Map) RunningShards() int {
	if i := slices.IndexFunc(m.Shards, func(g Group) bool { return g.Forming }); i >= 0 {
		return i
	}
	return len(m.Shards)
}

// RoomShards is the number of shards that take rooms.
func (m *Map) RoomShards() int {
	if m.Growth == nil {
		return len(m.Shards)
	}
	return m.Growth.RoomShards
}

// Growth is how far a cluster has got in adding shards.
type Growth struct {
	FoundingShards, RoomShards int
}
