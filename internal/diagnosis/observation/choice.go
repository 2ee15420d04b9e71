package observation

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// longMuteMs is the shortest time with a device off that may be all of a complaint, however long the span is.
const longMuteMs = 60_000

// answers is what a verdict has to say to a ticket's complaints.
type answers struct {
	// findingFirst says that the episode is the best answer to the first complaint.
	findingFirst bool
	// explaining are the observations that explain one, and asides those that fit one and are too slight to explain it.
	explaining, asides []*found
	// spots are what is not measured of those that nothing explains in full.
	spots []blindSpot
}

// answers chooses one for each complaint: an observation that covers its trouble, or else an episode that can be it, or else its blind spot.
func (o *observer) answers() (a answers) {
	for i, complaint := range o.Complaints {
		f, byEpisode := o.answering(complaint), o.mayBeEpisode(complaint)
		explained := f != nil && o.covers(f, byEpisode)
		switch {
		case f == nil || slices.Contains(a.explaining, f) || slices.Contains(a.asides, f):
		case explained:
			a.explaining = append(a.explaining, f)
		default:
			a.asides = append(a.asides, f)
		}
		if i == 0 {
			a.findingFirst = byEpisode && !explained && o.verdict.Start != 0
		}
		settled := byEpisode || explained && (!f.isChoice() || o.takesMost(f))
		if spot, blind := blindSpots[complaint]; blind && !settled && o.reportedMs() > 0 {
			a.spots = append(a.spots, spot)
		}
	}
	return a
}

// answering returns the gravest observation that fits a complaint, or nil. Any but Meanwhile may fit one that was not recognised.
// A fault comes before a device that was off, and of those the longest comes first.
func (o *observer) answering(complaint verdict.Complaint) (best *found) {
	for i := range o.found {
		f := &o.found[i]
		fits := slices.Contains(f.answers, complaint) || complaint == verdict.OfOther && f.Kind != verdict.Meanwhile
		switch {
		case !fits:
		case !f.isChoice():
			return f
		case best == nil || f.span().Length() > best.span().Length():
			best = f
		}
	}
	return best
}

// covers reports whether an observation may be the trouble that was complained of, given whether an episode may be that too.
func (o *observer) covers(f *found, besideEpisode bool) bool {
	length, episode := f.span().Length(), clock.Span{From: o.verdict.Start, To: o.verdict.End}
	besideEpisode = besideEpisode && !episode.Empty()
	switch {
	case f.isChoice() && besideEpisode:
		return o.takesMost(f) && length > episode.Length()
	case f.isChoice():
		return length >= min(o.reportedMs()/3, longMuteMs)
	case f.Kind == verdict.Rejoined && besideEpisode:
		// People join again because of an episode, so that is then the cause.
		return !f.span().Overlaps(episode.Widen(0, overdueMs))
	}
	return true
}

func (o *observer) takesMost(f *found) bool { return 2*f.span().Length() > o.reportedMs() }

// reportedMs is how much of the span the person's reports tell of.
func (o *observer) reportedMs() int64 { return o.self.when(o.Span, anyReport).totalMs() }

// mayBeEpisode reports whether the finding can be what a complaint means, by what its episode took from the person.
func (o *observer) mayBeEpisode(complaint verdict.Complaint) bool {
	v := o.verdict
	if v.Side == verdict.None || complaint == verdict.OfEcho || complaint == verdict.OfLipSync {
		return false
	}
	if v.Start == 0 {
		return true // the reports are missing, and may have any episode
	}
	during := func(passes test) bool {
		return slices.ContainsFunc(episodesOf(v), func(e clock.Span) bool { return o.self.ever(e, passes) })
	}
	asSender := v.Picture != nil && v.Picture.Viewer == nil
	switch complaint {
	case verdict.OfFreeze, verdict.OfOther:
		return true
	case verdict.OfNoSound:
		return during(lacksSound)
	case verdict.OfNotHeard, verdict.OfNotSeen:
		return asSender || during(cutOff)
	case verdict.OfBeingDropped:
		return during(cutOff) && (asSender || v.Side != verdict.Sender)
	case verdict.OfFailedJoin:
		return o.self.latestBy(v.Start, receives) == nil && !asSender
	}
	return false
}

// lacksSound reports whether a report lost speech, or got nothing at all.
func lacksSound(r *account.Placed) bool {
	return !receives(r) || slices.ContainsFunc(r.Received, func(t report.Received) bool {
		gaps := t.Lost.Int() > 0 || t.ConcealedMs.Int() > max(0, t.SilentConcealedMs.Int())
		return t.Kind == report.Audio && t.Expected() && (gaps || !arrives(&t) || t.Unplayed.On())
	})
}

// mayBeAtFault reports whether the verdict blames or suspects the person for any episode.
func (o *observer) mayBeAtFault() bool {
	v := o.verdict
	isSelf := func(b verdict.Blame) bool { return b.Side != verdict.Relay && b.Culprit == o.Participant }
	return isSelf(v.Blame) || slices.ContainsFunc(v.Suspects, isSelf) ||
		slices.ContainsFunc(v.OtherEpisodes, func(e verdict.Episode) bool { return e.Blame != nil && isSelf(*e.Blame) })
}
