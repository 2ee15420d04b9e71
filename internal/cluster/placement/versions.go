package placement

// During a rolling upgrade, processes of two releases apply one log and answer each other. So the cluster has a version, which
// rises once all of them run a release that knows it, and reaches each shard through its log. Whatever an earlier release
// would misread waits for it. Each such gate is a constant in this file, named for what it allows.
const (
	// VersionOfRelease4 is that of release 4.0.0. Package upgrade converts the logs of lower ones.
	VersionOfRelease4 = 6
	// VersionOfRelease5 is that of release 5.0.0.
	VersionOfRelease5 = 7
	// LeastClusterVersion is that of the release before this one. No process that knows only lower ones is served, so its cluster must stop to be upgraded.
	LeastClusterVersion = VersionOfRelease5
	// VersionOfRelease6 is that of release 6.0.0.
	VersionOfRelease6 = 8
	// LatestClusterVersion is that of a new cluster, and of one whose processes all run this release.
	LatestClusterVersion = VersionOfRelease6
)

// RulesAt has, by cluster version, the rules.Version that every node then runs. Nothing else tells a shard that the old rules
// judge no more, so new rules need a new cluster version.
var RulesAt = map[int]int{5: 5, 6: 6, 7: 7, 8: 8}
