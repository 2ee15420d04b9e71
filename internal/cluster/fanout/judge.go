package fanout

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/query"
)

const judgeMethod = "judge.v1"

type judgeRequest struct {
	Case     incident.Case
	MayClose bool
	// Now is the asker's, so that nodes whose clocks differ agree on whether an incident has ended.
	Now int64
	// Estimate asks for EstimateCase. A node of an earlier release counts everybody.
	Estimate bool `cbor:",omitempty"`
}

// JudgeCase has a case judged by a node that holds its room's home shard, or a shard that its relay's id picks.
// Any node could judge it. Rooms' cases are spread over those that answer just now.
func (r *Router) JudgeCase(ctx context.Context, c incident.Case, mayClose bool) (query.Judgement, error) {
	return r.judge(ctx, judgeRequest{Case: c, MayClose: mayClose})
}

// EstimateCase is JudgeCase on the panels of large rooms.
func (r *Router) EstimateCase(ctx context.Context, c incident.Case, mayClose bool) (query.Judgement, error) {
	return r.judge(ctx, judgeRequest{Case: c, MayClose: mayClose, Estimate: true})
}

func (r *Router) judge(ctx context.Context, request judgeRequest) (j query.Judgement, err error) {
	c := request.Case
	id := uint32(xxhash.Sum64String(c.Relay) % uint64(r.cluster.Shards()))
	if c.Room != "" {
		id, err = r.ShardOfIncidents(ctx, c.Subject)
		if err != nil {
			return j, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addr := r.readQuorum(ctx, []uint32{id}).judgeOf(id, c.Room)
	request.Now = r.now().UnixMilli()
	return r.judgeAt(ctx, addr, &request)
}

// judgeOf returns the copy of a shard that the room's id picks, if it is fit. So a room's cases share what their node keeps.
// Otherwise it is the first to answer, which is mostly this node. Relays' cases all go there, as they hear the same large rooms.
func (p *quorumRead) judgeOf(shard uint32, room string) string {
	if near := p.nearCopies(shard); room != "" && len(near) > 0 {
		picked := copyPickedBy(room, near)
		await(context.Background(), p.moment.answered(picked), time.Now().Add(promptLag))
		if replies := p.replies(shard); readIndex(replies) != 0 && slices.Contains(p.router.health.current(shard, replies), picked) {
			return picked
		}
	}
	return p.router.copyToTry(shard, p.order()[shard], 0)
}

// copyPickedBy depends neither on the copies' order, nor on those that it does not pick.
func copyPickedBy(room string, copies []string) string {
	return slices.MaxFunc(copies, func(a, b string) int { return cmp.Compare(xxhash.Sum64String(a+room), xxhash.Sum64String(b+room)) })
}

func (r *Router) judgeAt(ctx context.Context, addr string, request *judgeRequest) (j query.Judgement, _ error) {
	judged, err := rpc.Ask[query.Judgement](ctx, r.peers, addr, judgeMethod, r.address(request))
	if err != nil {
		return j, err
	}
	return *judged, nil
}

// ServeJudgements answers other nodes' JudgeCase.
func (r *Router) ServeJudgements(on *rpc.Server, gate Gate) {
	memory, juries := query.NewMemory(query.DefaultMemory), new(query.Juries)
	on.Handle(judgeMethod, answering(gate, func(ctx context.Context, request *judgeRequest) (query.Judgement, error) {
		if old := r.releases().oldNodeFor(request.Case.Room + request.Case.Relay); old != "" {
			return r.judgeAt(ctx, old, request)
		}
		ctx, repay := memory.Lend(ctx)
		defer repay()
		// The monitor gives up a case that keeps running out of time, and has few turns for all cases.
		ctx = context.WithValue(ctx, noWaitForArchive{}, true)
		// A judgement has dozens of rounds, and between regions each would otherwise begin with a long round trip.
		if r.Distance() > 0 {
			ctx = r.AsOfNow(ctx)
		}
		service := query.New(r, func() time.Time { return time.UnixMilli(request.Now) })
		service.ShareJuries(juries)
		if request.Estimate {
			return service.EstimateCase(ctx, request.Case, request.MayClose)
		}
		return service.JudgeCase(ctx, request.Case, request.MayClose)
	}))
}
