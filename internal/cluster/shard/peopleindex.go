package shard

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/lane/name"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/report"
)

// The people index leads from a participant's id, or a part of a name, to the slots of this shard's own lanes.
// So it changes in the same command as the roster, and no write crosses shards.
// A posting is only a hint: the roster confirms each one, so one too many does no harm.
// One too few hides a name from its erasure, so a session's id has a posting for as long as the session is kept.
const (
	postingPrefix    = "P" // a day, a term's hash, a lane's id and a slot: joined_at, less the day's start
	indexedDayPrefix = "Q" // a day that has postings: how many 256ths of them have been removed

	termHashBytes = 6
	// sessionPostingBytes is about the memory that the changes to one session's postings take until they are sealed.
	sessionPostingBytes = 300
	// peopleIndexVersion changes with the terms or the keys. A shard at a lower one indexes its rosters again.
	peopleIndexVersion = 1
	// indexStep is how many sessions a tick indexes meanwhile, and removeStep how many expired postings a checkpoint removes, roughly.
	indexStep  = 2000
	removeStep = 20_000
)

// peopleIndex is the index's part of the shard's state.
type peopleIndex struct {
	Version int
	// Unindexed is the highest id of the lanes whose earlier sessions are not in it yet.
	Unindexed uint64
	// LongStays says that a session that outlives the postings of its day gets later ones, as from release 3.0.0.
	// Unrenewed is the highest id of the lanes from before that are still to be searched for them.
	LongStays bool   `cbor:",omitempty"`
	Unrenewed uint64 `cbor:",omitempty"`
}

func dayOf(at int64) uint16 { return uint16(max(0, at) / day) }

func dayKey(prefix string, day uint16) []byte {
	return binary.BigEndian.AppendUint16([]byte(prefix), day)
}

func termKey(day uint16, term string) []byte { return appendTermKey(nil, day, term) }

func appendTermKey(key []byte, day uint16, term string) []byte {
	key = binary.BigEndian.AppendUint16(append(key, postingPrefix...), day)
	return binary.BigEndian.AppendUint64(key, xxhash.Sum64String(term))[:len(key)+termHashBytes]
}

func postingKey(day uint16, term string, lane uint64, slot uint32) string {
	key := appendTermKey(make([]byte, 0, 32), day, term)
	return string(binary.AppendUvarint(binary.AppendUvarint(key, lane), uint64(slot)))
}

// indexedDays lists the days that have stored postings.
func (s *Shard) indexedDays() (days []uint16, err error) {
	err = s.store.Scan([]byte(indexedDayPrefix), func(key, _ []byte) error {
		days = append(days, binary.BigEndian.Uint16(key[1:]))
		return nil
	})
	return days, err
}

// idTerm is no part of any name.
func idTerm(participant string) string { return " " + participant }

// postings are changes to the index that wait for their command's end, as the table is not locked under a lane.
type postings struct {
	edits []posting // of two with one key, the later one stands
	days  []uint16
}

type posting struct {
	key   string
	value []byte
}

func (p *postings) set(day uint16, term string, lane uint64, slot uint32, value []byte) {
	if p.edits = append(p.edits, posting{postingKey(day, term, lane, slot), value}); value != nil && !slices.Contains(p.days, day) {
		p.days = append(p.days, day)
	}
}

func (p *postings) add(s *report.Session, lane uint64, slot uint32) {
	joined := binary.AppendUvarint(nil, uint64(max(0, s.JoinedAt)%day))
	for _, term := range append(name.Parts(s.Name), idTerm(s.Participant)) {
		p.set(dayOf(s.JoinedAt), term, lane, slot, joined)
	}
}

// renew keeps a long stay within the look-back of a search for its id. Such a posting has no joined_at.
func (p *postings) renew(participant string, lane uint64, slot uint32, now int64) {
	p.set(dayOf(now), idTerm(participant), lane, slot, []byte{})
}

// index adds the postings of a session that was last heard of at now.
func (s *Shard) index(session *report.Session, lane uint64, slot uint32, now int64) {
	s.postings.add(session, lane, slot)
	if dayOf(now) != dayOf(session.JoinedAt) {
		s.postings.renew(session.Participant, lane, slot, now)
	}
}

// renewJoinedBefore renews the sessions that began before a time, under the lock of a lane that is whole.
// A lane gets an Expire each day from when its first registration's day has expired, which is two days before that day's postings go.
func (s *Shard) renewJoinedBefore(h *held, before int64) {
	roster, now := h.lane.Roster(), s.counters.Timekeeper.LogTime.Now
	for slot := range uint32(roster.Len()) {
		if joined := roster.Stay(slot).JoinedAt; joined < before && dayOf(joined) != dayOf(now) && !roster.Vacant(slot) {
			s.postings.renew(roster.Participant(slot), h.id, slot, now)
		}
	}
}

// indexAdmitted indexes a registration, under its lane's lock.
func (s *Shard) indexAdmitted(h *held, session *report.Session, slot uint32, added bool, now int64) {
	switch roster := h.lane.Roster(); {
	case added:
		session.JoinedAt = roster.Stay(uint32(roster.Len() - 1)).JoinedAt
		s.index(session, h.id, slot, now)
	case !closing(*session):
		s.postings.renew(session.Participant, h.id, slot, now)
	}
}

// unindex takes some sessions' names out of the index, and their ids too if asked. It runs under the lock of a lane that is whole.
func (s *Shard) unindex(h *held, slots []uint32, ids bool) {
	for _, slot := range slots {
		session := h.lane.Roster().Session(slot)
		terms := name.Parts(session.Name)
		if ids {
			terms = append(terms, idTerm(session.Participant))
		}
		for _, term := range terms {
			s.postings.set(dayOf(session.JoinedAt), term, h.id, slot, nil)
		}
	}
}

// savePostings ends a command that may have changed the index.
func (s *Shard) savePostings() {
	if s.postings.edits == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.postings.edits {
		s.table.set(p.key, p.value)
	}
	for _, day := range s.postings.days {
		s.table.set(string(dayKey(indexedDayPrefix, day)), []byte{0})
	}
	s.postings = postings{}
}

// indexEarlier indexes, at each tick, some of the rosters that were stored before the index had this version.
// It then looks for their long stays, while searches are answered.
func (s *Shard) indexEarlier() error {
	state := &s.counters.People
	if state.Version < peopleIndexVersion {
		*state = peopleIndex{Version: peopleIndexVersion, Unindexed: s.counters.LastLane}
	}
	if !state.LongStays {
		state.LongStays, state.Unrenewed = true, s.counters.LastLane
	}
	next, visit := &state.Unindexed, s.indexLane
	if state.Unindexed == 0 {
		next, visit = &state.Unrenewed, func(h *held) { s.renewJoinedBefore(h, cmp.Or(h.head.Created, h.head.LastExpiry)-day) }
	}
	for done := 0; *next > 0 && done < indexStep; *next-- {
		sessions, err := s.visitWhole(*next, visit)
		if err != nil {
			return err
		}
		done += 1 + sessions
	}
	s.savePostings()
	s.indexed.Store(state.Version >= peopleIndexVersion && state.Unindexed == 0)
	return nil
}

// visitWhole visits a lane under its lock, if it is still there, and returns how many sessions it has.
func (s *Shard) visitWhole(id uint64, visit func(*held)) (sessions int, err error) {
	s.mu.Lock()
	_, resident := s.lanes[id]
	h, err := s.hold(id)
	if !resident {
		delete(s.lanes, id) // or memory would fill with the whole retention's lanes
	}
	s.mu.Unlock()
	if h == nil {
		return 0, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := s.recall(h); errors.Is(err, ErrNoLane) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	visit(h)
	return h.lane.Len(), nil
}

func (s *Shard) indexLane(h *held) {
	roster := h.lane.Roster()
	for slot := range uint32(roster.Len()) {
		if session := roster.Session(slot); !roster.Vacant(slot) {
			s.index(&session, h.id, slot, max(session.JoinedAt, h.lane.Ledger(slot).Ending().To))
		}
	}
}

// removeExpiredPostings removes a part of the oldest day that no search reaches any more.
func (s *Shard) removeExpiredPostings(commit *history.Commit, c *checkpoint) error {
	var marker []byte
	var part int
	err := s.store.Scan([]byte(indexedDayPrefix), func(key, value []byte) error {
		if marker == nil && binary.BigEndian.Uint16(key[1:]) < dayOf(c.counters.Timekeeper.LogTime.Expired-scan.StayLookBack) {
			marker, part = slices.Clone(key), int(value[0])
		}
		return nil
	})
	if marker == nil {
		return err
	}
	for removed := 0; err == nil && part < 256 && removed < removeStep; part++ {
		err = s.store.Scan([]byte{postingPrefix[0], marker[1], marker[2], byte(part)}, func(key, _ []byte) error {
			commit.Delete(key)
			removed++
			return nil
		})
	}
	if commit.Delete(marker); part < 256 {
		commit.Put(marker, []byte{byte(part)})
	}
	return err
}
