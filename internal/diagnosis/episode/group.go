package episode

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Group is episodes of much the same time, which one probe puts to the witnesses.
type Group struct {
	// Episodes has the costliest first. Its core is the probe's.
	Episodes []*Episode
	Probe    window.Probe
	Answer   *window.ProbeAnswer
	// rollCall, and viewers by relay, are the further questions that have been asked about it. Some are asked ahead of need.
	rollCall *pendingProbe
	viewers  map[string]*pendingGrid
}

func (h *Group) cost(span clock.Span) (ms int64) {
	for _, s := range h.Episodes {
		ms += s.Cost(span)
	}
	return ms
}

// Span covers all its episodes.
func (h *Group) Span() (span clock.Span) {
	for _, s := range h.Episodes {
		span = span.Cover(s.Span)
	}
	return span
}

// vague reports whether the viewer's own reports cannot date it.
func (h *Group) vague() bool { return h.Episodes[0].Coarse || h.Episodes[0].ErrMs > VagueErrMs }

// GroupsOf groups the episodes that cost something in the span. The costliest come first, and the doubtful last.
func GroupsOf(episodes []*Episode, span clock.Span) (groups []*Group) {
	for _, s := range costliest(episodes, span) {
		if s.Cost(span) < inSpanMs {
			break
		}
		i := slices.IndexFunc(groups, func(h *Group) bool {
			first := h.Episodes[0]
			return first.Viewer == s.Viewer && first.Doubtful == s.Doubtful && first.part == s.part && Alike(first.CoreSpan(), s.CoreSpan()) &&
				stat.Distance(first.Span.From, s.Span.From) <= leadGapMs
		})
		if i < 0 {
			groups = append(groups, &Group{Episodes: []*Episode{s}})
		} else {
			groups[i].Episodes = append(groups[i].Episodes, s)
		}
	}
	stat.SortByWeight(groups, func(h *Group) int64 { return Weight(h.cost(span), h.Episodes[0].Doubtful) })
	return groups
}

// Weight ranks every sure loss above every doubtful one.
func Weight(costMs int64, doubtful bool) int64 {
	if doubtful {
		return costMs - 1<<50
	}
	return costMs
}

// ProbeFor asks about the time of the lead episode, on the streams of all the given ones.
func (q *Search) ProbeFor(lead *Episode, episodes []*Episode) window.Probe {
	reads := q.Reads
	limits := reads.Widen(-window.Blur, -window.Reach)
	core := lead.CoreSpan().Intersect(limits)
	if core.Length() > ProbeMs {
		core.From = max(core.From, min(q.Span.From, core.To-ProbeMs))
		core.To = core.From + ProbeMs
	}
	p := window.Probe{
		Ruler: window.NewRuler(core, leadMs+lead.ErrMs, trailMs+lead.ErrMs, limits),
		Until: reads.To, Near: lead.Link.Relay,
	}
	for _, span := range lead.core {
		p.Core |= p.Ruler.Ticks(span.Intersect(core))
	}
	p.Slack = int((lead.ErrMs + 1<<p.Ruler.Shift/2) >> p.Ruler.Shift)
	p.Need = (p.Core.Len() + 1) / 2
	if lead.Coarse {
		// The loss was somewhere in a long report.
		p.Ruler = window.NewRuler(lead.Reported(), 0, 0, limits)
		p.Core, p.Slack = p.Ruler.Ticks(p.Ruler.Span), int(lead.ErrMs>>p.Ruler.Shift)
		for _, shared := range lead.sharedApart {
			p.Core &^= p.Ruler.Ticks(shared)
		}
		p.Need = max(1, min(p.Core.Len()/2, int(lead.WorstMs/2>>p.Ruler.Shift)))
	} else if core.From == lead.core[0].From && !lead.HiddenStart {
		opening := int64(looseOpeningMs)
		if lead.Outage {
			opening = max(crispOpeningMs, lead.darkBy-core.From)
		}
		// Both are measured from the middle of a tick, so that a storm's tickets ask the same few questions.
		p.Opening = p.Ruler.Ticks(clock.Span{From: core.From, To: p.Ruler.Middle(core.From) + opening}) & p.Core
		// Trouble before the episode sets a witness apart only if the viewer had none then.
		before := clock.Span{From: p.Ruler.Span.From, To: p.Ruler.Middle(lead.Span.From) - leadGapMs - lead.ErrMs - 1<<p.Ruler.Shift}
		if lead.part != entire || touched(lead.viewings, func(b *sample) bool { return b.sign >= symptom.Lossy }).Overlap(before) == 0 {
			p.Lead = p.Ruler.Ticks(before)
		}
	}
	if lead.Viewer != nil {
		p.Skip, p.Named = lead.Viewer.Session.ID, []string{q.Person}
	}
	lost := map[window.Stream]bool{}
	for _, stream := range q.Senders[q.Person].streams(p.Ruler.Span) {
		lost[stream] = false
	}
	for _, s := range episodes {
		p.Named = append(p.Named, s.From)
		for _, stream := range s.streams {
			if q.Senders[s.From].ReportedOn(core) || !q.mayIdle(s, stream) {
				lost[stream] = true
			}
		}
	}
	for _, stream := range slices.AppendSeq(q.mutedDuring(core), maps.Keys(q.bookPauses)) {
		if _, listed := lost[stream]; !listed {
			lost[stream] = false
		}
	}
	for _, stream := range slices.SortedFunc(maps.Keys(lost), window.Stream.Compare) {
		p.Streams = append(p.Streams, window.Probed{Stream: stream, Lost: lost[stream], Idle: q.idleTicks(stream, &p, lost[stream])})
	}
	slices.Sort(p.Named)
	p.Named = slices.Compact(p.Named)
	return p
}

// mutedDuring returns the microphones that are known to have been off in a span, and the cameras that were off with them.
// Witnesses may book the silence as lost speech, and the windows then take the camera for lost too.
func (q *Search) mutedDuring(span clock.Span) []window.Stream {
	var off []window.Stream
	for _, from := range q.Senders {
		for _, stream := range from.streams(span) {
			if from.timesOf(stream).off.Overlap(span) > 0 {
				off = append(off, stream)
			}
		}
	}
	for stream, told := range q.hearsay {
		if told.Overlap(span) > 0 {
			off = append(off, stream)
		}
	}
	silent := map[string]bool{}
	for _, stream := range off {
		silent[stream.From] = silent[stream.From] || stream.Kind == report.Audio
	}
	return slices.DeleteFunc(off, func(stream window.Stream) bool { return !silent[stream.From] || stream.Kind == report.Screen })
}

// mayIdle reports whether, of an unheard sender's lost streams, another is the better test. A screen may stand still
// at any time, and speech that has paused before may do so again, which some witnesses book as an outage.
func (q *Search) mayIdle(e *Episode, stream window.Stream) bool {
	switch stream.Kind {
	case report.Screen:
		return slices.ContainsFunc(e.streams, func(s window.Stream) bool { return s.Kind != report.Screen })
	case report.Audio:
		var lost [report.Screen + 1]int64
		for _, l := range e.Losses {
			lost[l.Kind] += l.LostMs
		}
		return e.Dark[report.Video] && 3*lost[report.Video] >= 2*lost[report.Audio] && len(q.Senders[e.From].pausesOf(stream)) > 0
	}
	return false
}

// idleTicks is when a stream's silence or freezes say nothing of the way to its viewers.
func (q *Search) idleTicks(stream window.Stream, p *window.Probe, lost bool) (idle window.Ticks) {
	off, sparse := q.Senders[stream.From].idle(stream)
	failing := q.Senders[stream.From].failing(stream)
	for _, span := range append(off, q.hearsay[stream]...) {
		// The mark of an empty report reaches back through the report before.
		for _, part := range failing.appendOutside(nil, span.Widen(report.DefaultDur-switchMs, report.DefaultDur)) {
			idle |= p.Ruler.Ticks(part)
		}
	}
	if q.bookPauses[stream] {
		idle |= q.pauseTicks(stream, p, lost)
	}
	withSparse := idle
	for _, span := range sparse {
		withSparse |= p.Ruler.Ticks(span.Widen(0, report.DefaultDur))
	}
	// A stream that is often sparse is still compared then, if there is nothing else to compare.
	onlyOne := !slices.ContainsFunc(q.Episodes, func(s *Episode) bool { return len(s.streams) > 1 && slices.Contains(s.streams, stream) })
	if lost && onlyOne && 4*(p.Core&withSparse).Len() > p.Core.Len() {
		return idle
	}
	return withSparse
}

// pauseTicks is when witnesses may book a sender's pauses as lost. Their reports straddle each pause, and an empty one's mark reaches back.
// If that leaves little to compare of speech that stopped while the picture went on, only the pauses themselves are left out.
func (q *Search) pauseTicks(stream window.Stream, p *window.Probe, lost bool) window.Ticks {
	var narrow, wide window.Ticks
	for _, pause := range q.Senders[stream.From].pausesOf(stream) {
		wide |= p.Ruler.Ticks(pause.Span.Widen(2*report.DefaultDur, report.DefaultDur))
		if 2*pause.LostMs > report.DefaultDur {
			narrow |= p.Ruler.Ticks(pause.Span.Widen(-switchMs/2, -switchMs/2))
		}
	}
	stoppedAlone := slices.ContainsFunc(q.Episodes, func(e *Episode) bool {
		return e.SiblingIntact && e.Outage && slices.Contains(e.streams, stream) && e.Span.Overlaps(p.Ruler.Span)
	})
	if lost && stoppedAlone && 4*(p.Core&wide).Len() > p.Core.Len() {
		return narrow
	}
	return wide
}

// Reported is the time of the viewer's reports that hold the episode's core, or of the first of them.
func (s *Episode) Reported() (span clock.Span) {
	core := s.CoreSpan()
	core.To = min(core.To, core.From+ProbeMs)
	for i := range s.Viewer.Reports {
		if interval := s.Viewer.Reports[i].Interval(); interval.Overlaps(core) {
			span = span.Cover(interval)
		}
	}
	return span
}

// Onset is when the sharply placed witnesses say that the episode began.
func (h *Group) Onset() (at int64, known bool) {
	var total, seen int32
	for _, n := range h.Answer.Onsets {
		total += n
	}
	for tick, n := range h.Answer.Onsets {
		seen += n
		if n > 0 && 2*seen >= total {
			// The fault began, on average, in the middle of a witness's first troubled report.
			return h.Probe.Ruler.Time(tick) + (report.DefaultDur+1<<h.Probe.Ruler.Shift)/2, true
		}
	}
	return 0, false
}

// Shift is how much later than its viewer's own reports the witnesses place the group, where those are too vague to date it.
func (h *Group) Shift() int64 {
	if h.vague() {
		if onset, known := h.Onset(); known {
			return onset - h.Episodes[0].Span.From
		}
	}
	return 0
}

// Time is when the group's fault was, as well as is known.
func (h *Group) Time() clock.Span { return h.Episodes[0].CoreSpan().Widen(-h.Shift(), h.Shift()) }

// Middle is the middle of the witnesses' trouble, if they are enough to average their clocks' errors out.
func (h *Group) Middle() (at int64, known bool) {
	var all window.Turnout
	for _, turnout := range h.Answer.Turnouts {
		all = all.Plus(turnout)
	}
	// Private trouble is spread evenly, and would pull towards the ruler's own middle.
	floor := slices.Max(h.Answer.All[:]) / 4
	var sum, weight int64
	for tick, hit := range h.Answer.All {
		above := int64(max(0, hit-floor))
		sum, weight = sum+above*int64(tick), weight+above
	}
	ruler := &h.Probe.Ruler
	return ruler.Span.From + (sum<<ruler.Shift)/max(1, weight) + 1<<ruler.Shift/2, all.Affected >= averagedClocks
}

// MayGoOn reports whether the group's fault may have lasted beyond its Time: the reports end there, or another fault hides it.
func (h *Group) MayGoOn() bool { return h.Episodes[0].Unfinished || h.Episodes[0].HiddenEnd }

// core covers the cores of all its episodes.
func (h *Group) core() (span clock.Span) {
	for _, s := range h.Episodes {
		span = span.Cover(s.CoreSpan())
	}
	return span
}
