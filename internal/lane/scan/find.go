package scan

import (
	"slices"

	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/query/ticketparse"
	"example.com/freezeframe/report"
)

const (
	// maxFound bounds the sessions that an answer lists of those that fit alike. One person's rejoins stay far below it.
	maxFound = 2048
	// aheadMs is more than a stay can reach past the time at which its lane heard of it, unless a clock is wild.
	aheadMs = 3_600_000
)

// Search answers a question's Find from some lanes, one after another.
type Search struct {
	q      *Question
	answer *Answer
	// IDs are the participant ids that the question's words may be.
	IDs []string
}

// NewSearch begins a search whose Finish completes an answer.
func NewSearch(q *Question, answer *Answer) *Search {
	s := &Search{q: q, answer: answer}
	s.IDs, _ = q.Find.Terms()
	return s
}

// counts leaves out the sessions that are too old for the question.
func (s *Search) counts(m *Member, lane Lane) bool {
	kept := m.To >= lane.Expired()
	s.answer.PassedOver = s.answer.PassedOver || kept && m.To < s.q.FindSince
	return kept && m.To >= s.q.FindSince
}

// AddByID takes a lane's sessions of the IDs.
func (s *Search) AddByID(lane Lane) {
	for _, slot := range slotsOf(lane.Roster(), s.IDs) {
		m := memberAt(lane, slot)
		m.Fit = s.q.Find.FitOf(m.Participant, lane.Roster().Session(slot).Name)
		m.Rank = m.Fit.Rank()
		counts := s.counts(&m, lane)
		if counts {
			s.answer.Found = append(s.answer.Found, m)
		}
	}
}

// AddByName takes a session whose name fits.
func (s *Search) AddByName(fit ticketparse.Fit, lane Lane, slot uint32) {
	if int(slot) >= lane.Roster().Len() {
		return // the lane has expired during the search, and has been made again
	}
	if s.q.Panel && !panel.Has(lane.Roster().ID(slot), report.Viewer) {
		return
	}
	m := memberAt(lane, slot)
	counts := s.counts(&m, lane)
	if counts && !slices.Contains(s.IDs, m.Participant) {
		m.Fit, m.Rank = fit, fit.Rank()
		s.answer.Found = append(s.answer.Found, m)
	}
}

// Finish follows the last lane.
func (s *Search) Finish() {
	a := s.answer
	slices.SortFunc(a.Found, bySession)
	a.Found = firstOfEachFit(a.Found)
}

// firstOfEachFit cuts a list that is sorted by session down to maxFound of each fit, and marks those as a Crowd.
// Cutting the parts of a list and then their sum leaves what cutting the whole would, so the lanes do not decide who is listed.
func firstOfEachFit(found []Member) []Member {
	if len(found) <= maxFound {
		return found
	}
	kept, bearers := found[:0], map[ticketparse.Fit]int{}
	for _, m := range found {
		bearers[m.Fit]++
		if bearers[m.Fit] <= maxFound {
			kept = append(kept, m)
		}
	}
	for i := range kept {
		kept[i].Crowd = kept[i].Crowd || bearers[kept[i].Fit] > maxFound
	}
	return kept
}

// Narrowing says what a Find kept to, in a room with too many sessions to search. A higher one has left out more.
type Narrowing uint8

const (
	// NotNarrowed has read every lane in which a name may fit.
	NotNarrowed Narrowing = iota
	// ToFullNames has read the lanes of the question's Focus, and those in which a name has two of its words.
	ToFullNames
	// ToFocus has read the lanes of the Focus. Like the others, it has found every participant whose id was given.
	ToFocus
)

// Dated is a Lane that knows when it last took a session or a report.
type Dated interface{ Changed() int64 }

func (a *Answer) find(q *Question, lane Lane) error {
	if q.Find == nil {
		return nil
	}
	// A lane of an earlier meeting is then spared the index of its names.
	if dated, is := lane.(Dated); is && dated.Changed()+aheadMs < q.FindSince {
		a.PassedOver = true
		return nil
	}
	names := lane.Roster().Names()
	fitting := q.Find.Find(names)
	s := NewSearch(q, a)
	s.AddByID(lane)
	for i := range fitting {
		for _, slot := range fitting[i].Entries {
			s.AddByName(fitting[i].Fit, lane, slot)
		}
	}
	s.Finish()
	return nil
}

// OnlyFinds reports whether the question has a Find, and no other part.
func (q *Question) OnlyFinds() bool {
	return q.Find != nil && q.Suggest == nil && q.People == nil && !q.Everyone && !q.Extent && q.Time().Empty()
}

// FindsInPanel reports whether the question only seeks a name in the panel, and so concerns no lane that has none of that.
func (q *Question) FindsInPanel() bool { return q.Panel && q.OnlyFinds() }
