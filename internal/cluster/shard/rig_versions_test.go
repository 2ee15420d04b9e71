package shard_test

import (
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
)

// lastOfRelease3 is the cluster version of 3.1.0.
const lastOfRelease3 = 4

// asEarlier returns a command as releases before 4.0.0 wrote it, if its body has not changed since.
func asEarlier(entry []byte) []byte { return append([]byte{1}, entry[1:]...) }

// raiseTo gives every shard a cluster version, and leaves its other settings. It converts the log of an earlier release if need be.
func (r *rig) raiseTo(version int) *rig {
	for _, s := range r.shards {
		if s.earlier && version >= placement.VersionOfRelease4 {
			origin, _ := s.Origin()
			s.earlier = false
			s.apply(command.Encode(command.KindConvert, &command.Convert{Origin: origin}))
			continue
		}
		s.do(command.KindSettings, &command.Settings{ClusterVersion: version})
	}
	return r
}
