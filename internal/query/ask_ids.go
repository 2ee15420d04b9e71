package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query/ticketparse"
)

// heedIDs reads the ticket again if a word that its marks cut up, such as "user:4411", is a participant's id.
func (d *Service) heedIDs(ctx context.Context, q *inquiry) error {
	ids, err := d.participantsAmong(ctx, q, q.ticket.MarkedWords())
	if err != nil || len(ids) == 0 {
		return err
	}
	t := q.ticket.WithIDs(ids)
	if q.roomGiven {
		t = t.InRoom(q.ticket.Splits[0].Room)
	}
	q.ticket = t
	q.times, err = q.tie(t)
	return err
}

// participantsAmong returns the words that are somebody's id: in the room that the ticket names, or else in any.
func (d *Service) participantsAmong(ctx context.Context, q *inquiry, words []string) (ids []string, _ error) {
	if len(words) == 0 {
		return nil, nil
	}
	if splits := q.ticket.Splits; len(splits) > 0 && splits[0].Rank == ticketparse.Named {
		ids, err := d.participantsIn(ctx, q, splits[0].Room, words)
		if !apierr.Is(err, apierr.UnknownRoom) {
			return ids, err
		}
	}
	if _, searchable := d.rooms.(People); !searchable {
		return nil, nil
	}
	for _, word := range words {
		stays, err := d.Stays(ctx, scan.StaysQuestion{Participant: word, Span: q.times.Within(daysSearched)})
		if err != nil {
			return nil, err
		}
		if len(stays.List) > 0 {
			ids = append(ids, word)
		}
	}
	return ids, nil
}

func (d *Service) participantsIn(ctx context.Context, q *inquiry, id string, words []string) ([]string, error) {
	room, err := d.openOnce(ctx, q, id)
	if err != nil {
		return nil, err
	}
	answer, err := room.Ask(ctx, &scan.Question{People: words, During: q.times.Within(daysSearched)})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(words), func(word string) bool {
		return !slices.ContainsFunc(answer.People, func(m scan.Member) bool { return m.Participant == word })
	}), nil
}
