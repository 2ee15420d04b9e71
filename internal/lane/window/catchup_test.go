package window

import (
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
)

// followedLane has a raster of one episode, and a prompt viewer in its last set.
type followedLane struct {
	testLane
	cache *ScanCache
	probe Probe
}

func newFollowedLane(t *testing.T, sets ...*summary.Set) *followedLane {
	l := &followedLane{testLane: testLane{sets: append(sets, keptSet())}, cache: NewScanCache(64 << 20)}
	l.cache.leastSessions, l.probe = 0, probeOf(clock.Span{From: epoch + 20_100, To: epoch + 25_900})
	l.addViewer(t, len(sets), "prompt", "")
	return l
}

func (l *followedLane) addViewer(t *testing.T, set int, name, trouble string) {
	for _, e := range viewer(name, trouble) {
		l.add(t, set, &e)
	}
}

// check asks until there is a raster, and holds each answer to the plain one.
func (l *followedLane) check(t *testing.T) (x *raster) {
	t.Helper()
	for x == nil {
		var got *ProbeAnswer
		got, x = askCached(l.cache, &l.probe, &l.roster, l.sets)
		if diff := cmp.Diff(plainAnswer(&l.probe, &l.roster, l.sets), got, equalAnswers); diff != "" {
			t.Fatalf("(-plain +raster):\n%s", diff)
		}
	}
	return x
}

const hitThroughout = "      ######"

func TestARasterForgetsWhatASetThatHasGoneHadSaid(t *testing.T) {
	for name, keep := range map[string]func(*summary.Set) *summary.Set{
		"waiting reports that move after a seal has dropped their set": func(s *summary.Set) *summary.Set {
			s.Keep()
			return s
		},
		"a block that expires": func(s *summary.Set) *summary.Set {
			s = sealed(t, s)
			s.KeepAs(1)
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newFollowedLane(t, summary.NewSet())
			l.addViewer(t, 0, "gone", hitThroughout)
			l.sets[0] = keep(l.sets[0])
			l.check(t)
			l.sets = l.sets[1:]
			l.check(t)
		})
	}
}

// withdraw takes a viewer out of the first set, and adds the reports to a set, so many ms later.
func (l *followedLane) withdraw(t *testing.T, name string, to int, laterMs int64) {
	slot, _ := l.roster.Slot(name)
	l.sets[0].Withdraw(slot, func() { l.addViewer(t, 0, name, hitThroughout) })
	for _, e := range viewer(name, hitThroughout) {
		e.at.End += laterMs
		l.add(t, to, &e)
	}
}

// Those who reload with no last report leave reports that wait for good, in a set that keeps changing.
func TestOnlyARowWhoseReportsMoveIsToldAgain(t *testing.T) {
	l := newFollowedLane(t, summary.NewSet())
	for n := range 20 {
		l.addViewer(t, 0, fmt.Sprint("gone", n), hitThroughout)
	}
	x := l.check(t)
	for _, c := range []struct {
		name   string
		change func()
		retold int
	}{
		{"another session's reports wait", func() { l.addViewer(t, 0, "new", hitThroughout) }, 0},
		{"some cease to wait", func() { l.withdraw(t, "gone0", 1, 0) }, 0},
		{"some move", func() { l.withdraw(t, "gone1", 0, 3000) }, 1},
		{"some move and cease to wait", func() { l.withdraw(t, "gone2", 1, -3000) }, 1},
		{"a seal makes the set again, without the one that had moved", func() {
			l.sets[0] = summary.NewSet()
			for n := 3; n < 20; n++ {
				l.addViewer(t, 0, fmt.Sprint("gone", n), hitThroughout)
			}
			l.addViewer(t, 0, "new", hitThroughout)
		}, 1},
	} {
		c.change()
		state := x.catchUp(&l.roster, &holdings{open: l.sets}, x.covers.To)
		if state == spent || len(x.unsettled) != c.retold {
			t.Errorf("when %s, %d rows must be told again, and the raster's state is %d", c.name, len(x.unsettled), state)
		}
		l.check(t)
	}
}

func TestASealCostsARasterNoCount(t *testing.T) {
	l := newFollowedLane(t)
	l.addViewer(t, 0, "hit", hitThroughout)
	before := l.check(t)
	counted := before.kept.byKey.Values()[0].partial
	l.addViewer(t, 0, "late", hitThroughout)
	l.sets = []*summary.Set{sealed(t, l.sets[0]), keptSet()}
	l.sets[0].KeepAs(1)
	if after := l.check(t); after != before || after.kept.byKey.Values()[0].partial != counted {
		t.Error("the lane was counted again")
	}
}

func TestACountIsMadeAgainOnceItsEditsAreLost(t *testing.T) {
	l := newFollowedLane(t)
	later := l.probe
	earlier := later
	earlier.Need++
	for _, l.probe = range []Probe{earlier, later} {
		l.check(t)
	}
	for round := range 2 {
		for n := range mostEdits + 10 {
			l.addViewer(t, 0, fmt.Sprint(round, "-", n), hitThroughout)
		}
		l.check(t)
	}
	l.probe = earlier
	l.check(t)
}
