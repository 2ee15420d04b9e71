// Package tombstone is what a shard remembers of its erasures, so that nothing brings back what they took.
//
// A backend sends a whole session again, name included, to renew its token or to give its left_at, and it does not know
// what has been erased meanwhile. A registration can also reach a log long after its caller was told that it failed.
// So an erasure leaves a tombstone, which is a hash of the ids and a time, and Screen holds each session against them.
// There is one rule. A session that existed by the time of an erasure loses its name if that was erased, and is void
// if its room was erased, unless the registration names that erasure to load the room again. All else is new data.
//
// Most sessions show their age by their joined_at. One that gives none, or was registered ahead, does not. So each
// session that an erasure meets gets a tombstone of its own, at the room's home, which says since when it has existed.
// Tombstones are keys of the shard and no part of a lane, so there can be any number, and they outlast the room.
//
// A room's home orders its registrations and erasures, whatever the proposers' clocks say. An erasure is dated after
// every registration and erasure that has passed the home. A registration that may be older than an erasure is sent
// back, and comes again only if its caller still waits. One that has passed the home can still reach a further lane
// after the erasure, so further lanes have tombstones too.
package tombstone

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"

	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/cborenc"
)

// The first byte of a tombstone's key says what it holds. Hashes of ids follow.
const (
	// roomPrefix holds when a room of that id was last erased.
	roomPrefix = "x"
	// unloadedSuffix, after such a key, holds the same time until the room is loaded again.
	unloadedSuffix = "u"
	// listingPrefix holds a room id's listing.
	listingPrefix = "L"
	// namePrefix, a Place's scope and a participant hold when the name was last erased there. Without the participant, when any was.
	namePrefix = "N"
	// sessionPrefix holds a session.
	sessionPrefix = "S"
	// crowdPrefix holds a crowd or, with one more byte, some of its fingerprints.
	crowdPrefix = "Z"
	// everywherePrefix holds the time of an erasure that every shard keeps, as no one home is known for it.
	// It is of a participant's name in every room, or else InRoom.
	everywherePrefix = "Y"
	// lanePrefix holds a Lane.
	lanePrefix = "X"
)

const (
	// LatestPersonKey holds the latest time under everywherePrefix. Every registration reads it, which saves most the search for theirs.
	LatestPersonKey = everywherePrefix
	// latestKey holds the latest time under roomPrefix and namePrefix.
	latestKey = roomPrefix
	// ScreenedKinds is the prefixes under which every registration looks, nearly always in vain.
	ScreenedKinds = roomPrefix + namePrefix + everywherePrefix + lanePrefix
)

// HashBytes is the length of a Hash.
const HashBytes = 16

// Hash stands for an id in a key.
func Hash(id string) string {
	sum := sha256.Sum256([]byte(id))
	return string(sum[:HashBytes])
}

// Table is a shard's keys, with values in CBOR.
type Table interface {
	Get(key string, into any) (found bool, err error)
	Put(key string, value any)
	Under(prefix string) (map[string][]byte, error)
}

// Set is a shard's tombstones at one log time.
type Set struct {
	Table Table
	// Now is the log time. A tombstone from before Horizon counts as absent, since no token of that age is left.
	Now, Horizon int64
	// NoLanes is for the replay of a log of a release before 3.0.0, which left no tombstone of a lane, and refused nothing by one.
	NoLanes bool
	// ByTimeAlone is for the replay of a log from before sessions had tombstones, which must store the sessions that it stored then.
	ByTimeAlone bool
	// LoadsUnasked is for the log of release 4.0.0, which voided only a session that gave a left_at. It stored any other, and
	// took the name unless the session had ended by the erasure.
	LoadsUnasked bool
	// BeforeRelease6 is for the log of an earlier release, which kept no listing, and judged a stored session as it did any other.
	BeforeRelease6 bool
}

func (s Set) read(key string) (at int64, _ error) {
	if _, err := s.Table.Get(key, &at); err != nil || at < s.Horizon {
		return 0, err
	}
	return at, nil
}

func (s Set) latestOf(keys ...string) (latest int64, _ error) {
	for _, key := range keys {
		at, err := s.read(key)
		if err != nil {
			return 0, err
		}
		latest = max(latest, at)
	}
	return latest, nil
}

// raise puts a time under a key, unless it has a later one.
func (s Set) raise(key string, at int64) error {
	before, err := s.read(key)
	if err == nil && at > before {
		s.Table.Put(key, at)
	}
	return err
}

// Latest returns the time of the shard's latest erasure, or 0.
func (s Set) Latest() (int64, error) { return s.latestOf(latestKey, LatestPersonKey) }

// LatestIn returns that of the latest one that may concern a room.
func (s Set) LatestIn(room string) (int64, error) {
	return s.latestOf(roomPrefix+Hash(room), namePrefix+Hash(room), LatestPersonKey)
}

// RoomErasedAt returns when a room of this id was last erased, or 0.
func (s Set) RoomErasedAt(room string) (int64, error) { return s.read(roomPrefix + Hash(room)) }

// BuryRoom notes the erasure of a room.
func (s Set) BuryRoom(room string, at int64) error {
	err := errors.Join(s.raise(roomPrefix+Hash(room), at), s.raise(latestKey, at))
	if err != nil || s.BeforeRelease6 {
		return err
	}
	return s.raise(unloadedKey(room), at)
}

// BuryEverywhere notes an erasure that every shard is told of: that of the participant with a Hash in every room, or one InRoom.
func (s Set) BuryEverywhere(hash string, at int64) error {
	return errors.Join(s.raise(everywherePrefix+hash, at), s.raise(LatestPersonKey, at))
}

// InRoom stands for an erasure in a room of which only the Hash is known, so that its home cannot be found.
// The participant's Hash is empty for that of the room itself.
func InRoom(room, participant string) string { return room + cmp.Or(participant, Hash("")) }

// People returns the times of the tombstones that every shard keeps, by what BuryEverywhere was given.
func (s Set) People() (map[string]int64, error) {
	people := map[string]int64{}
	stored, err := s.Table.Under(everywherePrefix)
	for key, value := range stored {
		var at int64
		err = errors.Join(err, cborenc.Unmarshal(value, &at))
		people[key[len(everywherePrefix):]] = at
	}
	return people, err
}

// Scan visits the stored keys that have a prefix.
type Scan func(prefix []byte, visit func(key, value []byte) error) error

// Expired finds the keys of the stored tombstones from before a horizon.
func Expired(scan Scan, horizon int64) ([]string, error) {
	asIs := func(at int64) int64 { return at }
	rooms, roomsErr := ExpiredUnder(scan, roomPrefix, horizon, asIs)
	people, peopleErr := ExpiredUnder(scan, everywherePrefix, horizon, asIs)
	lanes, lanesErr := ExpiredUnder(scan, lanePrefix, horizon, func(t Lane) int64 { return t.At })
	names, namesErr := ExpiredUnder(scan, namePrefix, horizon, asIs)
	sessions, sessionsErr := ExpiredUnder(scan, sessionPrefix, horizon, func(t session) int64 { return t.At })
	crowds, crowdsErr := ExpiredUnder(scan, crowdPrefix, horizon, func(t crowd) int64 { return t.At })
	listings, listingsErr := ExpiredUnder(scan, listingPrefix, horizon, func(l listing) int64 { return l.At })
	return slices.Concat(rooms, people, lanes, names, sessions, crowds, listings), errors.Join(roomsErr, peopleErr, lanesErr, namesErr, sessionsErr, crowdsErr, listingsErr)
}

// ExpiredUnder is Expired for any dated values under a prefix.
func ExpiredUnder[T any](scan Scan, prefix string, horizon int64, date func(T) int64) (keys []string, err error) {
	err = scan([]byte(prefix), func(key, value []byte) error {
		var dated T
		err := cborenc.Unmarshal(value, &dated)
		if err == nil && date(dated) < horizon {
			keys = append(keys, string(key))
		}
		return err
	})
	return keys, err
}

// HorizonAt returns the time before which no tombstone is needed, as every session of then has expired with its token.
func HorizonAt(logTime watermark.LogTime) int64 { return logTime.Expired - watermark.TokenLife }
