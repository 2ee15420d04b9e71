package query

import (
	"cmp"
	"context"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
)

// A lane of an earlier release counts a session in a grid once for each of its reports on a second, so that one viewer can outvote an audience.
// Its probes count each session once. So during an upgrade, a grid is refused if it has far more viewers of a troubled stream than a probe finds.

const (
	// checkedStreams of a grid are probed: those that lost the most.
	checkedStreams = 16
	// A grid may have half as many viewers again as a probe compares, and spareViewers more, as some come and go within a step.
	spareViewers = 4
)

var errUnpruned = apierr.New(apierr.Unavailable, "a session's reports overlap, and a node that holds this room cannot allow for that until it has been upgraded")

// turnout is how many viewers a grid gives a stream at one step.
type turnout struct {
	stream window.Stream
	window.Cell
}

func troubleMs(c window.Cell) int64 { return c.HitMs + c.QuietMs }

func checkUnpruned(ctx context.Context, room Room, grid *window.Grid, cells *window.GridAnswer) error {
	turnouts, stepMs := telltales(cells.Series()), max(1, grid.StepSeconds)*1000
	if len(turnouts) == 0 {
		return nil
	}
	q := new(window.Query)
	for _, t := range turnouts {
		step := clock.Span{From: grid.Origin() + t.Step*stepMs, To: grid.Origin() + (t.Step+1)*stepMs}
		ruler := window.NewRuler(step, 0, 0, step)
		all := ruler.Ticks(step)
		q.Probes = append(q.Probes, window.Probe{
			Ruler: ruler, Until: step.To + window.Reach, Core: all, Opening: all, Need: 1, Streams: []window.Probed{{Stream: t.stream, Lost: true}},
		})
	}
	answer, err := room.Ask(ctx, &scan.Question{Windows: q})
	if err != nil {
		return err
	}
	for i, t := range turnouts {
		var compared int64
		for _, on := range answer.Windows.Probes[i].Turnouts {
			compared += int64(on.Compared)
		}
		if t.WatchedMs > (compared+compared/2+spareViewers)*stepMs {
			return errUnpruned
		}
	}
	return nil
}

// telltales returns, for the streams that lost the most, the step at which they did and the troubled one with the most viewers.
func telltales(series []window.Series) (found []turnout) {
	var pairs [][2]turnout
	for len(series) > 0 {
		stream, steps := series[0].Stream, map[int64]window.Cell{}
		for ; len(series) > 0 && series[0].Stream == stream; series = series[1:] {
			for _, c := range series[0].Cells {
				steps[c.Step] = c.Plus(steps[c.Step])
			}
		}
		var worst, fullest window.Cell
		for _, c := range steps {
			if troubleMs(c) > 0 && cmp.Or(cmp.Compare(troubleMs(c), troubleMs(worst)), cmp.Compare(c.Step, worst.Step)) > 0 {
				worst = c
			}
			if troubleMs(c) > 0 && cmp.Or(cmp.Compare(c.WatchedMs, fullest.WatchedMs), cmp.Compare(c.Step, fullest.Step)) > 0 {
				fullest = c
			}
		}
		if troubleMs(worst) > 0 {
			pairs = append(pairs, [2]turnout{{stream, worst}, {stream, fullest}})
		}
	}
	slices.SortStableFunc(pairs, func(a, b [2]turnout) int { return cmp.Compare(troubleMs(b[0].Cell), troubleMs(a[0].Cell)) })
	for _, pair := range pairs[:min(len(pairs), checkedStreams)] {
		found = append(found, slices.Compact(pair[:])...)
	}
	return found
}
