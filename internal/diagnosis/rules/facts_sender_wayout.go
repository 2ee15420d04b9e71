package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/report"
)

// Facts that compare what a sender lost on the way in to their relay with what its viewers missed.
// An uplink loses a packet once. A relay that drops packets drops others on their way out.

// waysOut is what the sampled viewers on the sender's relay show of its way out.
type waysOut struct {
	// lossy counts those who lost more than the sender, and whole those who are known not to have.
	lossy, whole int
	// unsure counts the rest, whose counts are missing or cannot be matched with the sender's.
	unsure int
}

func (w waysOut) sampled() int { return w.lossy + w.whole + w.unsure }

func (w waysOut) mostlyLossy() bool { return 2*w.lossy > w.sampled() }

func (w waysOut) mostlyWhole() bool { return 2*w.whole > w.sampled() }

// viewersOfSendersRelay returns a sample of them.
func (f *facts) viewersOfSendersRelay() []episode.PeerLink {
	links := f.peersOn(f.sender.Relay)
	if len(links) == 0 && f.Viewer != nil && senderAtSameRelay(f) {
		// The sample is of one moment, which may fall in a pause.
		return []episode.PeerLink{f.ViewersLink()}
	}
	return links
}

// waysOutTo compares some viewers with the sender. Speech is the better test, as it is not sent again.
// With the microphone off, the picture and the viewer's checks stand in, and can only show loss.
func (f *facts) waysOutTo(viewers []episode.PeerLink) (ways waysOut) {
	sent := f.SpeechSent(f.Source(f.search.Senders[f.From]))
	for i := range viewers {
		p := &viewers[i]
		if p.Session.Participant == f.From {
			continue
		}
		lostChecks := p.Checks.Due > 0 && stat.Percent(p.Checks.Seen, p.Checks.Due) <= lossyChecksPercent
		switch speech := f.WayOutTo(p, &sent); {
		case speech == episode.WayOutLossy, !f.sender.HasVoice && (lostChecks || f.lostMorePicture(p)):
			ways.lossy++
		case speech == episode.WayOutWhole:
			ways.whole++
		default:
			ways.unsure++
		}
	}
	return ways
}

func (f *facts) waysOut() waysOut { return f.waysOutTo(f.viewersOfSendersRelay()) }

// lostMoreThanSender counts as hit the sampled viewers on the sender's relay who lost more packets than the sender did.
func (f *facts) lostMoreThanSender() votes {
	ways := f.waysOut()
	return votes{hit: ways.lossy, spared: ways.whole + ways.unsure}
}

// wayOutLostNothing: the viewers lost no more than the sender did, which clears the sender's relay.
// A relay that feeds others can lose a stream once, on its way in to them all. It is cleared only if the sender also cut back as behind a cap.
func wayOutLostNothing(f *facts) bool {
	partial := (!f.Outage && !nothingCame(f) || f.LossFirst || mostSpeechGotThrough(f)) && !f.sender.OutOfTouch
	if !partial || !senderLostPackets(f) {
		return false
	}
	if onlyRelay := senderOnSameRelay(f) && !f.elsewhere().any(); onlyRelay {
		return sharesShowNoSecondLoss(f) || f.waysOut().mostlyWhole()
	}
	if !senderReactedAtOnce(f) {
		return false
	}
	if f.Viewer != nil && nobodyWatchesOnSendersRelay(f) {
		// What reached the next relay's viewer had left this one.
		return f.waysOutTo([]episode.PeerLink{f.ViewersLink()}).mostlyWhole()
	}
	return f.waysOut().mostlyWhole()
}

// mostSpeechGotThrough: both ends count partial loss. What looks like an outage is then a picture that its sender gave up, beside a pause in speech.
func mostSpeechGotThrough(f *facts) bool {
	gaveUpPicture := f.sender.Stopped[report.Video] && f.sender.LimitedByBandwidth
	return gaveUpPicture && senderLostUnderHalf(f) && f.Speech && f.HarmPercent < episode.MostPercent
}

// sharesShowNoSecondLoss: the sender's share of lost packets is most of the viewers'. That must do where their counts cannot be matched.
func sharesShowNoSecondLoss(f *facts) bool {
	if 4*f.sender.LossPercent < 3*f.HarmPercent {
		return false
	}
	if capShows(f) {
		return true
	}
	// Of a heavier loss so little is left that losing as much again would not show in the shares.
	// The sender's share may be a listener's, which is higher than the viewer's own.
	wouldShow := f.sender.LossPercent <= comparableLossPercent || f.Lossy && !f.Outage && f.HarmPercent < episode.MostPercent
	ways := f.waysOut()
	return wouldShow && ways.sampled() > 0 && !ways.mostlyLossy() && (f.sender.HasVoice || !peersShortOfChecks(f))
}

// peersShortOfChecks: taken together, the peers got clearly fewer responses than were due. With no speech, nothing else may show
// a relay's loss on the way out, as it sends a picture's lost packets again.
func peersShortOfChecks(f *facts) bool {
	all, _ := f.peerChecks()
	return all.Due >= 1000*tellingChecks && stat.Percent(all.Seen, all.Due) < wholePercent
}

// lostOnTheWayOutToo: the sender lost speech on its way to the relay, with no queue to show where, and several on that relay lost more of it.
func lostOnTheWayOutToo(f *facts) bool {
	partial := !f.Outage || f.LossFirst && (f.HarmPercent < wholePercent || peersGotSome(f))
	lostSpeech := f.sender.Complete && f.sender.HasVoice && senderLostPackets(f)
	if !partial || !lostSpeech || capsQueueShows(f) {
		return false
	}
	return f.countWithOwn(f.From, on(f.sender.Relay)).hit > 1 && f.waysOut().mostlyLossy()
}

// allLostAsMuchAgain: so did each of several, by a wide margin. That many lines do not all fail in the seconds in which one uplink does.
func allLostAsMuchAgain(f *facts) bool {
	measurable := senderLostHeavily(f) && !brief(f) && !vaguelyTimed(f) && (!f.Outage || peersGotSome(f))
	if !measurable || !lostOnTheWayOutToo(f) {
		return false
	}
	peers := f.peerLinks(f.sender.Relay)
	lostLittle := func(p episode.PeerLink) bool {
		lost, _ := f.lossAt(&p, report.Audio)
		return lost < tellingPackets
	}
	return len(peers) >= episode.Several && f.waysOutTo(peers).lossy == len(peers) && !slices.ContainsFunc(peers, lostLittle)
}

// lostMorePicture reports whether a viewer lost a clearly larger share of the sender's picture than the sender did.
func (f *facts) lostMorePicture(p *episode.PeerLink) bool {
	var lost, sent int64
	for _, r := range f.reportsOf(f.From) {
		for _, t := range r.Sent {
			// A sender hears of its loss about a second late.
			if t.Kind != report.Audio && r.Interval().Overlaps(f.CoreSpan().Widen(-report.DefaultDur, report.DefaultDur)) {
				lost, sent = lost+max(0, t.Lost.Int()), sent+t.Packets.Int()
			}
		}
	}
	_, percent := f.lossAt(p, report.Video, report.Screen)
	return 3*percent > 4*stat.Percent(lost, sent)
}

// lossAt returns how many packets a viewer lost of some kinds of the sender's tracks, and what share that is.
func (f *facts) lossAt(p *episode.PeerLink, kinds ...report.Kind) (lost, percent int64) {
	var came int64
	for _, r := range p.Reports() {
		for _, t := range r.Received {
			counted := t.From == f.From && slices.Contains(kinds, t.Kind) && t.Lost.Known() && t.Packets.Known()
			if counted && f.CoreSpan().Contains(r.At.End) {
				lost, came = lost+t.Lost.Int(), came+t.Packets.Int()
			}
		}
	}
	return lost, stat.Percent(lost, lost+came)
}
