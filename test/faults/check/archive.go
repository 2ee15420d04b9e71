package check

import "example.com/freezeframe/test/faults/record"

// archive checks that while the archive alone fails, reports and registrations are taken,
// and tickets are answered in time if the room's data is all still on the nodes' disks.
func (c *checker) archive() {
	for _, f := range c.faults {
		if !f.Fault.Archive || !c.Timed {
			continue
		}
		for _, e := range c.events {
			r := c.rooms[roomKey(e)]
			// A call that outlasts the fault may meet the next.
			if r == nil || e.Node == "" || e.Restored || e.Start < f.Start || e.Start >= f.Fault.Until-ticketLimit || c.brokenEarlier(e) || c.readOldGoodbye(e) {
				continue
			}
			answered := c.answered(e)
			switch recent := r.sessions["s-0"].sent > e.End-c.keepLocal; {
			case e.Kind == record.Post, e.Kind == record.Stream, e.Kind == record.Register:
				c.hold(Archive, answered, e, "status %d: %s", e.Status, e.Error)
			case e.Kind == record.Ticket && recent:
				c.hold(Archive, answered && e.End-e.Start <= ticketLimit, e, "status %d after %d ms %s", e.Status, e.End-e.Start, e.Error)
			case e.Kind == record.Ticket && !answered:
				c.Counts["tickets on older rooms that were refused while the archive failed"]++
			}
		}
	}
}
