package tombstone

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/cborenc"
)

// A room's erasure ends by copying its sessions' tombstones to the cluster's list of erasures, for a restore. There can be
// millions, so that goes a page at a time, and the room's home keeps the place. A try that breaks off has then wasted one
// page at most, and neither a repeat nor the erasure of the id's next meeting lists the same sessions again.

// KeysInPage is read in a fraction of a second, and its fingerprints fit one command.
const KeysInPage = 50_000

// listing is how far the sessions of a room's id have been listed.
type listing struct {
	// ErasedAt is when the id's last room was removed. Each removal begins the pages anew.
	ErasedAt int64
	// From is the time of the earliest tombstones that the list may lack.
	From int64 `cbor:",omitempty"`
	// Next is the key with which the next page begins.
	Next []byte `cbor:",omitempty"`
	Done bool   `cbor:",omitempty"`
	// At dates this record, for its expiry.
	At int64
}

func (s Set) listing(room string) (l listing, _ error) {
	if _, err := s.Table.Get(listingPrefix+Hash(room), &l); err != nil || l.At < s.Horizon {
		return listing{}, err
	}
	return l, nil
}

// OpenListing is for the removal of a room, after which all its sessions have tombstones.
func (s Set) OpenListing(room string, erasedAt int64) error {
	before, err := s.listing(room)
	if err != nil || s.BeforeRelease6 {
		return err
	}
	from := before.From
	if before.Done {
		from = before.ErasedAt + 1 // each erasure is dated after the one before
	}
	s.Table.Put(listingPrefix+Hash(room), listing{ErasedAt: erasedAt, From: from, At: max(erasedAt, s.Now)})
	return nil
}

// NoteListed moves the place on, unless another try has got further, or another room of the id has been removed meanwhile.
func (s Set) NoteListed(room string, upTo *command.Listed) error {
	l, err := s.listing(room)
	if err != nil || s.BeforeRelease6 || l.ErasedAt != upTo.ErasedAt {
		return err
	}
	if bytes.Compare(upTo.Next, l.Next) > 0 {
		l.Next = upTo.Next
	}
	l.Done, l.At = l.Done || upTo.IsLast(), max(l.At, s.Now)
	s.Table.Put(listingPrefix+Hash(room), l)
	return nil
}

// Page is some of an erased room's sessions.
type Page struct {
	Sessions []command.ErasedSession
	// UpTo is for NoteListed, once the list has them. It is nil if they are too few to be worth a command.
	UpTo *command.Listed
}

// SearchFrom is a Search that begins at a key. It visits a few keys in any order, and then the rest in order for as long as visit asks for more.
type SearchFrom func(prefix, from string, visit func(key string, value []byte) (more bool)) error

// Unlisted returns the next page of a room's sessions that the list may lack. after is the UpTo of the caller's last one, if it has had any.
func (s Set) Unlisted(room string, after *command.Listed, search SearchFrom) (page Page, _ error) {
	l, err := s.listing(room)
	if err != nil || l.Done {
		return page, err
	}
	prefix := sessionPrefix + roomHash(room)
	from := max(prefix, string(l.Next))
	if after != nil && after.ErasedAt == l.ErasedAt {
		from = max(from, string(after.Next))
	}
	found, next, err := firstKeys(search, prefix, from)
	for _, one := range found {
		if one.At >= max(l.From, s.Horizon) {
			page.Sessions = append(page.Sessions, one.describe(one.key))
		}
	}
	if wholeAndFew := from == prefix && next == "" && len(page.Sessions) <= mostListed; !wholeAndFew {
		page.Sessions, page.UpTo = FingerprintsOf(page.Sessions).Entries(), &command.Listed{ErasedAt: l.ErasedAt, Next: []byte(next)}
	}
	return page, err
}

type keyedSession struct {
	key string
	session
}

// firstKeys returns, in order, the first KeysInPage tombstones from a key on, and the key of the next if there is one.
func firstKeys(search SearchFrom, prefix, from string) (found []keyedSession, next string, _ error) {
	trim := func() {
		// Of two with one key, the one that was visited first is the later.
		slices.SortStableFunc(found, func(a, b keyedSession) int { return strings.Compare(a.key, b.key) })
		found = slices.CompactFunc(found, func(a, b keyedSession) bool { return a.key == b.key })
		if len(found) > KeysInPage {
			found, next = found[:KeysInPage], found[KeysInPage].key
		}
	}
	var damaged error
	err := search(prefix, from, func(key string, value []byte) bool {
		if next != "" && key >= next {
			return false
		}
		one := keyedSession{key: key}
		damaged = cmp.Or(damaged, cborenc.Unmarshal(value, &one.session))
		if found = append(found, one); len(found) > KeysInPage+KeysInPage/4 {
			trim()
		}
		return damaged == nil
	})
	trim()
	return found, next, cmp.Or(err, damaged)
}
