package watermark_test

import (
	"testing"

	"example.com/freezeframe/internal/lane/watermark"
)

// second runs the shard for a second, with some ms between its ticks.
func (s *shard) second(tickEvery int64) {
	for range 1000 / tickEvery {
		s.now += tickEvery
		s.Apply(watermark.Tick{Now: start + s.now, Serving: true, Lateness: lateness, Retention: 1 << 32, Release5: true})
	}
}

// overload is what a shard's log shows of one.
type overload struct {
	condition watermark.Condition
	tickEvery int64
}

var (
	gatewaysOwn = overload{watermark.RefusingByName, 250}
	anybodys    = map[string]overload{
		"the shard's disk is slow":                  {watermark.RefusingByName, 1000},
		"the gateways cannot name whom they refuse": {watermark.Refusing, 250},
		"the shard refuses entries":                 {watermark.Swamped, 250},
	}
)

// mostlyRefusing runs a shard for a minute in which two gateways refuse and one serves, and returns how far that one's clock has run.
func mostlyRefusing(o overload) (ran int64) {
	var s shard
	s.run(200, true)
	before := s.LogTime.Overdue
	var serving watermark.Gateway
	for range 60 {
		s.Heartbeat(1<<40, o.condition)
		s.Heartbeat(2<<40, o.condition)
		serving = s.Heartbeat(3<<40, watermark.Serving)
		s.second(o.tickEvery)
	}
	return s.LogTime.OverdueAt(serving) - before
}

// One gateway has sent the shard nothing lately, and a client that last posted there now waits at another.
func TestAClientOfAQuietGatewayKeepsItsAllowanceWhileTheShardIsSlow(t *testing.T) {
	for name, o := range anybodys {
		if ran := mostlyRefusing(o); ran > 0 {
			t.Errorf("%s, and its allowance has run for %d ms", name, ran)
		}
	}
}

func TestTwoOverloadedGatewaysDelayNoRoomOfAThird(t *testing.T) {
	if stood := 60_000 - mostlyRefusing(gatewaysOwn); stood > 0 {
		t.Errorf("the third's clock has stood for %d ms", stood)
	}
}

// longestHoldsBeside has two gateways overloaded for ten minutes while a third serves. It returns how far some sessions kept the
// watermark behind: one that crashed at the third, one that crashed at the first, and one that the first names every minute.
func longestHoldsBeside(o overload) (longest [3]int64) {
	var s shard
	s.run(200, true)
	s.second(250)
	var holds [3]watermark.Hold
	for second := range 600 {
		refusing, serving := s.Heartbeat(1<<40, o.condition), s.Heartbeat(3<<40, watermark.Serving)
		s.Heartbeat(2<<40, o.condition)
		if second == 0 {
			for i, gateway := range []watermark.Gateway{serving, refusing, refusing} {
				holds[i] = watermark.Hold{Frontier: s.LogTime.Now, Heard: s.LogTime.Now, Gateway: gateway}
			}
		}
		if second%60 == 0 {
			holds[2].Heard = s.LogTime.Now
		}
		s.second(o.tickEvery)
		for i, hold := range holds {
			longest[i] = max(longest[i], s.LogTime.Now-max(hold.Frontier, hold.Limit(s.LogTime)))
		}
	}
	return longest
}

// The shard is well, but the two gateways' links are so bad that their entries fail. A client that waits there unnamed leaves
// the same log as one that has crashed, so both get a lapse beyond their allowance, and no more.
func TestGatewaysThatCannotNameWhomTheyRefuseDelayOtherRoomsByOneLapse(t *testing.T) {
	held := longestHoldsBeside(overload{watermark.Refusing, 250})
	if want := [3]int64{lateness + watermark.Lapse, lateness + watermark.Lapse, 600_000}; held != want {
		t.Errorf("the sessions are awaited for %d ms, want %d", held, want)
	}
}

func TestAShardThatMayBeOverloadedItselfAwaitsEverybody(t *testing.T) {
	for _, o := range []overload{{watermark.Refusing, 1000}, {watermark.Swamped, 250}} {
		if held := longestHoldsBeside(o); held != [3]int64{600_000, 600_000, 600_000} {
			t.Errorf("with %+v, the sessions are awaited for only %d ms", o, held)
		}
	}
}

// longestHoldIn has a shard's only gateway overloaded for ten minutes, and returns how far one of its sessions
// kept the watermark behind. The session is refused again every so many seconds.
func longestHoldIn(o overload, triesEvery int) (longest int64) {
	var s shard
	s.run(200, true)
	hold := watermark.Hold{Frontier: s.LogTime.Now}
	for second := range 600 {
		hold.Gateway = s.Heartbeat(1<<40, o.condition)
		if second%triesEvery == 0 {
			hold.Heard = s.LogTime.Now
		}
		s.second(o.tickEvery)
		hold.Frontier = max(hold.Frontier, hold.Limit(s.LogTime))
		longest = max(longest, s.LogTime.Now-hold.Frontier)
	}
	return longest
}

func TestAFinalComesInTimeThoughItsShardsOnlyGatewayIsOverloaded(t *testing.T) {
	if held := longestHoldIn(gatewaysOwn, 600); held > watermark.LongestHold(lateness) {
		t.Errorf("a crashed client has held its room for %d ms", held)
	}
}

func TestAnOverloadHoldsTheWatermarkForAnybodyWhoMayBeWaiting(t *testing.T) {
	// Between two namings lie a minute, a back-off, and here a silence of the whole allowance.
	if held := longestHoldIn(gatewaysOwn, 60+30+lateness/1000); held != 600_000 {
		t.Errorf("a client that goes on trying was awaited for only %d ms", held)
	}
	for name, o := range anybodys {
		if held := longestHoldIn(o, 600); held != 600_000 {
			t.Errorf("%s, and a client that is not named was awaited for only %d ms", name, held)
		}
	}
}

// The first tick of cluster version 7 may follow a gap: that before a new shard's first tick, or an outage.
// A gateway that was heard before the gap does not show that the shard was well in it.
func TestAGapBeforeTheFirstTickOfRelease5UsesUpNoAllowance(t *testing.T) {
	for name, ranBefore := range map[string]int64{"a new shard": 0, "an upgraded shard": 200} {
		var s shard
		s.run(ranBefore, true)
		hold := watermark.Hold{Frontier: start + s.now, Heard: s.LogTime.Now, Gateway: s.Hear(1 << 40)}
		s.now += 600_000
		for range 60 { // half the allowance, and past the wait for registrations that the gap held up
			s.second(250)
			s.Hear(1 << 40)
		}
		if passed := hold.Limit(s.LogTime) - hold.Frontier; passed > 0 {
			t.Errorf("%s has stopped waiting for %d ms of a session's reports", name, passed)
		}
	}
}
