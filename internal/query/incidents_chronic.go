package query

import (
	"cmp"
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// chronicParts returns the part of a chronic fault in a relay's slice, if there is one.
// Such a fault's first slices show it only together with later ones. If it may wait, the judgement reads those too.
func (q *inquest) chronicParts(ctx context.Context, c incident.Case, mayWait bool) (_ incident.Parts, err error) {
	everShows := func(test func(incident.Case, *relayvote.Table) bool) bool {
		return test(c, q.votes.table) || q.votes.asFirstClosed != nil && test(c, q.votes.asFirstClosed)
	}
	restless := everShows(incident.Restless)
	var found *conviction
	if restless {
		found, err = q.convictAround(ctx, c, c.Span().Widen(incident.ChronicMs, 0))
	}
	if err == nil && found == nil && everShows(incident.MayLast) {
		found, err = q.convictBefore(ctx, c)
	}
	if err == nil && found == nil && restless && mayWait {
		found, err = q.convictAround(ctx, c, c.Span().Widen(incident.ChronicMs-incident.SliceMs, incident.ChronicMs))
	}
	if err != nil || found == nil {
		return nil, err
	}
	return incident.Parts{incident.ChronicPart(c, q.votes.table, found.Chronic)}, nil
}

// conviction is a chronic stretch that is its relay's doing, and its relayvote.Level.
type conviction struct {
	*relayvote.Chronic
	level int64
}

// convictAround tries the stretches within a span, each of which takes in the slice.
func (q *inquest) convictAround(ctx context.Context, c incident.Case, within clock.Span) (*conviction, error) {
	return q.convict(ctx, c, within, func(votes *relayvote.Table) []*relayvote.Chronic {
		return slices.DeleteFunc(incident.ChronicIn(within, votes), func(s *relayvote.Chronic) bool { return incident.EndedBefore(c, votes, s) })
	})
}

// convictBefore returns the latest conviction before a slice, if its trouble goes on in that slice.
func (q *inquest) convictBefore(ctx context.Context, c incident.Case) (*conviction, error) {
	within := c.Step(-1).Span().Widen(incident.ChronicMs+incident.LastingMs-incident.SliceMs, 0)
	found, err := q.convict(ctx, c, within, func(votes *relayvote.Table) []*relayvote.Chronic {
		stretches := incident.ChronicIn(within, votes)
		slices.Reverse(stretches)
		return stretches
	})
	if err != nil || found == nil {
		return nil, err
	}
	lasts := func(votes *relayvote.Table) bool { return incident.Lasts(c, votes, found.level) }
	votes, err := q.consultVotes(ctx, c, c.Span().Widen(incident.ChronicMs, incident.SliceMs), func(now, first *relayvote.Table) bool { return lasts(now) != lasts(first) })
	if err != nil || !lasts(votes.table) {
		return nil, err
	}
	return found, nil
}

// convict returns the first of some stretches that the other relays and the relay's own rooms bear out, or nil.
func (q *inquest) convict(ctx context.Context, c incident.Case, within clock.Span, stretchesIn func(*relayvote.Table) []*relayvote.Chronic) (*conviction, error) {
	// A bout counts once it has ended.
	votes, err := q.consultVotes(ctx, c, within.Widen(0, relayAfter), func(now, first *relayvote.Table) bool {
		return !slices.EqualFunc(stretchesIn(now), stretchesIn(first), func(a, b *relayvote.Chronic) bool { return a.Result == b.Result })
	})
	if err != nil {
		return nil, err
	}
	for _, stretch := range stretchesIn(votes.table) {
		o := q.othersFor(ctx, stretch.Seconds.Span().Widen(0, relayAfter+relayvote.GuardMs))
		err = o.fetchControls([]relayvote.Question{stretchOf(c.Relay, stretch)}, roomsOver, poolBeside)
		if err = cmp.Or(err, o.gap); apierr.Is(err, apierr.Expired) && stretch.Seconds.Span().To <= c.Span().From {
			return nil, nil // what is left of an earlier stretch carries nothing on
		} else if err != nil {
			return nil, err
		}
		control := o.compareRates(c.Relay, stretch)
		q.restOnOthers(o, o.status())
		if control == relayvote.Widespread {
			return nil, nil // Trouble that is everywhere would cost each relay all its stretches' controls.
		}
		if control != relayvote.Confined {
			continue
		}
		jury, err := q.turnovers(ctx, c.Relay, votes, stretch.Seconds)
		if err != nil {
			return nil, err
		}
		if incident.BorneOut(stretch, jury) {
			return &conviction{stretch, relayvote.Level(votes.table.Rooms, stretch.Seconds)}, nil
		}
	}
	return nil, nil
}

// consultVotes reads a relay's votes, and lets the judgement rest on them. Differs says whether they are judged otherwise than as they first closed.
func (q *inquest) consultVotes(ctx context.Context, c incident.Case, reads clock.Span, differs func(now, first *relayvote.Table) bool) (*relayVotes, error) {
	question := VotesQuestion{Until: reads.To + relayvote.GuardMs, Passive: !q.mayClose}
	votes, err := q.readVotes(ctx, c.Relay, reads, question)
	if err != nil {
		return nil, err
	}
	status := votes.status(question, func(first *relayvote.Table) bool { return differs(votes.table, first) })
	q.rest(incident.Evidence{Subject: c.Subject, Span: reads}, status)
	return votes, nil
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
