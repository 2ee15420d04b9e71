package query

import (
	"context"
	"reflect"
	"slices"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
)

// Relays is the votes of all rooms on their relays. A Rooms that is not also a Relays has each room judged alone.
type Relays interface {
	// Votes returns, for each want, all that was acknowledged before the call.
	// If some of it is out of reach, it returns the rest and says so in Gap.
	Votes(ctx context.Context, q *VotesQuestion) (*Votes, error)
}

// VotesQuestion asks for the votes on some relays.
type VotesQuestion struct {
	Wants []relayvote.Want
	// Until is the time that the relays' watermarks must pass for a final verdict.
	// It is 0 if the verdict is provisional anyway, and then should not wait long for what is out of reach.
	Until int64
	// Whole says that part of the answer is of no use, so that it should wait for as long as it may.
	Whole bool
	// Passive leaves the watermarks that have not started as they are.
	Passive bool
}

// Votes answers a VotesQuestion.
type Votes struct {
	Evidence []relayvote.Evidence // by want
	// Expired is the time before which votes are gone.
	Expired int64
	// Gap says why some rooms could not be read. The watermarks are then those of the rest, and the true ones may be lower.
	Gap error
	// Uncounted says that some want's votes are not counted yet, as during an upgrade. It then has none, and its watermark has not begun.
	Uncounted bool
}

// others is the relayvote.Others of one verdict. It remembers what it has read, to say how far the verdict can be trusted.
type others struct {
	ctx    context.Context //nolint:containedctx // the rules are pure, and pass none
	relays Relays
	room   string
	reads  clock.Span
	// closed says that the ticket's own room has passed all that the verdict reads.
	closed  bool
	passive bool
	// revised says that it has late reports too. A final verdict may then have been given that read no other room, so this one cannot be provisional.
	revised bool

	read map[relayvote.Want][]relayvote.Tally
	// open has the relays whose watermarks have not passed, and gap says why some rooms were not read.
	open      []string
	gap       error
	uncounted bool
	// late and erased count the reports and marks that changed a finding.
	late, erased int
	// inPieces says that an erased room voted, and that what the finding was with it cannot be worked out.
	inPieces bool
	// asFirstClosed makes Ask answer as it would have when the watermarks passed: without late reports, and with erased rooms.
	asFirstClosed bool
}

func (d *Service) othersOf(ctx context.Context, h *hearing) *others {
	return &others{
		ctx: ctx, relays: d.relays, room: h.id, reads: h.reads(), closed: h.closed(), revised: h.closed() && h.first.Late > 0,
		read: map[relayvote.Want][]relayvote.Tally{},
	}
}

func (o *others) Ask(questions ...relayvote.Question) ([]relayvote.Finding, error) {
	wants := make([]relayvote.Want, len(questions))
	for i, q := range questions {
		wants[i] = relayvote.Want{Relay: q.Relay, Seconds: q.Reads(o.reads)}
	}
	if err := o.fetch(wants); err != nil {
		return nil, err
	}
	findings := make([]relayvote.Finding, len(questions))
	for i, want := range wants {
		findings[i] = o.judge(questions[i], want)
	}
	return findings, nil
}

func (o *others) fetch(wants []relayvote.Want) error {
	q := VotesQuestion{Passive: o.passive, Whole: o.revised}
	for _, want := range wants {
		if _, known := o.read[want]; !known && want.Relay != "" && want.Seconds.Len() > 0 && !slices.Contains(q.Wants, want) {
			q.Wants = append(q.Wants, want)
		}
	}
	if len(q.Wants) == 0 || o.relays == nil {
		return nil
	}
	if o.closed {
		q.Until = o.reads.To
	}
	votes, err := o.relays.Votes(o.ctx, &q)
	if err != nil {
		return err
	}
	if votes.Gap != nil && o.ctx.Err() != nil {
		return votes.Gap // the rules would give up next, and blame their own work
	}
	if err := checkExpiry(votes.Expired, o.reads); err != nil {
		return err
	}
	if o.uncounted = o.uncounted || votes.Uncounted; votes.Gap != nil {
		o.gap = votes.Gap
	}
	for i, want := range q.Wants {
		evidence, own := votes.Evidence[i], relayvote.IDOf(want.Relay, o.room)
		o.inPieces = o.inPieces || evidence.InPieces()
		o.read[want] = slices.DeleteFunc(evidence.Tallies, func(t relayvote.Tally) bool { return t.Room == own })
		if evidence.Watermark < o.reads.To && !slices.Contains(o.open, want.Relay) {
			o.open = append(o.open, want.Relay)
		}
	}
	return nil
}

func (o *others) judge(q relayvote.Question, want relayvote.Want) relayvote.Finding {
	var now, then []relayvote.Tally
	var late, erased int
	for _, t := range o.read[want] {
		switch {
		case t.Late && t.Erased:
		case t.Late:
			now, late = append(now, t), late+t.Total()
		case t.Erased:
			then, erased = append(then, t), erased+1
		default:
			now, then = append(now, t), append(then, t)
		}
	}
	if o.asFirstClosed {
		return relayvote.Judge(q, want.Seconds, then)
	}
	finding := relayvote.Judge(q, want.Seconds, now)
	if late+erased > 0 && !reflect.DeepEqual(finding, relayvote.Judge(q, want.Seconds, then)) {
		o.late, o.erased = max(o.late, late), max(o.erased, erased)
	}
	return finding
}

// final reports whether the watermarks of the room and of every relay that was read have passed, as far as they were reached.
func (o *others) final() bool { return o.closed && len(o.open) == 0 }
