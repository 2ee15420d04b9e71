package lane

import (
	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// mayMark is a quick test for whether a report is for markCohorts. It spares 29 healthy reports of 30 a look at the roster.
func mayMark(stamp *clock.Stamp, sign relayvote.Sign) bool {
	return sign != relayvote.Fine || cohort.InRoll(stamp.Seq, stamp.Dur)
}

// markCohorts leaves a new report's mark, if it has one. Of a row that is Fine, it reads only the head.
func (l *Lane) markCohorts(seat uint32, layout *report.Layout, stamp *clock.Stamp, row *report.Row, sign relayvote.Sign) {
	s := &l.sessions[seat]
	tags := l.roster.Tags(l.numberOf(seat))
	if tags == "" || !s.form.vote.Legible() {
		return
	}
	if flags := relaysign.CohortFlags(layout, row, sign); flags != 0 {
		l.voter.Mark(&cohort.Mark{Slot: s.slot, Relay: s.form.vote.Relay(), Tags: tags, Second: relaysign.Second(stamp), Flags: flags})
	}
}

// markSending leaves the mark of what a new report sent, if it has one.
func (l *Lane) markSending(seat uint32, layout *report.Layout, stamp *clock.Stamp, row *report.Row) {
	flagsOf := relaysign.SentLossFlags
	if l.voter.MarksCutOffSenders() {
		flagsOf = relaysign.SendingFlags
	}
	flags := flagsOf(layout, row)
	if flags == 0 {
		return
	}
	if s, tags := &l.sessions[seat], l.roster.Tags(l.numberOf(seat)); tags != "" {
		l.voter.Mark(&cohort.Mark{Slot: s.slot, Relay: s.form.vote.Relay(), Tags: tags, Second: relaysign.Second(stamp), Flags: flags})
	}
}
