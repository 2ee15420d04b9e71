package tombstone

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/report"
)

// A restore learns of an erased room's sessions from the audit logs, where each takes some 60 bytes. A large room's are
// therefore listed by fingerprints, which are short hashes of their tombstones' keys. A command.ErasedSession then has
// the room's hash and many fingerprints, in order. Its times are the latest of theirs, and it is Open if any is.

const (
	// fingerprintBytes lets about one new session in 300 million pass for one of an erased million.
	fingerprintBytes = 6
	// inOneEntry fit a line of the audit log.
	inOneEntry = 700
	// MostFingerprints is what a restore can be given. Past that, a Crowd stands for them.
	MostFingerprints = 2_000_000
)

type fingerprint [fingerprintBytes]byte

func fingerprintOf(hash string, joinedAt int64) fingerprint {
	return fingerprint([]byte(Hash(sessionKey(hash, joinedAt))))
}

func (f fingerprint) compare(other fingerprint) int { return bytes.Compare(f[:], other[:]) }

// hasFingerprints tells such an entry by its length, as the rest of one session's hash is no multiple of fingerprintBytes.
func hasFingerprints(e *command.ErasedSession) bool {
	return len(e.Hash) > partBytes && (len(e.Hash)-partBytes)%fingerprintBytes == 0
}

// AreFingerprints reports whether SessionsIn has returned those. Release 4.0.0 would misread them.
func AreFingerprints(sessions []command.ErasedSession) bool {
	return len(sessions) > 0 && hasFingerprints(&sessions[0])
}

func unpack(packed []byte) (all []fingerprint) {
	all = make([]fingerprint, 0, len(packed)/fingerprintBytes)
	for one := range slices.Chunk(packed, fingerprintBytes) {
		all = append(all, fingerprint(one))
	}
	return all
}

func pack(into []byte, all []fingerprint) []byte {
	for _, f := range all {
		into = append(into, f[:]...)
	}
	return into
}

func inOrder(all []fingerprint) []fingerprint {
	slices.SortFunc(all, fingerprint.compare)
	return slices.Compact(all)
}

// Fingerprints gathers some sessions of one room.
type Fingerprints struct {
	all []fingerprint
	// whole is their Crowd, and since the latest of their Since.
	whole []command.ErasedSession
	since int64
	// vague says that some are not known one by one.
	vague bool
}

// FingerprintsOf gathers the entries of a list.
func FingerprintsOf(sessions []command.ErasedSession) *Fingerprints {
	f := new(Fingerprints)
	for _, one := range sessions {
		f.add(one)
	}
	return f
}

func (f *Fingerprints) add(one command.ErasedSession) {
	f.whole, f.since = Crowd(append(f.whole, one)), max(f.since, one.Since)
	switch {
	case isCrowd(&one), len(f.all) >= MostFingerprints:
		f.vague = true
	case hasFingerprints(&one):
		f.all = append(f.all, unpack(one.Hash[partBytes:])...)
	default:
		// As in BurySessions, each is known without its joined_at too.
		f.all = append(f.all, fingerprintOf(string(one.Hash), 0))
		if one.JoinedAt > one.Since {
			f.all = append(f.all, fingerprintOf(string(one.Hash), one.JoinedAt))
		}
	}
}

// Entries lists them, or else their Crowd.
func (f *Fingerprints) Entries() (entries []command.ErasedSession) {
	if f.vague {
		return f.whole
	}
	f.all = inOrder(f.all)
	for some := range slices.Chunk(f.all, inOneEntry) {
		entry := f.whole[0]
		entry.Hash, entry.Since = pack(slices.Clone(entry.Hash), some), f.since
		entries = append(entries, entry)
	}
	return entries
}

// Index returns a test of whether a session is among them, by its ids and its joined_at.
func (f *Fingerprints) Index(room string) func(*report.Session) bool {
	f.all = inOrder(f.all)
	return func(s *report.Session) bool {
		_, found := slices.BinarySearchFunc(f.all, fingerprintOf(sessionHash(room, s), s.JoinedAt), fingerprint.compare)
		return found
	}
}

// A shard keeps a room's fingerprints in up to 256 crowds, each under the room's hash and their first byte.

// buryFingerprints rewrites each crowd once, however many of the entries add to it.
func (s Set) buryFingerprints(entries []command.ErasedSession, at int64) error {
	type group struct {
		added []fingerprint
		since int64
	}
	groups := map[string]*group{}
	for i := range entries {
		e := &entries[i]
		if !hasFingerprints(e) {
			continue
		}
		key := slices.Clone(e.Hash[:partBytes+1])
		for _, f := range unpack(e.Hash[partBytes:]) {
			key[partBytes] = f[0]
			g := groups[string(key)]
			if g == nil {
				g = new(group)
				groups[string(key)] = g
			}
			g.added, g.since = append(g.added, f), max(g.since, e.Since)
		}
	}
	for key, g := range groups {
		t, err := s.crowd(key)
		if err != nil {
			return err
		}
		t.At, t.Since = max(t.At, at), max(t.Since, g.since)
		t.Fingerprints = pack(nil, inOrder(append(unpack(t.Fingerprints), g.added...)))
		s.Table.Put(crowdPrefix+key, t)
	}
	return nil
}

// hadFingerprint reports whether a restore has listed a session as one that existed by a time.
func (s Set) hadFingerprint(room string, session *report.Session, by int64) (bool, error) {
	f := fingerprintOf(sessionHash(room, session), session.JoinedAt)
	t, err := s.crowd(roomHash(room) + string(f[:1]))
	_, found := sort.Find(len(t.Fingerprints)/fingerprintBytes, func(i int) int { return f.compare(fingerprint(t.Fingerprints[i*fingerprintBytes:])) })
	return t.Since <= by && found, err
}

// InBuryingOrder returns one erasure's entries with their fingerprints in order. The pages in which those were listed each
// touch all of the room's crowds, so burying them as they come would rewrite every crowd for every page.
func InBuryingOrder(entries []command.ErasedSession) (ordered []command.ErasedSession) {
	var printed Fingerprints
	for _, e := range entries {
		if hasFingerprints(&e) {
			printed.add(e)
		} else {
			ordered = append(ordered, e)
		}
	}
	return append(ordered, printed.Entries()...)
}

// Bytes is about what some entries take, encoded.
func Bytes(sessions ...command.ErasedSession) (size int) {
	const besideHash = 20
	for i := range sessions {
		size += len(sessions[i].Hash) + besideHash
	}
	return size
}

// InParts cuts a list into parts of at most so many Bytes, or of one entry.
func InParts(sessions []command.ErasedSession, most int) iter.Seq[[]command.ErasedSession] {
	return func(yield func([]command.ErasedSession) bool) {
		for start, end, size := 0, 0, 0; end < len(sessions); {
			size, end = size+Bytes(sessions[end]), end+1
			if end < len(sessions) && size+Bytes(sessions[end]) <= most {
				continue
			}
			if !yield(sessions[start:end]) {
				return
			}
			start, size = end, 0
		}
	}
}
