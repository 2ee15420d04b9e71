package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
)

// A jury begins with the counts of every stream on every relay. Where those are too many, the senders are heard in parts, each by a jury
// of its own. Only the counts are narrowed, so each juror still compares the whole room, and testimonies on one fault join as ever.
// Shorter spans would not help, as a jury reads over a minute around any span.
//
// Whether a part is divided follows from the whole room's counts, and not from how its lanes are cut. So diagnose hears the same parts.

// mostSeries is the most streams on relays that one jury reads. A lane can answer for so many, even if all are troubled.
const mostSeries = scan.MostGridLines / 2

// jurysPart is a room whose counts of everybody are those of some senders' own tracks or, with none named, of all.
type jurysPart struct {
	Room
	senders, tracks []string
	// indivisible lets it have more than mostSeries, as far as the lanes can give them.
	indivisible bool
}

func (p jurysPart) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	if q.Windows == nil || len(q.Windows.Grids) == 0 {
		return p.Room.Ask(ctx, q)
	}
	var ofEverybody []bool
	narrowed := withGrids(q, func(_ int, grid *window.Grid) {
		ofEverybody = append(ofEverybody, len(grid.From) == 0)
		if len(grid.From) == 0 {
			grid.From, grid.Tracks = p.senders, p.tracks
		}
	})
	a, err := p.Room.Ask(ctx, narrowed)
	if err != nil {
		return nil, err
	}
	i := 0
	for grid, cells := range gridsOf(narrowed, a) {
		if ofEverybody[i] && len(grid.Tracks) > 0 {
			*cells = summary.NewGridAnswer(grid.WithoutFlood(cells.Series()))
		}
		if ofEverybody[i] && !p.indivisible && cells.HasMoreSeries(mostSeries) {
			return nil, scan.ErrManyNames
		}
		i++
	}
	return a, nil
}

// heardParts is what the juries of a hearing have said, and the rooms on which they did.
type heardParts struct {
	testimonies []rules.Testimony
	rooms       []rules.Room
}

func (p *heardParts) add(said []rules.Testimony, room rules.Room) {
	p.testimonies, p.rooms = append(p.testimonies, said...), append(p.rooms, room)
}

// onPart returns the same hearing on a part of its room.
func (h *hearing) onPart(part jurysPart) *hearing {
	narrowed := *h
	narrowed.subject = new(*h.subject)
	part.Room = h.room
	narrowed.room = part
	return &narrowed
}

// hearWholeOrInParts hears one jury on the hearing's span if it can, and otherwise as many as it takes.
func (q *inquest) hearWholeOrInParts(ctx context.Context, h *hearing) (*heardParts, error) {
	heard := new(heardParts)
	said, used, err := q.hearJury(ctx, h.onPart(jurysPart{}))
	if !apierr.Is(err, apierr.TooLarge) {
		heard.add(said, roomOf(ctx, used))
		return heard, err
	}
	senders, err := sendersDuring(ctx, h.room, new(rules.AudienceGrid(h.span)))
	if err != nil {
		return heard, q.forgive(err)
	}
	if len(senders) == 0 {
		return heard, q.hearPart(ctx, h, nil, heard)
	}
	for some := range slices.Chunk(senders, mostNarrowedSenders) {
		if err := q.hearPart(ctx, h, some, heard); err != nil {
			return nil, err
		}
	}
	return heard, nil
}

// hearPart adds what is said of some senders, in halves if need be. One who is too large alone costs no other sender an incident.
func (q *inquest) hearPart(ctx context.Context, h *hearing, senders []string, heard *heardParts) error {
	part := jurysPart{senders: senders, indivisible: len(senders) <= 1}
	err := heard.hear(ctx, h, part)
	if part.indivisible || !apierr.Is(err, apierr.TooLarge) {
		return q.forgive(err)
	}
	for half := range slices.Chunk(senders, (len(senders)+1)/2) {
		if err := q.hearPart(ctx, h, half, heard); err != nil {
			return err
		}
	}
	return nil
}

// hear adds what one jury says of a part, whose tracks are yet to be found.
func (p *heardParts) hear(ctx context.Context, h *hearing, part jurysPart) (err error) {
	if len(part.senders) > 0 {
		part.senders, part.tracks, err = tracksOfSenders(ctx, h.room, part.senders, new(rules.AudienceGrid(h.span)))
		if err != nil || len(part.senders) == 0 {
			return err
		}
	}
	narrowed := h.onPart(part)
	said, err := hearCounted(ctx, narrowed)
	if err == nil {
		p.add(said, roomOf(ctx, narrowed))
	}
	return err
}

// readableAccounts answers a question for accounts in halves if need be, without the people who are too large to read alone.
// The rules take those for no witnesses either.
func readableAccounts(ctx context.Context, room Room, q *scan.Question) (all scan.Accounts, _ error) {
	people := q.Accounts.Participants
	answer, err := room.Ask(ctx, q)
	switch {
	case err == nil:
		return answer.Accounts, nil
	case !apierr.Is(err, apierr.TooLarge):
		return nil, err
	case len(people) <= 1:
		return nil, nil
	}
	for half := range slices.Chunk(people, (len(people)+1)/2) {
		fewer := *q
		fewer.Accounts = new(*q.Accounts)
		fewer.Accounts.Participants = half
		accounts, err := readableAccounts(ctx, room, &fewer)
		if err != nil {
			return nil, err
		}
		all = append(all, accounts...)
	}
	return all, nil
}
