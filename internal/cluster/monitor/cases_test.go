package monitor

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/incidentstore"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/query"
)

func TestAnOverloadHoldsBackOnlyCasesThatAreOver(t *testing.T) {
	const over, live = 10, 3
	for overloaded, want := range map[bool]int{false: over + live, true: live} {
		m, now := new(monitor), time.Now()
		d := newDocket(m)
		d.overloaded = overloaded
		for i := range over + live {
			if o := d.list(incident.Case{Slice: int64(i)}, now); i < live {
				o.isDue, o.weight = false, 1
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if early := d.launch(ctx, now, nil); early != live || d.pending != want {
			t.Errorf("overloaded %v: %d judgements began, %d of them early", overloaded, d.pending, early)
		}
		m.running.Wait()
	}
}

// Its incident may be open, and would otherwise stay so until its time is overdue.
func TestANewMonitorJudgesACaseWithAProvisionalIncidentAtOnce(t *testing.T) {
	m, pulse := new(monitor), new(shard.Pulse)
	for i := range 2 * weightiestInRound {
		pulse.Suspects = append(pulse.Suspects, incidentstore.Suspect{Case: incident.Case{Slice: int64(i)}, Weight: i})
	}
	lightest := pulse.Suspects[0].Case
	pulse.Pinned = []incident.Case{lightest}
	d := newDocket(m)
	d.series = newSeries()
	d.step(t.Context(), []*shard.Pulse{pulse}, nil, make([]command.Review, 1))
	m.running.Wait()
	if o := d.all[lightest]; !o.judging && o.last == nil {
		t.Error("it waits behind the weightier cases")
	}
}

// The honest room is too large for an express turn.
func TestRoomsThatAreCostlyInEverySliceKeepNoOtherRoomWaiting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var judged atomic.Bool
		m := &monitor{series: newSeries(), Config: Config{Cluster: oneShard{}, Judge: func(ctx context.Context, c incident.Case, _ bool) (query.Judgement, error) {
			if c.Room != "honest" {
				sleep.For(ctx, 9*time.Second)
			} else if sleep.For(ctx, 3*expressWait) {
				judged.Store(true)
			}
			return query.Judgement{Closed: true}, ctx.Err()
		}}}
		defer m.series.close()
		defer m.running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		d, pulse := newDocket(m), new(shard.Pulse)
		d.allAnswer, d.overdue, d.costly = true, newTurns(2), newTurns(2)
		play := func(rounds int, slice int64, rooms ...string) {
			for _, room := range rooms {
				pulse.Suspects = append(pulse.Suspects, incidentstore.Suspect{Case: incident.Case{Subject: incident.Subject{Room: room}, Slice: slice}, Overdue: true})
			}
			for range rounds {
				d.step(ctx, []*shard.Pulse{pulse}, nil, make([]command.Review, 1))
				time.Sleep(roundEvery)
			}
		}
		for slice := range int64(4) {
			play(15, slice, strings.Fields("a b c d e f g h i j")...)
		}
		play(2, 4, "honest")
		if !judged.Load() {
			t.Error("the honest room is not judged in two rounds")
		}
	})
}

// An erasure has a relay's old cases judged again.
func TestAnIncidentThatWasStoredBeforeIsNotCountedAgain(t *testing.T) {
	found := []incident.Incident{{ID: "1", Blame: verdict.Blame{Side: verdict.Relay, Culprit: "fra"}, Start: 1000, End: 9000}}
	for stored, want := range []int{1, 0} {
		bubble.Test(t, func(t *testing.T) {
			m := &monitor{series: newSeries(), Config: Config{
				Cluster: oneShard{},
				Judge: func(context.Context, incident.Case, bool) (query.Judgement, error) {
					return query.Judgement{Closed: true, Incidents: found}, nil
				},
				Stored: func(context.Context, incident.Case) ([]incident.Incident, error) { return found[:stored], nil },
			}}
			defer m.series.close()
			m.series.relays["fra"] = new(relaySeries)
			d := newDocket(m)
			pulse := &shard.Pulse{Suspects: []incidentstore.Suspect{{Case: incident.Case{Subject: incident.Subject{Relay: "fra"}}, Overdue: true}}}
			for range 2 {
				d.step(t.Context(), []*shard.Pulse{pulse}, nil, make([]command.Review, 1))
				m.running.Wait()
			}
			if got := m.series.relays["fra"].incidents; got != want {
				t.Errorf("with %d stored, %d are counted", stored, got)
			}
		})
	}
}

func TestAnOverdueCaseIsNotJudgedAgainBeforeItMayCloseUnlessItHasGrown(t *testing.T) {
	for grows, want := range map[bool][]time.Duration{false: {0, startAfter}, true: {0, 2 * roundEvery, startAfter}} {
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			var judged []time.Duration
			m := &monitor{series: newSeries(), Config: Config{Cluster: oneShard{}, Judge: func(_ context.Context, _ incident.Case, mayClose bool) (query.Judgement, error) {
				judged = append(judged, time.Since(began))
				return query.Judgement{Closed: mayClose}, nil
			}}}
			defer m.series.close()
			d := newDocket(m)
			suspect := incidentstore.Suspect{Case: incident.Case{Subject: incident.Subject{Relay: "fra"}}, Trouble: command.Settled{Reports: 10}, Overdue: true}
			for round := range 2 * startAfter / roundEvery {
				if grows && round == 2 {
					suspect.Trouble.Reports *= 2
				}
				d.step(t.Context(), []*shard.Pulse{{Suspects: []incidentstore.Suspect{suspect}}}, nil, make([]command.Review, 1))
				m.running.Wait()
				d.collect(t.Context(), 0)
				time.Sleep(roundEvery)
			}
			if !slices.Equal(judged, want) {
				t.Errorf("grows %v: it was judged after %v", grows, judged)
			}
		})
	}
}
