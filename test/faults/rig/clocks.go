package rig

import (
	"time"

	"example.com/freezeframe/test/faults/hook"
)

// Leap is the fault that puts every clock far ahead for good. All later reports would be late, so it comes after the load.
const Leap = "clocks-leap"

// shiftClocks sets every clock at once, as a bad time server would.
func (n *Nemesis) shiftClocks(seconds int64) {
	n.event.Fault.ClockShift = seconds * 1000
	n.set(func(c *hook.Conditions) { c.ClockAheadSeconds = seconds }, n.all()...)
}

// clocksBack sets all clocks back by minutes. When the fault ends, they all jump forward by as much.
func (n *Nemesis) clocksBack() error {
	n.shiftClocks(-60 - n.rng.Int64N(540))
	n.hold(4*time.Second, 10*time.Second)
	return nil
}

// leap puts every clock a year ahead, under running processes or while all are down, and leaves time for data to expire if it would.
func (n *Nemesis) leap() error {
	if n.coin() {
		kill(n.all()...)
	}
	n.shiftClocks(int64(365 * 24 * time.Hour / time.Second))
	if err := n.waitWhole(n.ctx); err != nil {
		return err
	}
	n.hold(n.Lateness, n.Lateness)
	return nil
}
