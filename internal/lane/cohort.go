package lane

import (
	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/report"
)

// mayMark is a quick test for whether a report is for markCohorts. It spares 29 healthy reports of 30 a look at their head.
func mayMark(stamp *clock.Stamp, sign relayvote.Sign) bool {
	return sign != relayvote.Fine || cohort.InRoll(stamp.Seq, stamp.Dur)
}

// markCohorts leaves a new report's mark, if it has one. Of a row that is Fine, it reads only the head.
func (l *Lane) markCohorts(seat uint32, layout *report.Layout, stamp *clock.Stamp, row *report.Row, sign relayvote.Sign) {
	if cursor := &l.sessions[seat].form.vote; cursor.Legible() && l.profileOf(seat) != cohort.Untagged {
		l.mark(seat, stamp, relaysign.CohortFlags(layout, row, sign))
	}
}

// markSending leaves the mark of what a new report sent, if it has one.
func (l *Lane) markSending(seat uint32, layout *report.Layout, stamp *clock.Stamp, row *report.Row) {
	flagsOf := relaysign.SentLossFlags
	if l.voter.MarksCutOffSenders() {
		flagsOf = relaysign.SendingFlags
	}
	l.mark(seat, stamp, flagsOf(layout, row))
}

// mark leaves one, unless it has no flags or the session has no tags.
func (l *Lane) mark(seat uint32, stamp *clock.Stamp, flags cohort.Flags) {
	if s := &l.sessions[seat]; flags != 0 && l.profileOf(seat) != cohort.Untagged {
		who := votes.Tagged{Slot: s.slot, Profile: s.profile, Roster: l.roster, Number: l.numberOf(seat)}
		l.voter.Mark(&s.form.vote, who, relaysign.Second(stamp), flags)
	}
}

// profileOf reads the roster only for a session's first mark.
func (l *Lane) profileOf(seat uint32) cohort.Profile {
	s := &l.sessions[seat]
	if s.profile == 0 {
		s.profile = cohort.ProfileOf(l.roster.Tags(l.numberOf(seat)))
	}
	return s.profile
}
