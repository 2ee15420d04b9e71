package erasure

import (
	"bytes"
	"context"
	"slices"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lib/sleep"
)

// Release 4.0.0 listed a large room's erased sessions as one crowd, and so does a cluster until its upgrade is complete.
// A restore could not tell those sessions from new ones. But the shards still have each one's tombstone, so they are listed afterwards.

// spellOutCrowds does that once the upgrade is complete, if this node comes to lead the list's shard. Another leader finishes what a crash has left.
func (m *Mender) spellOutCrowds(ctx context.Context) {
	for sleep.For(ctx, recheckEvery) {
		current, _ := m.Eraser.List.Map()
		due := current.ClusterVersion() >= placement.VersionOfRelease5 && m.LeadsList() && m.Serves() == nil
		if due && m.Eraser.spellOutAll(ctx) == nil {
			return
		}
	}
}

// spellOutAll gives each step its own time, so that many large rooms cannot keep it from ever ending.
func (e *Eraser) spellOutAll(ctx context.Context) error {
	reading, cancel := context.WithTimeout(ctx, catchUpWithin)
	defer cancel()
	entries, err := e.List.all(reading)
	if err != nil {
		return err
	}
	for _, x := range distinct(entries) {
		if !tombstone.HasCrowd(x.Sessions) {
			continue
		}
		if err := e.spellOut(ctx, x); err != nil {
			return err
		}
	}
	return nil
}

// spellOut lists a room's erasure again, with the fingerprints that it lacks. A restore joins the entries, as their time is the same.
func (e *Eraser) spellOut(ctx context.Context, x Erasure) error {
	ctx, cancel := context.WithTimeout(ctx, repeatWithin)
	defer cancel()
	found, err := e.Rooms.FingerprintsIn(ctx, x.Hashes.Room, x.At)
	if err != nil {
		return err
	}
	x.Sessions = slices.DeleteFunc(found, func(some command.ErasedSession) bool {
		return slices.ContainsFunc(x.Sessions, func(listed command.ErasedSession) bool { return bytes.Equal(listed.Hash, some.Hash) })
	})
	if len(x.Sessions) > 0 {
		_, err = e.List.secure(ctx, inPieces([]Erasure{x}))
	}
	return err
}
