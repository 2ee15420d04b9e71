package query

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query/ticketparse"
)

// inquiry is a free-text ticket whose room, person and time are still to be settled.
type inquiry struct {
	ticket *ticketparse.Ticket
	times  *ticketparse.Times
	// tie gives a ticket its times.
	tie func(*ticketparse.Ticket) (*ticketparse.Times, error)
	// written is when the ticket was written, in Unix ms. It is 0 for now, and asking later is then another question.
	written int64
	// awaited says that some room's reports from before that time can still come, and meantAwaited that those of a time that it means can.
	awaited, meantAwaited atomic.Bool
	// chosen is the participant that the agent gave, if any.
	chosen string
	// roomGiven says that the room does not come from the text.
	roomGiven bool
	// opened has the rooms that it has looked into, and begun the verdicts whose first round it has asked on a guess.
	opened map[string]Room
	begun  []*subject
}

func (d *Service) openOnce(ctx context.Context, q *inquiry, id string) (Room, error) {
	if room, known := q.opened[id]; known {
		return room, nil
	}
	room, err := d.openBounded(ctx, id)
	if err != nil {
		return nil, err
	}
	q.opened[id] = inquiredRoom{room, q}
	return q.opened[id], nil
}

// outcome is what a ticket comes to in one room: a person's readings, or the refusal that rules the room out or asks who is meant.
type outcome struct {
	split    *ticketparse.Split
	readings *ticketparse.Readings
	refused  *apierr.Error
}

// holdsPerson reports whether the person was in the room, though perhaps at another time.
func (o *outcome) holdsPerson() bool { return o.refused == nil || len(o.refused.Candidates) > 0 }

// absent reports whether they were there only at other times.
func (o *outcome) absent() bool { return o.readings != nil && o.readings.Absent() }

func (o *outcome) err() error {
	if o.refused == nil {
		return nil
	}
	return o.refused
}

// settle tries the ids that may be the room, likeliest first, and then the rooms that the person was in.
func (d *Service) settle(ctx context.Context, q *inquiry) (*ticketparse.Readings, error) {
	if err := d.heedIDs(ctx, q); err != nil {
		return nil, err
	}
	var unknown []unknownRoom
	var absent *ticketparse.Readings
	var noPerson, unmarked error
	splits := q.ticket.Splits
	for len(splits) > 0 {
		rank, equal := splits[0].Rank, 1
		for equal < len(splits) && splits[equal].Rank == rank {
			equal++
		}
		var outcomes []outcome
		for i := range equal {
			o, err := d.identify(ctx, q, &splits[i])
			if o.refused != nil && len(o.refused.Offered()) > 0 {
				// The people were found in the room, so its id is no word of the ticket's alone.
				o.refused.Found.Room = splits[i].Room
			}
			switch {
			case apierr.Is(err, apierr.UnknownRoom):
				unknown = append(unknown, unknownRoom{&splits[i], err})
			case err != nil:
				return nil, err
			case o.holdsPerson() || rank == ticketparse.Named || o.refused.Room != "":
				outcomes = append(outcomes, o)
			case rank < ticketparse.Unlikely:
				noPerson = cmp.Or(noPerson, o.err())
			default:
				unmarked = cmp.Or(unmarked, o.err())
			}
		}
		if len(outcomes) > 0 {
			o := joined(outcomes, rank == ticketparse.Named)
			switch {
			case o.refused != nil:
				return nil, o.refused
			case !o.absent():
				return o.readings, d.addOtherRooms(ctx, q, o)
			case rank == ticketparse.Named:
				return o.readings, nil
			}
			// A number that is only mentioned gives way to a room that the person was in then.
			absent = cmp.Or(absent, o.readings)
		}
		splits = splits[equal:]
	}
	if absent != nil {
		return absent, nil
	}
	if noPerson != nil {
		return nil, noPerson
	}
	readings, err := d.anywhere(ctx, q, unknown)
	// If the person is nowhere, a word that is a room's id after all gives the people to choose from.
	if unmarked != nil && (apierr.Is(err, apierr.Invalid) || apierr.Is(err, apierr.UnknownParticipant)) && len(apierr.From(err).Suggestions) == 0 {
		return nil, unmarked
	}
	return readings, err
}

// joined returns the readings of all the rooms that fit. If the ticket names them all as rooms, one that does not fit is still a doubt.
func joined(outcomes []outcome, named bool) outcome {
	open := slices.DeleteFunc(slices.Clone(outcomes), func(o outcome) bool { return !o.holdsPerson() || o.absent() })
	if len(open) == 0 {
		return outcomes[0]
	}
	if i := slices.IndexFunc(open, func(o outcome) bool { return o.refused != nil }); i >= 0 {
		return open[i]
	}
	for _, o := range open[1:] {
		open[0].readings.Add(o.readings)
	}
	if named && len(outcomes) > 1 {
		open[0].readings.Doubt("The ticket names more than one room")
	}
	return open[0]
}

// addOtherRooms adds the readings of the other rooms that the ticket mentions. If it does not tie its room to the trouble,
// it adds those of any other that the person was in then.
func (d *Service) addOtherRooms(ctx context.Context, q *inquiry, o outcome) error {
	stated := o.readings.Stated
	rivals, err := d.rivalsOf(ctx, q.ticket, o.split.Room)
	if err != nil {
		return err
	}
	for _, rival := range rivals {
		if slices.ContainsFunc(stated(), func(r ticketparse.Reading) bool { return r.Room == rival.Room }) {
			continue
		}
		switch other, err := d.identify(ctx, q, rival); {
		case apierr.Is(err, apierr.UnknownRoom), apierr.Is(err, apierr.Expired):
		case err != nil:
			return err
		case other.readings != nil && !other.absent():
			o.readings.Add(other.readings)
		}
	}
	if !q.ticket.Untied(o.split) {
		return nil
	}
	others, err := d.elsewhere(ctx, q, stated())
	o.readings.AddStated(others)
	return err
}

// elsewhere returns the readings in the other rooms that their person was in then.
func (d *Service) elsewhere(ctx context.Context, q *inquiry, readings []ticketparse.Reading) ([]ticketparse.Reading, error) {
	if _, searchable := d.rooms.(People); !searchable || len(readings) == 0 || q.roomGiven {
		return nil, nil
	}
	var during clock.Span
	for _, r := range readings {
		during = during.Cover(r.Span.Span)
	}
	stays, err := d.allStays(ctx, scan.StaysQuestion{Participant: readings[0].Person.Participant, Span: during})
	if err != nil || len(stays.List) == 0 {
		return nil, err
	}
	return q.times.Elsewhere(readings, &addStays(nil, stays.List)[0]), nil
}
