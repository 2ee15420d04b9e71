package shard_test

import (
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/report"
)

// A gateway refuses Anna's registration for 10 s. All that the shard sees of that is a paused allowance.
func TestARefusedRegistrationIsNotLateWhileItsShardRuns(t *testing.T) {
	if knownbug.Expect(t, "the retried registration is late") {
		return
	}
	for name, hostsReports := range map[string]int{"the room is empty": 5, "the host gets through": 60} {
		r := newRig(1, 8192, start, 120_000, 1<<32).raiseTo(3)
		defer r.close()
		opened, s := r.now, r.shards[0]
		host := r.register("room", report.Session{ID: "host", Participant: "u-0", JoinedAt: opened})
		for seq := range 20 {
			if seq < 10 {
				r.runTo(r.now + 1000)
			} else {
				r.now += 1000
				s.do(command.KindTick, &watermark.Tick{Now: r.now})
			}
			if seq < hostsReports {
				one := spoken(opened, seq, true, 0)
				one.Last = report.FlagIf(seq == hostsReports-1)
				r.send(host, one)
			}
		}
		r.register("room", report.Session{ID: "anna", Participant: "u-1", JoinedAt: opened + 11_000})
		if must(s.Ask(command.LaneName{Room: "room"}, &scan.Question{Late: new(clock.Always)})).Late != 0 {
			t.Errorf("%s: the retried registration is late", name)
		}
	}
}
