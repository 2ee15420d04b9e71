// Package notes keeps a room's small records, such as its final verdicts and its shared links, under the id of its home lane.
//
// The first note with a key stands, so a repeat of a command changes nothing. A note may quote people's names, and can
// outlast their sessions, so the package also keeps whom each room's notes quote, for an erasure to find them.
package notes

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/table"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/cborenc"
)

// notePrefix, a home lane's id and a note's key hold the note.
const notePrefix = "t"

// datePrefix starts no note's key. Dates are kept apart, so that finding the old notes reads no verdict.
const datePrefix = "\x00"

// Note is a small record of a room. It goes with the room, once it is older than the retention and,
// unless it is command.Nameless, when a name in the room is erased.
type Note struct {
	Key   string
	Value []byte
}

// Store is a shard's notes at one log time. Its methods take the table's lock, unless they say otherwise.
type Store struct {
	Table *table.Table
	Time  watermark.LogTime
}

// ValidKey reports whether a note may have a key.
func ValidKey(key string) bool { return !strings.HasPrefix(key, datePrefix) }

// Add stores a note with a date, unless the room has one with its key.
func (s Store) Add(home uint64, note Note, date int64, quotes []string) error {
	owner := table.Key(notePrefix, home)
	s.Table.Lock()
	defer s.Table.Unlock()
	found, err := s.Table.Get(owner+note.Key, new(any)) // under such a key of an earlier release there may be a date
	if found {
		return err
	}
	s.Table.Put(owner+note.Key, note.Value)
	s.Table.Put(owner+datePrefix+note.Key, date)
	return errors.Join(err, s.noteQuoted(quotes, home, date))
}

// List returns, in order of key, a room's note with a key and its gist. A prefix that is empty or ends with a slash gives all under it.
func (s Store) List(home uint64, prefix string) (notes []Note, _ error) {
	owner := table.Key(notePrefix, home)
	s.Table.Lock()
	found, err := s.notesNamed(owner, prefix)
	expired, undated := s.expiredNotes(owner, prefix, s.Time.Expired)
	s.Table.Unlock()
	for _, key := range expired {
		delete(found, owner+key)
	}
	for _, key := range slices.Sorted(maps.Keys(found)) {
		note := Note{Key: key[len(owner):]}
		if strings.HasPrefix(note.Key, datePrefix) {
			continue
		}
		if err := cborenc.Unmarshal(found[key], &note.Value); err != nil {
			return notes, err
		}
		notes = append(notes, note)
	}
	return notes, errors.Join(err, undated)
}

// Keys lists the table's keys of a room's notes and their dates. The caller holds the table's lock.
func Keys(t *table.Table, home uint64) ([]string, error) {
	notes, err := t.Under(table.Key(notePrefix, home))
	return slices.Collect(maps.Keys(notes)), err
}

// RemoveNamed removes those of a room's notes that may have a name.
func (s Store) RemoveNamed(home uint64) error {
	s.Table.Lock()
	defer s.Table.Unlock()
	keys, err := Keys(s.Table, home)
	for _, key := range keys {
		if !strings.HasSuffix(key[len(table.Key(notePrefix, home)):], command.Nameless) {
			s.Table.Delete(key)
		}
	}
	return err
}

// RemoveNamedBy is RemoveNamed for the notes that were stored by a time.
func (s Store) RemoveNamedBy(home uint64, by int64) error {
	owner := table.Key(notePrefix, home)
	s.Table.Lock()
	defer s.Table.Unlock()
	keys, err := s.expiredNotes(owner, "", by+1)
	for _, key := range keys {
		if !strings.HasSuffix(key, command.Nameless) {
			s.Table.Delete(owner + key)
			s.Table.Delete(owner + datePrefix + key)
		}
	}
	return err
}

// Expire removes a room's notes that are older than the retention, and reports whether there were any.
func (s Store) Expire(home uint64) (removed bool, err error) {
	owner := table.Key(notePrefix, home)
	s.Table.Lock()
	defer s.Table.Unlock()
	keys, err := s.expiredNotes(owner, "", s.Time.Expired)
	for _, key := range keys {
		s.Table.Delete(owner + key)
		s.Table.Delete(owner + datePrefix + key)
	}
	return len(keys) > 0, err
}

// expiredNotes lists the keys, with a prefix, of the notes that were stored before a time. It runs under the table's lock.
func (s Store) expiredNotes(owner, prefix string, before int64) (keys []string, err error) {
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

// notesNamed returns the records that List means by a prefix. It runs under the table's lock.
func (s Store) notesNamed(owner, prefix string) (table.Edits, error) {
	if prefix == "" || strings.HasSuffix(prefix, "/") {
		return s.Table.Under(owner + prefix)
	}
	// A list would go through every note since the last seal, and a storm leaves a hundred thousand.
	found := table.Edits{}
	for _, key := range []string{owner + prefix, owner + prefix + command.Nameless} {
		var value cbor.RawMessage
		has, err := s.Table.Get(key, &value)
		if err != nil {
			return nil, err
		}
		if has {
			found[key] = value
		}
	}
	return found, nil
}
