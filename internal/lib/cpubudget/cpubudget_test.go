package cpubudget

import (
	"testing"

	"example.com/freezeframe/internal/lib/runtimetune"
)

func TestPlaces(t *testing.T) {
	for name, c := range map[string]struct {
		share        *Share
		cores, taken int
		behind       bool
		want         int
	}{
		"tickets borrow idle cores":            {Tickets, 8, 0, false, 6},
		"whatever places others hold":          {Tickets, 8, 9, false, 6},
		"but not while reports lag":            {Tickets, 8, 0, true, 3},
		"five cores still give them two":       {Tickets, 5, 6, true, 2},
		"joins borrow what others leave":       {Joins, 8, 5, false, 3},
		"are sure of their share":              {Joins, 8, 9, false, 2},
		"and have no more while reports lag":   {Joins, 8, 0, true, 2},
		"reports lose nothing to a storm":      {Reports, 8, 20, false, 5},
		"nor do seals":                         {Seals, 8, 20, true, 3},
		"on one core every kind has one place": {Pages, 1, 4, true, 1},
	} {
		if got := c.share.places(c.cores, c.taken, c.behind); got != c.want {
			t.Errorf("%s: %d places, want %d", name, got, c.want)
		}
	}
}

func TestNothingIsLentUntilEveryAlarmHasEnded(t *testing.T) {
	cores := runtimetune.Cores()
	want := func(when string, places int) {
		if got := Tickets.Places(); got != places {
			t.Errorf("%s, tickets have %d places, want %d", when, got, places)
		}
	}
	var first, second Alarm
	first.Set(true)
	first.Set(true)
	second.Set(true)
	second.Set(false)
	second.Set(false)
	want("with one alarm left", Tickets.sure(cores))
	first.Set(false)
	Tickets.Use(100)
	want("with none, whatever they use themselves", Tickets.most(cores))
	Seals.Use(100)
	want("beside other work", Tickets.most(cores))
	Tickets.Use(-100)
	Seals.Use(-100)
}

func TestReportsThatAreBehindHoldTheirShareOfTheThreadsOnlyAgainstOtherWork(t *testing.T) {
	cores, threads := 5, func() int { return 10 }
	var alarm Alarm
	defer alarm.Set(false)
	for name, c := range map[string]struct {
		behind  bool
		running *Share
		want    int
	}{
		"in a storm":                {true, Tickets, 7},
		"beside pages":              {true, Pages, 7},
		"beside a burst of joins":   {true, Joins, 7},
		"in a storm that they bear": {false, Tickets, 4},
		"in a flood of their own":   {true, Reports, 4},
		"beside their seals":        {true, Seals, 4},
	} {
		alarm.Set(c.behind)
		c.running.Use(1)
		if got := Reports.placesOn(cores, threads); got != c.want {
			t.Errorf("%s: reports have %d places, want %d", name, got, c.want)
		}
		pressed := c.want > 4
		if Reports.Pressed() != pressed || Seals.Pressed() != pressed || Tickets.Pressed() || Seals.placesOn(cores, threads) != 2 {
			t.Errorf("%s: the wrong shares are pressed", name)
		}
		c.running.Use(-1)
	}
}
