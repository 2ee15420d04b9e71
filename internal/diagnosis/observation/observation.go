// Package observation finds what the reports show about a person beside episodes, and has a verdict answer the
// complaint that was made. Customers write "it froze" when the host had left, or when nobody could hear them.
//
// It runs after the rules and changes no finding, so it may read what they must not: the time, and what the backend
// said of a session later.
//
// Somebody to whom nothing happened has no observation. What is ordinary in a meeting, such as a mute of a minute, is
// therefore observed only if the complaint points to it.
//
// An observation is about a person, over all their sessions, and must agree with what the others received.
//
// Each observation starts from the person's own reports, which the rules have read already. The room is asked only to
// confirm what those suggest, so the usual ticket takes no further round.
package observation

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// All in ms.
const (
	// noticedMs is the shortest stretch that is observed if the complaint points to it, and lastingMs if it does not.
	// An app takes a few seconds to connect, to publish and to subscribe.
	noticedMs, lastingMs = 5000, 10_000
	// overdueMs is how old a report must be for its absence to mean something. A healthy client gathers ten seconds of them.
	overdueMs = 12_000
)

// Room is what may be asked beside the person's own reports. Each call may be a round over the network.
type Room interface {
	// Accounts returns the sessions of some participants, with the reports that a verdict on the span reads.
	Accounts(participants []string) ([]account.Account, error)
	// Stays returns when the backend and the reports have some participants in the room.
	Stays(participants []string) ([]Stay, error)
	// Present returns who was in the room during a span. Of a crowd it returns nobody.
	Present(clock.Span) (participants []string, crowd bool, _ error)
	// OnRelay returns up to so many of those who were reporting from a relay at a time.
	OnRelay(relay string, at int64, limit int) (participants []string, _ error)
	// Audience returns how the streams that the person sent fared, in the episode.AudienceGrid of the span.
	Audience() ([]window.Series, error)
	Grid(window.Grid) ([]window.Series, error)
	// OfPanel reports whether the grids so far have counted only a large room's panel.
	OfPanel() bool
	// Reports counts the room's reports that end in a span.
	Reports(ends clock.Span) (int, error)
}

// Stay is the time for which a session is known to have been in the room.
type Stay struct {
	Participant, Name string
	clock.Span
	// Open says that nothing tells when it ended.
	Open bool
}

// Ticket is whom and what a verdict is about.
type Ticket struct {
	Participant string
	Span        clock.Span
	// SpanInWords is how a customer is told of it.
	SpanInWords string
	// Complaints are in the order in which they are answered.
	Complaints []verdict.Complaint
	// Now is when it is asked. Once the span is closed, it is the end of time, so that a recording gives the same.
	Now int64
	// Audience is about how many sessions were in the room.
	Audience int
	// Accounts are the person's own.
	Accounts []account.Account
	// Registrations are those of their sessions that have a remark or have never reported, with left_at.
	Registrations []report.Session
	// EarlierSessionAwaited says that reports are still to come from a session of theirs that joined before all that is read.
	// The reports cannot tell that one from one that ended long ago, so no finding may depend on it.
	EarlierSessionAwaited bool
}

// Add gives a judged verdict its observations, and words it so that it answers the complaint first.
// If the room fails to answer, it does so with what it could find, and returns the first error.
func Add(v *verdict.Verdict, t *Ticket, room Room) (err error) {
	o := &observer{Ticket: t, room: room, verdict: v, self: personOf(t.Participant, t.Accounts, true)}
	// The order is that in which they explain a complaint, the gravest first.
	for _, look := range [...]func() error{
		o.unmeasured, o.noReports, o.neverConnected, o.removed, o.rejoined, o.senderAbsent, o.notPlayed, o.ownDelay, o.ownSending, o.sendersSide, o.meanwhile,
	} {
		err = cmp.Or(err, look())
	}
	for i := range o.found {
		v.Observations = append(v.Observations, o.found[i].Observation)
	}
	o.answer()
	return err
}

func (t *Ticket) complainsOf(c verdict.Complaint) bool { return slices.Contains(t.Complaints, c) }

// observer is the search for one ticket's observations.
type observer struct {
	*Ticket
	room    Room
	verdict *verdict.Verdict
	self    person
	found   []found
}

// found is an observation, with what to tell the agent and the customer of it.
type found struct {
	verdict.Observation
	words
	// answers lists the complaints that it explains.
	answers []verdict.Complaint
	// judged says that the verdict's finding is on this very thing, and so has the better words for it.
	judged bool
}

// isAll reports whether it leaves nothing else to tell of its time, as the person got nothing that we know of.
func (f *found) isAll() bool { return f.Kind == verdict.NoReports || f.Kind == verdict.NeverConnected }

// isChoice reports whether it is only that somebody had a device off, which is ordinary for a while.
func (f *found) isChoice() bool { return f.Kind == verdict.Muted || f.Kind == verdict.NotSending }

func (f *found) span() clock.Span { return clock.Span{From: f.Start, To: f.End} }

// note adds an observation. The result is valid until the next one.
func (o *observer) note(kind verdict.ObservationKind, span clock.Span, w words, answers ...verdict.Complaint) *found {
	o.found = append(o.found, found{
		Observation: verdict.Observation{Kind: kind, Start: span.From, End: span.To, Sentence: w.clause + "."}, words: w, answers: answers,
	})
	return &o.found[len(o.found)-1]
}

func (o *observer) first(fits func(f found) bool) *found {
	if i := slices.IndexFunc(o.found, fits); i >= 0 {
		return &o.found[i]
	}
	return nil
}
