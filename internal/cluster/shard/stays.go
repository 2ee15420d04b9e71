package shard

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"example.com/freezeframe/internal/lane/name"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/varint"
)

const (
	// maxNamesakes bounds the rosters that one shard reads for a name, and maxNameParts the lists that it joins for it.
	maxNamesakes = 64
	maxNameParts = 6
	unknownJoin  = math.MaxInt64
)

var errIndexing = apierr.New(apierr.Unavailable, "the index of people is still being built; name the room, or try again later")

// place is where a session is.
type place struct {
	lane uint64
	slot uint32
}

// Stays finds a person's sessions in this shard's lanes.
func (s *Shard) Stays(ctx context.Context, q *scan.StaysQuestion) (found scan.Stays, err error) {
	if !s.indexed.Load() {
		return found, errIndexing
	}
	err = s.read(func() error {
		joined, err := s.candidates(ctx, q)
		if err != nil {
			return err
		}
		for i, at := range slices.SortedFunc(maps.Keys(joined), func(a, b place) int {
			return cmp.Or(cmp.Compare(joined[b], joined[a]), cmp.Compare(a.lane, b.lane), cmp.Compare(a.slot, b.slot))
		}) {
			if found.More && joined[at] < found.List[len(found.List)-1].Member.From || q.Participant == "" && i == maxNamesakes {
				found.More = true
				break
			}
			stay, fits, err := s.stayAt(q, at)
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			if fits {
				found.Add(scan.Stays{List: []scan.Stay{stay}}, max(1, q.Limit))
			}
		}
		return nil
	})
	return found, err
}

// candidates returns the places that have all of the question's terms, with when each joined.
func (s *Shard) candidates(ctx context.Context, q *scan.StaysQuestion) (map[place]int64, error) {
	terms := []string{idTerm(q.Participant)}
	if q.Participant == "" {
		terms = name.Parts(q.Name)
	}
	terms = terms[:min(len(terms), maxNameParts)]
	// What is not sealed is read first, so that a seal meanwhile hides nothing.
	unsealed := s.unsealedPostings(terms)
	days := map[uint16]bool{}
	for key := range unsealed {
		days[binary.BigEndian.Uint16([]byte(key[1:]))] = true
	}
	stored, err := s.indexedDays()
	for _, d := range stored {
		days[d] = true
	}
	latest := q.Span.To - 1
	if q.After != nil {
		latest = min(latest, q.After.JoinedAt)
	}
	all := map[place]int64{}
	for d := range days {
		if start := int64(d) * day; start+day <= q.Span.From-scan.StayLookBack || start > q.Span.To+scan.StayLookBack || q.Participant == "" && start > latest {
			continue
		}
		var common map[place]int64
		for i, term := range terms {
			if err = cmp.Or(err, ctx.Err()); err != nil || i > 0 && len(common) == 0 {
				break
			}
			before := common
			common = map[place]int64{}
			err = s.eachPosting(d, term, unsealed, func(at place, joined int64) {
				if _, shared := before[at]; (i == 0 || shared) && (joined <= latest || joined == unknownJoin) {
					common[at] = joined
				}
			})
		}
		for at, joined := range common {
			all[at] = min(joined, cmp.Or(all[at], unknownJoin))
		}
	}
	return all, err
}

func (s *Shard) unsealedPostings(terms []string) edits {
	const hashAt = len(postingPrefix) + 2
	hashes := make([]string, len(terms))
	for i, term := range terms {
		hashes[i] = string(termKey(0, term)[hashAt:])
	}
	found := edits{}
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, value := range s.table.unsealed(postingPrefix) {
		if value != nil && slices.Contains(hashes, key[hashAt:hashAt+termHashBytes]) {
			found[key] = value
		}
	}
	return found
}

func (s *Shard) eachPosting(d uint16, term string, unsealed edits, visit func(at place, joined int64)) error {
	prefix := termKey(d, term)
	read := func(key, value []byte) error {
		fields, joined := varint.NewReader(key[len(prefix):]), int64(unknownJoin)
		if offset, size := binary.Uvarint(value); size > 0 {
			joined = int64(d)*day + int64(offset)
		}
		visit(place{fields.Uint(), uint32(fields.Uint())}, joined)
		return nil
	}
	for key, value := range unsealed {
		if strings.HasPrefix(key, string(prefix)) {
			_ = read([]byte(key), value)
		}
	}
	return s.store.Scan(prefix, read)
}

// stayAt confirms a posting by its roster.
func (s *Shard) stayAt(q *scan.StaysQuestion, at place) (stay scan.Stay, fits bool, err error) {
	err = s.readLane(at.lane, func(h *held) {
		stay, fits = q.Stay(h.head.Name.Room, &view{shard: s, held: h, logTime: s.LogTime()}, at.slot)
		if name := h.head.Name; name.Number > 0 {
			stay.Further = &scan.FurtherLane{Shard: s.id, Home: name.Home, Number: name.Number}
		}
	})
	return stay, fits, err
}

// readLane visits a whole lane under its read lock, unless it is gone or hidden.
func (s *Shard) readLane(id uint64, visit func(*held)) error {
	s.mu.Lock()
	h, err := s.hold(id)
	s.mu.Unlock()
	if h == nil {
		return err
	}
	if err := s.readWhole(h); errors.Is(err, ErrNoLane) {
		return nil
	} else if err != nil {
		return err
	}
	defer h.mu.RUnlock()
	if !h.head.Erasing && !h.head.expired(s.LogTime()) {
		visit(h)
	}
	return nil
}
