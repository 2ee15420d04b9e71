package shard_test

import (
	"fmt"
	"reflect"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// The work is counted in bytes allocated, of which the windows of the lane's unsealed reports would take a megabyte.
func TestOnePersonsTroubleIsFoundWithoutTheWindowsOfAll(t *testing.T) {
	const people, seconds, sealedAt, mostBytes = 1200, 70, 14, 200 << 10
	r := newRig(1, 8192, start, 20_000, 1<<32)
	defer r.close()
	recorded, opened := offline.New(offline.Options{}), r.now
	sessions, addresses := make([]report.Session, people), make([]command.Address, people)
	for i := range sessions {
		sessions[i] = report.Session{ID: fmt.Sprint("s-", i), Participant: fmt.Sprint("u-", i), Role: report.Viewer, JoinedAt: opened}
		addresses[i] = r.register("room", sessions[i])
		must(0, recorded.AddSession("room", &sessions[i]))
	}
	for seq := range seconds {
		r.runTo(opened + int64(seq+1)*1000)
		for i := range sessions {
			lost := 0
			if acrossTheSeal, unsealed := seq >= 10 && seq < 18, seq >= 60 && seq < 64; acrossTheSeal || unsealed {
				lost = 30
			}
			one := spoken(opened, seq, i == 0, lost)
			if i == 3 {
				one.Clock = nil // so that it waits
			}
			r.send(addresses[i], one)
			must(0, recorded.AddReport("room", sessions[i].ID, one))
		}
		if seq == sealedAt {
			r.shards[0].WantSeal()
		}
	}
	r.shards[0].WaitForSeal()
	trouble := func(rooms query.Rooms, who string, span clock.Span) []clock.Span {
		q := &scan.Question{Trouble: &scan.TroubleQuestion{Participant: who, Spans: []clock.Span{span}}}
		return must(must(rooms.Open(t.Context(), "room")).Ask(t.Context(), q)).Trouble.Times
	}
	before := allocatedSoFar()
	trouble(r, "u-2", clock.Span{From: r.now - 2000, To: r.now})
	if bytes := allocatedSoFar() - before; bytes > mostBytes {
		t.Errorf("one person's last seconds took %d bytes", bytes)
	}
	for _, who := range []string{"u-2", "u-3"} {
		stay := clock.Span{From: opened, To: r.now}
		if got, want := trouble(r, who, stay), trouble(recorded, who, stay); len(got) != 2 || !reflect.DeepEqual(got, want) {
			t.Errorf("the lane has trouble of %s at %v, and diagnose at %v", who, got, want)
		}
	}
}
