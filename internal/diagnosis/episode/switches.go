package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// unsureSwitches is when a sender's reports neither excuse a stream's silence nor rule out that it was off.
type unsureSwitches struct {
	// moments is the hangs in which it went off, and when one of several devices switched it off.
	moments spans
	// offOnOne is all the time in which one of those had it off.
	offOnOne spans
}

func (s *Sender) findUnsureSwitches(stream window.Stream) unsureSwitches {
	var moments, offs []clock.Span
	find, devices := s.finder(stream), slices.Concat(s.accounts, s.bystanders)
	for _, a := range devices {
		for i := range a.Reports {
			r := &a.Reports[i]
			t := find(r)
			if t != nil && !t.EverMuted() {
				continue
			}
			switched := wasOn(a, i, find)
			if t == nil && !switched {
				continue
			}
			errMs := min(int64(r.At.Err), window.Blur)
			if hang := hangIn(a, i); switched && !hang.Empty() {
				moments = append(moments, hang.Widen(2*errMs, 2*errMs))
			}
			if len(devices) > 1 {
				slack := switchMs + report.DefaultDur + errMs
				offs = appendSpan(offs, r.Interval().Widen(slack, slack))
				if switched || r.Seq == 0 {
					moments = append(moments, r.Interval().Widen(slack, slack))
				}
			}
		}
	}
	return unsureSwitches{unite(moments), unite(offs)}
}

// findFailing returns the time of the sender's reports that have a stream on throughout, and show that it was starved or that the uplink failed.
// The margin around a switch does not reach into those, and nor does the wait for a key frame.
func (s *Sender) findFailing(stream window.Stream, starved spans) spans {
	var failing []clock.Span
	find := s.finder(stream)
	for _, a := range s.accounts {
		if gap := s.thrownOutOf(a); !gap.Empty() && isLive(find(lastWithTracks(a))) {
			failing = append(failing, gap.Cover(lastWithTracks(a).Interval()))
		}
		way, on := Link{UsualRTT: leastRTT(a)}, clock.Span{}
		for i := range a.Reports {
			r := &a.Reports[i]
			t := find(r)
			if t == nil || t.EverMuted() || !wasOn(a, i, find) || r.At.Err > VagueErrMs || hasNothing(t, r) {
				on = clock.Span{}
				continue
			}
			way.RTT = count(r.RTT)
			on = on.Cover(r.Interval())
			heldBack := t.Limited != report.LimitNone && 2*starved.Overlap(r.Interval()) > r.Interval().Length()
			if heldBack || outOfTouch(r) || way.Queued() && (count(t.Lost) > 0 || t.Limited == report.LimitBandwidth) {
				failing = appendSpan(failing, r.Interval())
			}
			if lossy := timeOfHeavyLoss(r); !lossy.Empty() {
				failing = appendSpan(failing, lossy.Intersect(on))
			}
		}
	}
	return unite(failing).bridge(VagueErrMs)
}

// timeOfHeavyLoss returns the least time that a sender took to send the packets that a report books as lost, if those are many.
// An outage is booked all at once, when it has ended.
func timeOfHeavyLoss(r *account.Placed) (span clock.Span) {
	for _, t := range r.Sent {
		if lostHeavily(t) {
			sendingMs := min(r.Interval().Length()*count(t.Lost)/max(1, count(t.Packets)), keyFrameMs)
			span = span.Cover(r.Interval()).Cover(clock.Span{From: r.At.End - sendingMs, To: r.At.End})
		}
	}
	return span
}

// failing returns what findFailing found. The sender may be nil.
func (s *Sender) failing(stream window.Stream) spans {
	if s == nil {
		return nil
	}
	return s.timesOf(stream).failing
}

// maySwitchOff reports whether a silence of a stream, which the sender's reports do not excuse, may be a switch all the same.
// Older says that the stream was not seen to flow before it. The sender may be nil.
func (s *Sender) maySwitchOff(stream window.Stream, silence clock.Span, older bool) bool {
	if s == nil {
		return false
	}
	unsure, opening := s.timesOf(stream).unsure(), clock.Span{From: silence.From, To: min(silence.To, silence.From+keyFrameMs)}
	return unsure.moments.Overlap(opening) > 0 || older && unsure.offOnOne.Overlap(silence) > 0
}

// doubtSwitches marks those of an audience's episodes that are a silence, and may be a switch. The grid's time begins at origin.
func (q *Search) doubtSwitches(episodes []*Episode, origin int64) []*Episode {
	for _, s := range episodes {
		s.Doubtful = s.Doubtful || !slices.ContainsFunc(s.streams, func(stream window.Stream) bool {
			return !q.Senders[s.From].maySwitchOff(stream, s.Span, s.Span.From < origin+LullMs)
		}) && s.silent()
	}
	return episodes
}

// silent reports whether an audience's episode may be one in which nothing came.
func (s *Episode) silent() bool { return s.Outage && !s.LossFirst || slices.Contains(s.Dark[:], true) }

// lostBesideSwitch reports whether a stream's excused damage is more than its sender's switches explain. A flick of a switch excuses
// several seconds, and people do flick them when a call breaks. No switch loses packets, or holds back speech that was sent with it on.
func (v *viewing) lostBesideSwitch(span clock.Span, from *Sender) bool {
	if off, _ := from.idle(v.Stream); off.Overlap(span) == 0 {
		return false
	}
	var dark, lossy []clock.Span
	for i := range v.samples {
		switch b := &v.samples[i]; {
		case v.excuses.Overlap(b.span) == 0:
		case b.Dark() && b.report.At.Err <= VagueErrMs:
			dark = append(dark, b.span)
		case b.Loss() == symptom.Lossy && count(b.Lost) >= leastExplainPackets:
			lossy = append(lossy, b.span)
		}
	}
	watched := spans{span}.minus(unite(slices.Concat(v.away, v.starting)))
	sent, silences := from.sendingOf(v.Stream), unite(dark).bridge(switchMs/2).within(watched)
	return unite(lossy).within(watched).within(sent.on).Overlap(span) >= twoReportsMs || slices.ContainsFunc(silences, func(silence clock.Span) bool {
		return sent.spoken.Overlap(silence) >= LullMs || sent.on.Overlap(silence) >= twoReportsMs && sent.losing.Overlap(silence.Widen(0, feedbackMs)) > 0
	})
}

// failedInMargins reports whether a picture's excused reports show a fault that no switch causes, of the sender's or of the viewer's.
// Either whole frames came and were not decoded, or it lost packets or froze anew while its sender was in trouble.
func (v *viewing) failedInMargins(span clock.Span, from *Sender) bool {
	if v.Kind != report.Video || len(v.excuses) == 0 {
		return false
	}
	var lagging int
	var undecodedMs int64
	var before, b *sample
	for _, next := range v.within(span) {
		before, b = b, next
		if v.excuses.Overlap(b.span) == 0 || b.Dur > vagueDurMs {
			continue
		}
		if b.lagging() && !v.returnsFromBackground(b) {
			framesPerMs := max(b.usual.frames, rate(b.Arrived, b.Dur), ordinaryFPS*1000) // in millionths
			lagging, undecodedMs = lagging+1, undecodedMs+1_000_000*(count(b.Arrived)-count(b.Decoded))/framesPerMs
		}
		// A freeze ends with a frame, so one that is booked after a report with frames began once the picture was back.
		frozeAnew := before != nil && count(before.Decoded) > 0 && count(b.Frozen) >= NoticeMs && count(b.Frozen) <= b.Dur+before.Dur
		lostPackets := b.Stalled() && count(b.Lost) >= leastExplainPackets
		if (frozeAnew || lostPackets) && from.troubledAround(v.Stream, b.span) {
			return true
		}
	}
	return lagging > 1 && undecodedMs >= plainMs
}

// returnsFromBackground reports whether the app was hidden in a sample or just before it. It may then get frames that it does not decode.
func (v *viewing) returnsFromBackground(b *sample) bool {
	return slices.ContainsFunc(v.account.Reports, func(r account.Placed) bool {
		return r.Hidden.On() && r.Interval().Widen(0, keyFrameMs).Overlaps(b.span)
	})
}

// troubledAround reports whether the sender lost packets, waited in a queue or was short of CPU about a span. The sender may be nil.
func (s *Sender) troubledAround(stream window.Stream, span clock.Span) bool {
	if s == nil {
		return false
	}
	slow := timesWhen(s.outputOf(stream), func(o *output) bool { return o.limited == report.LimitCPU && o.thin() })
	a := s.SessionAt(span)
	return strainedDuring(a, span, leastRTT(a)) || slow.Overlap(span.Widen(promptFeedbackMs, 0)) > 0
}

// sending is the time of a sender's reports that end with a stream on, that have speech and no switch, and that book heavy loss.
type sending struct{ on, spoken, losing spans }

func (s *Sender) sendingOf(stream window.Stream) sending { return s.timesOf(stream).sending() }

func (s *Sender) findSending(stream window.Stream) sending {
	var on, spoken, losing []clock.Span
	find := s.finder(stream)
	for _, a := range s.accounts {
		for i := range a.Reports {
			r := &a.Reports[i]
			t := find(r)
			if t != nil && lostHeavily(*t) {
				losing = appendSpan(losing, r.Interval())
			}
			if !isLive(t) {
				continue
			}
			on = appendSpan(on, r.Interval())
			if t.Kind == report.Audio && !t.EverMuted() && wasOn(a, i, find) && spokenIn(t) > 0 && r.At.Err <= VagueErrMs {
				spoken = appendSpan(spoken, r.Interval())
			}
		}
	}
	return sending{unite(on), unite(spoken), unite(losing)}
}

// LossApartFrom reports whether the sender's account, as far as it was read, has a short and heavy loss well apart from a span, with no queue.
// It returns the relay that they were on then.
func (s *Sender) LossApartFrom(span clock.Span, longestMs int64) (relay string, found bool) {
	for _, kind := range []report.Kind{report.Audio, report.Video} {
		for _, bout := range s.sendingOf(window.Stream{Kind: kind}).losing.bridge(LullMs) {
			if bout.Length() > longestMs || bout.Overlaps(span.Widen(LullMs, LullMs)) {
				continue
			}
			if way := linkOf(s.SessionAt(bout), bout, false); !way.Queued() {
				return way.Relay, true
			}
		}
	}
	return "", false
}
