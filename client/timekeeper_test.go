package client

import (
	"testing"

	"example.com/freezeframe/report"
)

const epoch = 1_799_000_000_000

// device is a timekeeper on clocks that the test moves.
type device struct {
	*timekeeper
	now instant
}

func newDevice() *device {
	now := instant{wall: epoch}
	return &device{newTimekeeper(now), now}
}

func (d *device) pass(ms int64) { d.now = instant{d.now.wall + ms, d.now.steady + ms} }

func (d *device) exchange(roundTrip int64) {
	for !d.ask(d.now) {
		d.pass(1000)
	}
	sent := d.now.wall
	d.pass(roundTrip)
	d.answer(sent, sent+2000, d.now)
}

func (d *device) report() (r report.Report) {
	d.stamp(&r, d.now)
	d.take()
	return r
}

func TestTheShortestRoundTripsAreKeptUntilTheyAge(t *testing.T) {
	d := newDevice()
	for _, roundTrip := range []int64{900, 20, 30, 800, 40, 50, 700} {
		d.exchange(roundTrip)
	}
	roundTrips := func() (sum int64) {
		for _, e := range d.report().Clock {
			sum += e.Received - e.Sent
		}
		return sum
	}
	if got := roundTrips(); got != 20+30+40+50 {
		t.Errorf("kept %+v", d.exchanges)
	}
	for end := d.now.steady + 600_000; d.now.steady < end; {
		d.exchange(100)
	}
	if got := roundTrips(); got != 4*100 {
		t.Errorf("ten minutes later, kept %+v", d.exchanges)
	}
}

func TestStepsAndSleep(t *testing.T) {
	for name, c := range map[string]struct {
		wall, steady, dur int64
		keeps             bool
	}{
		"a slewing clock":                      {1003, 1000, 1000, true},
		"a throttled timer":                    {60_000, 60_000, 60_000, true},
		"a step ahead":                         {3000, 1000, 1000, false},
		"a step back":                          {-4000, 1000, 1000, false},
		"sleep that stops the steady clock":    {600_000, 1000, 1000, false},
		"sleep that the steady clock runs for": {600_000, 600_000, 1000, false},
	} {
		d := newDevice()
		d.exchange(20)
		d.report()
		d.now = instant{d.now.wall + c.wall, d.now.steady + c.steady}
		r := d.report()
		if r.T != d.now.wall || r.Dur != report.N(c.dur) || len(r.Clock) > 0 != c.keeps {
			t.Errorf("%s: %+v", name, r)
		}
		if !d.ask(d.now) {
			t.Errorf("%s: no exchange is asked for", name)
		}
	}
}

func TestAnExchangeAcrossAStepIsDiscarded(t *testing.T) {
	d := newDevice()
	d.ask(d.now)
	d.now.wall += 500
	d.pass(20)
	d.answer(epoch, epoch, d.now)
	if r := d.report(); len(r.Clock) > 0 {
		t.Errorf("kept %+v", r.Clock)
	}
}

func TestAnAnswerThatOutlastsTheNextQuestionCounts(t *testing.T) {
	d := newDevice()
	d.ask(d.now)
	d.pass(1000)
	d.ask(d.now)
	d.pass(500)
	d.answer(epoch, epoch+750, d.now)
	d.answer(epoch, epoch+750, d.now)
	if r := d.report(); len(r.Clock) != 1 {
		t.Errorf("kept %+v", r.Clock)
	}
}

func TestASlewedClockKeepsNoExchangeThatItHasMovedAwayFrom(t *testing.T) {
	const slew, ahead = 83, 2000
	d := newDevice()
	for range report.MaxExchanges {
		d.exchange(20)
	}
	for moved := int64(slew); moved < 3000; moved += slew {
		d.now = instant{d.now.wall + 1000 - slew, d.now.steady + 1000}
		for _, e := range d.report().Clock {
			if off := ahead + moved - (e.Server - e.Sent); off > stepTolerance {
				t.Fatalf("after a slew of %d ms, a report has an exchange that is %d ms off", moved, off)
			}
		}
		if d.ask(d.now) {
			d.answer(d.now.wall, d.now.wall+ahead+moved, d.now)
		}
	}
}
