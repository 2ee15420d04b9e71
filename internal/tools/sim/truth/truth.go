// Package truth says what really happened to a person, from the physics alone.
package truth

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/tools/sim/world"
)

// Ticket is a question about one person, as a line of a tickets file.
type Ticket struct {
	Room        string `json:"room,omitzero"`
	Participant string `json:"participant,omitzero"`
	From        int64  `json:"from,omitzero"`
	To          int64  `json:"to,omitzero"`
	Text        string `json:"text,omitzero"`
	TZ          string `json:"tz,omitzero"`
}

// Blame is a side and a culprit.
type Blame struct {
	Side    string `json:"side"`
	Cause   string `json:"cause,omitzero"`
	Culprit string `json:"culprit,omitzero"`
}

// The sides of a verdict that blame nobody.
const (
	None         = "none"
	Inconclusive = "inconclusive"
)

// Truth is the true answer to a ticket, as a line of a truth file.
type Truth struct {
	Room        string `json:"room"`
	Participant string `json:"participant"`
	Blame       `json:",inline"`
	// Start and End are when the fault was on. They are absent if the ticket's span has no one such time.
	Start int64  `json:"start,omitzero"`
	End   int64  `json:"end,omitzero"`
	Tag   string `json:"tag"`
	// Decidable is false if a fault with another culprit would give the same reports.
	Decidable bool `json:"decidable"`
	// Also holds other right answers: the other end of a link, the other way of a link that fails both ways,
	// or inconclusive where the reports prove nothing.
	Also []Blame `json:"also,omitzero"`
	// Cohort names the cause, if the fault is one of many people's that have the same.
	Cohort string `json:"cohort,omitzero"`
}

// Accepts reports whether a verdict with this side and culprit is right.
func (t *Truth) Accepts(side, culprit string) bool {
	same := func(b Blame) bool { return b.Side == side && b.Culprit == culprit }
	return same(t.Blame) || slices.ContainsFunc(t.Also, same)
}

// Case is a ticket with its answer.
type Case struct {
	Ticket Ticket
	Truth  Truth
}

// An episode is "about half a second or more". Tickets keep clear of that line on both sides.
const (
	// surelyNoticed is the ms of one track's picture or speech, lost to one fault, that make an episode.
	surelyNoticed = 1000
	// surelyUnnoticed is the most ms of one track, lost in any glance ms, that make none.
	surelyUnnoticed = 300
	glance          = 3000
	// margin is how far, in ms, harm must be from a span to be surely outside it.
	margin = 2000
	// clearLead is how many times the cost of the next episode the worst must have.
	clearLead = 2
	// sample bounds how many people stand for a large room.
	sample = 96
)

// Of says what happened in the span to a participant, who has the given sessions.
// Clear is false for a borderline case, whose verdict should not be graded.
func Of(room *world.Room, sessions []*world.Person, span world.Span) (t Truth, clear bool) {
	t = Truth{Room: room.ID, Participant: sessions[0].Participant, Blame: Blame{Side: None}, Decidable: true}
	episodes := noticed(room, sessions, span)
	clear = slices.ContainsFunc(sessions, func(p *world.Person) bool { return p.Stay().Intersect(span).Length() >= 2*margin })
	blind := slices.ContainsFunc(sessions, func(p *world.Person) bool { return p.Lacks&world.AllCounters != 0 })
	if len(episodes) == 0 {
		if blind || slices.ContainsFunc(sessions, func(p *world.Person) bool { return p.Lies == world.CountsNoPackets }) {
			t.Also = []Blame{{Side: Inconclusive}}
		}
		return t, clear && !slices.ContainsFunc(sessions, func(p *world.Person) bool { return unheard(p, span.Widen(margin, margin)) })
	}
	worst := slices.MaxFunc(episodes, func(a, b episode) int { return cmp.Compare(a.inside.sum, b.inside.sum) })
	blames := blamesFor(worst.fault, worst.person)
	t.Blame, t.Also, t.Cohort = blames[0], blames[1:], worst.fault.Cohort
	// With one stream to one viewer, or no media or counters at all, the reports point one way but prove nothing.
	// A cohort's fault shows in other rooms and on other relays, so its members are owed an answer.
	if blind || worst.fault.Viewers != nil || worst.fault.Unprovable && t.Cohort == "" || worst.person.NeverConnects() {
		t.Also = append(t.Also, Blame{Side: Inconclusive})
	}
	t.Decidable = testified(worst.person, worst.fault) && decidable(room, worst.fault, worst.person)
	timed := span.Contains(worst.fault.From) && worst.person.JoinedAt+margin < worst.fault.From
	clear = clear && worst.inside.longest >= surelyNoticed && !worst.doubtful
	for _, e := range episodes {
		if e.fault == worst.fault || worst.inside.dwarfs(e.whole) && e.ownSide == worst.ownSide {
			continue
		}
		timed = false
		if e.fault.Cohort != "" && e.fault.Cohort == worst.fault.Cohort {
			// One cause struck both ends of a stream, so it is fair to name either.
			if !e.doubtful {
				t.Also = append(t.Also, blamesFor(e.fault, e.person)...)
			}
			continue
		}
		clear = clear && blamesFor(e.fault, e.person)[0] == t.Blame
	}
	if timed {
		t.Start, t.End = worst.fault.From, worst.fault.To
	}
	if len(t.Also) == 0 {
		t.Also = nil
	}
	return t, clear
}

// Guilty lists all who cost the participant, or their audience, any picture or speech in or near the span.
// A verdict that names one of them may have picked a lesser episode, but it blames nobody innocent.
func Guilty(room *world.Room, sessions []*world.Person, span world.Span) (blames []Blame) {
	near := span.Widen(margin, margin)
	for _, p := range sessions {
		for _, f := range faultsNear(room, p, near) {
			if weigh(room, f, p, near).inside.sum > 0 {
				blames = append(blames, blamesFor(f, p)...)
			}
		}
	}
	return blames
}

// unheard reports whether some of p's reports on the span never come, so that nothing shows that p was well.
func unheard(p *world.Person, span world.Span) bool {
	return p.Crashes && p.Leaves < span.To || slices.ContainsFunc(p.Spells, func(s world.Spell) bool { return s.Kind == world.Dropping && s.Overlaps(span) })
}

func faultsNear(room *world.Room, p *world.Person, span world.Span) (near []*world.Fault) {
	add := func(faults []*world.Fault) {
		for _, f := range faults {
			if f.Wake().Overlaps(span) && !slices.Contains(near, f) {
				near = append(near, f)
			}
		}
	}
	add(room.Faults)
	add(p.Faults)
	for _, sender := range room.Stage {
		add(sender.Faults)
	}
	return near
}

// blamesFor lists the right answers for a person who suffered the fault.
func blamesFor(f *world.Fault, p *world.Person) []Blame {
	relay := func(id string) Blame { return Blame{"relay", "relay", id} }
	switch f.Site {
	case world.Uplink:
		var blames []Blame
		for _, sender := range f.Who {
			blames = append(blames, Blame{"sender", "uplink", sender.Participant})
		}
		return blames
	case world.Encoder:
		if f.Effect == world.Blackout { // from outside, a crash and a link that never comes back look alike
			return []Blame{{"sender", "device", f.Who[0].Participant}, {"sender", "uplink", f.Who[0].Participant}}
		}
		return []Blame{{"sender", "device", f.Who[0].Participant}}
	case world.Downlink:
		return []Blame{{"viewer", "downlink", p.Participant}}
	case world.Decoder:
		return []Blame{{"viewer", "device", p.Participant}}
	case world.Access:
		sender, viewer := Blame{"sender", "uplink", f.Who[0].Participant}, Blame{"viewer", "downlink", p.Participant}
		switch {
		case !f.HitsDownlink(p):
			return []Blame{sender}
		case len(p.Tracks) > 0:
			return []Blame{sender, viewer}
		}
		return []Blame{viewer}
	case world.Link, world.LinkBoth:
		return []Blame{relay(f.Relay), relay(f.Peer)}
	case world.Feed:
		return []Blame{relay(f.Relay), relay(f.Who[0].RelayAt(f.From))}
	}
	return []Blame{relay(f.Relay)}
}
