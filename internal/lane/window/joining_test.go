package window

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

// watchedLane has one viewer of the host, and holds its answers to the plain ones.
type watchedLane struct {
	testLane
	t     *testing.T
	cache *ScanCache
}

func newWatchedLane(t *testing.T) *watchedLane {
	l := &watchedLane{testLane{sets: []*summary.Set{keptSet()}}, t, NewScanCache(1 << 20)}
	l.cache.leastSessions = 0
	return l
}

// report adds the reports on some seconds to the last set.
func (l *watchedLane) report(from, to int64, relay string, voiceLostMs, pictureLostMs int) {
	for second := from; second < to; second++ {
		r := report.Report{Relay: relay, Received: []report.Received{received(hostMic, voiceLostMs), received(hostCam, pictureLostMs)}}
		l.add(l.t, len(l.sets)-1, &entry{"viewer", clock.Placement{End: epoch + (second+1)*1000}, r})
	}
}

// check asks often enough for a raster, and returns it.
func (l *watchedLane) check(p Probe) (x *raster) {
	l.t.Helper()
	for range queriesForRaster + 1 {
		var got *ProbeAnswer
		got, x = askCached(l.cache, &p, &l.roster, l.sets)
		if want := plainAnswer(&p, &l.roster, l.sets); !sameAnswers(want, got) {
			l.t.Fatalf("(-plain +got):\n%s", cmp.Diff(want, got, equalAnswers))
		}
	}
	return x
}

func ofPicture(p Probe) Probe {
	p.Streams = []Probed{{Stream: hostCam, Lost: true}}
	return p
}

// The joined trail of voice and picture already has all that the block says. That of the picture alone does not.
func TestABlockAddsToEveryColumnOfASender(t *testing.T) {
	l, p := newWatchedLane(t), probeOf(clock.Span{From: epoch + 20_000, To: epoch + 26_000})
	l.report(0, 40, "a", 1000, 0)
	x := l.check(p)
	if l.check(ofPicture(p)) != x || len(x.bySender[0]) != 2 {
		t.Fatalf("the picture's probe has another raster, or the sender has %d columns", len(x.bySender[0]))
	}
	l.sets = append(l.sets, keptSet())
	l.report(20, 26, "a", 1000, 300)
	l.sets[1] = sealed(t, l.sets[1])
	l.sets[1].KeepAs(1)
	l.check(ofPicture(p))
}

// A new column is filled from all the sets, which have news that a kept count has yet to be mended by.
func TestANewColumnHidesNoNewsFromAKeptCount(t *testing.T) {
	l, late := newWatchedLane(t), probeOf(clock.Span{From: epoch + 20_000, To: epoch + 26_000})
	early := ofPicture(late)
	early.Ruler.Span.To, early.Core = late.Ruler.Time(4), 3
	l.report(0, 23, "a", 0, 0)
	l.report(23, 40, "b", 0, 0)
	x := l.check(late)
	l.report(20, 23, "a", 0, 300)
	if l.check(early) != x {
		t.Fatal("the picture's probe has another raster")
	}
	l.check(late)
}
