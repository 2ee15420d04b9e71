package load

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/internal/tools/load/plan"
	"example.com/freezeframe/internal/tools/load/tally"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/report"
)

// backends is how many registrations are under way at once.
const backends = 16

// timeChores times the jobs beside the main one, on the cluster that a run has filled.
func timeChores(ctx context.Context, cluster *launch.Cluster, api *apiclient.Client, p *plan.Plan, run *tally.Result) (chores []tally.Chore, err error) {
	rooms, err := p.Mix()
	if err != nil {
		return nil, err
	}
	chore := func(name, unit string, job func(ctx context.Context) (int64, error)) {
		if err != nil {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, readyPatience)
		defer cancel()
		began := time.Now()
		count, failed := job(ctx)
		if failed != nil {
			err = fmt.Errorf("%s: %w", name, failed)
			return
		}
		chores = append(chores, tally.Chore{Name: name, Count: count, Unit: unit, Seconds: time.Since(began).Seconds()})
	}
	node := len(cluster.Nodes) - 1
	restart := func(ctx context.Context) (int64, error) {
		if err := cluster.Restart(node); err != nil {
			return 0, err
		}
		return run.Reports.Acked, cluster.WaitReady(ctx)
	}
	err = cluster.WaitReady(ctx)
	if err != nil {
		return nil, err
	}
	cluster.Kill(node)
	chore("restart after a crash", "reports in the cluster", restart)
	if len(cluster.Nodes) >= 3 && err == nil {
		err = wipe(cluster, node)
		chore("rebuild a wiped node", "reports in the cluster", restart)
	}
	chore("export the first room", "lines", func(ctx context.Context) (int64, error) { return export(ctx, api, rooms.Room(0).ID) })
	chore("register one room", "sessions", func(ctx context.Context) (int64, error) { return register(ctx, api, rooms, 0, 1) })
	chore("register the other rooms", "sessions", func(ctx context.Context) (int64, error) { return register(ctx, api, rooms, 1, rooms.Rooms()) })
	return chores, err
}

type lineCounter int64

func (c *lineCounter) Write(p []byte) (int, error) {
	*c += lineCounter(bytes.Count(p, []byte{'\n'}))
	return len(p), nil
}

func export(ctx context.Context, api *apiclient.Client, room string) (int64, error) {
	body, err := api.Export(ctx, room, clock.Always)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	var lines lineCounter
	_, err = io.Copy(&lines, body)
	return int64(lines), err
}

// register registers the first sessions of some of the rooms again, under new ids.
func register(ctx context.Context, api *apiclient.Client, rooms *mix.Mix, from, to int) (count int64, err error) {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(backends)
	for i := from; i < to; i++ {
		room := rooms.Room(i)
		sessions := make([]report.Session, room.Size)
		for seat := range sessions {
			sessions[seat] = room.Person(seat, 0).Session
			sessions[seat].JoinedAt = 0
		}
		count += int64(room.Size)
		requests.Go(func() error {
			_, err := api.Register(ctx, room.ID+"-again", sessions)
			return err
		})
	}
	return count, requests.Wait()
}
