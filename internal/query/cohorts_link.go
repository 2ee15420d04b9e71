package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/report"
)

// nameCohort says in a member's verdict, and in each of its other episodes, who shared the fault. Like link, it changes nothing that the digest covers.
func (d *Service) nameCohort(ctx context.Context, h *hearing, v *verdict.Verdict) error {
	if d.incidents == nil {
		return nil
	}
	for i := range v.OtherEpisodes {
		e := &v.OtherEpisodes[i]
		if e.Blame == nil {
			continue
		}
		alone := verdict.Verdict{Blame: *e.Blame, Start: e.Start, End: e.End, Reading: v.Reading}
		if err := d.tellOfCohort(ctx, h, &alone); err != nil {
			return err
		}
		e.Cohort, e.Incident = alone.Cohort, alone.Incident
	}
	return d.tellOfCohort(ctx, h, v)
}

// tellOfCohort is nameCohort for the one episode that a verdict is on.
func (d *Service) tellOfCohort(ctx context.Context, h *hearing, v *verdict.Verdict) error {
	if v.Side == verdict.Relay || v.Side == verdict.None {
		return nil
	}
	episode := clock.Span{From: v.Start, To: v.End}
	near := episode.Widen(incident.LullMs, incident.LullMs)
	asking := taggedSessions(h.first.Accounts, h.participant, near)
	if len(asking) == 0 {
		return nil
	}
	// An undecided episode may be their audience's. It is then their cohort's only if that lost what its members sent, and they did too.
	onlySent := v.Side == verdict.Inconclusive && !h.hadTrouble(episode, inReceiving)
	if onlySent && !h.hadTrouble(episode, inSending) {
		return nil
	}
	found, err := d.incidents.IncidentsAt(ctx, incident.Cohorts, episode)
	if err != nil {
		return err
	}
	found = slices.DeleteFunc(slices.Clone(found), func(i incident.Incident) bool {
		return !slices.ContainsFunc(asking, i.Has) || !i.Span().Overlaps(near) || onlySent && i.Cause != verdict.Uplink
	})
	slices.SortFunc(found, incident.Newest)
	blamed, own := asking, v.Side == verdict.Inconclusive || v.Culprit == h.participant
	if len(found) > 0 && !own {
		answer, err := h.room.Ask(ctx, &scan.Question{Accounts: &scan.AccountsQuestion{Participants: []string{v.Culprit}, Ends: near}, Projected: true})
		if err != nil {
			return err
		}
		blamed = taggedSessions(answer.Accounts, v.Culprit, near)
	}
	for _, i := range found {
		if at := slices.IndexFunc(blamed, func(s *report.Session) bool { return i.Explains(v, s) }); at >= 0 {
			i.Tell(v, blamed[at], own)
			break
		}
	}
	return nil
}

func inReceiving(layout *report.Layout, row *report.Row) bool {
	sign, _ := relaysign.Of(layout, row)
	return sign == relayvote.Hit || sign == relayvote.Dark
}

func inSending(layout *report.Layout, row *report.Row) bool {
	return relaysign.SendingFlags(layout, row).Troubled()
}

// hadTrouble reports whether the reports of the person who asks show some trouble for much of an episode.
func (h *hearing) hadTrouble(episode clock.Span, shows func(*report.Layout, *report.Row) bool) bool {
	var row report.Row
	var troubledMs int64
	for _, a := range h.first.Accounts {
		for _, r := range a.Rows {
			if a.Session.Participant != h.participant || !episode.Contains(r.At.End) || row.Decode(r.Bytes, r.Layout.Columns) != nil {
				continue
			}
			if shows(r.Layout, &row) {
				troubledMs += row.Duration()
			}
		}
	}
	return troubledMs > episode.Length()/3
}

// taggedSessions returns those of a participant's sessions that have tags, and reported in a span. They may have joined again from another network.
func taggedSessions(accounts scan.Accounts, participant string, span clock.Span) (sessions []*report.Session) {
	during := func(r account.Row) bool { return span.Contains(r.At.End) }
	for i := range accounts {
		if a := &accounts[i]; a.Session.Participant == participant && a.Session.Tags != "" && slices.ContainsFunc(a.Rows, during) {
			sessions = append(sessions, withLeaving(a, span.To))
		}
	}
	return sessions
}

// withLeaving returns a session that has left when its reports ended, if that was well before a time. People hang up when a call breaks,
// and a backend need not say so.
func withLeaving(a *scan.Packed, readUntil int64) *report.Session {
	session := a.Session
	if end := a.Rows[len(a.Rows)-1].At.End; end < readUntil-2*report.DefaultDur {
		session.LeftAt = end
	}
	return &session
}
