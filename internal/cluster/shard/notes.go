package shard

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
)

// datePrefix starts no note's key. Dates are kept apart, so that finding the old notes reads no verdict.
const datePrefix = "\x00"

// Note is a small record of a room. It goes with the room, once it is older than the retention and,
// unless it is command.Nameless, when a name in the room is erased.
type Note struct {
	Key   string
	Value []byte
}

func (s *Shard) note(c *command.Note) (command.Result, error) {
	if strings.HasPrefix(c.Key, datePrefix) {
		return refused(apierr.Invalid, "a note's key cannot start with a zero byte")
	}
	_, result, stop, err := s.guard(&intent{lane: command.LaneName{Room: c.Room}, basis: c.Basis, quotes: true})
	if err != nil {
		return result, err
	}
	home, err := s.home(c.Room)
	if apierr.Is(err, apierr.UnknownRoom) {
		return command.Result{Refusal: apierr.From(err)}, nil
	}
	if stop || err != nil {
		return result, err
	}
	if strings.HasPrefix(c.Key, command.IssuedPrefix) {
		s.change(home)
		home.mu.Unlock()
	}
	s.addUnsealed(len(c.Value))
	owner := laneKey(notePrefix, home.id)
	s.mu.Lock()
	defer s.mu.Unlock()
	found, err := s.table.get(owner+c.Key, new(any)) // under such a key of an earlier release there may be a date
	if !found {
		s.table.put(owner+c.Key, c.Value)
		date := max(s.counters.Timekeeper.LogTime.Now, home.head.Active)
		lists := !s.replaysBefore(boundsFrom) // a note of an earlier release is left to the sweep
		if lists && !home.head.Salted {
			date, c.Quotes = date+1, append(c.Quotes, anybody) // later than any note that lists nobody
		}
		s.table.put(owner+datePrefix+c.Key, date)
		if lists {
			err = errors.Join(err, s.noteQuoted(c.Quotes, home.id, date))
		}
	}
	return command.Result{}, err
}

func (s *Shard) notes(batch *[]command.Note) (none command.Result, _ error) {
	for i := range *batch {
		if _, err := s.note(&(*batch)[i]); err != nil {
			return none, err
		}
	}
	return none, nil
}

// removeNotes runs under Shard.mu.
func (s *Shard) removeNotes(id uint64, spareNameless bool) error {
	owner := laneKey(notePrefix, id)
	notes, err := s.table.under(owner)
	for key := range notes {
		if !spareNameless || !strings.HasSuffix(key[len(owner):], command.Nameless) {
			s.table.delete(key)
		}
	}
	return err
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
	dates, err := s.notesNamed(owner+datePrefix, prefix)
	for key, value := range dates {
		var date int64
		// What is no date is a note that an earlier release took under such a key. It has a date of its own.
		if cborenc.Unmarshal(value, &date) == nil && date < before {
			keys = append(keys, key[len(owner+datePrefix):])
		}
	}
	return keys, err
}

// notesNamed returns the records that Notes means by a prefix. It runs under Shard.mu.
func (s *Shard) notesNamed(owner, prefix string) (edits, error) {
	if prefix == "" || strings.HasSuffix(prefix, "/") {
		return s.table.under(owner + prefix)
	}
	// A list would go through every note since the last seal, and a storm leaves a hundred thousand.
	found := edits{}
	for _, key := range []string{owner + prefix, owner + prefix + command.Nameless} {
		var value cbor.RawMessage
		has, err := s.table.get(key, &value)
		if err != nil {
			return nil, err
		}
		if has {
			found[key] = value
		}
	}
	return found, nil
}

// Notes returns, in order of key, a room's note with a key and its gist. A prefix that is empty or ends with a slash gives all under it.
func (s *Shard) Notes(room, prefix string) (notes []Note, err error) {
	err = s.read(func() error {
		home, err := s.home(room)
		if err != nil {
			return err
		}
		owner := laneKey(notePrefix, home.id)
		s.mu.Lock()
		found, err := s.notesNamed(owner, prefix)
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
