package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Facts about the episode itself: what was lost, in which way and for how long.

// briefSpeechOnly: a moment of speech was lost, with no packet counted as lost and no harm to the picture.
func briefSpeechOnly(f *facts) bool {
	return !f.Lossy && f.WorstMs < firstMomentMs && speechOnly(f)
}

// onlyPictureFroze: speech went on and no packet was lost, as when the encoder stalls.
func onlyPictureFroze(f *facts) bool { return !f.Speech && !f.Lossy }

// justBegun: the reports hold only its first moment, which the witnesses' last reports may not reach.
func justBegun(f *facts) bool { return unfinished(f) && f.Span.Length() < episode.LullMs }

// unfinished: the reports stop before the episode is seen to end, as they do while it goes on.
func unfinished(f *facts) bool { return f.Unfinished && f.Span.To < f.search.Span.To+episode.LullMs }

// firstMoment: the reports hold less than a second of it, so neither the sender nor other rooms can have told yet.
func firstMoment(f *facts) bool { return unfinished(f) && f.Span.Length() < firstMomentMs }

func speechLost(f *facts) bool { return f.Speech }

func screenStoodStill(f *facts) bool { return f.Dark[report.Screen] }

func vaguelyPlaced(f *facts) bool { return f.Coarse || f.ErrMs > episode.VagueErrMs }

func queuedAbove(usualRTT int64) func(*account.Placed) bool {
	return func(r *account.Placed) bool {
		way := episode.Link{UsualRTT: usualRTT, RTT: r.RTT.Int()}
		return way.Queued()
	}
}

func shareOf(reports []account.Placed, span clock.Span, test func(*account.Placed) bool) int {
	var passed, all int
	for i := range reports {
		if r := &reports[i]; span.Contains(r.At.End) {
			if all++; test(r) {
				passed++
			}
		}
	}
	return stat.Percent(passed, all)
}

func gotNoPacket(r *account.Placed) bool {
	return len(r.Received) > 0 && !slices.ContainsFunc(r.Received, func(t report.Received) bool { return !t.Packets.Known() || t.Packets.Int() > 0 })
}

func speechStopped(f *facts) bool { return f.Viewer != nil && f.Dark[report.Audio] }

func nearlyAllLost(f *facts) bool { return f.Outage && f.HarmPercent >= crowdPercent }

// blipWithoutQueue: it may have left no report empty, so that browsers which book little seem spared, and nothing points at a link.
func blipWithoutQueue(f *facts) bool {
	return f.CoreSpan().Length() <= unseenOutageMs && !viewerQueued(f)
}

func outlastsItsCore(f *facts) bool { return f.Span.To > f.CoreSpan().To+lingersMs+sameStartMs }

func mostPacketsCame(f *facts) bool {
	return f.Viewer != nil && f.Lossy && f.HarmPercent < episode.MostPercent
}

func momentary(f *facts) bool { return f.CoreSpan().Length() <= lingersMs }

// withinClocksError: it is shorter than two clocks may be apart. An audience's counts do not say how sure its clocks are, so the sender's stands for them.
func withinClocksError(f *facts) bool {
	if f.Viewer == nil {
		return senderVague(f) && f.CoreSpan().Length() <= 2*window.Blur
	}
	return f.ErrMs > episode.VagueErrMs && f.CoreSpan().Length() <= 2*f.ErrMs
}

// blackout: the viewer got nothing for most of an episode so long that anybody behind the same fault has an empty report.
func blackout(f *facts) bool {
	return f.Viewer != nil && !f.Coarse && f.Dark[report.Audio] && f.HarmPercent >= wholePercent && f.CoreSpan().Length() >= lingersMs
}

func mostlyBlackout(f *facts) bool {
	return speechStopped(f) && nearlyAllLost(f) && !f.Coarse && !viewerQueued(f) && f.CoreSpan().Length() >= 2*episode.LongMs
}

// oneLongGap: it is one outage, if too short to leave a report empty, and not the many brief waits of a relay that pauses.
func oneLongGap(f *facts) bool {
	return f.HarmPercent >= episode.MostPercent && f.WorstMs >= firstMomentMs
}

func packetsLost(f *facts) bool { return f.Lossy }

// littleLostOnTheWay: nearly all that was sent reached the viewer.
func littleLostOnTheWay(f *facts) bool { return f.CountsLoss && f.HarmPercent < strayLossPercent }

func fromOwnReports(f *facts) bool { return f.Viewer != nil }

func mostlySpeechLost(f *facts) bool {
	return episode.Several*(f.lostOf(report.Video)+f.lostOf(report.Screen)) < f.lostOf(report.Audio)
}

func lossUncounted(f *facts) bool { return !f.CountsLoss }

func oneTrackIntact(f *facts) bool { return f.SiblingIntact }

func someSpeechCame(f *facts) bool { return f.HarmPercent < wholePercent && !f.Dark[report.Audio] }

func framesShownUnknown(f *facts) bool { return !f.CountsShown }

// cameAndWasNotPlayed: the usual packets came and no frame was shown, and no count says that any packet was missing.
func cameAndWasNotPlayed(f *facts) bool {
	return f.Undecoded && !f.CountsLoss && !f.Speech && !f.FramesMissing && !f.Short[report.Video]
}

func mayBePadding(f *facts) bool { return f.MaybePadding }

func lostUnderASecond(f *facts) bool { return f.WorstMs < firstMomentMs }

func brief(f *facts) bool { return f.CoreSpan().Length() < episode.LongMs }

// personHasOwnEpisode: the sender who asks lost somebody in the same seconds, and is told of that.
func personHasOwnEpisode(f *facts) bool {
	return slices.ContainsFunc(f.search.Episodes, func(e *episode.Episode) bool { return e.Viewer != nil && !e.Hint && e.Span.Overlaps(f.Span) })
}

func slideshow(f *facts) bool { return f.Slideshow }

func pictureStopped(f *facts) bool { return f.Dark[report.Video] }

func framesFailedToArrive(f *facts) bool { return f.FramesMissing || f.Dark[report.Video] }

// vaguelyTimed: the viewer's clock or the sender's is too far off to match their reports with anybody's by the second.
func vaguelyTimed(f *facts) bool { return senderVague(f) || f.ErrMs > episode.VagueErrMs }

// lossIsStray: the packets that the viewer lost are a small part of the speech that is missing.
func lossIsStray(f *facts) bool { return f.Lossy && strayShare*f.LossPercent < f.HarmPercent }

// besideDoubtfulSilence: the viewer also got nothing of the sender about then, which is judged apart as it may have been a switch.
func besideDoubtfulSilence(f *facts) bool {
	return slices.ContainsFunc(f.outcomes.episodesOf(f.From), func(e *episode.Episode) bool {
		return e.Doubtful && e.Viewer == f.Viewer && e.WorstMs > f.WorstMs && e.Span.Widen(0, episode.LullMs).Overlaps(f.Span)
	})
}

// moreThanALowLayer: a few even frames were a loss. A small tile gets as few, and only the counts of packets tell that apart.
func moreThanALowLayer(f *facts) truth {
	return given(f.CountsLoss || viewerQueued(f) || f.Lagging, true)
}
