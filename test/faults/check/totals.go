package check

import (
	"strings"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/test/faults/record"
)

// totals holds the totals of all relays, as an export of a fleet's room gives them, against the clients' own reports.
// A verdict shows a wrong total only if that tips its control. This finds any, in each second of the fleet that has no vote in doubt.
func (c *checker) totals(r *room, export *record.Event) error {
	var exported []relayvote.Tally
	err := recording.Read(r.id, strings.NewReader(export.Text), func(line *recording.Line) error {
		if line.Evidence != nil && line.Evidence.Relay == relayvote.AllRelays {
			exported = append(exported, line.Evidence.Tally)
		}
		return nil
	})
	if err != nil {
		return err
	}
	host := r.sessions["s-0"]
	seconds := relayvote.SecondsOver(clock.Span{From: host.joined, To: host.reports[len(host.reports)-1].end})
	for second := seconds.First; second < seconds.Next; second++ {
		one := relayvote.Seconds{First: second, Next: second + 1}
		around := &surrounded{poll: c.poll, sight: sightOf(r, export), choice: func(*room, vote) bool { return false }}
		want := countsOf(relayvote.AddUp(around.pieces(one), one))
		if around.chose {
			continue
		}
		for id, got := range countsOf(relayvote.AddUp(exported, one)) {
			c.hold(OtherRooms, got == want[id], export, "the total %s of the second %d is %v, and the reports give %v", id, second, got, want[id])
			delete(want, id)
		}
		c.hold(OtherRooms, len(want) == 0, export, "the second %d lacks the totals %v", second, want)
		c.Counts["seconds whose totals were held against the reports"]++
	}
	return nil
}

// countsOf returns the totals of one second that are not empty.
func countsOf(totals []relayvote.Tally) map[relayvote.RoomID]relayvote.Counts {
	counts := map[relayvote.RoomID]relayvote.Counts{}
	for _, total := range totals {
		if total.Total() > 0 {
			counts[total.Room] = total.Counts[0]
		}
	}
	return counts
}
