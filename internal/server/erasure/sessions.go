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

// bytesInLine is a hundred sessions. It keeps an entry under 8 kB, which no collector of logs cuts.
const bytesInLine = 4400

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

// owedBytes keeps what a restore is given under its limit of 16 MiB. It is some 280,000 sessions, or two million fingerprints.
const owedBytes = 12_500_000

// abridge lets fingerprints stand for the sessions of the largest erased rooms, and then crowds, until no more than so many bytes are left.
func abridge(erasures []Erasure, most int) {
	var rooms []*Erasure
	size := 0
	for i := range erasures {
		e := &erasures[i]
		size += tombstone.Bytes(e.Sessions...)
		if len(e.Sessions) > 1 && e.Hashes.Participant == (eraser.Hash{}) {
			rooms = append(rooms, e)
		}
	}
	slices.SortStableFunc(rooms, func(a, b *Erasure) int { return tombstone.Bytes(b.Sessions...) - tombstone.Bytes(a.Sessions...) })
	for _, shorten := range []func([]command.ErasedSession) []command.ErasedSession{fingerprints, tombstone.Crowd} {
		for _, e := range rooms {
			if size > most {
				shorter := shorten(e.Sessions)
				size += tombstone.Bytes(shorter...) - tombstone.Bytes(e.Sessions...)
				e.Sessions = shorter
			}
		}
	}
}

func fingerprints(sessions []command.ErasedSession) []command.ErasedSession {
	return tombstone.FingerprintsOf(sessions).Entries()
}

// inPieces lists an erasure with many sessions several times, each with some of them. A restore joins those again.
func inPieces(erasures []Erasure) (pieces []Erasure) {
	for _, e := range erasures {
		if len(e.Sessions) == 0 {
			pieces = append(pieces, e)
		}
		for e.Sessions = range tombstone.InParts(e.Sessions, bytesInLine) {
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
