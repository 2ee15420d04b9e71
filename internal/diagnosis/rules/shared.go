package rules

import (
	"cmp"
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// Faults is all that some tickets say of a room.
type Faults struct {
	// Shared has, in order of time, each fault of a sender or a relay, and each in doubt that seems to be no viewer's own.
	Shared []Testimony
	// Private has those that a viewer's ticket puts on their own side.
	Private []Testimony
}

// FaultsIn joins the testimonies that are about one fault.
func FaultsIn(heard []Testimony) (all Faults) {
	blamed := fault.NewContest(blamedIn(heard))
	for _, t := range heard {
		switch {
		case t.Fault.Private:
			all.Private = append(all.Private, t)
		case t.blames(), t.inDoubtForAll(heard) && t.beside(blamed):
			all.Shared = withTestimony(all.Shared, t)
		}
	}
	slices.SortStableFunc(all.Shared, func(a, b Testimony) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End), cmp.Compare(a.Culprit, b.Culprit))
	})
	return all
}

// Episodes lists the shared faults.
func (f *Faults) Episodes() (episodes []verdict.Shared) {
	for i := range f.Shared {
		episodes = append(episodes, f.Shared[i].Shared)
	}
	return episodes
}

// Proven lists the shared faults that somebody may be woken for.
func (f *Faults) Proven() (episodes []verdict.Shared) {
	for i := range f.Shared {
		if !f.Shared[i].presumed {
			episodes = append(episodes, f.Shared[i].Shared)
		}
	}
	return episodes
}

// Contestants returns the shared faults, and then the private ones.
func (f *Faults) Contestants() (faults []fault.Fault) {
	for _, t := range slices.Concat(f.Shared, f.Private) {
		faults = append(faults, t.Fault)
	}
	return faults
}

// SharedEpisodes lists the shared faults that the windows' counts lead to.
func (in Inquiry) SharedEpisodes() ([]verdict.Shared, error) {
	heard, err := in.HearCounted()
	if err != nil {
		return nil, err
	}
	found := FaultsIn(heard)
	return found.Episodes(), nil
}

func (t *Testimony) blames() bool { return t.Side == verdict.Sender || t.Side == verdict.Relay }

// chronic reports whether a testimony blames a relay that fails its viewers one at a time.
func (t *Testimony) chronic() bool { return t.Side == verdict.Relay && t.Rule == ruleChronic.name }

// outweighs reports whether a testimony dates a fault whatever another says: that one is on a single bout of it, or is heard
// only for its own share, or speaks for far fewer viewers, whose own trouble may have run into the fault.
func (t *Testimony) outweighs(o *Testimony) bool {
	const farMore = 4
	switch {
	case t.chronic() != o.chronic():
		return t.chronic()
	case t.contested != o.contested:
		return o.contested
	}
	return !t.chronic() && t.lead.Size >= farMore*o.lead.Size && t.span().Overlaps(o.span())
}

// blamedIn returns the faults of the senders and the relays that some testimonies blame.
func blamedIn(heard []Testimony) (faults []fault.Fault) {
	var joined []Testimony
	for _, t := range heard {
		if t.blames() {
			joined = withTestimony(joined, t)
		}
	}
	for i := range joined {
		faults = append(faults, joined[i].Fault)
	}
	return faults
}

// inDoubtForAll reports whether a fault in doubt is the room's: no viewer can have caused it, or another's ticket suspects the same sender or relay then.
func (t *Testimony) inDoubtForAll(heard []Testimony) bool {
	if t.Side != verdict.Inconclusive || len(t.Suspects) == 0 {
		return false
	}
	viewer := slices.ContainsFunc(t.Suspects, func(b verdict.Blame) bool { return b.Side == verdict.Viewer })
	return !viewer || slices.ContainsFunc(heard, func(o Testimony) bool { return o.participant != t.participant && t.suspectsAlike(&o) })
}

// suspectsAlike reports whether two testimonies of much the same time suspect the same sender or relay.
func (t *Testimony) suspectsAlike(o *Testimony) bool {
	return episode.Alike(t.span(), o.span()) && slices.ContainsFunc(t.Suspects, func(b verdict.Blame) bool {
		return b.Side != verdict.Viewer && slices.Contains(o.Suspects, b)
	})
}

// beside cuts a testimony down to the time that the faults of a contest leave of it, and reports whether that is most of it.
func (t *Testimony) beside(contest *fault.Contest) bool {
	var rest clock.Span
	var restMs, allMs int64
	lostOf := t.Senders
	if hadNoConnection(t.lead) && len(lostOf) == 0 {
		lostOf = []string{""}
	}
	for _, sender := range lostOf {
		lost := Loss{Span: t.span()}
		lost.From = sender
		for _, s := range contest.Divide(&fault.Viewer{Stints: []fault.Stint{{Span: t.span(), Relay: t.lead.Relay}}}, []Loss{lost}) {
			if allMs += s.Span.Length(); s.Fault == fault.None {
				rest, restMs = rest.Cover(s.Span), restMs+s.Span.Length()
			}
		}
	}
	t.Start, t.End = rest.From, rest.To
	return 2*restMs > allMs
}

// sameFault reports whether two testimonies blame the same culprit at about one time, or are in doubt about the same sender then.
func (t *Testimony) sameFault(o *Testimony) bool {
	if t.Side != o.Side || t.Culprit != o.Culprit || !t.span().Widen(episode.LullMs, episode.LullMs).Overlaps(o.span()) {
		return false
	}
	return t.blames() || t.suspectsAlike(o) || slices.ContainsFunc(t.Senders, func(sender string) bool { return slices.Contains(o.Senders, sender) })
}

// withTestimony adds a testimony to some that are each about another fault. It may turn out to join two of them.
func withTestimony(all []Testimony, t Testimony) []Testimony {
	for {
		i := slices.IndexFunc(all, func(o Testimony) bool { return t.sameFault(&o) })
		if i < 0 {
			return append(all, t)
		}
		t, all = all[i].joinedWith(&t), slices.Delete(all, i, i+1)
	}
}

// joinedWith returns a testimony that covers both. It has the words of the one that shows more viewers hit.
func (t *Testimony) joinedWith(o *Testimony) Testimony {
	both := *t
	switch {
	case t.outweighs(o):
	case o.outweighs(t):
		both = *o
	default:
		if cmp.Or(o.AffectedThere, o.Affected) > cmp.Or(t.AffectedThere, t.Affected) {
			both = *o
		}
		both.Start, both.End = min(t.Start, o.Start), max(t.End, o.End)
	}
	both.presumed = t.presumed || o.presumed
	both.Fault.Span = t.Fault.Span.Cover(o.Fault.Span)
	both.Tags = maps.Clone(t.Tags)
	maps.Copy(both.Tags, o.Tags)
	both.Senders = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.Senders, o.Senders))))
	both.Suspects, both.Fault.Claims = slices.Concat(t.Suspects, o.Suspects), slices.Concat(t.Fault.Claims, o.Fault.Claims)
	both.Fault.Feeds = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(t.Fault.Feeds, o.Fault.Feeds)), func(a, b fault.Feed) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Relay, b.Relay))
	}))
	return both
}
