package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// A relay that fails its own viewers while its sender loses packets has most likely failed both ways. But one fault begins and ends for all
// streams at once. The witnesses' counts allow seconds for clocks and for slow starts, and so cannot show that two did not.
// A viewer on that relay has all the streams in each report, so a sample of them shows it to the second.

// sendersFaultCameFirst: most of that sample lost this sender while they still got the others well, and lost those only later.
func sendersFaultCameFirst(f *facts) bool {
	if !uplinkMayBeASecondFault(f) || !sendersRelaysViewersAloneLostAnother(f) {
		return false
	}
	var first votes
	for _, p := range f.peerLinks(f.sender.Relay) {
		reports := f.fromTheStart(p.Reports())
		switch othersLostAt := slices.IndexFunc(reports, f.lostTheOthers); {
		case othersLostAt < 0:
		case slices.ContainsFunc(reports[:othersLostAt], f.lostOnlyTheSender):
			first.hit++
		default:
			first.spared++
		}
	}
	return first.hit >= episode.Several && first.most()
}

// uplinkMayBeASecondFault: the sender's line may have failed, and the episode is more than what its relay does to its own viewers.
func uplinkMayBeASecondFault(f *facts) bool {
	// A line that fails can hold its sender's reports up.
	lineMayHaveFailed := sendersLineFailed(f) || !f.sender.Complete
	return lineMayHaveFailed && (senderOnOtherRelay(f) || phaseReachedOtherRelays(f))
}

// phaseReachedOtherRelays: the episode is cut from a longer one, and only in this part did those on other relays lose the sender too.
func phaseReachedOtherRelays(f *facts) bool {
	return (f.HiddenStart || f.HiddenEnd) && hitOnSeveralRelays(f)
}

// sendersFaultRanAlone: for some seconds of the episode, most of that sample lost this sender while they got the others well.
// It does not matter whether those came before the relay's failure, after it or between its bouts.
func sendersFaultRanAlone(f *facts) bool {
	return f.mostTimesPass(func(aloneMs, _ int64) bool { return aloneMs > sameStartMs })
}

// sendersFaultOutlastedALull: most of that sample have a report in which they lost this sender, and the others' speech came whole.
// One fault takes all streams at once, so only a few viewers' reports would end between its first losses.
// Speech shows a lull between two bouts that is too brief for the pictures to recover in.
func sendersFaultOutlastedALull(f *facts) bool {
	return f.mostOfTheSample(func(reports []account.Placed) bool {
		return slices.ContainsFunc(reports, func(r account.Placed) bool { return f.lostOnlyTheSender(r) || f.lostOnlyTheSendersSpeech(r) })
	})
}

// sendersFaultRanMostlyAlone: it did so for far longer than they lost the others, so the uplink cost more even if the relay took that time over.
func sendersFaultRanMostlyAlone(f *facts) bool {
	const timesAsLong = 2
	return f.mostTimesPass(func(aloneMs, othersMs int64) bool { return aloneMs >= max(lingersMs, timesAsLong*othersMs) })
}

// mostTimesPass holds each of the sample to a test of how long in the episode they lost only this sender, and how long the others.
func (f *facts) mostTimesPass(passes func(aloneMs, othersMs int64) bool) bool {
	return f.mostOfTheSample(func(reports []account.Placed) bool {
		var aloneMs, othersMs int64
		for _, r := range reports {
			switch {
			case f.lostOnlyTheSender(r):
				aloneMs += r.Interval().Length()
			case f.lostTheOthers(r):
				othersMs += r.Interval().Length()
			}
		}
		return passes(aloneMs, othersMs)
	})
}

// mostOfTheSample holds each of the sample's reports on the episode to a test, if the uplink may be a second fault.
func (f *facts) mostOfTheSample(passes func([]account.Placed) bool) bool {
	if !uplinkMayBeASecondFault(f) {
		return false
	}
	var sample votes
	for _, p := range f.peerLinks(f.sender.Relay) {
		later := func(r account.Placed) bool { return r.Interval().From >= f.CoreSpan().To }
		if passes(slices.DeleteFunc(f.fromTheStart(p.Reports()), later)) {
			sample.hit++
		} else {
			sample.spared++
		}
	}
	return sample.hit >= episode.Several && sample.most()
}

// sendersLineFailed: the sender lost packets. An outage is booked only once it is over, and until then their unanswered checks show it.
func sendersLineFailed(f *facts) bool { return senderLostPackets(f) || f.Outage && senderUnanswered(f) }

// sendersFaultEndedApart: the sender, who is on that relay too, got the others again well before or after this episode's end.
// Otherwise the relay may have taken over from the uplink, and have cost more.
func sendersFaultEndedApart(f *facts) bool {
	var relays clock.Span
	for _, r := range f.fromTheStart(f.reportsOf(f.From)) {
		goesOn := relays.Empty() && r.At.End < f.CoreSpan().To+lingersMs || r.At.End <= relays.To+lingersMs
		if goesOn && f.lostTheOthers(r) {
			relays = relays.Cover(r.Interval())
		}
	}
	if relays.Empty() {
		return senderReceivedWell(f)
	}
	// Both ends are rounded up to whole reports.
	return !unfinished(f) && !senderVague(f) && stat.Distance(relays.To, f.CoreSpan().To) > sameStartMs+f.ErrMs
}

// relayFailedAnotherWay: that sample lost far less of the other senders than this episode lost, or far more.
// A relay that had taken over from the uplink would have failed this stream about as it failed those, so the uplink's fault went on.
func relayFailedAnotherWay(f *facts) bool {
	// A relay that loses packets both ways takes up to twice as much from its own viewers, which is less than lighterOneIn.
	const lighterOneIn = 3
	relays, known := f.relaysHarm()
	lighter := lighterOneIn*f.HarmPercent < relays && !unfinished(f)
	return known && lighter || relaysFailureDoesNotFit(f)
}

// relaysFailureDoesNotFit: this episode lost far more than that sample lost of the others, or the stream kept coming while they were cut off.
// Unlike a lighter loss, neither can come of a relay that fails both ways for only a part of the episode.
func relaysFailureDoesNotFit(f *facts) bool {
	// With heavierBy points more loss than the relay's, the uplink cost more however early the relay took over.
	const heavierBy = 20
	relays, known := f.relaysHarm()
	heavier := f.HarmPercent >= relays+heavierBy
	keptComing := !f.Outage && !nothingCame(f) && f.HarmPercent+2*heavierBy <= relays
	return known && (heavier || relays >= wholePercent && keptComing)
}

// relaysHarm is what the sender's relay took of the others from its sample. It is unknown if the episode is timed too roughly to compare the two.
func (f *facts) relaysHarm() (percent int64, known bool) {
	percent, known = f.harmToOthersOn(f.sender.Relay)
	return percent, known && !vaguelyTimed(f) && !f.Coarse
}

// harmToOthersOn is the percent of speech or packets that a relay's sample lost of the other senders during the episode, while it lost them.
func (f *facts) harmToOthersOn(relay string) (percent int64, known bool) {
	var lostMs, heardMs, lossPercents, pictures int64
	for _, p := range f.peerLinks(relay) {
		for _, r := range f.fromTheStart(p.Reports()) {
			if r.Interval().From >= f.CoreSpan().To || !f.lostTheOthers(r) {
				continue
			}
			for i := range r.Received {
				t := &r.Received[i]
				if t.From == f.From || t.EverPaused() {
					continue
				}
				sample := symptom.Of(t, r.Interval().Length())
				if _, ms := sample.Read(); t.Kind == report.Audio && t.ConcealedMs.Known() {
					lostMs, heardMs = lostMs+ms, heardMs+sample.Dur
				} else if t.Kind == report.Video {
					lossPercents, pictures = lossPercents+sample.LossPercent(), pictures+1
				}
			}
		}
	}
	return max(stat.Percent(lostMs, heardMs), lossPercents/max(1, pictures)), heardMs >= episode.SampledPeers*report.DefaultDur
}

// sendersRelaysViewersAloneLostAnother: several of them, and most, lost a sender whom those on other relays kept.
func sendersRelaysViewersAloneLostAnother(f *facts) bool {
	return f.anyOther(func(from string) bool {
		here := f.count(from, on(f.sender.Relay))
		return here.hit >= episode.Several && here.most() && f.countWithOwn(from, beside(f.sender.Relay)).cleared()
	})
}

// fromTheStart leaves out those of a session's reports that end before the episode, and those that are too long to date it.
func (f *facts) fromTheStart(reports []account.Placed) []account.Placed {
	start := f.CoreSpan().From - f.ErrMs
	if f.Midway {
		start -= 2 * episode.LongMs // the viewer came too late to see it begin
	}
	return slices.DeleteFunc(slices.Clone(reports), func(r account.Placed) bool {
		return r.At.End+int64(r.At.Err) <= start || r.Interval().Length() > sameStartMs
	})
}

func (f *facts) lostTheOthers(r account.Placed) bool {
	others := signsIn(&r, func(from string) bool { return from != f.From })
	return others.hit > 0 && others.atLeast(episode.MostPercent)
}

func (f *facts) lostOnlyTheSender(r account.Placed) bool {
	own, others := signsIn(&r, func(from string) bool { return from == f.From }), signsIn(&r, func(from string) bool { return from != f.From })
	return own.hit > 0 && others.hit == 0 && others.spared > 0
}

// lostOnlyTheSendersSpeech reports whether far more than a hiccup of this sender's speech was lost, while others were heard, and none of them was hurt.
func (f *facts) lostOnlyTheSendersSpeech(r account.Placed) bool {
	var lost, othersHeard bool
	for i := range r.Received {
		t := &r.Received[i]
		if t.Kind != report.Audio || t.EverPaused() || !t.ConcealedMs.Known() {
			continue
		}
		sample := symptom.Of(t, r.Interval().Length())
		switch sign, ms := sample.Read(); {
		case t.From == f.From:
			lost = lost || sign == symptom.Hurt && ms >= 2*symptom.HiccupMs
		case sign == symptom.Hurt, sign == symptom.Lossy:
			return false
		case sign != symptom.Quiet:
			othersHeard = othersHeard || 2*1000*sample.Got() >= symptom.OrdinaryAudioPPS*sample.Dur
		}
	}
	return lost && othersHeard
}

// signsIn counts a report's tracks of some senders that lost many packets or all, against those that lost next to none.
// A picture that only waits for its key frame is neither.
func signsIn(r *account.Placed, counts func(from string) bool) (tracks votes) {
	for i := range r.Received {
		t := &r.Received[i]
		if !counts(t.From) || t.EverPaused() || t.Kind == report.Screen {
			continue
		}
		sample := symptom.Of(t, r.Interval().Length())
		switch sign, _ := sample.Read(); {
		case sample.Loss() == symptom.Lossy, t.Kind == report.Audio && sign == symptom.Hurt, t.Kind == report.Video && sample.Dark():
			tracks.hit++
		case sign == symptom.Fine:
			tracks.spared++
		}
	}
	return tracks
}

var ruleUplinkThenRelay = rule{
	name:     ruleOtherMarks.name,
	sentence: "Inconclusive: either {suspects}, because {sender}'s uplink failed first, and their relay, which failed soon after, may have cost {audience} more.",
	missing:  "the relay's own record of what it got from the sender",
}
