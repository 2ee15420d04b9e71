package workload

import (
	"context"
	"math/rand/v2"
	"time"
)

// homeboundSize gives an edge enough streams to notice their silence.
const homeboundSize = 24

// homeboundRoom is a live room whose clients have one edge and no other, as behind a region's load balancer.
func (w *Workload) homeboundRoom(ctx context.Context, rng *rand.Rand, home string) {
	r := w.pastRoom("homebound", homeboundSize, backfill, rng)
	r.end = r.start + backfill + maxLive
	r.home, r.via = home, w.newHTTP(func() bool { return w.CutOff.Load() || w.Stranded.Load() })
	defer r.via.CloseIdleConnections()
	w.play(ctx, r, rng)
	sleep(w.live, time.Until(time.UnixMilli(r.end)))
}
