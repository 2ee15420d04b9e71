package window

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

// waitingLane has a set of waiting reports, then its blocks, and last its open set.
type waitingLane struct {
	testLane
	t       *testing.T
	waiting map[string][]entry
}

func (l *waitingLane) addAll(set int, entries []entry) {
	for i := range entries {
		l.add(l.t, set, &entries[i])
	}
}

// rewait takes a session's waiting reports out, and has them wait again as they are changed.
func (l *waitingLane) rewait(session string, change func([]entry) []entry) {
	if slot, known := l.roster.Slot(session); known {
		l.sets[0].Withdraw(slot, func() { l.addAll(0, l.waiting[session]) })
	}
	l.waiting[session] = change(l.waiting[session])
	l.addAll(0, l.waiting[session])
}

// seal also makes the set of waiting reports again, as a lane does.
func (l *waitingLane) seal() {
	open := len(l.sets) - 1
	l.sets[open] = sealed(l.t, l.sets[open])
	l.sets[open].KeepAs(uint64(open))
	l.sets = append(l.sets, keptSet())
	l.sets[0] = summary.NewSet()
	for _, entries := range l.waiting {
		l.addAll(0, entries)
	}
}

// A few sessions' reports wait, move and settle. Some are long and overlap, so that it matters how many of them a probe may read.
func TestARasterFollowsReportsThatWaitMoveAndRunLong(t *testing.T) {
	for seed := range uint64(60) {
		dice, cache := rand.New(rand.NewPCG(seed, 17)), NewScanCache(4<<20)
		cache.leastSessions = 0
		l := &waitingLane{testLane{sets: []*summary.Set{summary.NewSet(), keptSet()}}, t, map[string][]entry{}}
		for n := range leastSeats {
			l.addAll(1, viewer(fmt.Sprint("calm", n), ""))
		}
		p, session, end := probeOf(clock.Span{From: epoch + 20_100, To: epoch + 25_900}), "0", int64(0)
		for range 150 {
			if dice.IntN(3) == 0 {
				session, end = fmt.Sprint(dice.IntN(8)), epoch+1000*(15+dice.Int64N(15))
			}
			end += 1000
			next := entry{session, clock.Placement{End: end, Err: 20}, report.Report{
				Dur: report.N(1000), Relay: "aaab"[dice.IntN(4):][:1], Received: []report.Received{received(hostMic, 1000*dice.IntN(2))},
			}}
			if dice.IntN(6) == 0 {
				next.at.End, next.report.Dur = end+10_000*dice.Int64N(5), report.N(20_000+10_000*dice.IntN(4))
			}
			switch step := dice.IntN(20); {
			case step < 8:
				l.add(t, len(l.sets)-1, &next)
			case step < 13:
				l.rewait(session, func(entries []entry) []entry { return append(entries, next) })
			case step < 16:
				l.rewait(session, func(entries []entry) []entry {
					for i := range entries {
						if other := &entries[dice.IntN(len(entries))]; step == 13 {
							entries[i].at, other.at = other.at, entries[i].at
						} else {
							entries[i].at.End += 1000 * (dice.Int64N(3) - 1)
						}
					}
					return entries
				})
			case step < 18:
				l.rewait(session, func(entries []entry) []entry {
					l.addAll(len(l.sets)-1, entries)
					return nil
				})
			default:
				l.seal()
			}
			for range dice.IntN(3) {
				p.Until = p.Ruler.Span.To + Reach + 10_000*dice.Int64N(5)
				got, _ := askCached(cache, &p, &l.roster, l.sets)
				if want := plainAnswer(&p, &l.roster, l.sets); !sameAnswers(want, got) {
					t.Fatalf("seed %d (-plain +raster):\n%s", seed, cmp.Diff(want, got, equalAnswers))
				}
			}
		}
	}
}

func TestARasterThatMissedAMoveIsMadeAgain(t *testing.T) {
	l := newFollowedLane(t, summary.NewSet())
	l.addViewer(t, 0, "moved", hitThroughout)
	l.check(t)
	l.withdraw(t, "moved", 0, 60_000)
	// These fill the logs, which then lack the move.
	for i := range 270_000 {
		r := report.Report{Received: []report.Received{received(hostMic, 1000)}}
		l.add(t, 0, &entry{fmt.Sprint(i % 2), clock.Placement{End: epoch + 600_000 + 500*int64(i)}, r})
	}
	l.check(t)
}
