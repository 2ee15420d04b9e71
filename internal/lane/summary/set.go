// Package summary builds and stores what a lane's reports show of each track and relay: sums
// by the second, and each session's intervals of watching and of trouble. Package window answers questions from it.
//
// A Set holds any share of a lane's reports. Everything in it is either a sum
// over reports or a union of their intervals, so an answer depends on the
// reports alone: not on their order, nor on how they are split over sets and lanes.
package summary

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

const (
	// Reach is how far, in ms, before its end a report counts in a grid. It is also how far
	// a report may reach back and still be joined with its neighbours, which forgets its end.
	Reach = 12_000
	// LongestMs is the most of one report that counts at all: a background tab's minute.
	LongestMs = 64_000
	// SeamMs closes the cracks that jitter in placement leaves between a session's reports.
	SeamMs = 128
	// freezeReachMs bounds how far a booked freeze is dated back. A longer one shows as stalls.
	freezeReachMs = 3000
	// A report is vague if it is placed worse than sharpErrMs or is longer than sharpDurMs.
	sharpErrMs = 250
	sharpDurMs = 2200
	// Blur bounds, in ms, how far a vague report's trouble is spread to either side.
	Blur = 3500
)

// Set is the windows of some of a lane's reports. Reads may run together, but not with Add.
type Set struct {
	Counts
	// told covers all the time that the reports tell of.
	Covers clock.Span

	// Watching says when each session reported, and in which shape; marks, when a stream of its had a sign.
	// Under heavy loss a stream is Hurt and Lossy by turns. Probes do not care which, so marks has both as
	// Lossy, which joins them into one interval, and hurts has the Hurt ones again.
	Watching, Marks, Hurts Intervals

	// sealed is set if the set was decoded. It reads its sections when they are needed.
	sealed *sections
	// serial is not 0 once the set is kept.
	serial uint64
	// lasting says that the lane keeps its reports, at their placements, when the set itself goes.
	lasting bool
}

// Stream is one sender's track.
type Stream struct {
	From  string
	Track string
	Kind  report.Kind
}

// Compare orders streams by sender, track and kind.
func (s Stream) Compare(o Stream) int {
	if s.From != o.From {
		return strings.Compare(s.From, o.From)
	}
	return cmp.Or(strings.Compare(s.Track, o.Track), cmp.Compare(s.Kind, o.Kind))
}

// Within returns the sets that have reports that end in a span.
func Within(sets []*Set, ends clock.Span) []*Set {
	var found []*Set
	for _, s := range sets {
		if s.Ends.Overlaps(ends) {
			found = append(found, s)
		}
	}
	return found
}

// Shape is where a session is and what it takes in.
type Shape struct {
	Relay   uint32
	Sends   bool
	Streams []uint32
}

// builder is what only a set that still takes reports needs.
type builder struct {
	// number tells the set from all others, whether or not it is kept.
	number   uint64
	plans    map[*report.Layout]*Plan
	streamID map[Stream]uint32
	relayID  map[string]uint32
	shapeID  map[string]uint32
	lines    map[line]*tally
	watched  []*tally // by shape
	// newestOn has, by relay, the last of its tallies that was made.
	newestOn []*tally
	// latestPlan has, by stream, the last plan that took it in.
	latestPlan []*Plan
	arrivals   arrivals
	pages      int
	planned    int
	readings   []trackState

	runs, marks Log
	instalments instalments
	// narrow, if set, says which tracks to take in.
	narrow *Pruning
	// weight is what a report counts for in the sums: 1, or -1 while it is withdrawn.
	weight int64
}

// Plan is how to read the rows of one layout.
type Plan struct {
	sends  bool
	relay  uint32
	tracks []plannedTrack
	// received is all of the layout's tracks, also those that are not taken in.
	received []report.Received
	// watched is indexed by hidden, and holds the shape's tally once it has been needed.
	watched [2]*tally
}

type plannedTrack struct {
	columns *report.Received
	stream  uint32
	// voice is what Plan.voiceOf has found, plus two.
	voice   int32
	trouble *tally
}

type trackState struct {
	sign   symptom.Sign
	flags  Traits
	dark   bool
	lostMs int64
}

// NewSet returns an empty set.
func NewSet() *Set {
	return &Set{Counts: Counts{open: &builder{
		plans: map[*report.Layout]*Plan{}, streamID: map[Stream]uint32{}, relayID: map[string]uint32{},
		shapeID: map[string]uint32{}, lines: map[line]*tally{}, weight: 1, number: serials.Add(1),
	}}}
}

var serials atomic.Uint64

// Keep says that the set outlives a question, so that what is worked out from it may be cached. It must not be in use yet.
func (s *Set) Keep() { s.serial = serials.Add(1) }

// KeepUntilSealed is Keep for a set that goes only when a block takes its place, with all its reports.
func (s *Set) KeepUntilSealed() {
	s.Keep()
	s.lasting = true
}

// Lasting reports whether the set is kept until it is sealed.
func (s *Set) Lasting() bool { return s.lasting }

// KeepAs is Keep for the set of a lane's block, which is the same whenever it is read. Its serial is distinct only within the lane.
func (s *Set) KeepAs(block uint64) { s.serial = SerialOf(block) }

// SerialOf returns the Serial of a block's set.
func SerialOf(block uint64) uint64 { return blockSerial | block }

// blockSerial is set in the serial of a block's set, and in no other.
const blockSerial = 1 << 63

// Sealed reports whether the set will never change. A block's set that was worked out from its reports is Sealed, though it is Open too.
func (s *Set) Sealed() bool { return !s.Open() || s.serial&blockSerial != 0 }

// Serial tells a kept set from all others. It is 0 for one that nothing may be cached of.
func (s *Set) Serial() uint64 { return s.serial }

// Add counts one report. Each report of a lane goes to one set, once. A decoded set takes no more.
func (s *Set) Add(slot uint32, at clock.Placement, layout *report.Layout, row *report.Row) {
	dur, hidden := row.Duration(), row.Hidden.On()
	p := s.Plan(layout)
	s.AddPlain(slot, at, p, dur, hidden)
	if s.open.read(p, row, dur, hidden) {
		s.mark(slot, p, spanCovered(at, dur), at)
	}
}

func spanCovered(at clock.Placement, dur int64) clock.Span {
	return clock.Span{From: at.End - min(dur, LongestMs), To: at.End}
}

// AddPlain is Add for a report in which no track has a sign. See PlainSieve.
func (s *Set) AddPlain(slot uint32, at clock.Placement, p *Plan, dur int64, hidden bool) {
	b := s.open
	s.Ends = s.Ends.Cover(clock.Instant(at.End))
	if b.weight > 0 {
		b.arrivals.add(at.End)
	} else {
		b.arrivals.remove(at.End)
	}

	interval, watched := spanCovered(at, dur), s.tallyOf(p, hidden)
	s.Covers = s.Covers.Cover(interval.Widen(SeamMs+Blur+freezeReachMs, Blur))
	run := intervalOf(slot, uint32(watched.id), 0, interval.Widen(SeamMs, 0), at.End)
	if s.Watching.add(&run, interval.Length()-jitterOf(interval)) {
		run.Traits |= prolonging
	}
	if b.runs.followed.Load() {
		b.runs.add(&run)
	}
	b.spread(watched, interval, nil)
}

// read fills b.readings, and reports whether any track has a sign.
func (b *builder) read(p *Plan, row *report.Row, dur int64, hidden bool) (troubled bool) {
	b.readings = slices.Grow(b.readings[:0], len(p.tracks))[:len(p.tracks)]
	miscounted := symptom.MiscountsPackets(p.received, row.At)
	for i := range p.tracks {
		c, r := p.tracks[i].columns, &b.readings[i]
		if !symptom.Watched(c, hidden) {
			*r = trackState{}
			continue
		}
		sample := symptom.Sample{Kind: c.Kind, Dur: dur, Packets: row.At(c.Packets), Lost: row.At(c.Lost)}
		if miscounted {
			sample.Packets, sample.Lost = 0, 0
		}
		if c.Kind == report.Audio {
			sample.Concealed, sample.Silent = row.At(c.ConcealedMs), row.At(c.SilentConcealedMs)
		} else {
			sample.Arrived, sample.Decoded, sample.Frozen = row.At(c.FramesReceived), row.At(c.FramesDecoded), row.At(c.FreezeMs)
		}
		if sample.Plain() {
			*r = trackState{}
			continue
		}
		r.sign, r.lostMs = sample.Read()
		if r.sign != symptom.Fine {
			troubled, r.dark, r.flags = true, sample.Dark(), 0
			if r.dark || sample.Loss() != symptom.Fine {
				r.flags = Starved
			}
		}
	}
	return troubled
}

func (s *Set) mark(slot uint32, p *Plan, interval clock.Span, at clock.Placement) {
	b, dur := s.open, interval.Length()
	var flags Traits
	var blur int64
	if at.Err > sharpErrMs || dur > sharpDurMs {
		flags, blur = Vague, min(max(0, int64(at.Err)), Blur)
	}
	for i, r := range b.readings {
		if r.sign == symptom.Fine {
			continue
		}
		t := &p.tracks[i]
		if r.sign == symptom.Quiet && t.columns.Kind == report.Video && p.voiceOf(t) >= 0 && b.readings[p.voiceOf(t)].sign == symptom.Hurt {
			r.sign = symptom.Hurt // A camera that is switched off does not take the voice with it.
		}
		during := interval.Widen(blur, blur)
		if t.columns.Kind != report.Audio && r.lostMs != dur {
			during.From -= min(r.lostMs, freezeReachMs)
		}
		sign := r.sign
		if sign == symptom.Hurt {
			hurt := intervalOf(slot, t.stream, Traits(sign), during, at.End)
			s.Hurts.add(&hurt, 0)
			sign = symptom.Lossy
		}
		if r.dark {
			// The outage began in the report before, which may have no sign of it.
			during.From -= report.DefaultDur
		}
		mark := intervalOf(slot, t.stream, Traits(sign)|r.flags|flags, during, at.End)
		s.Marks.add(&mark, 0)
		if b.marks.followed.Load() {
			b.marks.add(&mark)
		}
		if r.lostMs > 0 && dur > 0 {
			b.countLoss(t, p.relay, interval, r)
		}
	}
}

// Plan returns the set's plan for a layout.
func (s *Set) Plan(layout *report.Layout) *Plan {
	b := s.open
	if p := b.plans[layout]; p != nil {
		return p
	}
	p := &Plan{sends: len(layout.Shape.Sent) > 0, received: layout.Shape.Received, relay: intern(b.relayID, &s.Relays, layout.Shape.Relay)}
	p.tracks = make([]plannedTrack, 0, len(layout.Shape.Received))
	var stream uint32
	for i := range layout.Shape.Received {
		t := &layout.Shape.Received[i]
		if !takenIn(t) || b.narrow != nil && !b.narrow.needs(layout.Shape.Received, i) {
			continue
		}
		// A room's clients list its streams in much the same order, which spares the map.
		named := Stream{From: t.From, Track: t.Track, Kind: t.Kind}
		stream++
		if int(stream) >= len(s.Streams) || s.Streams[stream] != named {
			stream = intern(b.streamID, &s.Streams, named)
		}
		if int(stream) == len(b.latestPlan) {
			b.latestPlan = append(b.latestPlan, nil)
		}
		if b.latestPlan[stream] != p {
			b.latestPlan[stream], p.tracks = p, append(p.tracks, plannedTrack{columns: t, stream: stream})
		}
	}
	b.plans[layout] = p
	b.planned += len(p.tracks) + 1
	return p
}

func takenIn(t *report.Received) bool { return symptom.Watched(t, false) && symptom.Legible(t) }

// voiceOf returns the index of the last audio track of a track's sender, or -1. Few plans are ever asked.
func (p *Plan) voiceOf(t *plannedTrack) int32 {
	if t.voice == 0 {
		t.voice = 1
		for i := range p.tracks {
			if c := p.tracks[i].columns; c.Kind == report.Audio && c.From == t.columns.From {
				t.voice = int32(i) + 2
			}
		}
	}
	return t.voice - 2
}

func intern[T comparable](ids map[T]uint32, list *[]T, value T) uint32 {
	id, known := ids[value]
	if !known {
		id = uint32(len(*list))
		ids[value] = id
		// Append grows a long list by a quarter at a time, which leaves four times its size behind as garbage.
		if len(*list) == cap(*list) {
			*list = slices.Grow(*list, len(*list))
		}
		*list = append(*list, value)
	}
	return id
}

func (s *Set) tallyOf(p *Plan, hidden bool) *tally {
	known := &p.watched[0]
	if hidden {
		known = &p.watched[1]
	}
	if *known == nil {
		shape := s.internShape(p, hidden)
		*known = s.open.watched[shape]
	}
	return *known
}

// internShape gives one shape to all layouts that differ only in what does not matter here.
func (s *Set) internShape(p *Plan, hidden bool) uint32 {
	sh := Shape{Relay: p.relay, Sends: p.sends}
	for _, t := range p.tracks {
		if symptom.Watched(t.columns, hidden) {
			sh.Streams = append(sh.Streams, t.stream)
		}
	}
	slices.Sort(sh.Streams)
	key := string(sh.append(nil))
	id, known := s.open.shapeID[key]
	if !known {
		id = uint32(len(s.Shapes))
		s.open.shapeID[key] = id
		s.Shapes = append(s.Shapes, sh)
		s.open.watched = append(s.open.watched, s.open.newTally(sh.Relay, int32(id)))
	}
	return id
}

func (sh *Shape) append(dst []byte) []byte {
	head := uint64(sh.Relay) << 1
	if sh.Sends {
		head |= 1
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, head), uint64(len(sh.Streams)))
	for _, stream := range sh.Streams {
		dst = binary.AppendUvarint(dst, uint64(stream))
	}
	return dst
}

// These are about what a name and a page of a tally take in memory.
const (
	nameBytes = 96
	PageBytes = 320
)

// PageOf numbers the page of a tally in which a time lies.
func PageOf(at int64) int64 { return secondOf(at) >> pageShift }

// MostBytesPerTrack is about what one troubled track of one report adds to a set if it joins no other: a mark and a hurt, in lists with room to grow.
const MostBytesPerTrack = 80

// Bytes estimates the set's memory, with every section decoded.
func (s *Set) Bytes() int {
	n := s.namesBytes() + s.Watching.bytes() + s.Marks.bytes() + s.Hurts.bytes()
	if s.sealed != nil {
		return n + int(s.sealed.size.Load())
	}
	return n + nameBytes*s.open.planned + PageBytes*s.open.pages + s.open.arrivals.bytes()
}
