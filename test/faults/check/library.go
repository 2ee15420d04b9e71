package check

import "example.com/freezeframe/test/faults/record"

// library checks that the Go client never gives up, and that each export has, once, all that it had counted as saved.
func (c *checker) library() {
	type session struct{ room, id string }
	counts := map[session][]*record.Event{}
	for _, e := range c.events {
		if e.Kind == record.Library {
			c.hold(GoClient, e.Error == "", e, "%s: %s", e.Session, e.Error)
			counts[session{e.Room, e.Session}] = append(counts[session{e.Room, e.Session}], e)
		}
	}
	for _, e := range c.events {
		if e.Kind != record.LibraryExport || !e.OK() {
			continue
		}
		copies := map[identity]int{}
		for _, line := range e.Lines {
			copies[identity{line.Session, line.Seq}]++
			// Only the empty report with which Close ends a session has no mark.
			c.hold(GoClient, line.Mark == 0 || line.Mark == line.Seq+1, e, "%s seq %d is the app's report number %d", line.Session, line.Seq, line.Mark)
		}
		for _, s := range e.Sessions {
			saved := 0
			for _, count := range counts[session{e.Room, s.ID}] {
				if count.End < e.Start {
					saved = count.Ack.Saved
				}
			}
			for seq := range int64(saved) {
				n := copies[identity{s.ID, seq}]
				c.hold(GoClient, n == 1, e, "%s seq %d is there %d times, and the client had counted %d as saved", s.ID, seq, n, saved)
			}
		}
	}
}
