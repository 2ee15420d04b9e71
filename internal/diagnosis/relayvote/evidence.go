package relayvote

import (
	"maps"
	"math"
	"slices"
)

// AllRelays, which is no relay's id, stands for the totals of them all and the pieces that belong to those. They have a watermark of their own.
const AllRelays = ""

// Want names the tallies of one relay in some seconds, or those of AllRelays.
type Want struct {
	_       struct{} `cbor:",toarray"`
	Relay   string
	Seconds Seconds
	// Named asks for the rooms' own ids too. With AllRelays, it gets those of the rooms that have a MostlyTroubled tally.
	Named bool
	// About is, with AllRelays, the relay whose control is wanted.
	About string
	// Pooled says that all totals but that of About may come as their sum. Earlier releases have no place for it here, so it travels in the question.
	Pooled bool `cbor:"-"`
}

// Evidence is what some of the data holds for a Want.
type Evidence struct {
	// Tallies lie within the seconds, in no order.
	Tallies Tallies
	// Watermark is the relay's: the least over all that was read.
	Watermark int64
	Names     map[RoomID]string `cbor:",omitempty"`
	// Whole has the erased ids that each stand for all of a room. Any other may be one lane of several.
	Whole []RoomID `cbor:",omitempty"`
	// ForOneRelay says that these totals depend on the want's About, as some votes are late for the controls of some relays only.
	ForOneRelay bool `cbor:",omitempty"`
}

// Settled reports whether a final verdict can have read a second's votes, once their relay has a watermark.
func Settled(second, watermark int64) bool { return second*1000 < watermark-GuardMs }

// InPieces reports whether the marks of a room that voted in time may be split over several ids. How it voted can then not be told.
func (e *Evidence) InPieces() bool {
	return slices.ContainsFunc(e.Tallies, func(t Tally) bool { return t.Erased && !t.Late && !slices.Contains(e.Whole, t.Room) })
}

// BeginAt makes the evidence that of a part of the data that began at a time: all that it has of earlier seconds is late.
func (e *Evidence) BeginAt(t int64) {
	first, all := (t-GuardMs)/1000, e.Tallies
	e.Watermark, e.Tallies = max(e.Watermark, t), AppendWithin(nil, Seconds{First: first, Next: math.MaxInt64}, all...)
	for _, earlier := range AppendWithin(nil, Seconds{Next: first}, all...) {
		earlier.Late = true
		e.Tallies = append(e.Tallies, earlier)
	}
}

// Merge adds the evidence of other parts.
func (e *Evidence) Merge(other *Evidence) {
	e.Tallies, e.Watermark = append(e.Tallies, other.Tallies...), min(e.Watermark, other.Watermark)
	e.Whole, e.ForOneRelay = append(e.Whole, other.Whole...), e.ForOneRelay || other.ForOneRelay
	if e.Names == nil {
		e.Names = other.Names
	} else {
		maps.Copy(e.Names, other.Names)
	}
}
