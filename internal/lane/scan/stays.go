package scan

import (
	"cmp"
	"slices"
	"strings"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/name"
	"example.com/freezeframe/report"
)

// StaysQuestion asks for one person's sessions, over all rooms.
type StaysQuestion struct {
	// Participant is the person's id. Without it, each part of Name must be a part of theirs.
	Participant, Name string
	Span              clock.Span
	// After, if set, leaves out the stays up to this one.
	After *StayKey
	Limit int
	// Expired also finds the stays that are past the retention, and are about to be removed.
	Expired bool
}

// StayKey orders stays, newest first.
type StayKey struct {
	JoinedAt      int64
	Room, Session string
}

// Compare is negative if k comes before other.
func (k StayKey) Compare(other StayKey) int {
	return cmp.Or(cmp.Compare(other.JoinedAt, k.JoinedAt), strings.Compare(k.Room, other.Room), strings.Compare(k.Session, other.Session))
}

// Stay is a session in some room.
type Stay struct {
	Room   string
	Member Member
	LeftAt int64         // as the backend gave it
	Tags   report.Tags   `cbor:",omitempty"`
	Remark report.Remark `cbor:",omitzero"`
	// Further is set if the session is not in its room's home lane.
	Further *FurtherLane `cbor:",omitempty"`
}

// FurtherLane says where a lane is, and which of its room's.
type FurtherLane struct {
	Shard  uint32
	Home   uint64
	Number int
}

// Key returns the stay's place in the order.
func (s *Stay) Key() StayKey { return StayKey{s.Member.From, s.Room, s.Member.Session} }

// Session returns the stay as it was registered.
func (s *Stay) Session() report.Session {
	m := &s.Member
	return report.Session{ID: m.Session, Participant: m.Participant, Name: m.Name, Role: m.Role, JoinedAt: m.From, LeftAt: s.LeftAt, Tags: s.Tags, Remark: s.Remark}
}

// Stays is the first stays that answer a question.
type Stays struct {
	List []Stay
	// More says that others may fit too.
	More bool
}

// StayLookBack, in ms, is how long before a span a stay in it is looked for. One that lasts longer
// is registered again meanwhile, as its token ends, and that keeps it findable by its participant's id.
const StayLookBack = 2 * 24 * 60 * 60 * 1000

// Stay returns the session in a slot of a room's lane, if it answers the question.
func (q *StaysQuestion) Stay(room string, lane Lane, slot uint32) (Stay, bool) {
	if int(slot) >= lane.Roster().Len() {
		return Stay{}, false
	}
	s := Stay{Room: room, Member: memberAt(lane, slot), LeftAt: lane.Roster().Stay(slot).LeftAt, Tags: lane.Roster().Tags(slot), Remark: lane.Roster().Remark(slot)}
	end := s.Member.To
	if s.Member.Open {
		end += StayLookBack // its reports may be on their way, or it never sent any
	}
	kept, inSpan := q.Expired || s.Member.To >= lane.Expired(), s.Member.From < q.Span.To && end > q.Span.From
	afterLastPage := q.After == nil || q.After.Compare(s.Key()) < 0
	return s, q.Fits(s.Member.Participant, s.Member.Name) && kept && inSpan && afterLastPage
}

// Fits reports whether the question may mean this person.
func (q *StaysQuestion) Fits(participant, fullName string) bool {
	if q.Participant != "" {
		return participant == q.Participant
	}
	wanted, own := name.Parts(q.Name), name.Parts(fullName)
	return len(wanted) > 0 && !slices.ContainsFunc(wanted, func(part string) bool { return !slices.Contains(own, part) })
}

// Add merges the stays of other lanes, and keeps the first so many.
func (s *Stays) Add(other Stays, limit int) {
	s.List = append(s.List, other.List...)
	slices.SortFunc(s.List, func(a, b Stay) int { return a.Key().Compare(b.Key()) })
	s.List, s.More = s.List[:min(len(s.List), limit)], s.More || other.More || len(s.List) > limit
}
