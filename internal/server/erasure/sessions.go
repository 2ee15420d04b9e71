package erasure

import (
	"context"
	"slices"
	"sync"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lib/cborenc"
)

// sessionsInLine keeps an entry under 8 kB, which no collector of logs cuts.
const sessionsInLine = 100

// sessions gathers those that an erasure has met in several rooms at once.
type sessions struct {
	mu   sync.Mutex
	list []command.ErasedSession
}

func (s *sessions) addFrom(ctx context.Context, rooms Rooms, room, participant string) error {
	met, err := rooms.ErasedSessions(ctx, room, participant)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list = append(s.list, met...)
	return err
}

// owedSessions keeps what a restore is given well under its limit of 16 MiB, at some 25 bytes each.
const owedSessions = 250_000

// abridge lets a crowd stand for the sessions of the largest erased rooms, until no more than a number are left.
func abridge(erasures []Erasure, most int) {
	var rooms []*Erasure
	count := 0
	for i := range erasures {
		e := &erasures[i]
		count += len(e.Sessions)
		if len(e.Sessions) > 1 && e.Hashes.Participant == (eraser.Hash{}) {
			rooms = append(rooms, e)
		}
	}
	slices.SortStableFunc(rooms, func(a, b *Erasure) int { return len(b.Sessions) - len(a.Sessions) })
	for _, e := range rooms {
		if count > most {
			count -= len(e.Sessions) - 1
			e.Sessions = tombstone.Crowd(e.Sessions)
		}
	}
}

// inPieces lists an erasure with many sessions several times, each with some of them. A restore joins those again.
func inPieces(erasures []Erasure) (pieces []Erasure) {
	for _, e := range erasures {
		if len(e.Sessions) == 0 {
			pieces = append(pieces, e)
		}
		for e.Sessions = range slices.Chunk(e.Sessions, sessionsInLine) {
			pieces = append(pieces, e)
		}
	}
	return pieces
}

func encodeSessions(met []command.ErasedSession) []byte {
	if len(met) == 0 {
		return nil
	}
	return cborenc.Marshal(met)
}

func decodeSessions(logged []byte) (met []command.ErasedSession, err error) {
	if len(logged) > 0 {
		err = cborenc.Unmarshal(logged, &met)
	}
	return met, err
}
