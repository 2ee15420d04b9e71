package fanout

import (
	"context"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
)

const unlistedSessionsMethod = "unlisted-sessions.v1"

// UnlistedSessions returns the next page of an erased room's sessions that the list of erasures may lack, as tombstone.Set.Unlisted does.
func (x *Erasures) UnlistedSessions(ctx context.Context, room string, after *command.Listed) (page tombstone.Page, err error) {
	if m, _ := x.router.cluster.Map(); m.ClusterVersion() < placement.VersionOfRelease6 {
		page.Sessions, err = x.ErasedSessions(ctx, room, "")
		return page, err
	}
	home, err := x.router.locate(ctx, room)
	if err != nil {
		return page, err
	}
	noteProgress(ctx)
	defer noteProgress(ctx)
	return readShard[tombstone.Page](ctx, x.router, home, unlistedSessionsMethod, eraser.UnlistedQuestion{Room: room, After: after})
}

// NoteListed tells the room's home that the list has such a page.
func (x *Erasures) NoteListed(ctx context.Context, room string, upTo *command.Listed) error {
	noteProgress(ctx)
	home, err := x.router.locate(ctx, room)
	if err == nil {
		err = done(x.router.propose(ctx, home, command.KindErase, &command.Erase{Lane: command.LaneName{Room: room}, Listed: upTo}))
	}
	if err == nil {
		NoteErasureGain(ctx)
	}
	return err
}
