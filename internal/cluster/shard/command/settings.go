package command

// KindSettings is the kind of Settings.
const KindSettings Kind = 32

// Settings tells a shard what holds for the whole cluster. A leader proposes it whenever its shard is behind the map.
// The first entry of a new or restored shard's log is one with ClusterVersion alone.
type Settings struct {
	// ClusterVersion never falls: a lower one is ignored.
	ClusterVersion int
	// MapVersion is that of the map that the rest comes from, so that a leader with an old map undoes nothing.
	// With 0 the rest is ignored, and the next map is taken whatever its version, as it is another cluster's.
	MapVersion uint64
	// Lateness and Retention are in ms, and overrule those of ticks. LaneSize overrules that of Assign.
	Lateness, Retention int64
	LaneSize            int
	// FoundingShards never changes. Shards counts all that run, and RoomShards those that take rooms.
	// Every shard's log has a new value of Shards before any has it as RoomShards.
	FoundingShards, Shards, RoomShards int
}
