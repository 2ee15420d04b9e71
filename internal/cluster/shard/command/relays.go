package command

import (
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/votes"
)

// The kinds of StartRelays, Review, notice.Notice and Announced.
const (
	KindStartRelays Kind = 16
	KindReview      Kind = 17
	KindNotice      Kind = 40
	KindAnnounced   Kind = 41
)

// Announced ends a shard's debts to the owners of some votes.
type Announced struct {
	// Serials has, by owner, the latest of the shard's changes that the owner's log has a notice of.
	Serials map[uint32]uint64
}

// StartRelays starts the watermarks of some relays on a shard, if they have not started.
type StartRelays struct {
	Relays []string
	// OldVotes has the votes that release 4.0.0 left out of a time added before the others. It needs cluster version 7.
	OldVotes clock.Span `cbor:",omitzero"`
}

// Review is what the cluster's monitor tells a shard every few seconds.
type Review struct {
	// Lease is the time up to which the relays' watermarks may go. It never falls.
	Lease int64 `cbor:",omitempty"`
	// Start is as in StartRelays.
	Start []string `cbor:",omitempty"`
	// Judged has cases whose incidents this shard keeps, and Audience says which of those give events.
	Judged   []Judged `cbor:",omitempty"`
	Audience incident.Audience
	// Settled has the shard's troubles whose cases are judged for good, and stored.
	Settled []Settled `cbor:",omitempty"`
	// Changed has changes to the evidence of incidents that this shard keeps. Forwarded has its own notes of changes that are done.
	Changed   []incident.Change `cbor:",omitempty"`
	Forwarded []votes.Change    `cbor:",omitempty"`
	// Delivered has the keys of events that need no more attempts.
	Delivered [][]byte `cbor:",omitempty"`
}

// Judged replaces a case's incidents, unless those were judged later.
type Judged struct {
	Case incident.Case
	// At is the shard's own time before the judging began. Closed says that the watermarks had passed.
	At        int64
	Closed    bool
	Incidents []incident.Incident
	// Read is the evidence on which a closed case was judged.
	Read []incident.Evidence `cbor:",omitempty"`
	// Partial says that the case cannot be judged in full. Its other incidents then stay, ended and provisional.
	Partial bool `cbor:",omitempty"`
}

// Settled names a trouble, and how many reports had shown it before its case was judged.
type Settled struct {
	_       struct{} `cbor:",toarray"`
	Key     votes.TroubleKey
	Reports int
}
