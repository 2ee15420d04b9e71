package window

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"
	"strings"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lib/sorted"
)

// Ticks is a set of the 64 ticks of a Ruler.
type Ticks uint64

// Len is the number of ticks in the set.
func (t Ticks) Len() int { return bits.OnesCount64(uint64(t)) }

// First is the earliest tick in the set, and 64 if it is empty.
func (t Ticks) First() int { return bits.TrailingZeros64(uint64(t)) }

// widen adds n ticks on either side of each.
func (t Ticks) widen(n int) Ticks {
	for range min(n, 64) {
		t |= t<<1 | t>>1
	}
	return t
}

// prolong adds n ticks after each.
func (t Ticks) prolong(n int) Ticks {
	for range min(n, 64) {
		t |= t << 1
	}
	return t
}

// Ruler cuts time into 64 ticks of 1<<Shift ms, so that comparing two sessions' trouble takes a few instructions.
type Ruler struct {
	// Span starts at tick 0. Time outside it has no ticks.
	Span  clock.Span
	Shift uint8
}

// NewRuler returns the finest ruler that holds a span and a margin on either side, as far as the limits allow.
// Its ticks are counted from 1970, and its margins from the span's ticks, so that people who were hit together mostly have
// the same ruler. One with margins has only whole ticks, as a raster needs. One without stands for a report, and keeps all that it may.
func NewRuler(span clock.Span, beforeMs, afterMs int64, limits clock.Span) Ruler {
	const finest = 7
	return newRuler(finest, span, beforeMs, afterMs, limits)
}

func newRuler(finest uint8, span clock.Span, beforeMs, afterMs int64, limits clock.Span) Ruler {
	for r := (Ruler{Shift: finest}); ; r.Shift++ {
		ticks := func(ms int64) int64 { return r.round(ms + r.tickMs()/2) }
		r.Span = clock.Span{From: r.round(span.From), To: r.round(span.To-1) + r.tickMs()}
		within := limits
		if afterMs > 0 {
			within = clock.Span{From: r.round(limits.From + r.tickMs() - 1), To: r.round(limits.To)}
		}
		if r.Span = r.Span.Widen(ticks(beforeMs), ticks(afterMs)).Intersect(within); r.Span.Length() <= 64*r.tickMs() {
			return r
		}
	}
}

func (r *Ruler) tickMs() int64 { return 1 << r.Shift }

func (r *Ruler) round(ms int64) int64 { return ms &^ (r.tickMs() - 1) }

// Middle returns the middle of the tick that holds a time.
func (r *Ruler) Middle(ms int64) int64 { return r.round(ms) + r.tickMs()/2 }

// Ticks returns the ticks that the span overlaps.
func (r *Ruler) Ticks(span clock.Span) Ticks {
	from, to := max(span.From, r.Span.From)-r.Span.From, min(span.To, r.Span.To)-r.Span.From
	if from >= to {
		return 0
	}
	return ticksOf(from, to, r.Shift)
}

// ticksOf returns the ticks of a part of a ruler that is not empty, in ms from its start.
func ticksOf(from, to int64, shift uint8) Ticks {
	return Ticks(2)<<((to-1)>>(shift%64)&63) - Ticks(1)<<(from>>(shift%64)&63)
}

// Time is when a tick starts.
func (r *Ruler) Time(tick int) int64 { return r.Span.From + int64(tick)<<r.Shift }

// Probe asks how everybody else fared during one episode.
type Probe struct {
	Ruler Ruler
	// Until is the first report end that must not be read. It is at least Reach after the ruler's span.
	Until int64
	// Core is when the episode was, Opening is its beginning, and Lead is a time clearly before it.
	Core, Opening, Lead Ticks
	// Need is how many ticks of Core a session must have been hit in to have shared the episode.
	Need int
	// Slack is how many ticks the episode's own placement may be off by.
	Slack int
	// Streams are those whose senders' accounts were read. A sender who was lost is judged
	// on the lost streams, and any other on all that they sent.
	Streams []Probed
	// Near is the relay on which the episode was.
	Near string
	// Skip is a session to leave out: the one whose episode it is.
	Skip string
	// Named participants get outcomes of their own, and are listed among the witnesses apart.
	Named []string
	// Witnesses is how many witnesses to list.
	Witnesses int
	// Roll, if set, makes it a RollCall on these ticks.
	Roll Ticks `cbor:",omitempty"`
}

// Probed is what the asker knows of a stream.
type Probed struct {
	Stream
	// Lost says that the episode is about it. Whoever took in such a stream is compared.
	Lost bool
	// Idle is when its sender had nothing to send. At other times its silence is a loss.
	Idle Ticks
}

func (p *Probe) reads() clock.Span {
	ends := endsTelling(p.Ruler.Span)
	ends.To = min(ends.To, p.Until)
	return ends
}

// endsTelling returns the ends of the reports that may tell of a time.
func endsTelling(during clock.Span) clock.Span {
	return during.Widen(Blur, summary.LongestMs+summary.SeamMs)
}

// Class is how one session fared on one sender's streams, next to the episode.
type Class uint8

// The classes.
const (
	// Clean sessions reported on the episode's time, and show nothing.
	Clean Class = iota
	// Partly hit sessions had trouble, but missed the episode's opening or most of it.
	Partly
	// Grazed sessions had light signs for as long as the episode.
	Grazed
	// Later than the episode's opening, these sessions were hit for most of it.
	Later
	// Already troubled sessions were hit throughout, and before it too.
	Already
	// Together with the episode is when these sessions were hit.
	Together
	// Classes is the number of classes.
	Classes
	unseen = Classes
)

// Outcome counts the classes of one sender's viewers on one relay.
type Outcome struct {
	From, Relay string
	// By is set if the outcome is that of one named participant.
	By      string
	Classes [Classes]int
	// Starved is how many of those hit were missing packets, for a quarter of that time or more.
	Starved int
	// Silent is how many had no class because nothing arrived, of a sender whose account was not read.
	Silent int
}

// Add adds the counts of another.
func (o *Outcome) Add(other *Outcome) {
	for class, n := range &other.Classes {
		o.Classes[class] += n
	}
	o.Starved += other.Starved
	o.Silent += other.Silent
}

// Turnout counts the sessions on one relay that were compared on the probe's streams.
type Turnout struct {
	Relay              string
	Compared, Affected int
	// Of the affected sessions, Moved ended up on another relay and Stayed were still on this one well after.
	Moved, Stayed int
}

// Plus returns the sum of two turnouts, under t's relay.
func (t Turnout) Plus(o Turnout) Turnout {
	t.Compared += o.Compared
	t.Affected += o.Affected
	t.Moved += o.Moved
	t.Stayed += o.Stayed
	return t
}

func (t *Turnout) add(other *Turnout) { *t = t.Plus(*other) }

// Source is a participant who was sending through a relay.
type Source struct{ Participant, Relay string }

// Histogram counts sessions by tick.
type Histogram [64]int32

// ProbeAnswer is how the room fared. Its lists are sorted.
type ProbeAnswer struct {
	// Outcomes and Turnouts are complete only in an answer that is Spelled. Until then, some are in the counts and the subtotals.
	Outcomes  []Outcome
	Turnouts  []Turnout
	counts    []*count
	subtotals []subtotal

	Sources []Source
	// Onsets counts, by tick, when the sharply placed affected sessions' first troubled report began.
	Onsets Histogram
	// All counts, by tick, the compared sessions that were losing one of the streams, and Near those on the probe's relay.
	All, Near Histogram

	// Sum covers every compared session. Witnesses is the first Limit of them, and must not be changed. Named is the named ones.
	Sum       verdict.WitnessSum
	Witnesses []verdict.Witness
	Named     []verdict.Witness
	Limit     int
	// ownsWitnesses says that no lane and no other answer has that list.
	ownsWitnesses bool
}

func compareOutcomes(a, b *Outcome) int {
	if a.Relay == b.Relay && a.From == b.From && a.By == b.By {
		return 0 // as when two lanes' are added up, and far cheaper to find out
	}
	if order := strings.Compare(a.From, b.From); order != 0 {
		return order
	}
	if order := strings.Compare(a.Relay, b.Relay); order != 0 {
		return order
	}
	return strings.Compare(a.By, b.By)
}

func compareTurnouts(a, b *Turnout) int { return strings.Compare(a.Relay, b.Relay) }

func compareSources(a, b *Source) int {
	return cmp.Or(cmp.Compare(a.Participant, b.Participant), cmp.Compare(a.Relay, b.Relay))
}

func compareWitnesses(a, b *verdict.Witness) int { return strings.Compare(a.Session, b.Session) }

func (a *ProbeAnswer) merge(b *ProbeAnswer) {
	a.Outcomes = sorted.Merge(a.Outcomes, b.Outcomes, compareOutcomes, (*Outcome).Add)
	a.Turnouts = sorted.Merge(a.Turnouts, b.Turnouts, compareTurnouts, (*Turnout).add)
	a.counts, a.subtotals = append(a.counts, b.counts...), append(a.subtotals, b.subtotals...)
	a.Sources = sorted.Merge(a.Sources, b.Sources, compareSources, func(_, _ *Source) {})
	a.Onsets.add(&b.Onsets)
	a.All.add(&b.All)
	a.Near.add(&b.Near)
	a.Sum.Merge(b.Sum)
	a.Limit = max(a.Limit, b.Limit)
	a.mergeWitnesses(b)
	a.Named = sorted.First(a.Named, b.Named, len(a.Named)+len(b.Named), compareWitnesses)
}

// mergeWitnesses shares a lane's list, which never changes, for as long as it can. Where ids are given out in order, a lane's are neighbours.
func (a *ProbeAnswer) mergeWitnesses(b *ProbeAnswer) {
	suffices := func(first, other []verdict.Witness) bool {
		return len(other) == 0 || len(first) == a.Limit && a.Limit > 0 && first[a.Limit-1].Session < other[0].Session
	}
	switch {
	case suffices(a.Witnesses, b.Witnesses):
		return
	case suffices(b.Witnesses, a.Witnesses) && !b.ownsWitnesses:
		a.Witnesses, a.ownsWitnesses = b.Witnesses, false
		return
	case !a.ownsWitnesses:
		a.Witnesses, a.ownsWitnesses = slices.Grow(slices.Clip(a.Witnesses), len(b.Witnesses)), true
	}
	// Most lanes add one or two, so each is sought and not merged.
	const few = 8
	if len(b.Witnesses) > few {
		a.Witnesses = sorted.First(a.Witnesses, b.Witnesses, a.Limit, compareWitnesses)
		return
	}
	for _, w := range b.Witnesses {
		at := sort.Search(len(a.Witnesses), func(i int) bool { return a.Witnesses[i].Session > w.Session })
		a.Witnesses = slices.Insert(a.Witnesses, at, w)
	}
	a.Witnesses = a.Witnesses[:min(len(a.Witnesses), a.Limit)]
}
