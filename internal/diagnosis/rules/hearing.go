package rules

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// hearing is strands of much the same time, which one probe puts to the witnesses.
type hearing struct {
	// strands has the costliest first. Its core is the probe's.
	strands []*strand
	probe   window.Probe
	answer  *window.ProbeAnswer
}

func (h *hearing) cost(span clock.Span) (ms int64) {
	for _, s := range h.strands {
		ms += s.cost(span)
	}
	return ms
}

// hearingsOf groups the strands that cost something in the span. The costliest come first, and the doubtful last.
func hearingsOf(strands []*strand, span clock.Span) (hearings []*hearing) {
	for _, s := range costliest(strands, span) {
		if s.cost(span) < inSpanMs {
			break
		}
		i := slices.IndexFunc(hearings, func(h *hearing) bool {
			first := h.strands[0]
			return first.viewer == s.viewer && first.doubtful == s.doubtful && first.part == s.part && alike(first.coreSpan(), s.coreSpan()) &&
				distance(first.span.From, s.span.From) <= leadGapMs
		})
		if i < 0 {
			hearings = append(hearings, &hearing{strands: []*strand{s}})
		} else {
			hearings[i].strands = append(hearings[i].strands, s)
		}
	}
	sortByWeight(hearings, func(h *hearing) int64 { return weight(h.cost(span), h.strands[0].doubtful) })
	return hearings
}

// weight ranks every sure loss above every doubtful one.
func weight(costMs int64, doubtful bool) int64 {
	if doubtful {
		return costMs - 1<<50
	}
	return costMs
}

// probeFor asks about the time of the lead strand, on the streams of all the given ones.
func (q *inquiry) probeFor(lead *strand, strands []*strand) window.Probe {
	reads := q.reads
	limits := reads.Widen(-window.Blur, -window.Reach)
	core := lead.coreSpan().Intersect(limits)
	if core.Length() > probeMs {
		core.From = max(core.From, min(q.span.From, core.To-probeMs))
		core.To = core.From + probeMs
	}
	p := window.Probe{
		Ruler: window.NewRuler(core, leadMs+lead.errMs, trailMs+lead.errMs, limits),
		Until: reads.To, Near: lead.link.relay,
	}
	for _, span := range lead.core {
		p.Core |= p.Ruler.Ticks(span.Intersect(core))
	}
	p.Slack = int((lead.errMs + 1<<p.Ruler.Shift/2) >> p.Ruler.Shift)
	p.Need = (p.Core.Len() + 1) / 2
	if lead.coarse {
		// The loss was somewhere in a long report.
		p.Ruler = window.NewRuler(lead.reported(), 0, 0, limits)
		p.Core, p.Slack = p.Ruler.Ticks(p.Ruler.Span), int(lead.errMs>>p.Ruler.Shift)
		p.Need = max(1, min(p.Core.Len()/2, int(lead.worstMs/2>>p.Ruler.Shift)))
	} else if core.From == lead.core[0].From {
		opening := int64(looseOpeningMs)
		if lead.outage {
			opening = max(crispOpeningMs, lead.darkBy-core.From)
		}
		// Both are measured from the middle of a tick, so that a storm's tickets ask the same few questions.
		p.Opening = p.Ruler.Ticks(clock.Span{From: core.From, To: p.Ruler.Middle(core.From) + opening}) & p.Core
		// Trouble before the episode sets a witness apart only if the viewer had none then.
		before := clock.Span{From: p.Ruler.Span.From, To: p.Ruler.Middle(lead.span.From) - leadGapMs - lead.errMs - 1<<p.Ruler.Shift}
		if lead.part != entire || touched(lead.viewings, func(b *beat) bool { return b.sign >= symptom.Lossy }).overlap(before) == 0 {
			p.Lead = p.Ruler.Ticks(before)
		}
	}
	if lead.viewer != nil {
		p.Skip, p.Named = lead.viewer.Session.ID, []string{q.person}
	}
	lost := map[window.Stream]bool{}
	for _, stream := range q.sources[q.person].streams(p.Ruler.Span) {
		lost[stream] = false
	}
	for _, s := range strands {
		p.Named = append(p.Named, s.from)
		for _, stream := range s.streams {
			// An unheard sender's screen may stand still at any time, so their other streams are the better test.
			if stream.Kind != report.Screen || q.sources[s.from].hears(core) || !slices.ContainsFunc(s.streams, notScreen) {
				lost[stream] = true
			}
		}
	}
	for _, stream := range slices.SortedFunc(maps.Keys(lost), window.Stream.Compare) {
		p.Streams = append(p.Streams, window.Probed{Stream: stream, Lost: lost[stream], Idle: q.idleTicks(stream, &p, lost[stream])})
	}
	slices.Sort(p.Named)
	p.Named = slices.Compact(p.Named)
	return p
}

func notScreen(s window.Stream) bool { return s.Kind != report.Screen }

// idleTicks is when a stream's silence or freezes say nothing of the way to its viewers.
func (q *inquiry) idleTicks(stream window.Stream, p *window.Probe, lost bool) (idle window.Ticks) {
	off, sparse := q.sources[stream.From].idle(stream)
	for _, span := range off {
		idle |= p.Ruler.Ticks(span.Widen(0, report.DefaultDur))
	}
	withSparse := idle
	for _, span := range sparse {
		withSparse |= p.Ruler.Ticks(span.Widen(0, report.DefaultDur))
	}
	// A stream that is often sparse is still compared then, if there is nothing else to compare.
	onlyOne := !slices.ContainsFunc(q.strands, func(s *strand) bool { return len(s.streams) > 1 && slices.Contains(s.streams, stream) })
	if lost && onlyOne && 4*(p.Core&withSparse).Len() > p.Core.Len() {
		return idle
	}
	return withSparse
}

// reported is the time of the viewer's reports that hold the strand's core, or of the first of them.
func (s *strand) reported() (span clock.Span) {
	core := s.coreSpan()
	core.To = min(core.To, core.From+probeMs)
	for i := range s.viewer.Reports {
		if interval := s.viewer.Reports[i].Interval(); interval.Overlaps(core) {
			span = span.Cover(interval)
		}
	}
	return span
}

// onset is when the sharply placed witnesses say that the episode began.
func (h *hearing) onset() (at int64, known bool) {
	var total, seen int32
	for _, n := range h.answer.Onsets {
		total += n
	}
	for tick, n := range h.answer.Onsets {
		if seen += n; n > 0 && 2*seen >= total {
			// The fault began, on average, in the middle of a witness's first troubled report.
			return h.probe.Ruler.Time(tick) + (report.DefaultDur+1<<h.probe.Ruler.Shift)/2, true
		}
	}
	return 0, false
}

// middle is the middle of the witnesses' trouble, if they are enough to average their clocks' errors out.
func (h *hearing) middle() (at int64, known bool) {
	var all window.Turnout
	for _, turnout := range h.answer.Turnouts {
		all = all.Plus(turnout)
	}
	// Private trouble is spread evenly, and would pull towards the ruler's own middle.
	floor := slices.Max(h.answer.All[:]) / 4
	var sum, weight int64
	for tick, hit := range h.answer.All {
		above := int64(max(0, hit-floor))
		sum, weight = sum+above*int64(tick), weight+above
	}
	ruler := &h.probe.Ruler
	return ruler.Span.From + (sum<<ruler.Shift)/max(1, weight) + 1<<ruler.Shift/2, all.Affected >= averagedClocks
}

// hear puts the hearings to the room in one round.
func hear(room Room, hearings []*hearing) error {
	if len(hearings) == 0 {
		return nil
	}
	var q window.Query
	for _, h := range hearings {
		q.Probes = append(q.Probes, h.probe)
	}
	answer, err := ask(room, &q)
	if err != nil {
		return err
	}
	for i, h := range hearings {
		h.answer = &answer.Probes[i]
	}
	return nil
}

// ask returns an answer to every question, also from a room with no lanes.
func ask(room Room, q *window.Query) (*window.Answer, error) {
	answer, err := room.Ask(q)
	if err != nil {
		return nil, err
	}
	if answer == nil || len(answer.Grids) != len(q.Grids) || len(answer.Probes) != len(q.Probes) {
		return &window.Answer{Grids: make([]window.GridAnswer, len(q.Grids)), Probes: make([]window.ProbeAnswer, len(q.Probes))}, nil
	}
	return answer, nil
}
