package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/panics"
)

// A verdict of the panel on a shared fault also says how many that fault hit in the whole room. Those are the people that the fault's
// list of the affected has for the room, over its whole length. To read them all costs as much as a thousand tickets, so it is done
// once the reports are in, apart from any ticket, and kept for all of them (panel_counts.go). Until then the verdict has an estimate.

var errStillOpen = errors.New("reports on the fault can still come")

// tellOfPanel says in a verdict that it rests on the panel, if it does.
func (d *Service) tellOfPanel(ctx context.Context, h *hearing, v *verdict.Verdict) {
	if h.panel != panelCompared {
		return
	}
	v.Panel = panel.OneIn
	var counted string
	if v.Side == verdict.Sender || v.Side == verdict.Relay {
		v.Everybody = &verdict.Everybody{Affected: v.Affected * panel.OneIn, Compared: v.Compared * panel.OneIn, Status: verdict.Provisional}
		if count := d.countBehind(ctx, h, v); count != nil {
			*v.Everybody = count.Everybody
			counted = message.NewPrinter(language.English).Sprintf("; %d of %d were hit in the whole room", count.Affected, count.Compared)
		}
	}
	v.Sentence = withPanelClause(v.Sentence, counted)
}

// withPanelClause says in a sentence that its counts are the panel's, and then some more.
func withPanelClause(sentence, more string) string {
	return fmt.Sprintf("%s (in a panel of one viewer in %d%s).", strings.TrimSuffix(sentence, "."), panel.OneIn, more)
}

// blamedEpisode is as much of a verdict as says which fault it is about.
type blamedEpisode struct {
	culprit
	// span is in whole seconds, so that viewers who date a fault a little differently have the same.
	span clock.Span
}

// culprit is a sender or a relay, in one room.
type culprit struct {
	room string
	side verdict.Side
	id   string
}

func (c culprit) subject() incident.Subject {
	if c.side == verdict.Relay {
		return incident.Subject{Relay: c.id}
	}
	return incident.Subject{Room: c.room}
}

// faultIn returns a fault of the culprit's that is no incident.
func (c culprit) faultIn(span clock.Span) *incident.Incident {
	return &incident.Incident{Blame: verdict.Blame{Side: c.side, Culprit: c.id}, Room: c.room, Start: span.From, End: span.To, Status: verdict.Final}
}

// among returns the incident that a verdict on the episode would be linked to, or nil.
func (e blamedEpisode) among(incidents []incident.Incident) *incident.Incident {
	id := incident.Behind(&verdict.Verdict{Blame: verdict.Blame{Side: e.side, Culprit: e.id}, Start: e.span.From, End: e.span.To}, incidents)
	if at := slices.IndexFunc(incidents, func(i incident.Incident) bool { return i.ID == id }); at >= 0 {
		return &incidents[at]
	}
	return nil
}

// countBehind returns the count of a verdict's fault. It returns nil wherever that is not to be had, as the verdict stands without it.
func (d *Service) countBehind(ctx context.Context, h *hearing, v *verdict.Verdict) *faultCount {
	e := blamedEpisode{culprit{h.id, v.Side, v.Culprit}, clock.Span{From: v.Start / 1000 * 1000, To: (v.End + 999) / 1000 * 1000}}
	if h.first.Watermark < countReads(e.span).To {
		return nil
	}
	var stored *incident.Incident
	if d.incidents != nil {
		found, err := d.incidents.IncidentsAt(ctx, e.subject(), e.span)
		if stored = e.among(found); err != nil || stored != nil && stored.Status == verdict.Provisional {
			return nil
		}
	}
	holds := func(count *faultCount) bool {
		if stored != nil && stored.Span() != count.span {
			return false
		}
		basis, err := basisOf(ctx, h.room, count.span)
		return err == nil && basis == count.basis
	}
	return d.counts.get(ctx, e, holds, func(ctx context.Context) (*faultCount, error) { return d.countFault(ctx, e, stored) })
}

// faultCount is how many one fault hit in one room.
type faultCount struct {
	verdict.Everybody
	span  clock.Span
	basis countBasis
	// ofOneEpisode says that nothing but the verdict's own episode dates the fault, so that the count is no other episode's.
	ofOneEpisode bool
}

// countBasis is how much a room has saved for the time of a count. It changes with a late report, and as the room's id goes to another meeting.
type countBasis struct{ reports, late int }

// countReads returns the time whose reports say whom a fault hit.
func countReads(span clock.Span) clock.Span {
	return fault.Aftermath(span).Widen(searchMargin+readsBefore, searchMargin+readsAfter)
}

func basisOf(ctx context.Context, room Room, span clock.Span) (countBasis, error) {
	reads := countReads(span)
	now, err := room.Ask(ctx, &scan.Question{Late: &reads, Saved: []clock.Span{reads}})
	switch {
	case err != nil:
		return countBasis{}, err
	case now.Watermark < reads.To || len(now.Saved.Reports) == 0:
		return countBasis{}, errStillOpen
	}
	return countBasis{now.Saved.Reports[0], now.Late}, nil
}

// countFault is given the episode's incident, if that has been stored.
func (d *Service) countFault(ctx context.Context, e blamedEpisode, of *incident.Incident) (_ *faultCount, err error) {
	defer panics.Panic("the count of a fault", &err)
	if of == nil {
		of, err = d.incidentBehind(ctx, e)
	}
	if of == nil && err == nil {
		of, err = d.sharedBehind(ctx, e)
	}
	if err != nil {
		return nil, err
	}
	count := &faultCount{ofOneEpisode: of == nil}
	if count.ofOneEpisode {
		of = e.faultIn(e.span)
	}
	room, err := d.open(ctx, e.room)
	if err != nil {
		return nil, err
	}
	count.span = of.Span()
	if count.basis, err = basisOf(ctx, room, count.span); err != nil {
		return nil, err
	}
	hit, err := d.victimsOf(ctx, e.room, of)
	switch {
	case err != nil:
		return nil, err
	case hit.status == verdict.Provisional:
		return nil, errStillOpen
	}
	count.Everybody = verdict.Everybody{Affected: len(hit.People), Compared: max(hit.Compared, len(hit.People)), Status: jointStatus(of.Status, hit.status)}
	return count, nil
}

// incidentBehind works out the incident that the monitor has yet to store, so that no count depends on which came first. It may be nil.
func (d *Service) incidentBehind(ctx context.Context, e blamedEpisode) (*incident.Incident, error) {
	around := e.span.Widen(incident.LullMs, incident.LullMs)
	first := incident.Case{Subject: e.subject(), Slice: e.span.From / incident.SliceMs}
	var continued bool
	judge := func(c incident.Case) (*incident.Incident, error) {
		j, err := d.JudgeCase(ctx, c, true)
		if continued = j.Continued; err == nil && !j.Closed {
			err = errStillOpen
		}
		return e.among(j.Incidents), err
	}
	// An incident belongs to the slice in which it began.
	for c := first; c.Span().To > around.From || continued && c.Span().To > around.From-incident.LongestMs; c = c.Step(-1) {
		if found, err := judge(c); found != nil || err != nil {
			return found, err
		}
	}
	for c := first.Step(1); c.Span().From < around.To; c = c.Step(1) {
		if found, err := judge(c); found != nil || err != nil {
			return found, err
		}
	}
	return nil, nil
}

// sharedBehind dates a fault that is no incident, as a sender's is none that is part of their provider's. It follows the room's
// shared episodes with that culprit, slice by slice, for as long as they go on. It returns nil if there is none.
func (d *Service) sharedBehind(ctx context.Context, e blamedEpisode) (*incident.Incident, error) {
	q := &inquest{Service: d, mayClose: true, status: verdict.Final}
	var episodes []clock.Span
	var extent clock.Span
	heard := map[int64]bool{}
	for reach := e.span; ; reach = reach.Cover(extent) {
		slice := reach.From / incident.SliceMs
		for heard[slice] {
			slice++
		}
		if slice*incident.SliceMs >= reach.To || reach.Length() > incident.LongestMs {
			break
		}
		heard[slice] = true
		shared, _, _, err := q.sharedIn(ctx, incident.Case{Subject: incident.Subject{Room: e.room}, Slice: slice})
		if err != nil {
			return nil, err
		}
		for _, s := range shared {
			if s.Side == e.side && s.Culprit == e.id {
				episodes = append(episodes, clock.Span{From: s.Start, To: s.End})
			}
		}
		extent = runThrough(e.span, episodes)
	}
	switch {
	case q.status == verdict.Provisional:
		return nil, errStillOpen
	case extent.Empty():
		return nil, nil
	}
	return e.faultIn(extent), nil
}

// runThrough returns the time of the episodes that overlap a span, and of all that follow or precede those within a lull.
func runThrough(span clock.Span, episodes []clock.Span) (run clock.Span) {
	for grown := true; grown; {
		before := run
		for _, episode := range episodes {
			if episode.Overlaps(span) || !run.Empty() && episode.Overlaps(run.Widen(incident.LullMs, incident.LullMs)) {
				run = run.Cover(episode)
			}
		}
		grown = run != before
	}
	return run
}
