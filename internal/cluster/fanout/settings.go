package fanout

import (
	"context"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
)

// Configure returns once every shard has the settings that the directory has taken, or later ones.
func (r *Router) Configure(ctx context.Context, settings command.Settings) error {
	return forEachShard(settings.Shards, func(id uint32) error {
		if _, err := r.proposeThawed(ctx, id, command.KindSettings, &settings); err != nil {
			return apierr.New(apierr.Unavailable, "the settings are changed, but shard %d has yet to take them: %v", id, err)
		}
		return nil
	})
}
