package multiraft

import (
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/bubble"
)

func TestTimeoutsGrowWithLastingDelayAndShrinkAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var s strain
		want := func(when string, ticks int, delay time.Duration, least, most int) {
			for range ticks {
				s.note(time.Now().Add(-delay))
			}
			if got := s.slackTicks(); got < least || got > most {
				t.Errorf("%s the slack is %d ticks, want %d to %d", when, got, least, most)
			}
		}
		want("with cores to spare", 100, 2*time.Millisecond, 0, 0)
		want("soon after the cores fill", 4, 30*time.Millisecond, campaignTicks, maxSlackTicks)
		want("at the worst", 100, time.Second, maxSlackTicks, maxSlackTicks)
		want("4 s after that", 80, 0, 0, 0)
		s.heardAfter(heartbeatTicks + 1)
		want("after a heartbeat that was a little late", 1, 0, 0, 0)
		s.heardAfter(6)
		want("after a near miss", 1, 0, 6, 6)
		want("20 s after that", 400, 0, 0, 0)
	})
}

func TestTheWindowFollowsTheMachinesSpeed(t *testing.T) {
	var a admission
	want := func(perSecond, least, most int64) {
		for range 1000 {
			a.noteApplied(int(perSecond/1000), time.Millisecond)
		}
		if got := a.window(); got < least || got > most {
			t.Errorf("at %d bytes a second the window is %d, want %d to %d", perSecond, got, least, most)
		}
	}
	want(200<<20, backlogBytes, backlogBytes)
	want(3<<20, 300<<10, 320<<10)
	a.uncommitted = 2 << 20 // a slow disk
	want(3<<20, 2<<20+300<<10, 2<<20+320<<10)
}

func TestAStormOfTicketsDoesNotNarrowTheReportsWindow(t *testing.T) {
	const window, filled, free = 1 << 20, "x", "."
	for name, c := range map[string]struct {
		ticks string
		want  int64
	}{
		"a flood of reports":         {strings.Repeat(free, 100), window / mostNarrowing},
		"one with a few tickets":     {strings.Repeat(free+free+filled, 100), window / mostNarrowing},
		"a storm":                    {strings.Repeat(filled+filled+filled+free, 10), window},
		"a flood that follows after": {strings.Repeat(filled, 100) + strings.Repeat(free, stormTicks), window / mostNarrowing},
	} {
		var s strain
		s.delay.Store(int64(longestDelay))
		for _, state := range c.ticks {
			s.noteTickets(string(state) == filled)
		}
		if got := s.narrow(window, fewCores); got != c.want {
			t.Errorf("%s: the window is %d, want %d", name, got, c.want)
		}
	}
}
