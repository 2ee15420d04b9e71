package shard_test

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/report"
)

// The rules of release 2.0.0 have missed one room's fault, and found a room's and a relay's that never were.
func TestIncidentsFromBeforeTheUpgradeAreJudgedAgain(t *testing.T) {
	watch(t, 1, 8192, sliceStart+300_000, 3000, 1, func(w *watched) {
		w.mu.Lock()
		w.close()
		older := newRig(1, 8192, w.now, 3000, watchedRetention)
		w.shards = older.shards // for watch to close
		w.rig = older
		s, addresses := w.shards[0], map[*report.Session]command.Address{}
		w.saved = inOrderOfArrival(slices.Concat(hitTogether(5, "missed"), lecture{"well", "ams-1", sliceStart, 5, 70, lostDuring(0, 0, false)}.arrivals()))
		for _, a := range w.saved {
			if a.report == nil {
				addresses[a.session] = w.register(a.room, *a.session)
			} else {
				w.send(addresses[a.session], a.report)
			}
		}
		w.runTo(w.now + 100_000)
		var review command.Review
		for _, suspect := range must(s.Pulse(&shard.PulseQuestion{Work: true})).Suspects {
			review.Settled = append(review.Settled, suspect.Trouble)
		}
		for side, subject := range map[verdict.Side]incident.Subject{verdict.Sender: {Room: "well"}, verdict.Relay: {Relay: "ams-1"}} {
			review.Judged = append(review.Judged, command.Judged{
				Case: incident.Case{Subject: subject, Slice: sliceStart / incident.SliceMs}, At: w.now, Closed: true,
				Incidents: []incident.Incident{{
					ID: string(side), Blame: verdict.Blame{Side: side, Culprit: "ams-1"}, Room: subject.Room, Start: sliceStart + 1000, End: sliceStart + 5000, Status: verdict.Final,
				}},
			})
		}
		s.review(review)
		w.raiseTo(placement.LatestClusterVersion)
		for more := true; more; {
			commands := must(s.NextRecounts(t.Context()))
			for i := range commands {
				s.do(command.KindRecount, &commands[i])
			}
			more = len(commands) > 0
		}
		w.mu.Unlock()
		w.expect("after the upgrade", "u-0")
	})
}

func TestAClusterThatWasNeverUpgradedRecountsNothing(t *testing.T) {
	r := newRig(1, 8, start, 1000, 1<<32).raiseTo(placement.LatestClusterVersion)
	defer r.close()
	r.meet("room", "", 2, "u-0", "u-1")
	if commands := must(r.shards[0].NextRecounts(t.Context())); len(commands) > 0 {
		t.Errorf("got %+v", commands)
	}
}
