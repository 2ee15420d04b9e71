package shard

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
)

// datePrefix starts no note's key. Dates are kept apart, so that finding the old notes reads no verdict.
const datePrefix = "\x00"

// Note is a small record of a room. It goes with the room, when a name in the room is erased, and once it is older than the retention.
type Note struct {
	Key   string
	Value []byte
}

func (s *Shard) note(c *command.Note) (command.Result, error) {
	home, err := s.home(c.Room)
	if apierr.Is(err, apierr.UnknownRoom) {
		return command.Result{Refusal: apierr.From(err)}, nil
	}
	if err != nil {
		return command.Result{}, err
	}
	s.changed.bytes += len(c.Value)
	owner := laneKey(notePrefix, home.id)
	s.mu.Lock()
	defer s.mu.Unlock()
	found, err := s.table.get(owner+c.Key, new([]byte))
	if !found {
		s.table.put(owner+c.Key, c.Value)
		s.table.put(owner+datePrefix+c.Key, max(s.counters.Timekeeper.LogTime.Now, home.head.Active))
	}
	return command.Result{}, err
}

// expireNotes removes a lane's notes that were stored before a time, and reports whether there were any.
func (s *Shard) expireNotes(id uint64, before int64) (removed bool, err error) {
	owner := laneKey(notePrefix, id)
	s.mu.Lock()
	defer s.mu.Unlock()
	keys, err := s.expiredNotes(owner, "", before)
	for _, key := range keys {
		s.table.delete(owner + key)
		s.table.delete(owner + datePrefix + key)
	}
	return len(keys) > 0, err
}

// expiredNotes lists the keys, with a prefix, of the notes that were stored before a time. It runs under Shard.mu.
func (s *Shard) expiredNotes(owner, prefix string, before int64) (keys []string, err error) {
	dates, err := s.table.under(owner + datePrefix + prefix)
	for key, value := range dates {
		var date int64
		if err := cborenc.Unmarshal(value, &date); err != nil {
			return nil, err
		}
		if date < before {
			keys = append(keys, key[len(owner+datePrefix):])
		}
	}
	return keys, err
}

// Notes returns the notes of a room whose keys start with prefix, in order of key.
func (s *Shard) Notes(room, prefix string) (notes []Note, err error) {
	err = s.read(func() error {
		home, err := s.home(room)
		if err != nil {
			return err
		}
		owner := laneKey(notePrefix, home.id)
		s.mu.Lock()
		found, err := s.table.under(owner + prefix)
		expired, undated := s.expiredNotes(owner, prefix, s.LogTime().Expired)
		s.mu.Unlock()
		for _, key := range expired {
			delete(found, owner+key)
		}
		for _, key := range slices.Sorted(maps.Keys(found)) {
			note := Note{Key: key[len(owner):]}
			if strings.HasPrefix(note.Key, datePrefix) {
				continue
			}
			if err := cborenc.Unmarshal(found[key], &note.Value); err != nil {
				return err
			}
			notes = append(notes, note)
		}
		return errors.Join(err, undated)
	})
	return notes, err
}
