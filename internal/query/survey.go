package query

import (
	"cmp"
	"context"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// Survey reads each relay's own rooms, and then the other relays' totals for those that are chronic.
func (o *others) Survey(questions ...relayvote.Question) ([]relayvote.Survey, error) {
	wantOf := func(q relayvote.Question) relayvote.Want {
		return relayvote.Want{Relay: q.Relay, Seconds: q.Surveyed(o.reads)}
	}
	for _, q := range questions {
		o.surveyed = append(o.surveyed, wantOf(q))
	}
	surveys, err := consult(o, questions, relayvote.SurveyOf, wantOf)
	if err != nil {
		return nil, err
	}
	var stretches []relayvote.Question
	for i, s := range surveys {
		if s.Chronic != nil {
			stretches = append(stretches, stretchOf(questions[i].Relay, s.Chronic))
		}
	}
	if err := o.fetchControls(stretches, roomsOver, poolBeside); err != nil {
		return nil, err
	}
	for i, s := range surveys {
		if s.Chronic != nil {
			s.Chronic.Control = o.compareRates(questions[i].Relay, s.Chronic)
		}
	}
	return surveys, nil
}

func stretchOf(relay string, c *relayvote.Chronic) relayvote.Question {
	return relayvote.Question{Relay: relay, Episode: c.Seconds.Span()}
}

func roomsOver(stretch relayvote.Question) relayvote.Want {
	return relayvote.Want{Relay: stretch.Relay, Seconds: relayvote.SecondsOver(stretch.Episode)}
}

// compareRates returns the control of a chronic stretch whose totals have been fetched.
func (o *others) compareRates(relay string, c *relayvote.Chronic) relayvote.Control {
	if o.gap != nil {
		return relayvote.Uncontrolled // the rooms that are out of reach may have had the same trouble
	}
	stretch := stretchOf(relay, c)
	control := o.control(stretch, roomsOver(stretch), poolBeside, func(_ relayvote.Question, _ relayvote.Seconds, totals []relayvote.Tally) relayvote.Control {
		return c.CompareRates(relay, totals)
	})
	// The victims' tags may show a provider. An incident needs no such doubt, as it asks several rooms who was hit.
	if control == relayvote.Confined && o.room != "" && o.heedCohorts(stretch, control).OthersHit() {
		return relayvote.Echoed
	}
	return control
}

// chronicParts returns the part of a chronic fault in a relay's slice, if there is one.
// Such a fault's first slices show it only together with later ones. If it may wait, the judgement reads those too.
func (q *inquest) chronicParts(ctx context.Context, c incident.Case, mayWait bool) (incident.Parts, error) {
	restless := func(table *relayvote.Table) bool { return table != nil && incident.Restless(c, table) }
	if !restless(q.votes.table) && !restless(q.votes.asFirstClosed) {
		return nil, nil
	}
	votes, chronic, err := q.chronicOver(ctx, c, 0)
	if err == nil && chronic == nil && mayWait {
		votes, chronic, err = q.chronicOver(ctx, c, incident.ChronicMs)
	}
	if err != nil || chronic == nil {
		return nil, err
	}
	o := q.othersFor(ctx, votes.span.Widen(0, relayvote.GuardMs))
	chronic.Seconds = chronic.Seconds.Intersect(votes.table.Seconds)
	err = o.fetchControls([]relayvote.Question{stretchOf(c.Relay, chronic)}, roomsOver, poolBeside)
	if err = cmp.Or(err, o.gap); err != nil {
		return nil, err
	}
	control := o.compareRates(c.Relay, chronic)
	q.restOnOthers(o, o.status())
	if control != relayvote.Confined {
		return nil, nil
	}
	jury, err := q.turnovers(ctx, c.Relay, votes, chronic.Seconds)
	if err != nil || !incident.BorneOut(chronic, jury) {
		return nil, err
	}
	return incident.Parts{incident.ChronicPart(c, votes.table, chronic)}, nil
}

// chronicJury rooms are asked who was hit. Their ids are hashes, so the first few are a fair sample.
const chronicJury = 8

// turnovers returns how the viewers on a relay fared in some of its rooms. An export has only their counts, and so none.
func (q *inquest) turnovers(ctx context.Context, relay string, votes *relayVotes, during relayvote.Seconds) (jury []episode.Turnover, _ error) {
	for _, room := range votes.table.Rooms {
		id, named := votes.Names[room.Room]
		if !named || len(room.Within(during).Counts) < relayvote.PeriodSeconds || len(jury) == chronicJury {
			continue
		}
		turnover, err := q.turnoverIn(ctx, id, relay, during.Span())
		if err != nil && !apierr.Is(err, apierr.UnknownRoom) {
			return nil, q.forgive(err)
		}
		jury = append(jury, turnover)
	}
	return jury, nil
}

// turnoverIn asks one room. A first probe finds the sender whom most took in. The second is on that sender's picture,
// which has no pauses that pass for a loss. Only a probe that names a stream counts how many lost it at once.
func (q *inquest) turnoverIn(ctx context.Context, room, relay string, span clock.Span) (episode.Turnover, error) {
	h, err := q.hearSlice(ctx, room, span)
	if err != nil {
		return episode.Turnover{}, err
	}
	defer q.restOn(h)
	probe := episode.TurnoverProbe(relay, span, episode.Reads(span))
	ask := func(named string) (episode.Turnover, error) {
		answer, err := h.ask(ctx, &scan.Question{Windows: &window.Query{Probes: []window.Probe{probe}}})
		if err != nil || answer.Windows == nil {
			return episode.Turnover{}, err
		}
		return episode.TurnoverOn(relay, named, answer.Windows.Probes[0].Spelled()), nil
	}
	turnover, err := ask("")
	if err != nil || turnover.Hit == 0 {
		return turnover, err
	}
	probe.Streams = []window.Probed{{Stream: window.Stream{From: turnover.From, Kind: report.Video}, Lost: true}}
	return ask(turnover.From)
}

// chronicOver looks for a chronic stretch that takes in a slice, and ends up to so many ms after it.
func (q *inquest) chronicOver(ctx context.Context, c incident.Case, aheadMs int64) (*relayVotes, *relayvote.Chronic, error) {
	within := c.Span().Widen(incident.ChronicMs, aheadMs)
	// A bout counts once it has ended.
	reads := clock.Span{From: within.From, To: within.To + relayAfter}
	question := VotesQuestion{Until: reads.To + relayvote.GuardMs, Passive: !q.mayClose}
	votes, err := q.readVotes(ctx, c.Relay, reads, question)
	if err != nil {
		return nil, nil, err
	}
	find := func(table *relayvote.Table) *relayvote.Chronic {
		return incident.ChronicOver(c, table, relayvote.SecondsOver(within))
	}
	chronic := find(votes.table)
	status := votes.status(question, func(first *relayvote.Table) bool {
		was := find(first)
		return (was == nil) != (chronic == nil) || was != nil && was.Result != chronic.Result
	})
	q.rest(incident.Evidence{Subject: c.Subject, Span: reads}, status)
	return votes, chronic, nil
}
