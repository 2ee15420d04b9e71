// Package account holds what one session told the room, placed in corrected time.
package account

import (
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// Placed is a report and where it ends in corrected time.
type Placed struct {
	report.Report
	At clock.Placement
}

// Interval is the corrected time that the report tells of.
func (p *Placed) Interval() clock.Span {
	return clock.Span{From: p.At.End - p.Dur.Or(report.DefaultDur), To: p.At.End}
}

// Account is a session and its reports, by seq.
// Session.LeftAt is always zero, because no finding may depend on it.
type Account struct {
	Session report.Session
	Reports []Placed
}
