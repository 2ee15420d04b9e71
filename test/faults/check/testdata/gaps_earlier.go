// This program is built inside the source of an earlier release. It takes a recording on its input, and a room, a participant and a span
// as its arguments. It prints that verdict's digest for each round from which on the other rooms can be out of reach.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"sync/atomic"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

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
	if u.rounds.Add(1) >= u.from {
		votes.Gap = errors.New("other rooms are out of reach")
	}
	return votes, nil
}

func main() {
	ctx, rooms := context.Background(), offline.New(offline.Options{})
	from, badFrom := strconv.ParseInt(os.Args[3], 10, 64)
	to, badTo := strconv.ParseInt(os.Args[4], 10, 64)
	if err := errors.Join(badFrom, badTo, rooms.Load(ctx, "the input", os.Stdin)); err != nil {
		log.Fatal(err)
	}
	for round := int64(1); ; round++ {
		u := &unreachable{Rooms: rooms, from: round}
		if v, err := query.New(u, u.End).Verdict(ctx, os.Args[1], os.Args[2], clock.Span{From: from, To: to}, query.Options{}); err == nil {
			fmt.Println(v.Digest)
		}
		if u.rounds.Load() <= round {
			return
		}
	}
}
