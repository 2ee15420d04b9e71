package episode

import (
	"sort"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/slab"
	"example.com/freezeframe/report"
)

// Nearly all of a stream's samples are calm: they have no sign, and are much like the three before. Far from any other sample,
// such a one loses nothing and is nobody's baseline. So a viewing keeps only an entry for it, and makes the sample when it is asked for.
// This changes no finding. A gallery's five minutes are 36,000 samples, of which it keeps a fifth.

// calmMargin is how many calm samples are kept on either side of any other. It holds a baseline, and all that looks at neighbours.
const calmMargin = usualReports + 1

// entry is where a report has a viewing's stream.
type entry struct {
	report int32
	// sample is its place in the viewing's samples, or skipped.
	sample  int32
	track   uint8
	calm    bool
	picture pictureState
}

const skipped = -1

// pace is a stream's rates in its last few reports. One that cannot make a sample unusual is taken as unreachable.
type pace struct{ frames, packets [Several]int64 }

const unreachable = 1 << 55

// keeps notes a sample, and reports whether viewing.compare would find nothing unusual in it, if the ones before it were healthy.
func (p *pace) keeps(s *symptom.Sample) bool {
	frames, packets := int64(unreachable), int64(unreachable)
	if s.Kind == report.Video && s.Frames().Known() {
		frames = rate(s.Frames(), s.Dur)
	}
	if s.Packets.Known() && !booksDamage(s) {
		packets = rate(s.Packets, s.Dur)
	}
	f, n := &p.frames, &p.packets
	kept := 100*frames >= (1+max(collapsePercent, backoffPercent, 100-deficitPercent))*max(f[0], f[1], f[2]) && 100*packets >= (1+shortAudioPercent)*max(n[0], n[1], n[2], 1)
	f[0], f[1], f[2], n[0], n[1], n[2] = f[1], f[2], frames, n[1], n[2], packets
	return kept
}

// enter notes a report's track. Follows says that the report before is here, and ends where this one begins.
func (v *viewing) enter(index, track int, follows bool, s *symptom.Sample) {
	n := len(v.entries)
	if n > 0 && int(v.entries[n-1].report) == index {
		return
	}
	calm := v.pace.keeps(s) && follows && n > 0 && int(v.entries[n-1].report) == index-1 && 2*count(s.Decoded) >= count(s.Arrived)*one(s.Decoded.Known())
	if calm && !s.Plain() {
		sign, _ := s.Read()
		calm = sign == symptom.Fine && !s.Dark()
	}
	v.entries = append(v.entries, entry{report: int32(index), track: uint8(track), calm: calm})
}

func one(is bool) int64 {
	if is {
		return 1
	}
	return 0
}

// skipCalm marks the entries that are more than a margin from any that is not calm, and returns how many are left.
func (v *viewing) skipCalm(margin int) (kept int) {
	since := 0
	for i := range v.entries {
		e := &v.entries[i]
		since++
		if !e.calm {
			for j := i - 1; j >= max(0, i-margin) && v.entries[j].sample == skipped; j-- {
				v.entries[j].sample, kept = 0, kept+1
			}
			since = 0
		}
		e.sample = skipped
		if since <= margin {
			e.sample, kept = 0, kept+1
		}
	}
	return kept
}

// read makes the samples. A stream that stays slower than it was never gets a new baseline, so there calm is not healthy, and all are kept.
func (v *viewing) read(margin int, memory *slab.Slab[sample]) {
	v.samples = memory.Take(v.skipCalm(margin))[:0]
	resumed := false
	for i := range v.entries {
		e := &v.entries[i]
		if e.sample == skipped {
			v.samples[len(v.samples)-1].lastKept, resumed = true, true
			continue
		}
		e.sample = int32(len(v.samples))
		resumed = resumed && e.calm
		if resumed {
			v.samples = append(v.samples, v.calmSample(e))
		} else {
			v.add(e)
		}
	}
	if !v.learnUsual() {
		v.away, v.starting, v.connectsBy = nil, nil, 0
		v.read(len(v.entries), memory)
	}
}

func (v *viewing) calmSample(e *entry) sample {
	b := v.sampleOf(e)
	b.follows, b.calm, b.picture, b.excused = true, true, e.picture, 2*v.excuses.Overlap(b.span) > b.Dur
	return b
}

// keepAll makes the skipped samples too.
func (v *viewing) keepAll() {
	if len(v.samples) == len(v.entries) {
		return
	}
	all := make([]sample, len(v.entries))
	for i := range all {
		all[i], v.entries[i].sample = *v.at(i), int32(i)
	}
	v.samples = all
}

// at returns an entry's sample. A change to a skipped one is lost.
func (v *viewing) at(entry int) *sample {
	e := &v.entries[entry]
	if e.sample == skipped {
		return new(v.calmSample(e))
	}
	return &v.samples[e.sample]
}

func (v *viewing) spanAt(entry int) clock.Span {
	return v.account.Reports[v.entries[entry].report].Interval()
}

// overlapping returns the range of the entries that overlap the span.
func (v *viewing) overlapping(span clock.Span) (first, end int) {
	// Samples are in order of seq, and so of time, unless a clock is wild.
	first = sort.Search(len(v.entries), func(i int) bool { return v.account.Reports[v.entries[i].report].At.End > span.From })
	for end = first; end < len(v.entries) && v.spanAt(end).From < span.To; {
		end++
	}
	return first, end
}

// within returns the samples that overlap the span.
func (v *viewing) within(span clock.Span) []*sample {
	first, end := v.overlapping(span)
	samples := make([]*sample, end-first)
	for i := range samples {
		samples[i] = v.at(first + i)
	}
	return samples
}
