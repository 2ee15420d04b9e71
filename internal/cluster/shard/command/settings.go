package command

// KindSettings is the kind of Settings.
const KindSettings Kind = 32

// Settings tells a shard what holds for the whole cluster. It is the first entry of a new shard's log,
// and a leader proposes it again whenever its shard is behind the map.
type Settings struct {
	// ClusterVersion never falls: a lower one is ignored.
	ClusterVersion int
}
