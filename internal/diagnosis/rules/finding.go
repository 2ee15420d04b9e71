package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// finding is one fault: the strands, of the same time, whose trials agree.
type finding struct {
	ruling
	// trial and hearing are those of its costliest strand.
	trial   *trial
	hearing *hearing
	strands []*strand
	span    clock.Span
	// turnouts counts those compared, once the witnesses have been called.
	turnouts []window.Turnout
}

// cost is what one person lost: an audience's strands on several relays do not add up.
func (f *finding) cost(span clock.Span) int64 {
	var own int64
	byRelay := map[string]int64{}
	var audience int64
	for _, s := range f.strands {
		if s.viewer != nil {
			own += s.cost(span)
			continue
		}
		byRelay[s.link.relay] += s.cost(span)
		audience = max(audience, byRelay[s.link.relay])
	}
	return max(own, audience)
}

func (f *finding) senders() []string {
	var senders []string
	for _, s := range f.strands {
		senders = append(senders, s.from)
	}
	slices.Sort(senders)
	return slices.Compact(senders)
}

// hold puts the hearings to the room. The first, which usually decides, also lists its witnesses.
func (q *inquiry) hold(hearings []*hearing, witnesses int) error {
	for i, h := range hearings {
		h.probe = q.probeFor(h.strands[0], h.strands)
		if i == 0 {
			h.probe.Witnesses = witnesses
		}
	}
	return hear(q.room, hearings)
}

// try judges hearings that were held, and returns the findings, worst first.
func (q *inquiry) try(hearings []*hearing) []*finding {
	var findings []*finding
	for _, h := range hearings {
		for _, s := range h.strands {
			t := q.newTrial(s, h)
			if f := (&finding{ruling: t.judge(), trial: t, hearing: h, strands: []*strand{s}, span: s.span}); q.concerns(f) {
				// A long or vaguely placed report reaches into the span with trouble that the witnesses may place after it.
				if f.date(); !t.coarse && t.errMs <= vagueErrMs || f.span.From < q.span.To {
					findings = append(findings, f)
				}
			}
		}
	}
	findings = combine(findings)
	judged := slices.Clone(findings)
	sortByWeight(findings, func(f *finding) int64 {
		return weight(f.cost(q.span)+q.overshadowed(f, judged), f.rule == ruleMaybeOff)
	})
	return findings
}

// overshadowed is what a fault of all the viewer's streams would have cost of senders who had a fault of their own then.
func (q *inquiry) overshadowed(f *finding, all []*finding) (ms int64) {
	if t := f.trial; t.viewer == nil || len(t.intact) > 0 || f.Cause != verdict.Downlink && f.rule != ruleRelay {
		return 0
	}
	for _, s := range q.strands {
		// What the viewer's own relay took is not theirs to add: that fault may be this one too.
		nearer := slices.ContainsFunc(all, func(o *finding) bool {
			return o.Side == verdict.Relay && o.Culprit == s.link.relay && slices.Contains(o.strands, s)
		})
		if s.viewer == f.trial.viewer && !s.doubtful && !nearer && !slices.Contains(f.senders(), s.from) {
			ms += s.cost(f.span.Intersect(q.span))
		}
	}
	return ms
}

// concerns reports whether a finding is an episode of the person, or of the room.
// An audience's loss is the sender's episode only if their own uplink, device or relay caused it.
func (q *inquiry) concerns(f *finding) bool {
	t := f.trial
	if t.viewer != nil {
		return !t.hint || f.bearsOut()
	}
	audience := t.poll(t.from, anywhere)
	witnessed := audience.hit > 0 || audience.any() && f.rule == ruleEncoder
	// Freezes with no packet missing, such as a crowd's waiting for one key frame, accuse nobody.
	if traceless := f.Side == verdict.Relay && !t.inTransit() || f.rule == ruleNoTrace; traceless || !witnessed {
		return false
	}
	if q.person == "" {
		return f.Side == verdict.Sender || f.Side == verdict.Relay
	}
	switch f.Side {
	case verdict.Relay:
		return f.Culprit == t.sender.relay
	case verdict.Inconclusive:
		return f.suspects[0].Side == verdict.Sender
	}
	return f.Side == verdict.Sender
}

// date takes a shared episode's start from the witnesses, if the viewer's own reports
// are too vague, or if trouble of their own came first.
func (f *finding) date() {
	t := f.trial
	onset, known := f.hearing.onset()
	switch {
	case f.Side != verdict.Sender && f.Side != verdict.Relay && f.rule != ruleOffice:
	case !known:
		if middle, known := f.hearing.middle(); known && t.errMs > vagueErrMs && f.span.Length() < probeMs {
			f.span = clock.Span{From: middle - f.span.Length()/2, To: middle + f.span.Length()/2}
		}
	case t.coarse || t.errMs > vagueErrMs:
		f.span = clock.Span{From: onset, To: onset + f.span.Length()}
	case t.overtaken() && f.span.Contains(onset):
		f.span.From = onset
	}
}

// combine joins the findings that are one fault. Sure findings absorb undecided ones that suspect the same culprit.
func combine(findings []*finding) (faults []*finding) {
	sortByWeight(findings, (*finding).precedence)
	for _, f := range findings {
		i := slices.IndexFunc(faults, func(fault *finding) bool { return fault.span.Widen(lullMs, lullMs).Overlaps(f.span) && fault.covers(f) })
		if i < 0 {
			faults = append(faults, f)
			continue
		}
		fault := faults[i]
		fault.strands = append(fault.strands, f.strands...)
		// A viewer's own reports date an episode more exactly than an audience's seconds.
		if (f.trial.viewer == nil) == (fault.trial.viewer == nil) {
			fault.span = fault.span.Cover(f.span)
		}
	}
	return faults
}

// precedence says which of a fault's findings speaks for it.
func (f *finding) precedence() int64 {
	switch own := f.trial.viewer != nil; {
	case f.Side == verdict.Inconclusive:
		return 0
	case own && f.Side == verdict.Relay:
		return 4
	case own:
		return 2
	case f.Side == verdict.Sender && f.trial.poll(f.trial.from, anywhere).hit > 1:
		// A link that failed both ways cost an audience more than it cost its owner.
		return 3
	}
	return 1
}

func (f *finding) covers(other *finding) bool {
	switch {
	case f.Side == verdict.Relay && f.trial.viewer != nil && other.trial.ownTicket && other.Cause == verdict.Uplink:
		// The relay that failed this person as a viewer lost their packets too, unless it let others' out.
		return f.Culprit == other.trial.sender.relay && alike(f.span, other.span) && !other.trial.letsOut()
	case other.Side != verdict.Inconclusive:
		return f.Culprit == other.Culprit && (f.Side == verdict.Relay) == (other.Side == verdict.Relay)
	case f.Side == verdict.Inconclusive:
		return f.rule == other.rule && slices.Equal(f.suspects, other.suspects)
	}
	return slices.ContainsFunc(other.suspects, func(b verdict.Blame) bool { return b.Culprit == f.Culprit }) ||
		f.Side != verdict.Sender && f.trial.viewer != nil && other.rule == ruleSenderUnheard
}
