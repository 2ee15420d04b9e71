// Package roster numbers the sessions of one lane.
package roster

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/lib/varint"
	"example.com/freezeframe/report"
)

// Roster gives each session of a lane a slot: 0, 1, 2, ... in order of registration.
// Slots differ between the cluster and a recording, so no finding may depend on them.
// Reads may run together, but not with a change.
//
// It is held as it is stored, so the first ticket on an old keynote decodes next to nothing, and the
// garbage collector has no pointers to follow.
type Roster struct {
	// records has each session's id, participant, name, tags if it has any, and role, and its joined_at less the one before.
	// Its bytes never change, so the texts that a roster returns are parts of it.
	records []byte
	offsets []uint32 // by slot
	stays   []stay
	// remarks has, by slot, those of the few sessions that have one.
	remarks map[uint32]report.Remark
	index
}

type stay struct{ joined, left int64 }

// recordTexts is how many texts a record without tags has.
const recordTexts = 4

// tagsMark starts the text that holds a session's tags, which comes before its role. No valid role starts so,
// and a record without tags is therefore the same as in the releases that had none.
const tagsMark = "\x00"

var errMalformed = errors.New("a roster is malformed")

// Restore returns the roster of so many sessions, none of which has left, of which these were the Records. It keeps them.
func Restore(records []byte, sessions int) (*Roster, error) {
	if sessions < 0 || sessions > len(records) {
		return nil, errMalformed
	}
	r, joined := &Roster{records: records, offsets: make([]uint32, 0, sessions), stays: make([]stay, 0, sessions)}, int64(0)
	for at := 0; at < len(records); {
		r.offsets = append(r.offsets, uint32(at))
		for i, texts := 0, recordTexts; i < texts; i++ {
			length, size := binary.Uvarint(records[at:])
			if size <= 0 || length > uint64(len(records)-at-size) {
				return nil, errMalformed
			}
			if i == recordTexts-1 && length > 0 && records[at+size] == tagsMark[0] {
				texts++
			}
			at += size + int(length)
		}
		later, size := binary.Varint(records[at:])
		if size <= 0 {
			return nil, errMalformed
		}
		at, joined = at+size, joined+later
		r.stays = append(r.stays, stay{joined: joined})
	}
	if r.Len() != sessions {
		return nil, errMalformed
	}
	return r, nil
}

// Records returns all of the roster but left_at and the remarks. Add only appends to it.
func (r *Roster) Records() []byte { return slices.Clip(r.records) }

// Only returns a roster of the sessions in some slots, in that order.
func (r *Roster) Only(slots []uint32) *Roster {
	only := &Roster{offsets: make([]uint32, 0, len(slots)), stays: make([]stay, 0, len(slots))}
	only.records = make([]byte, 0, len(r.records)/max(1, r.Len())*(len(slots)+len(slots)/8+1))
	for _, slot := range slots {
		s := r.Session(slot)
		only.Amend(only.append(&s), s.LeftAt, s.Remark)
	}
	return only
}

// Add returns the session's slot. A known session keeps its first registration, but for what Amend changes.
func (r *Roster) Add(s report.Session) (slot uint32, added bool) {
	slot, known := r.Slot(s.ID)
	if !known {
		slot = r.append(&s)
	}
	r.Amend(slot, s.LeftAt, s.Remark)
	return slot, !known
}

// Edit returns a roster with the same slots, in which the sessions of some, given in order, have been changed.
func (r *Roster) Edit(slots []uint32, change func(*report.Session)) *Roster {
	edited := &Roster{}
	for slot := range uint32(r.Len()) {
		s := r.Session(slot)
		if len(slots) > 0 && slots[0] == slot {
			change(&s)
			slots = slots[1:]
		}
		edited.Amend(edited.append(&s), s.LeftAt, s.Remark)
	}
	return edited
}

// Vacant reports whether a slot's session has expired. Nothing of it is left, not even its id.
func (r *Roster) Vacant(slot uint32) bool { return r.stays[slot].joined == 0 && r.ID(slot) == "" }

// Amend sets a session's left_at, unless that is 0, and adds a remark. A left_at is never before joined_at.
func (r *Roster) Amend(slot uint32, leftAt int64, remark report.Remark) {
	if leftAt != 0 {
		r.stays[slot].left = max(leftAt, r.stays[slot].joined)
	}
	if remark = r.remarks[slot].Then(remark); remark == (report.Remark{}) {
		return
	}
	if r.remarks == nil {
		r.remarks = map[uint32]report.Remark{}
	}
	r.remarks[slot] = remark
}

// Remark returns what the backend has said of the session in a slot.
func (r *Roster) Remark(slot uint32) report.Remark { return r.remarks[slot] }

// Remarked reports whether any session has a remark.
func (r *Roster) Remarked() bool { return len(r.remarks) > 0 }

func (r *Roster) append(s *report.Session) (slot uint32) {
	var before int64
	if r.Len() > 0 {
		before = r.stays[r.Len()-1].joined
	}
	r.offsets, r.stays = append(r.offsets, uint32(len(r.records))), append(r.stays, stay{joined: s.JoinedAt})
	r.records = AppendRecord(r.records, s, before)
	return uint32(r.Len() - 1)
}

// AppendRecord appends what Add appends to Records, given the joined_at of the session before.
func AppendRecord(dst []byte, s *report.Session, joinedBefore int64) []byte {
	for _, text := range [...]string{s.ID, s.Participant, s.Name} {
		dst = varint.AppendBytes(dst, text)
	}
	// The log takes any role, so one that could pass for tags is put behind an empty set of them.
	if s.Tags != "" || strings.HasPrefix(string(s.Role), tagsMark) {
		dst = varint.AppendBytes(dst, tagsMark+s.Tags)
	}
	return binary.AppendVarint(varint.AppendBytes(dst, s.Role), s.JoinedAt-joinedBefore)
}

// Len is the number of sessions.
func (r *Roster) Len() int { return len(r.offsets) }

// cut splits the first text off some records.
func cut(records string) (text, rest string) {
	length, size := int(records[0]), 1
	if length >= 0x80 {
		long, longSize := binary.Uvarint([]byte(records[:min(len(records), binary.MaxVarintLen64)]))
		length, size = int(long), longSize
	}
	return records[size : size+length], records[size+length:]
}

func (r *Roster) record(slot uint32) string {
	return unsafe.String(unsafe.SliceData(r.records), len(r.records))[r.offsets[slot]:]
}

// ID returns the id of the session in a slot.
func (r *Roster) ID(slot uint32) string {
	id, _ := cut(r.record(slot))
	return id
}

// Participant returns whose session is in a slot.
func (r *Roster) Participant(slot uint32) string {
	_, rest := cut(r.record(slot))
	participant, _ := cut(rest)
	return participant
}

// Stay returns the session in a slot with nothing but its times and its remark, which is several times quicker than Session.
func (r *Roster) Stay(slot uint32) *report.Session {
	return &report.Session{JoinedAt: r.stays[slot].joined, LeftAt: r.stays[slot].left, Remark: r.remarks[slot]}
}

// Session returns the session in a slot.
func (r *Roster) Session(slot uint32) report.Session {
	id, rest := cut(r.record(slot))
	participant, rest := cut(rest)
	name, rest := cut(rest)
	tags, rest := cutTags(rest)
	role, _ := cut(rest)
	return report.Session{ID: id, Participant: participant, Name: name, Role: report.Role(role), JoinedAt: r.stays[slot].joined, LeftAt: r.stays[slot].left, Tags: tags, Remark: r.remarks[slot]}
}

// Tags returns the tags of the session in a slot. It copies nothing.
func (r *Roster) Tags(slot uint32) report.Tags {
	rest := r.record(slot)
	for range recordTexts - 1 {
		_, rest = cut(rest)
	}
	tags, _ := cutTags(rest)
	return tags
}

// cutTags splits the tags, if there are any, off what follows a record's name.
func cutTags(records string) (tags report.Tags, rest string) {
	text, rest := cut(records)
	if packed, tagged := strings.CutPrefix(text, tagsMark); tagged {
		return report.Tags(packed), rest
	}
	return "", records
}

// Hash identifies a session by values that do not depend on its slot, for sums over sets of sessions.
// Such sums are no defence against forgery whatever is summed, so it need only be quick and well mixed.
func Hash(session, participant string) [2]uint64 {
	const odd = 0x9e3779b97f4a7c15
	id, person := xxhash.Sum64String(session), xxhash.Sum64String(participant)
	return [2]uint64{mix(id ^ mix(person)), mix(person*odd + mix(id+odd))}
}

// mix is the finisher of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Hash returns Hash of the session in a slot.
func (r *Roster) Hash(slot uint32) [2]uint64 {
	id, rest := cut(r.record(slot))
	participant, _ := cut(rest)
	return Hash(id, participant)
}
