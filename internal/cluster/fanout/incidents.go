package fanout

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/internal/lib/apierr"
)

const (
	incidentsMethod       = "incidents.v1"
	incidentsDuringMethod = "incidents-during.v1"
	votesOfMethod         = "votes-of.v1"
	// A storm's tickets share one look-up for so long. A look-up fails after linkWait, and more between regions.
	linkLife, linkWait = time.Second, searchWait
	linksKept          = 1024
	// partialWait is how long a list that may be partial waits for a shard.
	partialWait = 2 * time.Second
)

// links is the incidents that recent verdicts have looked for.
type links struct {
	recent  *lru.Cache[incident.Case, link]
	looking singleflight.Group
}

type link struct {
	at    time.Time
	found []incident.Incident
}

func newLinks() *links {
	recent, _ := lru.New[incident.Case, link](linksKept) // fails only for a size of zero
	return &links{recent: recent}
}

// ShardOfIncidents returns the shard that keeps a subject's incidents.
func (r *Router) ShardOfIncidents(ctx context.Context, subject incident.Subject) (uint32, error) {
	if subject.Room == "" {
		return 0, nil
	}
	// A home that this process remembers may be that of an earlier room with the same id.
	return r.locate(ctx, subject.Room)
}

// Incidents returns a page from all shards, or an error.
func (r *Router) Incidents(ctx context.Context, f *incident.Filter) ([]incident.Incident, error) {
	list, err := r.ListIncidents(ctx, f, false)
	return list.Incidents, err
}

// ListIncidents also says what the page lacks. A partial one is from the shards that answer soon.
func (r *Router) ListIncidents(ctx context.Context, f *incident.Filter, partial bool) (incident.List, error) {
	if partial {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, partialWait)
		defer cancel()
	}
	list, failures := r.listIncidents(ctx, f)
	list.MissingShards = slices.Sorted(maps.Keys(failures))
	if len(failures) > 0 && !partial {
		return incident.List{}, failures[list.MissingShards[0]]
	}
	return list, nil
}

// shardIncidents is one shard's part of a list, and how many shards it knew of afterwards. It has none from before Expired.
type shardIncidents struct {
	Found   *[]incident.Incident
	Shards  int
	Expired int64
}

func incidentsOn(replica *shard.Shard, f *incident.Filter) (*shardIncidents, error) {
	found, err := replica.Incidents(f)
	if err != nil {
		return nil, err
	}
	return &shardIncidents{Found: found, Shards: replica.Settings().Shards, Expired: replica.LogTime().Expired}, nil
}

// listIncidents also says why shards gave nothing. Those that this process's map lacks are among them.
func (r *Router) listIncidents(ctx context.Context, f *incident.Filter) (list incident.List, failures map[uint32]error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	shards := r.cluster.Shards()
	replies, failures := scatter[shardIncidents](ctx, r, shards, incidentsMethod, f), map[uint32]error{}
	for range shards {
		got := <-replies
		if got.err != nil {
			failures[got.shard] = unanswered("some incidents", got.shard, got.err)
			continue
		}
		if got.reply.Found != nil {
			list.Incidents = append(list.Incidents, *got.reply.Found...)
		}
		if got.reply.Expired > f.Span.From {
			list.ExpiredBefore = max(list.ExpiredBefore, got.reply.Expired)
		}
		for id := shards; id < got.reply.Shards; id++ {
			failures[uint32(id)] = errShardsAdded
		}
	}
	list.Incidents = f.Page(list.Incidents)
	return list, failures
}

// checkAllAsked refuses a list from so many shards if any of them knows of more, as when this process's map is old.
// It must follow the reading of the list.
func (r *Router) checkAllAsked(ctx context.Context, shards int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := scatter[shard.Votes](ctx, r, shards, votesMethod, shard.VotesQuestion{})
	for range shards {
		switch got := <-replies; {
		case got.err != nil:
			return apierr.New(apierr.Unavailable, "no copy of shard %d answered in time (%v)", got.shard, got.err)
		case got.reply.Shards > shards:
			return errShardsAdded
		}
	}
	return nil
}

// VotesOf returns the evidence on relays that a shard's erased lane was part of.
func (r *Router) VotesOf(ctx context.Context, id uint32, note votes.Change) ([]incident.Change, error) {
	return readShard[[]incident.Change](ctx, r, id, votesOfMethod, note)
}

// IncidentsDuring returns a subject's stored incidents around a case's slice.
func (r *Router) IncidentsDuring(ctx context.Context, c incident.Case) ([]incident.Incident, error) {
	home, err := r.ShardOfIncidents(ctx, c.Subject)
	if err != nil {
		return nil, err
	}
	// A shard with no majority stores no further judgement, and must not keep the rooms of other shards from their verdicts.
	return readAnyCopy[[]incident.Incident](ctx, r, home, incidentsDuringMethod, c)
}

// IncidentsAt returns a subject's incidents around the start of a span.
func (r *Router) IncidentsAt(ctx context.Context, subject incident.Subject, span clock.Span) ([]incident.Incident, error) {
	c := incident.Case{Subject: subject, Slice: span.From / incident.SliceMs}
	if known, _ := r.links.recent.Get(c); time.Since(known.at) < linkLife {
		return known.found, nil
	}
	looked := r.links.looking.DoChan(fmt.Sprintf("%#v", c), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), linkWait+r.trips(4))
		defer cancel()
		found, err := r.IncidentsDuring(ctx, c)
		if err == nil {
			r.links.recent.Add(c, link{time.Now(), found})
		}
		return found, err
	})
	select {
	case got := <-looked:
		found, _ := got.Val.([]incident.Incident)
		return found, got.Err
	case <-ctx.Done():
		return nil, apierr.New(apierr.Unavailable, "the incidents of that time could not be looked up in time; try again")
	}
}
