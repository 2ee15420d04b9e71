// Package notice keeps track of the changes that a shard makes to votes behind a watermark, until their owners know of them.
//
// Votes stay on the shard that counted them. Those behind that shard's watermark are settled: only a late report or an erasure
// changes them. Each relay has one shard as its owner, and so have the totals of all relays. Before such a change is acknowledged,
// a Notice of it is in the log of each owner whose votes it changed. An owner's Board thus covers every acknowledged change, and
// whoever has read it needs no word from any other shard to know that settled votes are still as they were. Package owner relies on that.
//
// Invariants:
//   - The entry that makes a change also puts a debt into its shard's state. The debt therefore outlasts a change of leader, a restart and a restore.
//   - A debt goes only by a later entry, which says that the owner's log has a notice that was written after the change.
//   - While a debt for a session's report stands, every answer on that session's reports says so, as it may be for a repeat of that report.
//   - A notice only makes its owner trust less of what it holds. It is therefore safe to repeat, to delay and to reorder.
package notice

import (
	"maps"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/diagnosis/relayvote"
)

// OwnerOf returns the shard that owns a relay's votes. It is a founding shard, so growth and restores never move it.
// The totals belong to shard 0, without which no relay's watermark moves anyway.
func OwnerOf(relay string, foundingShards int) uint32 {
	if relay == relayvote.AllRelays || foundingShards == 0 {
		return 0
	}
	return uint32(xxhash.Sum64String(relay) % uint64(foundingShards))
}

// Owners is a set of owners. Shards whose numbers are 64 apart share a place in it, which can only make somebody wait for one more.
type Owners uint64

// AllOwners has every shard.
const AllOwners = ^Owners(0)

// Only returns the set of one owner.
func Only(owner uint32) Owners { return 1 << (owner % 64) }

// Time is dealt in turn to so many stripes, each of StripeSeconds. A notice names stripes, so that it stays small whatever
// times its reports claim, and one client that is always late does not make an owner gather all other times again.
const stripes, StripeSeconds = 64, 64

// Stripes is a set of stripes.
type Stripes uint64

// AllStripes covers all time.
const AllStripes = ^Stripes(0)

func stripeOf(second int64) uint64 { return uint64(second) / StripeSeconds % stripes }

// At returns the set of a second's stripe.
func At(second int64) Stripes { return 1 << stripeOf(second) }

// perStripe has a number for each stripe.
type perStripe [stripes]uint64

// raise makes the numbers of some stripes greater than they were, and at least a given one.
func (p *perStripe) raise(some Stripes, least uint64) {
	for stripe := range p {
		if some>>stripe&1 != 0 {
			p[stripe] = max(p[stripe]+1, least)
		}
	}
}

// Notice tells an owner that a shard has changed some of its settled votes, in entries up to an index of that shard's log.
type Notice struct {
	From    uint32
	Index   uint64
	Stripes Stripes
	// Era rises whenever that log may have gone back, so that its earlier indexes mean nothing.
	Era uint64 `cbor:",omitempty"`
}

// Board is what an owner has been told. It is replaced and never changed.
type Board struct {
	// Changed has, for each stripe, a number that each notice raises.
	Changed perStripe
	// Floors has, by shard, the index that a copy of it must have applied to hold every acknowledged change.
	Floors map[uint32]uint64 `cbor:",omitempty"`
	// Eras has the Era of each floor, unless that is 0.
	Eras map[uint32]uint64 `cbor:",omitempty"`
}

// Stamp returns a number that changes with each notice on a second.
func (b *Board) Stamp(second int64) uint64 { return b.Changed[stripeOf(second)] }

func (b *Board) with(n Notice, index uint64) *Board {
	next := &Board{Changed: b.Changed, Floors: map[uint32]uint64{}, Eras: b.Eras}
	maps.Copy(next.Floors, b.Floors)
	switch known := b.Eras[n.From]; {
	case n.Era == known:
		next.Floors[n.From] = max(next.Floors[n.From], n.Index)
	case n.Era > known:
		next.Eras = map[uint32]uint64{}
		maps.Copy(next.Eras, b.Eras)
		next.Floors[n.From], next.Eras[n.From] = n.Index, n.Era
	}
	next.Changed.raise(n.Stripes, index)
	return next
}
