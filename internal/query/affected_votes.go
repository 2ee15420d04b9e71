package query

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"example.com/freezeframe/internal/diagnosis/relayvote"
)

// A list hears a jury in each of its rooms, to learn which other faults the room had. Each juror reads the votes of all the rooms on
// their relay, which would cost the square of those. So a list's jurors share each reading, and of a relay with very many rooms they
// get a cross-section that fails in just the same seconds. journal/exact-lists.md has the options.

const (
	// leastSection rooms are three times as many as any of the rules wants before it is sure.
	leastSection = 128
	// Votes are read in whole blocks of blockSeconds, so that jurors who date a fault a little differently share them.
	blockSeconds = 30
)

// sharedVotes is the Relays of one list.
type sharedVotes struct {
	Relays
	mu   sync.Mutex
	kept map[votesKey]*keptVotes
}

// votesKey has all of a question that bears on its answer, but for the time that it waits for.
type votesKey struct {
	want                  relayvote.Want
	closed, whole, pooled bool
}

type keptVotes struct {
	// mu is held while they are read.
	mu    sync.Mutex
	votes *Votes
	until int64
}

func (s *sharedVotes) Votes(ctx context.Context, q *VotesQuestion) (*Votes, error) {
	if q.Room != "" {
		return s.Relays.Votes(ctx, q) // One room's votes are of no use to the others.
	}
	all := new(Votes)
	for _, want := range q.Wants {
		blocks, err := s.blocksOf(ctx, *q, want)
		if err != nil {
			return nil, err
		}
		e := blocks.Evidence[0]
		e.Tallies, e.Whole = relayvote.AppendWithin(nil, want.Seconds, e.Tallies...), slices.Clip(e.Whole)
		all.Evidence, all.Expired, all.Gap = append(all.Evidence, e), max(all.Expired, blocks.Expired), cmp.Or(all.Gap, blocks.Gap)
	}
	return all, nil
}

// blocksOf answers one of a question's wants, in whole blocks. Nobody may change the answer.
func (s *sharedVotes) blocksOf(ctx context.Context, q VotesQuestion, want relayvote.Want) (*Votes, error) {
	want.Seconds.First -= want.Seconds.First % blockSeconds
	want.Seconds.Next = (want.Seconds.Next + blockSeconds - 1) / blockSeconds * blockSeconds
	key := votesKey{want, q.Until != 0, q.Whole, q.Pooled}
	s.mu.Lock()
	kept := cmp.Or(s.kept[key], new(keptVotes))
	s.kept[key] = kept
	s.mu.Unlock()

	kept.mu.Lock()
	defer kept.mu.Unlock()
	if kept.votes != nil && q.Until <= max(kept.until, kept.votes.Evidence[0].Watermark) {
		return kept.votes, nil
	}
	q.Wants = []relayvote.Want{want}
	votes, err := s.Relays.Votes(ctx, &q)
	if err != nil {
		return nil, err
	}
	if want.Relay != relayvote.AllRelays {
		thinned := *votes
		thinned.Evidence = slices.Clone(votes.Evidence)
		thinned.Evidence[0].Tallies, votes = crossSection(votes.Evidence[0].Tallies, want.Seconds), &thinned
	}
	if votes.Gap == nil {
		kept.votes, kept.until = votes, q.Until
	}
	return votes, nil
}

// crossSection returns the tallies of as few of a relay's rooms as convict it in the same seconds as all do, from leastSection on.
// The rooms are put in order of their trouble and taken at even steps, so that each kind of room has its share.
func crossSection(tallies []relayvote.Tally, seconds relayvote.Seconds) []relayvote.Tally {
	if len(tallies) <= leastSection {
		return tallies
	}
	whole := relayvote.Count(relayvote.WithoutErased(tallies), seconds)
	rooms := byTrouble(whole)
	for size := leastSection; size < len(rooms); size *= 2 {
		taken := map[relayvote.RoomID]bool{}
		for n := range size {
			taken[rooms[(2*n+1)*len(rooms)/(2*size)]] = true
		}
		// An erased room's tallies say only whether the list is revised.
		section := slices.DeleteFunc(slices.Clone(tallies), func(t relayvote.Tally) bool { return !taken[t.Room] && !t.Erased })
		if slices.Equal(relayvote.Count(relayvote.WithoutErased(section), seconds).Failures(0), whole.Failures(0)) {
			return section
		}
	}
	return tallies
}

// byTrouble returns a table's rooms in order of how long they were hit, and from when.
func byTrouble(table *relayvote.Table) (ids []relayvote.RoomID) {
	type room struct {
		id                relayvote.RoomID
		secondsHit, onset int
	}
	rooms := make([]room, len(table.Rooms))
	for r, votes := range table.Votes {
		rooms[r] = room{id: table.Rooms[r].Room, onset: slices.Index(votes, relayvote.WasHit)}
		for _, vote := range votes {
			if vote == relayvote.WasHit {
				rooms[r].secondsHit++
			}
		}
	}
	slices.SortFunc(rooms, func(a, b room) int {
		return cmp.Or(a.secondsHit-b.secondsHit, a.onset-b.onset, bytes.Compare(a.id[:], b.id[:]))
	})
	for _, r := range rooms {
		ids = append(ids, r.id)
	}
	return ids
}
