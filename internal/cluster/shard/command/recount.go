package command

import (
	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/votes"
)

// KindRecount is the kind of Recount.
const KindRecount Kind = 18

// Recount adds what a leader has found in reports that were saved before votes were counted.
type Recount struct {
	// Next is how far the recount has then got. The command is refused unless that is one step on.
	Next votes.Recount
	// Votes has a lane's by relay. From cluster version 7 on, they may take some back.
	Lane  uint64                       `cbor:",omitempty"`
	Votes map[string]relayvote.Tallies `cbor:",omitempty"`
	// Unawaited says that verdicts may have been final without those votes, whatever their time. It needs cluster version 7.
	Unawaited bool `cbor:",omitempty"`
	// Marks has those of the lane's senders that release 4.0.0 left out. They need cluster version 8.
	Marks []cohort.Mark `cbor:",omitempty"`
	// Troubles has slices that may hold an incident.
	Troubles []votes.TroubleKey `cbor:",omitempty"`
	// Deferred says that the lane could not be read, and Resumed that one which was deferred is done.
	Deferred, Resumed *votes.Deferred `cbor:",omitempty"`
	// Searched says that the lane was read for a search, and how far that has then got. It needs cluster version 7.
	Searched *votes.Wanted `cbor:",omitempty"`
}

// EndsWait reports whether verdicts that have waited for votes may be final after it.
func (c *Recount) EndsWait() bool {
	return c.Next.Pass == votes.Recounted || c.Searched != nil && c.Searched.Done
}

// NotesTroubles reports whether it is the second pass's on a lane that could be read.
func (c *Recount) NotesTroubles() bool {
	if c.Resumed != nil {
		return c.Resumed.Pass == votes.NotingTroubles
	}
	return c.Lane != 0 && c.Deferred == nil && c.Searched == nil && c.Next.Pass == votes.NotingTroubles
}
