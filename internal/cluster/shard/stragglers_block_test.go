package shard_test

import (
	"fmt"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// The block of a lane with few seats is stored without windows. The first probe after its seal is on an earlier time than
// their reports, so the raster leaves their rows for a later probe, which reads no block.
func TestARasterCountsTheStragglersOfASmallBlock(t *testing.T) {
	t.Parallel()
	const people, stragglers, seconds, shift = 300, 7, 50, 8
	r := newRig(1, 8192, start, 20_000, 1<<32)
	defer r.close()
	recorded, opened := offline.New(offline.Options{}), r.now
	sessions, addresses := make([]report.Session, people), make([]command.Address, people)
	for i := range sessions {
		sessions[i] = report.Session{ID: fmt.Sprint("s-", i), Participant: fmt.Sprint("u-", i), Role: report.Viewer, JoinedAt: opened}
		addresses[i] = r.register("room", sessions[i])
		must(0, recorded.AddSession("room", &sessions[i]))
	}
	send := func(i, from, to int) {
		for seq := from; seq < to; seq++ {
			one := spoken(opened, seq, i == 0, 30)
			r.send(addresses[i], one)
			must(0, recorded.AddReport("room", sessions[i].ID, one))
		}
	}
	seal := func() {
		r.shards[0].WaitForSeal()
		r.shards[0].WantSeal()
		r.runTo(r.now + 2000)
		r.shards[0].WaitForSeal()
	}
	// Both probes lie on the page that begins here.
	page := (opened + 64<<shift) &^ (64<<shift - 1)
	check := func(fromTick, toTick int64) {
		t.Helper()
		ruler := window.Ruler{Span: clock.Span{From: page + fromTick<<shift, To: page + toTick<<shift}, Shift: shift}
		p := window.Probe{Ruler: ruler, Core: ruler.Ticks(ruler.Span), Need: 4, Until: ruler.Span.To + window.Reach, Witnesses: people}
		p.Streams = []window.Probed{{Stream: window.Stream{From: "u-0", Track: "mic", Kind: report.Audio}, Lost: true}}
		witnesses := func(rooms query.Rooms) int {
			q := &scan.Question{Windows: &window.Query{Probes: []window.Probe{p}}}
			return len(must(must(rooms.Open(t.Context(), "room")).Ask(t.Context(), q)).Windows.Probes[0].Witnesses)
		}
		if got, want := witnesses(r), witnesses(recorded); got != want || want < people-1-stragglers {
			t.Fatalf("on ticks %d to %d the lane has %d witnesses, and diagnose %d", fromTick, toTick, got, want)
		}
	}

	r.runTo(opened + seconds*1000)
	heldBack := int(page-opened)/1000 + 10
	send(0, 0, seconds)
	for i := 1 + stragglers; i < people; i++ {
		send(i, 0, seconds)
	}
	for i := 1; i <= stragglers; i++ {
		send(i, 0, heldBack)
	}
	// The viewers are silent for longer than the allowance, and so give up their seats at the lane's next seal.
	r.runTo(r.now + 60_000)
	send(0, seconds, seconds+1)
	seal()
	for range 5 {
		check(56, 96)
	}
	for i := 1; i <= stragglers; i++ {
		send(i, heldBack, seconds)
	}
	seal()
	check(0, 16)
	check(56, 96)
}
