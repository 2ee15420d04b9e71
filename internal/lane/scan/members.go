package scan

import (
	"cmp"
	"slices"
	"strings"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/query/ticketparse"
	"example.com/freezeframe/report"
)

// maxNamed is how many people a verdict or a refusal names, of those it could.
const maxNamed = 5

// Member is a session, and when it was in the room.
type Member struct {
	_                 struct{} `cbor:",toarray"`
	Session           string
	Participant, Name string
	Role              report.Role
	From, To          int64
	Open              bool
	Fit               ticketparse.Fit
	Rank              int // higher comes first, in the lists that are cut short
	// Crowd is as in a ticketparse.Person.
	Crowd bool
}

// Stay returns when the session is known to have been in the room.
func (m *Member) Stay() ticketparse.Stay {
	return ticketparse.Stay{Span: clock.Span{From: m.From, To: m.To}, Open: m.Open}
}

func memberAt(lane Lane, slot uint32) Member {
	s, stay := lane.Roster().Session(slot), stayAt(lane, slot)
	if stay.To < lane.Expired() {
		s.Name = "" // the session itself is removed a little later
	}
	return Member{Session: s.ID, Participant: s.Participant, Name: s.Name, Role: s.Role, From: stay.From, To: stay.To, Open: stay.Open}
}

func stayAt(lane Lane, slot uint32) ticketparse.Stay {
	return StayOf(lane.Roster().Stay(slot), lane.Ledger(slot).Ending())
}

// StayOf returns when a session is known to have been in the room.
func StayOf(s *report.Session, e ledger.Ending) ticketparse.Stay {
	stay := ticketparse.Stay{Span: clock.Span{From: s.JoinedAt, To: max(s.JoinedAt+1, e.To)}, Open: !e.Said && s.LeftAt == 0}
	if !e.Said {
		stay.To = max(stay.To, s.LeftAt)
	}
	return stay
}

func bySession(a, b Member) int { return strings.Compare(a.Session, b.Session) }

func byRank(a, b Member) int { return cmp.Or(b.Rank-a.Rank, bySession(a, b)) }

// foremost returns the first few members by rank, one for each person, in the list's own memory.
func foremost(members []Member) (first []Member) {
	slices.SortFunc(members, byRank)
	first = members[:0]
	for _, m := range members {
		if len(first) < maxNamed && !slices.ContainsFunc(first, func(f Member) bool { return f.Participant == m.Participant }) {
			first = append(first, m)
		}
	}
	return first
}

// admit is foremost of the list and one more session, which is cheap when it has no chance.
func admit(first []Member, lane Lane, slot uint32, rank int) []Member {
	if len(first) == maxNamed && byRank(Member{Rank: rank, Session: lane.Roster().ID(slot)}, first[maxNamed-1]) > 0 {
		return first
	}
	m := memberAt(lane, slot)
	m.Rank = rank
	return foremost(append(first, m))
}

func (a *Answer) suggest(q *Question, lane Lane) error {
	if q.Suggest != nil {
		q.Suggest.Suggest(lane.Roster(), func(slot uint32, score int) {
			if stayAt(lane, slot).To >= lane.Expired() {
				a.Suggested = admit(a.Suggested, lane, slot, score)
			}
		})
	}
	return nil
}

func (a *Answer) people(q *Question, lane Lane) error {
	slots := slotsOf(lane.Roster(), q.People)
	if q.Everyone {
		slots = lane.Roster().ByID()
	}
	for _, slot := range slots {
		if lane.Roster().Vacant(slot) {
			continue
		}
		if q.AtMost > 0 && len(a.People) == q.AtMost {
			a.People, a.Populous = nil, true
			break
		}
		m := memberAt(lane, slot)
		if q.Reported {
			m.From = m.Stay().Cover(lane.Ledger(slot).Extent()).From
		}
		a.People = append(a.People, m)
		if s := lane.Roster().Stay(slot); !q.Everyone && (s.Remark != report.Remark{} || lane.Ledger(slot).Tip.Next == 0) {
			a.Registrations = append(a.Registrations, report.Session{ID: m.Session, JoinedAt: s.JoinedAt, LeftAt: s.LeftAt, Remark: s.Remark})
		}
	}
	return nil
}
