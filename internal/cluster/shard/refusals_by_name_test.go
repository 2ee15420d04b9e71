package shard_test

import (
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
)

// The only gateway refuses the viewer for ten minutes. The client of another room crashed as that began.
func TestAnOverloadedGatewayHoldsOnlyTheRoomsOfThoseWhomItRefuses(t *testing.T) {
	const allowance = 20_000
	v := newOneViewer(t, allowance, 60_000)
	gateway := v.up["a"]
	crashed := v.register("other", report.Session{ID: "s", Participant: "u-2", JoinedAt: v.now})
	v.shards[0].do(command.KindHeartbeat, &command.Heartbeat{Gateway: gateway, Waiting: []command.Address{crashed}})
	for second := range 600 {
		beat := command.Heartbeat{Gateway: gateway, Condition: watermark.RefusingByName}
		if second%80 == 0 {
			beat.Waiting = []command.Address{v.at}
			v.sealAndRestart(v.shards[0])
		}
		v.shards[0].do(command.KindHeartbeat, &beat)
		v.runTo(v.now + 1000)
		if behind := v.now - max(v.joined, v.watermarkOf("other")); behind > watermark.LongestHold(allowance) {
			t.Fatalf("the crashed client has held its room for %d ms", behind)
		}
	}
	v.deliver("a", 1)
	v.wait(5)
	if late := v.lateAfterBacklog("a"); late > 0 {
		t.Errorf("%d reports that were refused are late", late)
	}
}

func TestNothingIsLateBehindGatewaysThatRefuseByName(t *testing.T) {
	t.Parallel()
	eachOfSeeds(t, wideSeeds(), modelAllowances, func(t *testing.T, seed uint64, allowance int64) {
		m := newWideModel(seed, allowance, overload, overload, overload, death, stop, shuffle)
		m.refusal = watermark.RefusingByName
		m.runWide(t, func(marks) {})
	})
}
