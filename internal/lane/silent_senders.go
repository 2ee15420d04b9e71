package lane

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// searchedSeats is the largest lane that is searched for a silent track's sender. A larger one nearly always has other trouble to be judged for.
const searchedSeats = 256

// noteVanished has the time of a report judged if a sender fell silent in it. Most who do have only switched off, and judging
// all those times would cost about as much as saving them. So it passes over a sender whose latest report, of about that time, says so.
// A word that is still on its way only makes it note more, so the order of the reports changes no incident.
func (l *Lane) noteVanished(slot uint32, layout *report.Layout, stamp *clock.Stamp, scratch *Scratch) {
	if len(scratch.senders) > 0 {
		clear(scratch.senders)
	}
	saidOff := func(t *report.Received) bool {
		if !stamp.Anchored || l.activeSessions() > searchedSeats {
			return false
		}
		layouts, known := scratch.senders[t.From]
		if !known {
			layouts = l.latestLayoutsOf(t.From, stamp)
			if scratch.senders == nil {
				scratch.senders = map[string][]*report.Layout{}
			}
			scratch.senders[t.From] = layouts
		}
		at := slices.IndexFunc(layouts, func(sent *report.Layout) bool { return scratch.mutes.saysOff(sent, t.Track) })
		if at > 0 { // the sender's next track is likely of the same session
			layouts[0], layouts[at] = layouts[at], layouts[0]
		}
		return at >= 0
	}
	if relaysign.Vanished(layout, &scratch.row, saidOff) {
		l.voter.NoteVanished(stamp, l.reporter(slot))
	}
}

// latestLayoutsOf returns those of a participant's sessions whose latest report is of about a stamp's time.
func (l *Lane) latestLayoutsOf(participant string, stamp *clock.Stamp) (layouts []*report.Layout) {
	for _, number := range l.roster.Of(participant) {
		seat, seated := number, int(number) < len(l.sessions)
		if !l.Lean() {
			seat, seated = l.seats.of(number)
		}
		if !seated {
			continue
		}
		s := &l.sessions[seat]
		reports := s.steady && s.heard >= l.time.Overdue && s.form != nil
		if reports && stat.Distance(s.ledger.Tip.End, stamp.Own.End) <= relaysign.SaidOffMs {
			layouts = append(layouts, s.form.outline)
		}
	}
	return slices.Compact(layouts)
}
