package episode

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Episode is an episode as far as it concerns one sender: what one viewer, or one relay's viewers, lost of them.
type Episode struct {
	From    string
	streams []window.Stream
	ofKind  [report.Screen + 1]int
	Losses  []Loss
	// Span is the whole episode. core leaves out the lulls, and the wait for a key frame after the fault.
	Span clock.Span
	core spans
	// WorstMs is what its worst track lost.
	WorstMs int64
	// ErrMs is how far its times may be off, and Coarse says that its reports were too long to date it.
	ErrMs  int64
	Coarse bool
	// DatedByOthers says that it is in a background tab's long report, and has the time at which the others on the relay lost the sender.
	DatedByOthers bool
	// sharedApart is, for what is left over of a long report, the time of the shared losses that were taken out of it.
	// Unwitnessed says that the neighbours have not told of all the rest.
	sharedApart spans
	Unwitnessed bool
	// Midway says that the viewer was not watching just before it, so the fault may be older.
	Midway bool
	// Doubtful says that the sender may just have switched the track off.
	Doubtful bool
	// Hint says that it is an episode only if the room bears it out.
	Hint bool
	// Slideshow says that it is a very low frame rate, which no counter books.
	Slideshow bool
	// Reconnected says that it is the time between two connections of the viewer's, of which the first was working as the app closed it.
	Reconnected bool
	Damage
	Phase
	part part
	// seconds is the speech that an audience's average viewer lost in each second.
	seconds []Loss
	// InView says that some of an audience watched the lost picture for seconds of the episode, if too few of them to be compared.
	InView bool
	// Surrounds says that the part of an audience's episode in which several were hit is an episode of its own too.
	Surrounds bool
	// lone says that an audience's episode is that of a relay's only viewer, or of a minority.
	lone bool
	// sharedSpeech says that more than one of an audience lost speech, for several seconds running.
	sharedSpeech bool
	// older says that an audience's episode was under way where its counts begin. The reports before that do not show what is usual.
	older bool

	// Viewer is whose episode it is, and nil for an audience's.
	Viewer *account.Account
	Link   Link
	// viewings is all that the viewer watched.
	viewings []*viewing
	// Intact lists the senders whom the viewer got well throughout.
	Intact []string
	// SiblingIntact says that the same sender's other track came at its full rate throughout.
	SiblingIntact bool
}

func (s *Episode) CoreSpan() clock.Span {
	return clock.Span{From: s.core[0].From, To: s.core[len(s.core)-1].To}
}

// UnbrokenMs is the longest stretch of its core that has no lull.
func (s *Episode) UnbrokenMs() (ms int64) {
	for _, span := range s.core {
		ms = max(ms, span.Length())
	}
	return ms
}

func (s *Episode) Severe() bool { return s.Outage || s.HarmPercent >= SeverePercent }

// OnlySender reports whether it is a viewer's, who took in no other sender meanwhile.
func (s *Episode) OnlySender() bool {
	return s.Viewer != nil && !slices.ContainsFunc(s.viewings, func(v *viewing) bool { return v.From != s.From && len(v.within(s.Span)) > 0 })
}

// Cost is the picture and speech that the episode lost within a span.
func (s *Episode) Cost(span clock.Span) (ms int64) {
	for _, l := range s.Losses {
		ms += share(l.LostMs, l.Span, span)
	}
	return ms
}

// episodesOf finds the costliest noticeable episodes of the span in one session's measured viewings, which are sorted by sender.
func episodesOf(viewings []*viewing, span clock.Span) (episodes []*Episode) {
	for _, own := range bySender(viewings) {
		for _, doubtful := range []bool{false, true} {
			episodes = append(episodes, cluster(own, doubtful)...)
		}
	}
	episodes = costliest(episodes, span)
	for _, s := range episodes {
		s.describe(viewings)
	}
	return episodes
}

// costliest keeps the episodes that overlap the span, in order of their cost in it, and no more than mostEpisodes.
// Those of lone viewers are the first to go, as one client can name any number of relays.
func costliest(episodes []*Episode, span clock.Span) []*Episode {
	episodes = slices.DeleteFunc(slices.Clone(episodes), func(s *Episode) bool { return !s.Span.Overlaps(span) })
	stat.SortByWeight(episodes, func(s *Episode) int64 { return s.Cost(span) })
	return firstOf(episodes, mostEpisodes, func(s *Episode) bool { return s.lone })
}

// firstOf keeps n of the items, in their order. It keeps a lesser one only if the others leave room.
func firstOf[T any](items []T, n int, lesser func(T) bool) (kept []T) {
	spare := n
	for _, item := range items {
		if !lesser(item) {
			spare--
		}
	}
	for _, item := range items {
		if lesser(item) {
			spare--
			if spare < 0 {
				continue
			}
		}
		if len(kept) < n {
			kept = append(kept, item)
		}
	}
	return kept
}

// appendLosses places each sample's loss in its interval: against the loss that follows, or else the one before.
func (v *viewing) appendLosses(losses []Loss, doubtful bool) []Loss {
	v.eachRun(func(run []sample) {
		if (v.doubtful.Overlap(run[0].span) > 0) != doubtful {
			return
		}
		for i := range run {
			b, span := &run[i], run[i].span
			switch {
			case len(run) == 1:
				span = span.Widen(-(b.Dur-b.lostMs)/2, -(b.Dur-b.lostMs)/2)
			case i == 0:
				span.From = span.To - lengthBeside(b, &run[1])
			case i == len(run)-1:
				span.To = span.From + lengthBeside(b, &run[i-1])
			}
			losses = append(losses, Loss{Stream: v.Stream, Span: span, LostMs: b.lostMs})
		}
	})
	if doubtful {
		return append(losses, v.maybeUnlisted...)
	}
	return append(losses, v.unlisted...)
}

// lengthBeside is how long b's loss took, if it came as thickly as its neighbour's.
// In a long report with no packet lost, it was an outage, and came all at once.
func lengthBeside(b, neighbour *sample) int64 {
	if b.Dur > vagueDurMs && (b.Kind != report.Audio || b.Loss() == symptom.Fine) {
		return b.lostMs
	}
	return max(b.lostMs, min(b.Dur, b.lostMs*neighbour.Dur/neighbour.lostMs))
}

// touched is when one sender's streams had signs of trouble, noticed or not.
func touched(viewings []*viewing, counts func(*sample) bool) spans {
	var all []clock.Span
	for _, v := range viewings {
		for i := range v.samples {
			if b := &v.samples[i]; !b.excused && counts(b) {
				all = appendSpan(all, b.span.Widen(0, VagueErrMs/2))
			}
		}
	}
	return unite(all)
}

func cluster(viewings []*viewing, doubtful bool) (episodes []*Episode) {
	most := 0
	for _, v := range viewings {
		if !doubtful || len(v.doubtful) > 0 {
			v.eachRun(func(run []sample) { most += len(run) })
		}
	}
	losses := make([]Loss, 0, most)
	for _, v := range viewings {
		losses = v.appendLosses(losses, doubtful)
	}
	if len(losses) == 0 {
		return nil
	}
	slices.SortStableFunc(losses, func(a, b Loss) int { return cmp.Compare(a.Span.From, b.Span.From) })
	lossy := touched(viewings, func(b *sample) bool { return b.Loss() != symptom.Fine })
	var s *Episode
	for i, l := range losses {
		if s == nil || !bridged(clock.Span{From: s.Span.To, To: l.Span.From}, lossy) {
			// Each loss is added where it lies already.
			s = &Episode{From: l.From, Viewer: viewings[0].account, Doubtful: doubtful, Losses: losses[i:i]}
			episodes = append(episodes, s)
		}
		s.add(l)
	}
	for _, s := range episodes {
		s.Losses = slices.Clip(s.Losses)
	}
	episodes = slices.DeleteFunc(joinRecurring(episodes), func(s *Episode) bool { return !s.weigh() })
	for _, s := range episodes {
		// Loss that built up before the first freeze is when the fault began.
		if run := lossy.at(s.Span.From); !run.Empty() && s.Span.From-run.From > gapMs && s.Span.From-run.From <= buildUpMs {
			s.Span.From = run.From + report.DefaultDur/2
		}
	}
	return episodes
}

func bridged(lull clock.Span, lossy spans) bool {
	return lull.Length() <= LullMs || lull.Length() <= lossyLullMs && lossy.Overlap(lull) >= lull.Length()-LullMs/2
}

func (s *Episode) add(l Loss) {
	s.Losses = append(s.Losses, l)
	s.Span = s.Span.Cover(l.Span)
	if s.ofKind[l.Kind] < mostStreamsOfAKind && !slices.Contains(s.streams, l.Stream) {
		s.ofKind[l.Kind]++
		s.streams = append(s.streams, l.Stream)
	}
}

// weigh reports whether the episode lost enough of some track to be noticed.
func (s *Episode) weigh() bool {
	// An episode lists its first few streams, and only a client that invents ids has others.
	listed, others := make([]Loss, len(s.streams)), map[window.Stream]*Loss{}
	noticed := false
	for i := range s.Losses {
		l := &s.Losses[i]
		var sum *Loss
		if at := slices.Index(s.streams, l.Stream); at >= 0 {
			sum = &listed[at]
		} else if sum = others[l.Stream]; sum == nil {
			sum = new(Loss)
			others[l.Stream] = sum
		}
		sum.Span, sum.LostMs = sum.Span.Cover(l.Span), sum.LostMs+l.LostMs
		s.WorstMs = max(s.WorstMs, sum.LostMs)
		dense := stat.Percent(sum.LostMs, sum.Span.Length()) >= densePercent
		noticed = noticed || sum.LostMs >= plainMs || dense && Noticeable(l.Kind, sum.LostMs)
	}
	return noticed
}

func Noticeable(kind report.Kind, lostMs int64) bool {
	return lostMs >= NoticeMs || kind == report.Audio && lostMs >= noticeSpeechMs
}
