package watermark_test

import (
	"testing"

	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/knownbug"
)

// second runs the shard for a second, with some ms between its ticks.
func (s *shard) second(tickEvery int64) {
	for range 1000 / tickEvery {
		s.now += tickEvery
		s.Apply(watermark.Tick{Now: start + s.now, Serving: true, Lateness: lateness, Retention: 1 << 32})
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

// The shard is well, but the two gateways' links are so bad that their entries fail. The log is that of an overload which may be anybody's.
func TestGatewaysThatCannotNameWhomTheyRefuseDelayNoRoomOfAThird(t *testing.T) {
	if knownbug.Expect(t, "has stood for") {
		return
	}
	if stood := 60_000 - mostlyRefusing(overload{watermark.Refusing, 250}); stood > 0 {
		t.Errorf("the third's clock has stood for %d ms", stood)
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
