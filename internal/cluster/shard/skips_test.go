package shard

import (
	"slices"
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

func TestCrowdedShardsTakeTurnsToSealEveryOtherPeriod(t *testing.T) {
	const period = 10 * time.Second
	for name, c := range map[string]struct {
		shard            uint32
		sessions, report int
		want             []int64
	}{
		"a few sessions":          {0, crowdedFrom - 1, usualPartBytes / 4, []int64{1, 2, 3, 4, 5, 6}},
		"a crowd":                 {0, crowdedFrom, usualPartBytes / 4, []int64{1, 3, 5}},
		"its neighbour":           {1, crowdedFrom, usualPartBytes / 4, []int64{2, 4, 6}},
		"a crowd that sends each": {0, crowdedFrom, usualPartBytes, []int64{1, 2, 3, 4, 5, 6}},
	} {
		var k skipping
		var sealed []int64
		each, periods := c.sessions*10*c.report, 0
		k.cut(each, c.sessions, period, period)
		for number := int64(1); number <= 6; number++ {
			periods++
			length := time.Duration(periods) * period
			if k.due(periods*each, k.alternate(c.shard, number, length, period)) {
				k.cut(periods*each, c.sessions, length, period)
				sealed, periods = append(sealed, number), 0
			}
		}
		if !slices.Equal(sealed, c.want) {
			t.Errorf("%s: it seals after the periods %v, want %v", name, sealed, c.want)
		}
	}
}

func TestACrowdedShardDoesNotSealAgainJustAfterItWasFull(t *testing.T) {
	const period = 10 * time.Second
	var k skipping
	k.cut(1000, crowdedFrom, 2*period-time.Second, period)
	if k.due(50, k.alternate(0, 1, time.Second, period)) || k.due(550, k.alternate(0, 2, period+time.Second, period)) {
		t.Errorf("it seals early: %+v", k)
	}
	if !k.due(1050, k.alternate(0, 3, 2*period+time.Second, period)) {
		t.Errorf("it does not seal at its next turn: %+v", k)
	}
}
