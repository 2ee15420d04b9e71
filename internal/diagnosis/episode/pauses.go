package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Speech that was not spoken cannot be lost. A microphone sends a few packets a second through a pause. If the relay
// drops those, or the browser books comfort noise as concealment, each pause looks like an outage to the viewer.
// A stream "books pauses" if most of its sender's pauses do, and only then are they taken off what it lost.

// pause is a microphone's report that had one. LostMs is how long it was, and Span is wider than the report by what its clock may be off.
type pause struct {
	Loss
	errMs int64
}

type pauses []pause

// pausesOf returns the pauses in a stream of speech. A report with no packet at all is no pause, and nor is the one before it: the microphone may have died.
func (s *Sender) pausesOf(stream window.Stream) pauses {
	if s == nil || stream.Kind != report.Audio {
		return nil
	}
	return s.timesOf(stream).pauses
}

func (s *Sender) findPauses(stream window.Stream) (found pauses) {
	find := s.finder(stream)
	for _, a := range s.accounts {
		speaking := speakingRate(a, find)
		for i := range a.Reports {
			r := &a.Reports[i]
			t, interval := find(r), r.Interval()
			if t == nil || t.SourceFailed.On() || count(t.Packets) <= 0 || i+1 < len(a.Reports) && sendsNothing(find(&a.Reports[i+1])) {
				continue
			}
			if ms := interval.Length() * (speaking - rate(t.Packets, interval.Length())) / speaking; ms*100 >= interval.Length()*leastPausePercent {
				errMs := min(int64(r.At.Err), window.Blur)
				found = append(found, pause{Loss{Stream: stream, Span: interval.Widen(switchMs/2+errMs, switchMs/2+errMs), LostMs: ms}, errMs})
			}
		}
	}
	return found
}

// speakingRate is the packets per 1000 s of unbroken speech. It is that of packets of 20 ms or less, unless the session
// kept up the bitrate of speech for long and never sent more than half as many: its packets then hold 40 to 120 ms each.
func speakingRate(a *account.Account, find finder) int64 {
	var most int64
	var spoken []int64
	for i := range a.Reports {
		if t := find(&a.Reports[i]); t != nil {
			pps := rate(t.Packets, a.Reports[i].Interval().Length())
			most = max(most, pps)
			if count(t.Kbps) >= speechKbps && pps > 0 {
				spoken = append(spoken, pps)
			}
		}
	}
	if len(spoken) >= usualReports && stat.Percent(most, symptom.OrdinaryAudioPPS*1000) <= halvedPercent {
		return stat.Median(spoken)
	}
	return max(most, symptom.OrdinaryAudioPPS*1000)
}

func sendsNothing(t *report.Sent) bool {
	return t != nil && t.Packets.Known() && count(t.Packets) <= 0 && !t.EverMuted()
}

// most is the longest that the sender can have paused in a span.
func (p pauses) most(span clock.Span) (ms int64) {
	for i := range p {
		if p[i].Span.Overlaps(span) {
			ms += p[i].LostMs
		}
	}
	return ms
}

func (p pauses) times() spans {
	all := make([]clock.Span, len(p))
	for i := range p {
		all[i] = p[i].Span
	}
	return unite(all)
}

// vague reports whether the sender's clock is too far off to hold any one pause against a viewer's report.
func (p pauses) vague() bool {
	return 2*len(slices.DeleteFunc(slices.Clone(p), func(l pause) bool { return l.errMs <= VagueErrMs })) > len(p)
}

// mostly returns the times in which the sender was silent for a good part of each report. On a vague clock, that is sure only of the middle of a long pause.
func (p pauses) mostly() spans {
	if !p.vague() {
		return slices.DeleteFunc(slices.Clone(p), func(l pause) bool { return 6*l.LostMs < l.Span.Length() }).times().widen(-switchMs / 2)
	}
	var silent []clock.Span
	for _, l := range p {
		if interval := l.Span.Widen(-switchMs/2-l.errMs, -switchMs/2-l.errMs); 2*l.LostMs > interval.Length() {
			silent = append(silent, interval)
		}
	}
	return unite(silent).bridge(VagueErrMs).widen(-window.Blur)
}

// longest is the most time for which one report after another had a pause.
func (p pauses) longest() (ms int64) {
	var silent []clock.Span
	for _, l := range p {
		silent = append(silent, l.Span.Widen(-l.errMs, -l.errMs))
	}
	for _, run := range unite(silent) {
		ms = max(ms, run.Length())
	}
	return ms
}

// darkFor reports whether nothing came for so long on end.
func (v *viewing) darkFor(ms int64) bool {
	var run int64
	return v.has(func(b *sample) bool {
		run = (run + b.Dur) * one(b.Dark() && !b.excused)
		return run >= ms
	})
}

// booksPauses reports whether the viewer booked most of the sender's pauses as lost.
// Unpictured is when the sender made no picture.
func (v *viewing) booksPauses(p pauses, unpictured spans) bool {
	silent, balance, booked := p.mostly(), 0, false
	for i, e := range v.entries {
		switch span := v.spanAt(i); {
		case 4*silent.Overlap(span) < 3*span.Length() || e.picture == pictureDark && unpictured.Overlap(span) == 0:
		case e.sample == skipped:
			balance--
		case v.at(i).Loss() != symptom.Fine:
		case v.at(i).booked > 0:
			balance, booked = balance+1, true
		default:
			balance--
		}
	}
	return booked && balance >= 0
}

// excusePauses takes the sender's pauses off the speech that the viewer booked as lost.
func (v *viewing) excusePauses(from *Sender) {
	if v.Kind != report.Audio || !v.has(func(b *sample) bool { return b.lostMs > 0 }) {
		return
	}
	paused, unpictured := from.pausesOf(v.Stream), from.unpictured()
	books := v.booksPauses(paused, unpictured)
	v.booksPause = books
	// Some packets come through a pause, unless the relay drops them all. A vague clock puts a pause near any outage.
	mayDropAll := !paused.vague() || !v.darkFor(paused.longest()+LullMs)
	for i := range v.samples {
		b := &v.samples[i]
		var pauseMs int64
		switch {
		// With a picture gone too that was being sent, it is an outage, and the silence dates it.
		case b.lostMs == 0 && b.booked == 0, b.Dark() && (b.picture == pictureDark && unpictured.Overlap(b.span) == 0 || outOfTouch(b.report) || !mayDropAll):
			continue
		case b.caughtUp():
			continue
		case books:
			pauseMs = paused.most(b.span)
		case b.picture == pictureFine && b.Loss() == symptom.Fine && paused.most(b.span) > 0:
			pauseMs, v.booksPause = paused.most(b.span), true
		case !from.ReportedOn(clock.Instant(b.span.To)) && v.soundsLikePause(i):
			pauseMs = b.Dur
		}
		if pauseMs > 0 {
			b.lostMs = min(b.lostMs, max(b.lostMs-pauseMs, count(b.Lost)*1000/symptom.OrdinaryAudioPPS))
			if b.lostMs <= symptom.HiccupMs {
				b.lostMs, b.excused = 0, b.Loss() == symptom.Fine || count(b.Lost) < leastExplainPackets
			}
		}
	}
}

// caughtUp reports whether clearly more packets of speech came than a report's time holds. They had waited somewhere, and no pause explains that.
func (b *sample) caughtUp() bool {
	const burstPercent = 125
	return 100*rate(b.Packets, b.Dur) >= burstPercent*max(b.usual.packets, 1000*symptom.OrdinaryAudioPPS)
}

// unpictured returns the time of the sender's reports that have no picture on that made frames. The sender may be nil.
func (s *Sender) unpictured() spans {
	if s == nil {
		return nil
	}
	var times []clock.Span
	for _, a := range s.accounts {
		for i := range a.Reports {
			r := &a.Reports[i]
			if !slices.ContainsFunc(r.Sent, func(t report.Sent) bool { return t.Kind != report.Audio && !t.EverMuted() && !madeNoFrame(&t, r) }) {
				times = appendSpan(times, r.Interval())
			}
		}
	}
	return unite(times)
}

// soundsLikePause reports whether, with no word from the sender, sample i is a pause: packets came and none was lost,
// while the picture flowed or the speech only trickled. An outage spares no picture, and lets nothing through.
func (v *viewing) soundsLikePause(i int) bool {
	trickles := func(b sample) bool {
		return b.Lost.Known() && count(b.Lost) <= 0 && count(b.Packets) > 0 && b.pps() <= pausePackets*1000
	}
	b := &v.samples[i]
	if !b.Lost.Known() || count(b.Lost) > 0 || count(b.Packets) <= 0 || count(b.Silent) <= 0 {
		return false
	}
	return b.picture == pictureFine || i > 0 && trickles(v.samples[i-1]) || i+1 < len(v.samples) && trickles(v.samples[i+1])
}

// pictureState is how a sender's picture fared in the report that holds a sample of their speech.
type pictureState uint8

const (
	noPicture pictureState = iota
	pictureDark
	pictureTroubled
	pictureFine
)

// notePictures gives each troubled sample of speech the best state of the same sender's pictures. The viewings are sorted by sender.
func notePictures(viewings []*viewing) {
	for i, voice := range viewings {
		if voice.Kind != report.Audio {
			continue
		}
		for _, v := range viewings[max(0, i-mostSentTracks):min(len(viewings), i+mostSentTracks)] {
			if v.Kind != report.Audio && v.From == voice.From {
				voice.notePicture(v)
			}
		}
	}
}

func (v *viewing) notePicture(picture *viewing) {
	seen := picture.entries
	for i := range v.entries {
		e := &v.entries[i]
		for len(seen) > 0 && seen[0].report < e.report {
			seen = seen[1:]
		}
		if len(seen) == 0 || seen[0].report != e.report {
			continue
		}
		state := pictureFine
		if at := seen[0].sample; at != skipped {
			state = picture.samples[at].pictureState()
		}
		e.picture = max(e.picture, state)
		if e.sample != skipped {
			v.samples[e.sample].picture = e.picture
		}
	}
}

func (b *sample) pictureState() pictureState {
	switch {
	case b.Dark():
		return pictureDark
	case b.sign == symptom.Fine && !b.unusual():
		return pictureFine
	}
	return pictureTroubled
}

// withoutPauses returns a series of speech less the seconds that its sender's pauses explain, if it books them.
// Seconds in which the picture was lost too say nothing of that.
func withoutPauses(grid *window.Grid, voice *window.Series, pictures []*window.Series, from *Sender) (cells []window.Cell, books bool) {
	if voice.Kind != report.Audio || !slices.ContainsFunc(voice.Cells, spiking) {
		return voice.Cells, false
	}
	paused := from.pausesOf(voice.Stream)
	if len(paused) == 0 {
		return voice.Cells, false
	}
	frozen := map[int64]bool{}
	for _, s := range pictures {
		for _, c := range s.Cells {
			frozen[c.Step] = frozen[c.Step] || 2*c.HitMs > c.WatchedMs
		}
	}
	silent, balance := paused.mostly(), 0
	for _, c := range voice.Cells {
		switch {
		case silent.Overlap(secondOf(grid, c)) < 750 || frozen[c.Step] && c.LostMs*100 >= c.WatchedMs*99:
		case spiking(c):
			balance, books = balance+1, true
		default:
			balance--
		}
	}
	if !books || balance < 0 {
		return voice.Cells, false
	}
	// Viewers' reports straddle the seconds, which smears each pause.
	near := paused.times().widen(report.DefaultDur - switchMs/2)
	spoken := slices.DeleteFunc(slices.Clone(voice.Cells), func(c window.Cell) bool { return near.Overlap(secondOf(grid, c)) > 0 })
	return throughPauses(spoken), true
}

// throughPauses fills in the seconds of each pause that has partly lost speech on both sides, at the lesser of the two losses.
// The fault went on meanwhile, and the pieces between pauses may each be too short to count.
// It takes two seconds running on one side, as a clock's error can put one second of a pause outside it.
func throughPauses(spoken []window.Cell) (cells []window.Cell) {
	hit := func(i int, step int64) bool {
		return i >= 0 && i < len(spoken) && spoken[i].Step == step && spiking(spoken[i]) && spoken[i].QuietMs == 0 && 2*spoken[i].LostMs < spoken[i].HitMs
	}
	for i, after := range spoken {
		if i > 0 {
			before, fill := spoken[i-1], after
			if before.LostMs < after.LostMs {
				fill = before
			}
			lasting := hit(i-1, before.Step) && hit(i, after.Step) && (hit(i-2, before.Step-1) || hit(i+1, after.Step+1))
			for fill.Step = before.Step + 1; lasting && (after.Step-before.Step)*1000 <= lossyLullMs && fill.Step < after.Step; fill.Step++ {
				cells = append(cells, fill)
			}
		}
		cells = append(cells, after)
	}
	return cells
}
