package rules

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/report"
)

// Facts about a line that stands still and then delivers all that waited, as a TCP connection or a busy Wi-Fi does.
// It loses nothing, so a count of no lost packets does not clear it. But it stands still both ways: its owner hears nothing from the relay.

// hearing is whether a sender went on hearing from its relay, which answers a stream many times a second.
func (f *facts) hearing(from string) truth {
	said := f.statsOf(from)
	if !said.Reported {
		return unknown
	}
	var usual, during votes
	core := f.CoreSpan().Widen(f.ErrMs, f.ErrMs)
	for _, r := range f.reportsOf(from) {
		tally := &usual
		switch {
		case !r.UnheardMs.Known() || r.Seq == 0:
			continue
		case r.Interval().Overlaps(core):
			tally = &during
		case r.At.End > core.From:
			continue
		}
		if r.UnheardMs.Int() >= deafMs {
			tally.hit++
		} else {
			tally.spared++
		}
	}
	switch {
	case !during.any() || usual.hit >= usual.spared:
		return unknown
	case during.hit > 0:
		return no
	case f.WorstMs < unseenOutageMs, !f.Lossy && f.Speech && f.HarmPercent < wholePercent && (f.Viewer != nil && f.burstIn(f.Viewer.Reports) || said.Strained):
		return unknown // One brief stall may leave no report empty, and so may each of several.
	}
	return yes
}

// reportsOf returns those of the session that a sender was sending from.
func (f *facts) reportsOf(from string) []account.Placed {
	source := f.Source(f.search.Senders[from])
	if source == nil {
		return nil
	}
	return source.SessionAt(f.CoreSpan()).Reports
}

// senderStalled: the sender counts no loss, and its line stood still toward it too. It heard nothing, or lost those whom it watched and others did not.
func senderStalled(f *facts) bool {
	if senderLostPackets(f) || senderVague(f) || f.sender.TimerLate || f.sender.Hung || f.sender.Slept || oneTrackStopped(f) || !f.Speech && f.sender.HasVoice {
		return false
	}
	return f.hearing(f.From) == no || f.hearing(f.From) == unknown && !f.Lossy && senderAloneLostOthers(f)
}

// senderAloneLostOthers: as a viewer, the sender lost somebody from the same second on whom most got well, on its relay too, and got nobody well.
func senderAloneLostOthers(f *facts) bool {
	return !senderReceivedWell(f) && f.anyOther(func(from string) bool {
		return f.frozeTogether(from, by(f.From)).hit > 0 && f.countWithOwn(from, on(f.sender.Relay)).spared > 0 && f.countWithOwn(from, without(f.From)).cleared()
	})
}

func restsOnStall(f *facts) bool { return f.found.rule.name == ruleStalled.name }

// relayRanThroughStall: it served others, or some of them heard from it in a report that lies within the sender's silence.
func relayRanThroughStall(f *facts) bool {
	if sign := f.signOfWork(); sign != noSign && sign != relayUnnamed && sign != heardBySender {
		return true
	}
	return peersHeardRelay(f)
}

// relayNeverPaused: several on the sender's relay got another sender whole, or it answered them at its usual pace while nothing came.
func relayNeverPaused(f *facts) bool {
	if f.servedOn(f.sender.Relay) >= episode.Several && sendersRelayServedOthers(f) {
		return true
	}
	return f.Outage && f.peersUntroubled() && fewPeersDelayed(f)
}

// senderMayHaveStalled: the sender's client does not say what it heard, and shows no answer from its relay. It lost nothing, and made its frames.
func senderMayHaveStalled(f *facts) bool {
	s := &f.sender
	if f.hearing(f.From) != unknown || !senderClean(f) {
		return false
	}
	// A stall stops every track and loses nothing. A device that stood still would do the same, and say so.
	speechHeld, stoodStill := f.Speech && !f.Lossy, s.Vague || s.TimerLate || s.Hung || s.Slept
	return speechHeld && !oneTrackStopped(f) && !senderAnswered(f) && !stoodStill
}

// peersHeardRelay: others on the sender's relay heard from it in reports in which no media came.
func peersHeardRelay(f *facts) bool {
	var heard votes
	for _, p := range f.peerLinks(f.sender.Relay) {
		for _, r := range p.Reports() {
			if !r.UnheardMs.Known() || r.At.Err > episode.VagueErrMs || !r.Interval().Overlaps(f.Span) || !gotNoPacket(&r) {
				continue
			}
			if r.UnheardMs.Int() < deafMs {
				heard.hit++
			} else {
				heard.spared++
			}
		}
	}
	return heard.hit > 1 && heard.atLeast(settledHitPercent)
}

// cameLate: the packets were not lost but held up, whether or not a report was left empty.
func cameLate(f *facts) bool { return heldNotLost(f) || caughtUp(f) }

// caughtUp: what had been missing came in a burst, to the viewer or to most of the sampled audience.
func caughtUp(f *facts) bool {
	if f.Viewer != nil {
		return f.burstIn(f.Viewer.Reports)
	}
	var bursts votes
	for _, p := range f.peerLinks(f.Link.Relay) {
		if f.burstIn(p.Reports()) {
			bursts.hit++
		} else {
			bursts.spared++
		}
	}
	return bursts.atLeast(episode.MostPercent)
}

// burstIn reports whether more speech or frames came in one of a viewer's reports on the episode than the sender can have made in it.
func (f *facts) burstIn(reports []account.Placed) bool {
	from, span, fps := f.From, f.Span, cmp.Or(f.sender.UsualFPS, ordinaryFPS)
	usual, most := map[string][]int64{}, map[string]int64{}
	for i := range reports {
		r := &reports[i]
		for _, t := range r.Received {
			came := t.FramesReceived
			if t.Kind == report.Audio {
				came = t.Packets
			}
			perSecond := 1000 * came.Int() / max(report.DefaultDur, r.Interval().Length())
			switch {
			case t.From != from || t.Kind == report.Screen || !came.Known():
			case r.At.End > span.From && r.Interval().From < span.To+stoppedWithinMs:
				most[t.Track] = max(most[t.Track], perSecond)
			case t.Kind == report.Audio:
				usual[t.Track] = append(usual[t.Track], max(perSecond, symptom.OrdinaryAudioPPS))
			default:
				usual[t.Track] = append(usual[t.Track], max(perSecond, fps))
			}
		}
	}
	for track, rates := range usual {
		if stat.Percent(most[track], stat.Median(rates)) >= burstPercent {
			return true
		}
	}
	return false
}

// onlyViewerHeardRelay: the line of the sender's only viewer did not stand still too.
func onlyViewerHeardRelay(f *facts) bool {
	if f.Viewer != nil {
		return f.hearing(f.viewer) != no
	}
	return peersHeardRelay(f)
}

// bothEndsDeaf reports whether the viewer and the sender, on one relay, both heard nothing from it.
func (f *facts) bothEndsDeaf() bool {
	return f.Viewer != nil && senderAtSameRelay(f) && f.hearing(f.viewer) == no && f.hearing(f.From) == no
}

// senderMayHaveWaitedToo: the sender heard nothing either, or cannot say and lost the others while packets were held up.
func senderMayHaveWaitedToo(f *facts) bool {
	heard := f.hearing(f.From)
	return heard == no || heard == unknown && cameLate(f) && senderLostOthers(f)
}

func sendersLineMoved(f *facts) truth { return f.lineMoved(f.From) }

func viewersLineMoved(f *facts) truth { return f.lineMoved(f.viewer) }

// lineMoved is whether the stream was not held up on one person's own line.
func (f *facts) lineMoved(person string) truth {
	switch heard := f.hearing(person); {
	case f.bothEndsDeaf(), f.Lossy && f.LossFirst, oneTrackStopped(f) && lostForLong(f):
		return yes // two lines seldom stand still together, and one that does loses nothing and holds all tracks
	case person == f.From && (senderWasIgnored(f) || relayBookedWhatItIgnored(f)):
		return yes // it carried their checks
	case heard == yes, heard == no && person == f.From:
		return heard
	}
	// A viewer hears nothing from a relay that has stopped either, so for them only a burst tells.
	return given(f.countsArrivals(), !caughtUp(f) && (!f.Speech || !heldNotLost(f)))
}

// countsArrivals reports whether a burst of what had waited would show.
func (f *facts) countsArrivals() bool {
	if f.Viewer == nil {
		return true
	}
	return slices.ContainsFunc(f.Viewer.Reports, func(r account.Placed) bool {
		return slices.ContainsFunc(r.Received, func(t report.Received) bool { return t.From == f.From && t.Packets.Known() })
	})
}
