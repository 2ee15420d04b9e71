package multiraft

import (
	"strings"
	"testing"
)

func TestOnlyALastingBacklogTakesTheCoresFromTickets(t *testing.T) {
	const behind, keptUp = "x", "."
	lasting := strings.Repeat(behind, graceTicks)
	for name, c := range map[string]struct {
		ticks   string
		starved bool
		want    bool
	}{
		"a pause in every second":         {strings.Repeat(strings.Repeat(keptUp, 15)+strings.Repeat(behind, 5), 10), true, false},
		"a lasting backlog":               {lasting, true, true},
		"one with short breaks":           {strings.Repeat(behind+behind+keptUp, 2*graceTicks), true, true},
		"one that has just ended":         {lasting + strings.Repeat(keptUp, alarmTicks-1), true, true},
		"one that ended a second ago":     {lasting + strings.Repeat(keptUp, alarmTicks), true, false},
		"one that is not for want of CPU": {lasting, false, false},
	} {
		var b backlog
		for _, state := range c.ticks {
			b.tick(string(state) == behind, c.starved)
		}
		if raised := b.ticksLeft > 0; raised != c.want {
			t.Errorf("%s: the alarm is raised: %t, want %t", name, raised, c.want)
		}
		b.alarm.Set(false)
	}
}
