package client

import (
	"testing"
	"time"

	"example.com/freezeframe/report"
)

// The two clocks still agree, so only the next exchange shows the slew. That goes with a message of ten gathered reports.
func TestASlewOfBothClocksMisplacesNoReportByASecond(t *testing.T) {
	const slew, ahead, pace = 83, 2000, 10
	for scene := range 3 * pace * pace {
		begins, phase := scene/pace, scene%pace
		d := newDevice()
		for range report.MaxExchanges {
			d.exchange(20)
		}
		var moved, worst int64
		for seq := 1; moved < 3000; seq++ {
			if seq > begins {
				moved += slew
				d.pass(1000 - slew)
			} else {
				d.pass(1000)
			}
			for _, e := range d.report().Clock {
				worst = max(worst, ahead+moved-(e.Server-e.Sent))
			}
			if seq%pace == phase && d.askBefore((pace-1)*time.Second, d.now) {
				d.answer(d.now.wall, d.now.wall+ahead+moved, d.now)
			}
		}
		if worst >= 1000 {
			t.Errorf("in a slew from second %d on, a report has an exchange that is %d ms off", begins, worst)
		}
	}
}
