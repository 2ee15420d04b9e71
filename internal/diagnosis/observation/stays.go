package observation

import (
	"cmp"
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/name"
	"example.com/freezeframe/report"
)

// handOverMs is by how much a stay may outlast the start of the one that replaces it.
const handOverMs = 3000

// backgroundMs is how seldom a browser lets a tab in the background report.
const backgroundMs = 60_000

// removals are the words by which a left_reason says that the stay was ended for the person.
var removals = []string{"removed", "kicked", "kick", "banned", "ejected", "evicted", "moderator", "duplicate", "replaced"}

// impersonal are other words that platforms' reasons have.
var impersonal = []string{"participant", "identity", "session", "user", "host", "by", "from", "out", "room"}

// quotable returns what a verdict may quote of a left_reason, or "" if it tells of no removal.
// A reason may name somebody else, whose erasure leaves it, so one with a word that may be a name is cut to the word that tells.
func quotable(reason string) string {
	words := name.Parts(reason)
	tells := slices.IndexFunc(words, func(word string) bool { return slices.Contains(removals, word) })
	mayBeName := func(word string) bool { return !slices.Contains(removals, word) && !slices.Contains(impersonal, word) }
	switch {
	case tells < 0:
		return ""
	case slices.ContainsFunc(words, mayBeName):
		return words[tells]
	}
	return reason
}

// stayOf is the time for which the backend has a session in the room.
func stayOf(s *report.Session) clock.Span {
	return clock.Span{From: s.JoinedAt, To: cmp.Or(s.LeftAt, s.JoinedAt+report.UnmeasuredStay)}
}

// unmeasuredStays returns when the person was there on something that cannot report.
func (o *observer) unmeasuredStays() times {
	var stays []clock.Span
	for i := range o.Registrations {
		if s := &o.Registrations[i]; s.Unmeasured() {
			stays = append(stays, stayOf(s))
		}
	}
	return timesOf(stays...)
}

// unmeasured observes a stay on a player that cannot report.
func (o *observer) unmeasured() error {
	var span clock.Span
	for _, stay := range o.unmeasuredStays().within(times{o.Span}) {
		// They may have reported before they changed to such a player.
		if last := o.self.latestBy(stay.To, anyReport); last != nil {
			stay.From = max(stay.From, last.At.End)
		}
		span = span.Cover(stay)
	}
	if span.Length() >= noticedMs {
		o.note(verdict.NoReports, span, unmeasuredWords(o.self), verdict.Complaints...)
		o.verdict.Unmeasured = "this person's player"
	}
	return nil
}

// noReports observes a person who was registered, and of whom no report has come.
func (o *observer) noReports() error {
	if len(o.found) > 0 || o.self.ever(clock.Always, anyReport) {
		return nil
	}
	var silent clock.Span
	for i := range o.Registrations {
		// An older session with no left_at may have ended long ago.
		if s := &o.Registrations[i]; s.LeftAt != 0 || s.JoinedAt >= episode.Reads(o.Span).From {
			silent = silent.Cover(stayOf(s).Intersect(o.Span))
		}
	}
	// One who joined shortly before the span is likely to complain of that, wherever their left_at lies.
	recently := clock.Span{From: episode.Reads(o.Span).From, To: o.Span.To - overdueMs}
	i := slices.IndexFunc(o.Accounts, func(a account.Account) bool { return recently.Contains(a.Session.JoinedAt) })
	silent.To = min(silent.To, o.Now)
	switch {
	case silent.Length() >= overdueMs:
		o.note(verdict.NoReports, silent, noReportsWords(o.self, " for "+seconds(silent.Length())+" of this span", i >= 0), verdict.Complaints...)
	case i >= 0:
		o.note(verdict.NoReports, clock.Instant(o.Accounts[i].Session.JoinedAt), noReportsWords(o.self, "", true), verdict.Complaints...)
	}
	return nil
}

func (o *observer) neverConnected() error {
	for i := range o.self.accounts {
		a := &o.self.accounts[i]
		span := extent(a).Intersect(o.Span)
		gaveUp := !span.Empty() && a.Reports[len(a.Reports)-1].Connection == report.Failed
		if (span.Length() >= lastingMs || gaveUp) && episode.NeverConnected(a, extent(a)) && !o.self.ever(span, receives) {
			o.blameAsJudged(o.note(verdict.NeverConnected, span, neverConnectedWords(o.self, span), verdict.Complaints...))
			break
		}
	}
	return nil
}

// blameAsJudged gives an observation the side that the rules found for the same time, since they have heard the witnesses.
func (o *observer) blameAsJudged(f *found) {
	if v := o.verdict; v.Culprit != "" && f.span().Overlaps(clock.Span{From: v.Start, To: v.End}) {
		f.Side, f.Culprit, f.judged = v.Side, v.Culprit, true
	}
}

func (o *observer) removed() error {
	for _, s := range o.Registrations {
		reason := quotable(s.LeftReason)
		if reason == "" {
			continue
		}
		var own account.Account
		if i := slices.IndexFunc(o.Accounts, func(a account.Account) bool { return a.Session.ID == s.ID }); i >= 0 {
			own = o.Accounts[i]
		}
		if at := cmp.Or(s.LeftAt, extent(&own).To); o.Span.Contains(at) && !o.wasStale(&own, at) {
			o.note(verdict.Removed, clock.Instant(at), removedWords(o.self, reason), verdict.OfBeingDropped, verdict.OfFailedJoin)
			break
		}
	}
	return nil
}

// wasStale reports whether a session had lost its connection, and its person had joined again, when the platform ended it.
// That threw nobody out.
func (o *observer) wasStale(a *account.Account, ended int64) bool {
	successor := slices.IndexFunc(o.self.accounts, func(next account.Account) bool {
		return next.Session.JoinedAt > a.Session.JoinedAt && next.Session.JoinedAt <= ended+handOverMs
	})
	if successor < 0 {
		return false
	}
	by := min(ended, o.self.accounts[successor].Session.JoinedAt)
	stay := person{accounts: []account.Account{*a}}
	last := stay.latestBy(by, anyReport)
	recovered := stay.latestBy(ended, func(r *account.Placed) bool { return r.At.End > by && !cutOff(r) }) != nil
	return last != nil && !recovered && (cutOff(last) || by-last.At.End > longestSilence(last))
}

// longestSilence is for how long after a report its session may live and have sent no other.
func longestSilence(r *account.Placed) int64 {
	if r.Hidden.On() {
		return backgroundMs + overdueMs
	}
	return overdueMs
}

// rejoined observes the times between one stay and the next. A second device beside the first is none.
func (o *observer) rejoined() error {
	if len(o.self.accounts) < 2 {
		return nil
	}
	stays := slices.DeleteFunc(slices.Clone(o.self.accounts), func(a account.Account) bool { return len(a.Reports) == 0 })
	slices.SortFunc(stays, func(a, b account.Account) int {
		return cmp.Or(cmp.Compare(a.Session.JoinedAt, b.Session.JoinedAt), strings.Compare(a.Session.ID, b.Session.ID))
	})
	heardUntil, unmeasured := o.self.latestBy(clock.Always.To, anyReport), o.unmeasuredStays()
	var all clock.Span
	var count int
	var awayMs int64
	left := clock.Always.From
	for i := range stays {
		stay := &stays[i]
		back := stay.Session.JoinedAt
		for _, away := range (times{{From: min(left, back-1), To: back}}).without(unmeasured) {
			if i > 0 && left <= back+handOverMs && away.Overlaps(o.Span) {
				all, count, awayMs = all.Cover(away), count+1, awayMs+away.Length()
			}
		}
		// One that sent no last report may still be there, until another has gone on for longer than it can be silent.
		last := &stay.Reports[len(stay.Reports)-1]
		if !last.Last.On() && heardUntil.At.End-last.At.End <= longestSilence(last) {
			break
		}
		left = max(left, last.At.End)
	}
	if count > 0 {
		o.note(verdict.Rejoined, all, rejoinedWords(o.self, count, awayMs), verdict.OfBeingDropped, verdict.OfFailedJoin)
	}
	return nil
}
