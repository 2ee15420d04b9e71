package relaysign

import (
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// Somebody who cannot reach their relay may list no track, and so have no sign. If nobody reaches it, it would have no votes at all.
// Such a report therefore counts as Dark. It must not count as Hit: those who did connect and wait for their host have no sign
// either, so one person behind a firewall would be all of their room. Darkness that never began convicts nobody by itself.

// Unconnected reports whether reports of this layout name a relay that has never answered them, and have no other sign.
func Unconnected(layout *report.Layout) bool {
	shape := &layout.Shape
	down := shape.Connection != 0 && shape.Connection != report.Connected
	return down && shape.RTT == 0 && shape.Relay != "" && !Votes(layout)
}

// Overdue reports whether a report of an Unconnected layout counts: a connection has had the time to come up, and the report says when it was down.
func Overdue(s *clock.Stamp) bool { return s.Seq >= joiningReports && s.Dur <= longestReportMs }
