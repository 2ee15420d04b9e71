package command

import (
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/votes"
)

// KindRecount is the kind of Recount. It needs cluster version 3.
const KindRecount Kind = 18

// Recount adds what a leader has found in reports that were saved before votes were counted.
type Recount struct {
	// Next is how far the recount has then got. The command is refused unless that is one step on.
	Next votes.Recount
	// Votes has a lane's by relay.
	Lane  uint64                       `cbor:",omitempty"`
	Votes map[string]relayvote.Tallies `cbor:",omitempty"`
	// Troubles has slices that may hold an incident.
	Troubles []votes.TroubleKey `cbor:",omitempty"`
}
