package episode

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// Lead is some of one relay's viewers who seem to have lost the same senders at the same time.
// It decides nothing: it says whose tickets would tell of a fault that the room may have had.
type Lead struct {
	Relay string
	// Losses is when each sender was lost, and Span covers them.
	Losses []Loss
	Span   clock.Span
	// Size is about how many viewers were hit. People names the first few, once they are known.
	Size   int
	People []string
	// Counted says that the windows' counts show it, so that the people have yet to be found.
	Counted bool
	// OfPanel says that the people were found among a very large room's panel.
	OfPanel bool
	// Open says that the counts never show the streams coming back.
	Open bool
	// Rest says that it is what the faults which were found leave of another lead, so that a ticket must keep to its time.
	Rest bool
	// lead is the costliest of the audience's episodes that it has, if any, and streams are those of them all.
	lead    *Episode
	streams []window.Stream
}

const (
	// Losses are alike if they start within sameStartMs of each other, and end within a lull.
	sameStartMs = 1500
	// calledPerLead is enough people to find a few with an episode.
	calledPerLead = 6
)

// alike reports whether two leads are of one relay and one time.
func (l *Lead) alike(o *Lead) bool {
	return l.Relay == o.Relay && stat.Distance(l.Span.From, o.Span.From) <= sameStartMs && stat.Distance(l.Span.To, o.Span.To) <= LullMs
}

// Senders returns, in order, those who were lost.
func (l *Lead) Senders() (senders []string) {
	for _, loss := range l.Losses {
		senders = append(senders, loss.From)
	}
	slices.Sort(senders)
	return slices.Compact(senders)
}

// LateIn returns what fails once a room is past the deadline that Heeding gave it.
func LateIn(room Room) func() error { return (&Search{Room: room}).Late }

// Runs sorts losses, and groups those that no lull parts.
func Runs(losses []Loss) (runs [][]Loss) {
	slices.SortStableFunc(losses, func(a, b Loss) int { return byStart(a.Span, b.Span) })
	var end int64
	for _, l := range losses {
		if len(runs) == 0 || l.Span.From > end+LullMs {
			runs = append(runs, nil)
		}
		runs[len(runs)-1], end = append(runs[len(runs)-1], l), max(end, l.Span.To)
	}
	return runs
}

// LeadOf returns the lead that a run of one person's losses gives.
func LeadOf(participant, relay string, run []Loss) *Lead {
	l := &Lead{Relay: relay, Losses: BySender(run, LullMs), Size: 1, People: []string{participant}}
	for _, loss := range run {
		l.Span = l.Span.Cover(loss.Span)
	}
	return l
}

// LeadOfVanished returns the lead of so many of a relay's viewers, who were watching some senders as a span began and stopped within it.
func LeadOfVanished(relay string, senders []string, span clock.Span, viewers int) *Lead {
	l := &Lead{Relay: relay, Span: span, Size: viewers, Counted: true}
	for _, from := range senders {
		l.Losses = append(l.Losses, Loss{Stream: window.Stream{From: from}, Span: span})
	}
	return l
}

// LeadOfScattered returns the lead of a relay of whose viewers about so many were losing a stream at any time of a span.
func LeadOfScattered(relay string, stream window.Stream, span clock.Span, viewers int) *Lead {
	return &Lead{Relay: relay, Span: span, Size: viewers, Counted: true, Losses: []Loss{{Stream: stream, Span: span}}, streams: []window.Stream{stream}}
}

// Dated returns the time of a fault that cost one viewer some senders in an episode, if a whole audience's counts date it better.
// An end that is far from the audience's may be another fault's: the viewer's own, or one that only the audience's counts join with it.
func (l *Lead) Dated(senders []string, episode clock.Span) (span clock.Span, better bool) {
	for _, loss := range l.Losses {
		if slices.Contains(senders, loss.From) {
			span = span.Cover(loss.Span)
		}
	}
	if l.lead == nil || !span.Overlaps(episode) {
		return span, false
	}
	// The counts show only the worst seconds of a mild loss.
	better = Alike(episode, span) || l.Size >= Several && l.lead.Severe()
	if episode.From > span.From+LullMs {
		span.From = episode.From
	}
	if episode.To < span.To-LullMs {
		span.To = episode.To
	}
	return span, better
}

// Together joins the leads of people who lost alike, and returns them in order of time.
func Together(leads []*Lead) (joined []*Lead) {
	slices.SortFunc(leads, func(a, b *Lead) int {
		return cmp.Or(byStart(a.Span, b.Span), cmp.Compare(a.People[0], b.People[0]), cmp.Compare(a.Span.To, b.Span.To))
	})
	recent := 0
	for _, l := range leads {
		for recent < len(joined) && joined[recent].Span.From < l.Span.From-sameStartMs {
			recent++
		}
		i := slices.IndexFunc(joined[recent:], func(o *Lead) bool { return o.alike(l) && sameSendersLost(o.Senders(), l.Senders()) })
		if i < 0 {
			joined = append(joined, l)
			continue
		}
		o := joined[recent+i]
		o.Size, o.People = o.Size+1, append(o.People, l.People...)
	}
	for _, l := range joined {
		slices.Sort(l.People)
		l.People = slices.Compact(l.People)
	}
	return joined
}

// sameSendersLost takes any two sets of several for the same, as no two people in a gallery watch the same ones.
func sameSendersLost(a, b []string) bool { return min(len(a), len(b)) >= Several || slices.Equal(a, b) }

// CountedLeads returns the leads that the windows' counts give on the whole room, and how many viewers it has.
func (q *Search) CountedLeads() (leads []*Lead, audience int, _ error) {
	if err := q.FindInAudience(); err != nil {
		return nil, 0, err
	}
	series, err := q.await(q.audience)
	for _, s := range q.Episodes {
		if s.Cost(q.Span) < inSpanMs {
			continue
		}
		l := &Lead{Relay: s.Link.Relay, Span: s.Span, Counted: true, lead: s}
		if i := slices.IndexFunc(leads, l.alike); i >= 0 {
			l = leads[i]
		} else {
			leads = append(leads, l)
		}
		l.Losses, l.streams = append(l.Losses, BySender(slices.Clone(s.Losses), LullMs)...), append(l.streams, s.streams...)
		l.Span, l.Open, l.Size = l.Span.Cover(s.Span), l.Open || s.Cut, max(l.Size, s.mostHit(&q.audience.Grid, series))
	}
	for _, viewers := range mostViewers(series, "") {
		audience = max(audience, viewers.Anywhere)
	}
	return leads, audience, err
}

// mostHit is how many viewers were hit in the worst second of an audience's episode. Frames that were never made hit them all.
func (s *Episode) mostHit(grid *window.Grid, all []window.Series) int {
	var mostMs int64
	for i := range all {
		if all[i].Relay != s.Link.Relay || !slices.Contains(s.streams, all[i].Stream) {
			continue
		}
		for _, c := range all[i].Cells {
			switch {
			case !secondOf(grid, c).Overlaps(s.Span):
			case s.Slideshow:
				mostMs = max(mostMs, c.WatchedMs)
			default:
				mostMs = max(mostMs, c.HitMs+c.QuietMs)
			}
		}
	}
	return int(max(1, (mostMs+500)/1000))
}

// Call finds the people of some counted leads. They are the first who were hit in the thick of each, or else the first who were there.
func (q *Search) Call(leads []*Lead) error {
	marked := slices.DeleteFunc(slices.Clone(leads), func(l *Lead) bool { return len(l.streams) == 0 || l.lead != nil && l.lead.Slideshow })
	var hit, there window.Query
	for _, l := range marked {
		hit.Moments = append(hit.Moments, window.Moment{At: q.thickOf(l), Limit: calledPerLead, Relay: l.Relay, Until: q.Reads.To, Sending: l.streams})
	}
	if len(marked) > 0 {
		answer, err := q.ask(&hit)
		if err != nil {
			return err
		}
		for i, l := range marked {
			for _, s := range answer.Moments[i].Sufferers {
				if slices.ContainsFunc(s.Streams, func(lost window.Stream) bool { return slices.Contains(l.streams, lost) }) {
					l.People = append(l.People, s.Participant)
				}
			}
		}
	}
	unmarked := slices.DeleteFunc(slices.Clone(leads), func(l *Lead) bool { return len(l.People) > 0 })
	if len(unmarked) == 0 {
		return nil
	}
	for _, l := range unmarked {
		there.Attached = append(there.Attached, window.Attached{Relay: l.Relay, At: q.thickOf(l), Until: q.Reads.To, Limit: calledPerLead})
	}
	answer, err := q.ask(&there)
	for i := 0; err == nil && i < len(answer.Attached); i++ {
		for _, a := range answer.Attached[i].First {
			unmarked[i].People = append(unmarked[i].People, a.Participant)
		}
	}
	return err
}

// thickOf returns the time at which a lead's people are looked for.
func (q *Search) thickOf(l *Lead) int64 {
	if len(l.streams) == 0 {
		return l.Span.From
	}
	thick := l.Span
	if l.lead != nil {
		thick = slices.MaxFunc(l.lead.core, func(a, b clock.Span) int { return cmp.Compare(a.Length(), b.Length()) })
	}
	if inside := thick.Intersect(q.Span); !inside.Empty() {
		thick = inside
	}
	return min((thick.From+thick.To)/2, q.Reads.To-window.Reach)
}
