package fanout

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/owner"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/notice"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/panics"
	"example.com/freezeframe/internal/query"
)

const (
	ownedVotesMethod, relayMarkMethod = "owned-votes.v1", "relay-mark.v1"
	// ownerWait is how long an owner may take. It leaves a ticket the time to ask the shards itself.
	ownerWait = time.Second
	// gatherProbes is what an owner's answer may cost if it has to gather, so that a second copy is not made to as well.
	gatherProbes = 25
)

// ownerQuestion is a ticket's question to an owner.
type ownerQuestion struct {
	query.VotesQuestion
	// Marks spare the owner a round trip to other regions, if it must gather. See handedMarks.
	Marks []uint64 `cbor:",omitempty"`
}

// ownedVotes is a query.Votes as it travels.
type ownedVotes struct {
	Evidence []relayvote.Evidence
	Expired  int64
	Gap      *apierr.Error `cbor:",omitempty"`
	Passed   bool          `cbor:",omitempty"`
	Age      int64         `cbor:",omitempty"`
	// Refusal is an error that no other copy should be asked about.
	Refusal *apierr.Error `cbor:",omitempty"`
}

// Votes asks the owners of some relays for their votes. Package owner says why that is enough.
func (r *Router) Votes(ctx context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	defer stepAsideIfSlow(ctx)()
	if q.Room != "" {
		return r.votesOfRoom(ctx, q), nil
	}
	if !forOwners(q) {
		if q.Incident && q.Until != 0 {
			if votes := r.votesWhileOpen(ctx, q); votes != nil {
				return votes, nil
			}
		}
		votes, err := r.votesOfAllShards(ctx, q)
		if err == nil && q.Until != 0 {
			r.heedWatermarks(ctx, votes.Evidence, q.Until)
		}
		return votes, err
	}
	places := map[uint32][]int{}
	for i, want := range q.Wants {
		id := r.ownerOf(want)
		places[id] = append(places[id], i)
	}
	all := &query.Votes{Evidence: make([]relayvote.Evidence, len(q.Wants)), Passed: true}
	var adding sync.Mutex
	var asking errgroup.Group
	for id, places := range places {
		asking.Go(func() (err error) {
			defer panics.Panic("a question to the owner of some votes", &err)
			part := *q
			part.Wants = nil
			for _, i := range places {
				part.Wants = append(part.Wants, q.Wants[i])
			}
			got, err := r.votesOfOneOwner(ctx, id, &part)
			if err != nil {
				return err
			}
			adding.Lock()
			defer adding.Unlock()
			for j, i := range places {
				all.Evidence[i] = got.Evidence[j]
			}
			all.Expired, all.Gap = max(all.Expired, got.Expired), cmp.Or(all.Gap, got.Gap)
			all.Age = max(all.Age, got.Age)
			all.Passed = all.Passed && (got.Gap == nil || got.Passed)
			return nil
		})
	}
	return all, asking.Wait()
}

// forOwners reports whether a question is a ticket's, or that of an incident which cannot be final.
//
// Owners keep no rooms' names, and an export would only push out what tickets share. A final incident is judged again
// as soon as the monitor sees a late report, which may be before the owner has been told.
func forOwners(q *query.VotesQuestion) bool {
	named := slices.ContainsFunc(q.Wants, func(w relayvote.Want) bool { return w.Named })
	export := q.Whole && q.Until == 0
	return !named && !export && (!q.Incident || q.Until == 0)
}

func (r *Router) ownerOf(want relayvote.Want) uint32 {
	return notice.OwnerOf(want.Relay, r.cluster.FoundingShards())
}

func (r *Router) votesOfAllShards(ctx context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	got, err := allShards{r}.Gather(ctx, q)
	if err != nil {
		return nil, err
	}
	return &got.Votes, nil
}

// votesOfOneOwner asks the shards itself if the owner is down or slow. It can wait for longer, and tell what is out of reach.
func (r *Router) votesOfOneOwner(ctx context.Context, id uint32, q *query.VotesQuestion) (*query.Votes, error) {
	got, err := r.askOwner(ctx, id, q)
	if errors.Is(err, errOwnerBusy) {
		return r.votesBesideABusyOwner(ctx, q)
	} else if err != nil {
		return r.votesOfAllShards(ctx, q)
	}
	if got.Refusal != nil {
		return nil, got.Refusal
	}
	votes := &query.Votes{Evidence: got.Evidence, Expired: got.Expired, Passed: got.Passed, Age: got.Age}
	if got.Gap != nil {
		votes.Gap = got.Gap
	}
	return votes, nil
}

// readAtOneCopy is readQuorum for copies that keep what they have gathered. Every process of a region asks the same one while that is quick.
func (r *Router) readAtOneCopy(ctx context.Context, id uint32) (*quorumRead, error) {
	quorum := r.readQuorum(ctx, []uint32{id})
	if quorum.index(id) == 0 {
		return nil, apierr.New(apierr.Unavailable, "no majority of shard %d has answered", id)
	}
	copies := slices.Sorted(slices.Values(quorum.nearCopies(id)))
	quorum.usual = map[uint32]string{id: copies[int(id)%len(copies)]}
	quorum.awaitUsual()
	return quorum, nil
}

func (r *Router) askOwner(ctx context.Context, id uint32, q *query.VotesQuestion) (*ownedVotes, error) {
	ctx, cancel := context.WithTimeout(ctx, ownerWait+r.trips(2))
	defer cancel()
	quorum, err := r.readAtOneCopy(ctx, id)
	if err != nil {
		return nil, err
	}
	s := spread[uint32, ownedVotes]{router: r, order: quorum.order(), need: quorum.need, probes: gatherProbes}
	s.loyal = slices.ContainsFunc(q.Wants, addsUpAllRooms) // A second copy would gather them too, for pages of its own.
	question := ownerQuestion{*q, r.handedMarks(ctx)}
	s.call = func(ctx context.Context, addr string, _ []uint32) (*ownedVotes, error) {
		return rpc.Ask[ownedVotes](ctx, r.peers, addr, ownedVotesMethod, r.address(shardRequest[ownerQuestion]{id, quorum.index(id), question}))
	}
	got, err := s.gather(ctx, []uint32{id}, 0)
	if err != nil && ctx.Err() != nil {
		return nil, errOwnerBusy
	}
	return got, err
}

// ServeOwners lets a node answer for the owners that it has copies of, and announce its copies' changes to theirs.
func (r *Router) ServeOwners(on *rpc.Server, gate Gate, replicas Replicas) *owner.Keeper {
	keeper := owner.NewKeeper(allShards{r}, time.Now)
	on.Handle(ownedVotesMethod, answering(gate, func(ctx context.Context, request *shardRequest[ownerQuestion]) (*ownedVotes, error) {
		replica, err := replicas(ctx, request.Shard, request.After)
		if err != nil {
			return nil, err
		}
		// The board may be newer than the marks, and a page must hold every change that its stamp counts.
		board := replica.Board()
		votes, err := keeper.Answer(r.asOfMarks(ctx, request.Question.Marks, board.Floors), &request.Question.VotesQuestion, board)
		if err != nil {
			return &ownedVotes{Refusal: apierr.From(err)}, nil
		}
		// More may have expired since the votes were gathered.
		reply := &ownedVotes{Evidence: votes.Evidence, Expired: max(votes.Expired, replica.LogTime().Expired), Passed: votes.Passed, Age: votes.Age}
		if votes.Gap != nil {
			reply.Gap = apierr.From(votes.Gap)
		}
		return reply, ctx.Err() // A gap that comes of ownerWait is none for the caller, who has more time.
	}))
	on.Handle(searchMethod, answering(gate, r.searchForGateway))
	on.Handle(relayMarkMethod, answering(gate, func(ctx context.Context, request *shardRequest[string]) (shard.RelayMark, error) {
		replica, err := replicas(ctx, request.Shard, request.After)
		if err != nil {
			return shard.RelayMark{}, err
		}
		return replica.RelayMark(request.Question), nil
	}))
	on.Handle(announceMethod, answering(gate, func(ctx context.Context, request *shardRequest[notice.Owners]) (notice.Owners, error) {
		replica, err := replicas(ctx, request.Shard, request.After)
		if err != nil {
			return 0, err
		}
		return r.announceForPeer(ctx, replica, request.Question)
	}))
	return keeper
}

// Watermark makes allShards an owner.Shards.
func (all allShards) Watermark(ctx context.Context, id uint32, relay string) (int64, bool, error) {
	ctx, cancel := context.WithTimeout(ctx, hedgeAfter+all.trips(2))
	defer cancel()
	mark, err := readShard[shard.RelayMark](ctx, all.Router, id, relayMarkMethod, relay)
	return mark.Watermark, mark.Started, err
}
