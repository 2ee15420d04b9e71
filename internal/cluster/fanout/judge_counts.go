package fanout

import "context"

// While the monitor follows a large room on its panel, it still reads everybody's counts. A copy that is asked for those must make
// the windows of all new reports, which in a fault costs as much as saving them. A leader makes them anyway, as it seals.

// judging marks the context of a case's judgement.
type judging struct{}

// countsAtLeaders reports whether a request is a judgement's, for no more than the counts of a large room.
func (r *Router) countsAtLeaders(ctx context.Context, request *askRequest) bool {
	q := request.Questions[0]
	if ctx.Value(judging{}) == nil || request.Room.Lanes == 1 || q.Windows == nil || q.Panel {
		return false
	}
	onlyCounts := len(q.Windows.Probes)+len(q.Windows.Moments)+len(q.Windows.Attached) == 0
	return onlyCounts && r.Distance() == 0
}

// runAtLeaders asks another copy only if a leader fails or is stuck. The room's other rounds keep their own order.
func (r *round) runAtLeaders(ctx context.Context) (*heard, error) {
	r.order = map[uint32][]string{}
	for _, ref := range r.request.Shards {
		r.order[ref.Shard] = r.router.cluster.Replicas(ref.Shard)
	}
	s := r.spread()
	s.loyal = true
	all, err := r.run(ctx, s)
	if err != nil {
		return nil, err
	}
	return &all[0], nil
}
