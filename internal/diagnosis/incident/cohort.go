package incident

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// Cohorts is the subject of every cohort's incidents, as each cohort is judged against the others.
// It is kept and judged like a relay. No relay has its id, which is not UTF-8.
var Cohorts = Subject{Relay: "\xffcohorts"}

// SharedSearchMs is for how long from its start a search of settled marks may be shared.
const SharedSearchMs = 30_000

// CohortScope is where the cohorts' faults of a slice are looked for. It reaches beyond the slice, so that a fault
// with only a moment in it is still judged on enough of its time.
func CohortScope(c Case) cohort.Scope {
	return cohort.Scope{Seconds: relayvote.SecondsOver(c.Span().Widen(relayAfterMs, relayAfterMs))}
}

// CohortParts returns the parts that the faults in its CohortScope have in a slice.
func CohortParts(c Case, faults []cohort.Fault) (parts Parts) {
	for _, f := range faults {
		span := f.Run.Span()
		part := Incident{
			Blame: verdict.Blame{Side: verdict.Cohort, Cause: causeOf(f.Harm)}, Tag: f.Tag, Value: f.Value, Lost: lostWords(f.Harm),
			Start: span.From, End: span.To, Rooms: len(f.Rooms), Affected: f.Affected, Compared: f.Compared,
		}
		if f.Sequel || f.Tag == "" { // it has no name while its rooms are being erased
			part = part.AsSequel()
		}
		parts = append(parts, part)
	}
	return parts.within(c)
}

// causeOf returns none for a fault that may take both directions.
func causeOf(harm cohort.Flags) verdict.Cause {
	switch {
	case harm&cohort.Sending != 0:
		return verdict.Uplink
	case harm&(cohort.Undecoded|cohort.LostAudio) == cohort.Undecoded:
		return verdict.Device
	case harm&cohort.SentWhole != 0:
		return verdict.Downlink
	}
	return ""
}

// TakesSender reports whether a cohort's fault accounts for a time in which a sender with these tags was lost.
func TakesSender(f *cohort.Fault, tags report.Tags, lost clock.Span) bool {
	return f.Tag != "" && tags.Get(f.Tag) == f.Value && causeOf(f.Harm) == "" && accountsFor(f.Run.Span(), lost)
}

// TakesUplink is TakesSender for a part of an incident in which only what a cohort sent was lost.
func (i *Incident) TakesUplink(tags report.Tags, lost clock.Span) bool {
	return i.Tag != "" && tags.Get(i.Tag) == i.Value && i.Cause == verdict.Uplink && accountsFor(i.Span(), lost)
}

// accountsFor is false for a sender who was lost before a fault began, or was back well before it ended. They had a fault of their own.
func accountsFor(fault, lost clock.Span) bool {
	return fault.Widen(2*report.DefaultDur, 0).Contains(lost.From) && lost.To+meetsMs >= fault.To
}

func lostWords(harm cohort.Flags) string {
	if harm&cohort.Sending != 0 {
		return "much of what they sent"
	}
	switch harm & (cohort.LostAudio | cohort.LostVideo) {
	case cohort.LostAudio:
		return "audio"
	case cohort.LostVideo:
		return "video"
	case 0:
		return "audio or video"
	}
	return "audio and video"
}

// A member meets a fault within meetsMs of its incident's start, and has the picture back within recoversMs of its end.
const meetsMs, recoversMs = 3000, 8000

// Has reports whether a session is in the incident's cohort.
func (i *Incident) Has(s *report.Session) bool { return i.Tag != "" && s.Tags.Get(i.Tag) == i.Value }

// Explains reports whether a cohort's incident is the fault that a verdict is on, which a session suffered.
// A member whom it spares may have a fault of their own meanwhile, so the episode must be of its kind and of its time.
func (i *Incident) Explains(v *verdict.Verdict, s *report.Session) bool {
	ofItsKind := v.Side == verdict.Inconclusive || v.Cause == i.Cause && (v.Side == verdict.Viewer || v.Cause == verdict.Uplink) || i.Cause == "" && v.Cause != verdict.Device
	shared := i.sharedWith(v)
	if !i.Has(s) || !ofItsKind || shared == 0 {
		return false
	}
	if v.SecondOutage && i.End != 0 && v.Start > i.Start+report.DefaultDur && v.End > i.End+report.DefaultDur {
		return false // The cohort's fault was the lesser trouble, and this outage both began and ended later.
	}
	span := i.Span()
	span.From = max(span.From, s.JoinedAt)
	beganWith := span.From-meetsMs <= v.Start && v.Start <= max(i.Start, s.JoinedAt+cohort.JoiningMs)+meetsMs
	within := span.From-meetsMs <= v.Start && v.End <= span.To+recoversMs
	if slices.ContainsFunc(v.Suspects, func(b verdict.Blame) bool { return b.Side == verdict.Relay }) && i.End != 0 && v.End > i.End+2*meetsMs {
		return false // The relay may have failed too, and for longer.
	}
	// Under a long fault, a picture comes and goes. A shorter one lasts for as long for each member, as far as they stayed and the ticket asks.
	until := max(i.End, i.Through)
	lasted := until - span.From
	if lasted > 2*SliceMs {
		return within || beganWith && 2*shared >= v.End-v.Start
	}
	endedEarly := v.End+recoversMs < min(until, v.Reading.To, cmp.Or(s.LeftAt, until)) && 2*shared < lasted
	return !endedEarly && (beganWith && (within || 2*shared >= v.End-v.Start) || within && 2*shared >= lasted)
}
