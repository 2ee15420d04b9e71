package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/report"
)

// Each takes about 150 bytes, so a node's memory grows with the age of such a room.
func TestARoomThatIsAskedAboutShedsThoseWhoHaveLeft(t *testing.T) {
	if knownbug.Expect(t, "who have left in memory") {
		return
	}
	const departed = 100
	log, now := &testLog{shard: open(vfs.NewMem(), time.Hour)}, int64(start)
	defer log.shard.Close()
	sessions := make([]report.Session, departed)
	for i := range sessions {
		sessions[i] = report.Session{ID: fmt.Sprint("session-", i), Participant: fmt.Sprint("user-", i), Name: fmt.Sprint("Viewer ", i)}
	}
	log.apply(tick(now))
	for _, place := range log.assign(lane.Room, now, sessions...) {
		log.apply(reports(place.Address, &report.Report{T: now, Clock: []report.Exchange{{Sent: now, Server: now, Received: now}}, Last: report.FlagIf(true)}))
	}
	keptAfterSeals := func(ask func()) int {
		for range 8 {
			for range 4 {
				now += 500
				log.apply(tick(now))
			}
			log.assign(lane.Room, now)
			ask()
			log.seal(now)
		}
		return must(log.shard.RegistrationsInMemory(lane))
	}
	if kept := keptAfterSeals(func() {}); kept > 0 {
		t.Fatalf("a room that nobody asks about has %d registrations in memory", kept)
	}
	if kept := keptAfterSeals(func() { must(log.shard.Ask(lane, &scan.Question{Late: &clock.Always})) }); kept > 0 {
		t.Errorf("questions keep %d who have left in memory", kept)
	}
}
