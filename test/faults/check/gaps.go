package check

import (
	"context"
	"errors"
	"sync/atomic"

	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

// A provisional verdict may go without other rooms that are out of reach, if it says so. The cluster cannot know that a room
// has its relays to itself, so the rules then withhold a blame that diagnose gives. Such a verdict must be just what they give with the same gap.

// unreachable is a room whose other rooms are out of reach from some round of questions on.
type unreachable struct {
	*offline.Rooms
	from   int64
	rounds atomic.Int64
}

// Votes leaves the relays' watermarks open, as a verdict that could be final is refused.
func (u *unreachable) Votes(ctx context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	votes, err := u.Rooms.Votes(ctx, q)
	if err != nil {
		return nil, err
	}
	for i := range votes.Evidence {
		votes.Evidence[i].Watermark = 0
	}
	round := u.rounds.Add(1)
	if round >= u.from {
		votes.Gap = errors.New("other rooms are out of reach")
	}
	return votes, nil
}

// gapExplains reports whether a gap that began in some round gives an answer's digest and witnesses. The room must share no relay.
func (h *history) gapExplains(r *room, e *record.Event) bool {
	o, err := h.oracleAt(r, e.End+1, map[*made]*report.Report{})
	if err != nil {
		return false
	}
	for from := int64(1); ; from++ {
		u := &unreachable{Rooms: o.rooms, from: from}
		view, err := asked{kind: e.Kind, Question: e.Question, all: e.All}.view(query.New(u, u.End))
		if err == nil && view.Fields["digest"] == e.View.Fields["digest"] && view.Fields["witnesses"] == e.View.Fields["witnesses"] {
			return true
		}
		if u.rounds.Load() <= from {
			return false
		}
	}
}
