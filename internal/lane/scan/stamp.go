package scan

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/lane/clock"
)

// StampQuestion asks for a number that is the same on every copy, and is another once the reports that end in a span have
// changed in any way, or the registrations of some people. It reads no report.
//
// A report that is placed for good is never changed, and goes only with its lane or by expiry, which every answer tells of.
// So if the reports that may still move are as they were, and the count of all is too, then so are the rest.
type StampQuestion struct {
	_      struct{} `cbor:",toarray"`
	Ends   clock.Span
	People []string
}

// Stamp answers a StampQuestion.
type Stamp struct {
	_   struct{} `cbor:",toarray"`
	Sum uint64
	// Lanes counts those that have added to the sum. One of release 4.0.0 does not, nor one that is not Stamping.
	Lanes int
}

// Stamping is a Lane that can give a Stamp.
type Stamping interface {
	// Identity is that of no other lane, also if the room is erased and loaded again.
	Identity() (shard uint32, lane uint64)
	// WaitingSum is a hash of the places of the reports that end in a span and may still move.
	WaitingSum(ends clock.Span) uint64
}

// Stamped reports whether the answer's Stamp covers all the lanes. One that rests gives none, and a name may still be read from it.
func (a *Answer) Stamped() bool { return a.Stamp.Lanes > 0 && a.Stamp.Lanes == a.Lanes }

func (a *Answer) stamp(q *Question, lane Lane) error {
	stamping, can := lane.(Stamping)
	if q.Stamp == nil || !can {
		return nil
	}
	reports, err := countReports(lane, q.Stamp.Ends)
	if err != nil {
		return err
	}
	shard, id := stamping.Identity()
	state := fmt.Appendln(nil, shard, id, reports, stamping.WaitingSum(q.Stamp.Ends))
	for _, slot := range slotsOf(lane.Roster(), q.Stamp.People) {
		neverReported := lane.Ledger(slot).Tip.Next == 0
		state = fmt.Appendf(state, "%#v %t\n", lane.Roster().Session(slot), neverReported)
	}
	a.Stamp = Stamp{Sum: xxhash.Sum64(state), Lanes: 1}
	return nil
}

func (s *Stamp) merge(o *Stamp) { s.Sum, s.Lanes = s.Sum+o.Sum, s.Lanes+o.Lanes }
