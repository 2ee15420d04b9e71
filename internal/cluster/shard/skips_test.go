package shard

import (
	"testing"
	"time"
)

func TestSlowSealsSkipPeriodsOnlyWhileReportsFallShort(t *testing.T) {
	const period, sessions = 10 * time.Second, 1000
	const usual = sessions * 10 * usualPartBytes
	for name, c := range map[string]struct {
		took time.Duration
		// before is the bytes of each period before the seal, and after those of the ones that follow it.
		before []int
		after  int
		want   int
	}{
		"a quick seal":                         {time.Second, []int{usual}, usual / 10, 0},
		"a slow one of many reports":           {time.Minute, []int{usual, 10 * usual}, 10 * usual, 0},
		"of the usual number":                  {time.Minute, []int{usual}, usual * 5 / 6, 0},
		"of half":                              {time.Minute, []int{usual}, usual / 2, 1},
		"of none":                              {time.Minute, []int{usual}, 0, mostSkipped},
		"over a quarter of a period":           {3 * time.Second, []int{usual}, usual / 10, 1},
		"of a quarter of an earlier flood":     {time.Minute, []int{10 * usual, 2 * usual}, 2 * usual, 3},
		"of a crowd that was always too large": {time.Minute, []int{usual / 8, usual / 4}, usual / 4, 3},
		"after the overload has ended":         {time.Minute, []int{usual, usual / 10}, usual, 0},
	} {
		var k skipping
		for _, bytes := range c.before {
			k.cut(bytes, sessions, period, period)
		}
		k.sealed(c.took, period)
		got := 0
		for !k.due((got+1)*c.after, true) {
			got++
		}
		if got != c.want {
			t.Errorf("%s: %d skips, want %d", name, got, c.want)
		}
	}
}

func TestALongStretchMakesNoRoomForALongerOne(t *testing.T) {
	const period = 10 * time.Second
	var k skipping
	k.cut(4000, 0, 4*period, period)
	k.sealed(time.Minute, period)
	if !k.due(1000, true) {
		t.Errorf("a log that has not slowed skips a seal: %+v", k)
	}
}

func TestASealThatWasPutOffIsDueAsSoonAsItsRoomIsFull(t *testing.T) {
	const period = 10 * time.Second
	var k skipping
	k.cut(1000, 0, period, period)
	k.sealed(time.Minute, period)
	if k.due(2000, false) {
		t.Error("a seal is due within its first period")
	}
	if k.due(100, true) || k.due(1000, false) {
		t.Error("a seal is due with room to spare")
	}
	if !k.due(1001, false) {
		t.Error("a stretch outgrows its room")
	}
}

func TestASealGivesWayToTicketsOnlyWithinItsRoom(t *testing.T) {
	const period, sessions = 10 * time.Second, 100
	const room = sessions * usualPartBytes * 10
	for bytes, wantSkip := range map[int]bool{room / 4: true, room: false} {
		var k skipping
		k.cut(bytes, sessions, period, period)
		k.giveWay()
		if skipped := !k.due(bytes, true); skipped != wantSkip {
			t.Errorf("a period of %d bytes is skipped: %t, want %t", bytes, skipped, wantSkip)
		}
	}
}
