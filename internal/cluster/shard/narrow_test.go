package shard_test

import (
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/report"
)

func TestASessionsEndThatRelease2WidenedIsPutRight(t *testing.T) {
	const fast = 2 * oneDay
	r := weekLong(t, 2)
	s, at, opened := r.shards[0], map[string]command.Address{}, r.now
	// The clocks are fast, and only a report with an exchange shows it.
	send := func(id string, seq int64, exchange bool) {
		one := &report.Report{Seq: seq, T: opened + (seq+1)*1000 + fast}
		if exchange {
			one.Clock = []report.Exchange{{Sent: one.T - 20, Server: one.T - fast - 10, Received: one.T}}
		}
		r.send(at[id], one)
	}
	wantEnds := map[string]int64{"corrected": 2001, "waiting": 2001, "never corrected": fast + 2001, "overtaken": fast + 1001}
	for _, id := range []string{"corrected", "waiting", "never corrected", "overtaken"} {
		at[id] = r.register("room", report.Session{ID: id, Participant: id, JoinedAt: opened})
		if id == "waiting" {
			send(id, 1, false)
			send(id, 0, true)
			continue
		}
		send(id, 0, false)
		send(id, 1, id != "never corrected")
	}
	r.runTo(r.now + 10_000)
	r.sealAndPurge(s)
	lane := at["corrected"].Lane
	if early := must(s.Narrowing(t.Context(), lane)); early != nil {
		t.Errorf("copies of earlier releases would get %+v", early)
	}

	r.raiseTo(placement.LatestClusterVersion)
	narrow := must(s.Narrowing(t.Context(), lane))
	if narrow == nil {
		t.Fatal("no end is found to be wrong")
	}
	send("overtaken", 2, true) // which the leader has not read, so it could lie anywhere
	s.do(command.KindNarrow, narrow)
	for range 2 {
		for id, want := range wantEnds {
			if got := must(rigRoom{r, "room"}.Ask(t.Context(), &scan.Question{People: []string{id}})).People[0].To - opened; got != want {
				t.Errorf("session %q ends at %+d, want %+d", id, got, want)
			}
		}
		r.sealAndPurge(s)
		r.restart(s)
	}
	if lines := r.lines("room"); len(lines) != 4+9 {
		t.Errorf("the room has %d lines", len(lines))
	}
}

func TestAReportThatWaitedInRelease2LeavesItsPlaceAfterTheUpgrade(t *testing.T) {
	const fast = 2 * oneDay
	r := weekLong(t, 2)
	s, opened := r.shards[0], r.now
	at := r.register("room", report.Session{ID: "a", Participant: "a", JoinedAt: opened})
	r.send(at, &report.Report{Seq: 0, T: opened + 1000 + fast})
	r.raiseTo(placement.LatestClusterVersion)
	if narrow := must(s.Narrowing(t.Context(), at.Lane)); narrow != nil {
		s.do(command.KindNarrow, narrow)
	}
	r.sealAndPurge(s)
	r.restart(s)
	end := opened + 2000
	r.send(at, &report.Report{Seq: 1, T: end + fast, Clock: []report.Exchange{{Sent: end + fast - 20, Server: end - 10, Received: end + fast}}})
	if got := must(rigRoom{r, "room"}.Ask(t.Context(), &scan.Question{People: []string{"a"}})).People[0].To; got != end+1 {
		t.Errorf("the session ends at %+d", got-opened)
	}
}
