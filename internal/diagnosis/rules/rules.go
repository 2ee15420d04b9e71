// Package rules judges whose side an episode was on.
//
// It reads the complainant's reports closely to find what they lost (viewing),
// drops what the senders had switched off (source), joins the rest into strands,
// one for each sender, and asks the room how everybody else fared at that time
// (hearing). A trial then finds the smallest part of the tree sender, relay,
// viewer that explains who was hit, and checks it against the sender's testimony.
// docs/rules.md describes each rule.
package rules

import (
	"cmp"
	"math"
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// Version changes whenever the same reports could get another finding.
const Version = 1

// Room is a room's reports. Each call may be a round over the network.
type Room interface {
	// Accounts returns, by session id, every session of these people that joined before
	// ends.To or has a report that ends in ends, with those reports.
	Accounts(participants []string, ends clock.Span) ([]account.Account, error)
	// Ask returns the answer merged over all lanes.
	Ask(q *window.Query) (*window.Answer, error)
}

// Options are the choices that do not change a finding.
type Options struct {
	// AllWitnesses lists every witness, not only the first 100.
	AllWitnesses bool
}

// Loss is a stretch of one stream that a person lost all or part of.
type Loss struct {
	window.Stream
	Span   clock.Span
	LostMs int64
}

// Reads returns the report ends that a judgement of the span may read.
func Reads(span clock.Span) clock.Span { return span.Widen(readBeforeMs, readAfterMs) }

// Judge gives the verdict on a participant's worst episode in the span.
// It fills in all but the status, the watermark, the coverage and the late reports.
func Judge(room Room, participant string, span clock.Span, opt Options) (*verdict.Verdict, error) {
	listed := listedWitnesses
	if opt.AllWitnesses {
		listed = math.MaxInt32
	}
	q := newInquiry(room, participant, span)
	if err := q.gatherViewing(); err != nil {
		return nil, err
	}
	if q.maySend() {
		if err := q.gatherAudience(); err != nil {
			return nil, err
		}
	}
	heard, unheard := rivals(hearingsOf(q.strands, span), span)
	err := q.hold(heard, listed)
	if err == nil && q.untangle(heard) {
		heard, unheard = rivals(hearingsOf(q.strands, span), span)
		err = q.hold(heard, listed)
	}
	if err != nil {
		return nil, err
	}
	findings := q.try(heard)
	v := &verdict.Verdict{RulesVersion: Version}
	var sum verdict.WitnessSum
	if len(findings) == 0 {
		if sum, err = q.explainNothing(v, listed); err != nil {
			return nil, err
		}
	} else {
		if sum, err = q.callWitnesses(v, findings[0], listed); err != nil {
			return nil, err
		}
		q.explain(v, findings[0])
		v.OtherEpisodes = otherEpisodes(findings[1:], unheard, findings[0].span)
	}
	v.Digest = verdict.Digest(v, sum)
	return v, nil
}

// rivals splits the hearings into those that could turn out to be the worst episode, and the rest.
// An audience's may turn out to be no episode at all, so the viewer's own are chosen apart.
func rivals(hearings []*hearing, span clock.Span) (heard, unheard []*hearing) {
	var own, audience []*hearing
	for _, h := range hearings {
		beside := func(other *hearing) bool { return other.strands[0].span.Overlaps(h.strands[0].span) }
		switch {
		case h.strands[0].viewer == nil:
			if len(audience) < mostProbes {
				audience = append(audience, h)
			}
		// A hearing may split between culprits, and so lose to a smaller one.
		case len(own) == 0 || len(own) < mostProbes && (slices.ContainsFunc(own, beside) || 3*h.cost(span) >= own[0].cost(span)):
			own = append(own, h)
		default:
			unheard = append(unheard, h)
		}
	}
	return append(own, audience...), unheard
}

func episodeOf(strands []*strand, span clock.Span) verdict.Episode {
	f := finding{strands: strands}
	return verdict.Episode{Start: span.From, End: span.To, LostMs: f.cost(clock.Always), Senders: f.senders()}
}

func (h *hearing) episode() verdict.Episode {
	var span clock.Span
	for _, s := range h.strands {
		span = span.Cover(s.span)
	}
	return episodeOf(h.strands, span)
}

func otherEpisodes(findings []*finding, unheard []*hearing, judged clock.Span) (episodes []verdict.Episode) {
	for _, f := range findings {
		e := episodeOf(f.strands, f.span)
		e.Blame = &f.Blame
		episodes = append(episodes, e)
	}
	for _, h := range unheard {
		if e := h.episode(); !h.strands[0].hint && !judged.Overlaps(clock.Span{From: e.Start, To: e.End}) {
			episodes = append(episodes, e)
		}
	}
	return inOrder(episodes[:min(len(episodes), listedEpisodes)])
}

func inOrder(episodes []verdict.Episode) []verdict.Episode {
	slices.SortStableFunc(episodes, func(a, b verdict.Episode) int { return cmp.Compare(a.Start, b.Start) })
	return episodes
}

// Episodes lists what a person lost as a viewer in the span, in order of time: the episodes, unjudged, and each loss.
func Episodes(room Room, participant string, span clock.Span) (episodes []verdict.Episode, losses []Loss, err error) {
	q := newInquiry(room, participant, span)
	if err := q.gatherViewing(); err != nil {
		return nil, nil, err
	}
	for _, h := range hearingsOf(slices.DeleteFunc(q.strands, func(s *strand) bool { return s.hint }), span) {
		episodes = append(episodes, h.episode())
		for _, s := range h.strands {
			losses = append(losses, s.losses...)
		}
	}
	slices.SortStableFunc(losses, func(a, b Loss) int { return cmp.Compare(a.Span.From, b.Span.From) })
	return inOrder(episodes), losses, nil
}

// SharedEpisodes lists the episodes of the room's senders and relays in the span, in order of time.
// Of very many, it judges the costliest.
func SharedEpisodes(room Room, span clock.Span) ([]verdict.Shared, error) {
	q := newInquiry(room, "", span)
	if err := q.gatherAudience(); err != nil {
		return nil, err
	}
	hearings := hearingsOf(q.strands, span)
	hearings = hearings[:min(len(hearings), mostSharedProbes)]
	if err := q.hold(hearings, 0); err != nil {
		return nil, err
	}
	var shared []verdict.Shared
	for _, f := range q.try(hearings) {
		s := verdict.Shared{Blame: f.Blame, Start: f.span.From, End: f.span.To, Rule: f.rule.name, Senders: f.senders()}
		for _, turnout := range f.hearing.answer.Turnouts {
			s.Affected, s.Compared = s.Affected+turnout.Affected, s.Compared+turnout.Compared
		}
		if f.Side == verdict.Sender {
			audience := f.trial.poll(f.trial.from, anywhere)
			s.Affected, s.Compared = audience.hit, audience.hit+audience.spared
		}
		s.Sentence = q.wordsFor(f, s.Affected, s.Compared).Replace(f.rule.sentence)
		shared = append(shared, s)
	}
	slices.SortStableFunc(shared, func(a, b verdict.Shared) int { return cmp.Compare(a.Start, b.Start) })
	return shared, nil
}
