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

// Frames that were never made reach nobody. Viewers may book no freeze for them, as the few others come evenly,
// so the sender's own count is the evidence, for the sender and for all who watched.

// output is a picture's frame rate in one of its sender's reports, next to its usual rate.
type output struct {
	span          clock.Span
	frames, usual int64
	limited       report.Limit
}

// starved reports whether the picture was held to a fraction of its usual frames.
func (o *output) starved() bool {
	switch {
	case o.usual == 0, o.fluent():
		return false
	case o.limited == report.LimitCPU:
		return stat.Percent(o.frames, o.usual) <= collapsePercent
	case o.limited == report.LimitBandwidth:
		return 3*o.frames <= o.usual
	}
	// Not every browser says why, but none makes a slideshow of a camera by choice.
	return o.frames > 0 && o.slides() && 3*o.frames <= o.usual
}

// thin reports whether it had fewer frames than backing off leaves it, or half of them for want of CPU.
// Only a freeze counter could show that those came evenly.
func (o *output) thin() bool {
	kept := stat.Percent(o.frames, o.usual)
	return o.usual > 0 && o.frames <= fluentFPS*1000 && (kept <= collapsePercent || o.limited == report.LimitCPU && kept <= backoffPercent)
}

// fluent reports whether it still had as many frames as an ordinary camera. Some encoders count a frame for each
// spatial layer, so a count that falls to that may be only the loss of the upper layers.
func (o *output) fluent() bool { return o.frames >= (ordinaryFPS-1)*1000 }

func (o *output) slides() bool { return o.frames < symptom.SlideshowFPS*1000 }

func (s *Sender) findOutput(stream window.Stream) (all []output) {
	find := s.finder(stream)
	for _, a := range s.accounts {
		read := cameraIn
		if stream.Kind == report.Screen {
			read = starvedScreenIn
		}
		if own := read(a, find); all == nil {
			all = own
		} else {
			all = append(all, own...)
		}
	}
	return all
}

// outputAt reads the report at an index, if its picture was on and in the foreground throughout.
func outputAt(a *account.Account, i int, find finder) (o output, known bool) {
	r := &a.Reports[i]
	t := find(r)
	if t == nil || !t.Frames.Known() && !t.Packets.Known() || t.EverMuted() || r.Hidden.On() || r.Interval().Empty() || r.Seq == 0 {
		return o, false
	}
	if i > 0 {
		if before := find(&a.Reports[i-1]); before == nil || before.Muted.On() {
			return o, false
		}
	}
	o = output{span: r.Interval(), frames: rate(t.Frames, r.Interval().Length()), limited: t.Limited}
	if !t.Frames.Known() {
		// The packets stand in, at two to a small frame, if the sender says that something limits it.
		o.frames = ordinaryFPS * 1000
		if t.Kind == report.Screen || t.Limited == report.LimitCPU || t.Limited == report.LimitBandwidth {
			o.frames = min(o.frames, rate(t.Packets, o.span.Length())/2)
		}
	}
	return o, true
}

// cameraIn holds each report against the last ones in which nothing limited the camera or, for want of those, only the bandwidth.
func cameraIn(a *account.Account, find finder) (all []output) {
	var free, held []int64
	note := func(rates []int64, frames int64) []int64 {
		return append(slices.Delete(rates, 0, len(rates)/usualReports), frames)
	}
	squeezed, floor := false, leastRTT(a)
	all = make([]output, 0, len(a.Reports))
	for i := range a.Reports {
		o, known := outputAt(a, i, find)
		if !known {
			continue
		}
		if o.usual = stat.Median(free); o.usual == 0 {
			o.usual = stat.Median(held)
		}
		// Not every browser says what limits it.
		squeezed = o.limited == 0 && 3*o.frames <= o.usual && (squeezed || strainedNear(a, i, floor))
		if squeezed {
			o.limited = report.LimitBandwidth
		}
		if n := len(all); o.limited != report.LimitNone && o.slides() && n > 0 && all[n-1].slides() {
			// The fall may lie before all the reports that are read.
			o.usual = max(o.usual, ordinaryFPS*1000)
		}
		all = append(all, o)
		switch {
		case o.thin() || o.limited == report.LimitCPU:
		case o.limited == report.LimitBandwidth:
			held = note(held, o.frames)
		default:
			free = note(free, o.frames)
		}
	}
	return all
}

// starvedScreenIn returns the reports in which a screen made next to no frames for want of bandwidth. A still screen makes none either,
// and the flag stays on long after its cause. So the screen must have been moving until the flag came on, or the uplink was seen to be full.
func starvedScreenIn(a *account.Account, find finder) (starved []output) {
	moving, limited, starving, floor := Several, Several, false, leastRTT(a)
	for i := range a.Reports {
		o, known := outputAt(a, i, find)
		held := known && o.frames < movingFPS*1000 && (o.limited == report.LimitBandwidth || o.limited == 0)
		limited++
		if o.limited != report.LimitBandwidth {
			limited = 0
		}
		justLimited := limited > 0 && limited <= Several
		starving = held && (starving && o.limited != 0 || (starving || moving >= Several) && (justLimited || strainedNear(a, i, floor)))
		if starving {
			starved = append(starved, output{span: o.span, frames: o.frames, usual: ordinaryFPS * 1000, limited: report.LimitBandwidth})
		}
		moving++
		if !known || o.frames < movingFPS*1000 {
			moving = 0
		}
	}
	return starved
}

// outputOf returns a picture's frame rates. Of a screen, it has only the starved ones.
func (s *Sender) outputOf(stream window.Stream) []output {
	if s == nil {
		return nil
	}
	return s.timesOf(stream).output
}

// timesWhen returns the time of the reports that pass the test.
func timesWhen(all []output, test func(*output) bool) spans {
	var times []clock.Span
	for i := range all {
		if test(&all[i]) {
			times = appendSpan(times, all[i].span)
		}
	}
	return unite(times)
}

// encoderSpikes puts a sender's own account of a starved picture or a dead device in the form of what their audience lost.
func (s *Sender) encoderSpikes(series []window.Series) (spikes []spike) {
	for i := range series {
		stream := series[i].Stream
		if i > 0 && stream == series[i-1].Stream {
			continue
		}
		for _, span := range s.deadTimes(stream) {
			dead := Loss{Stream: stream, Span: span, LostMs: span.Length()}
			spikes = append(spikes, spike{Loss: dead, relay: series[i].Relay, quiet: true, ended: true, harmPercent: 100})
		}
		if !s.knows(stream) {
			continue
		}
		for _, o := range s.outputOf(stream) {
			if o.starved() {
				unmade := Loss{Stream: stream, Span: o.span, LostMs: o.span.Length() * (100 - stat.Percent(o.frames, o.usual)) / 100}
				spikes = append(spikes, spike{Loss: unmade, relay: series[i].Relay, slideshow: true})
			}
		}
	}
	return spikes
}

// makesSlideshow reports whether the sender itself encoded only a few frames a second of a stream, about then.
func (s *Sender) makesSlideshow(stream window.Stream, span clock.Span) bool {
	return s != nil && s.timesOf(stream).slides.Overlap(span.Widen(switchMs, switchMs)) > 0
}

// Unmade is how much of the picture that an episode lost had never been made.
type Unmade struct {
	// Percent is the share of its usual frames that the sender did not make meanwhile.
	Percent int64
	// Explains says that those are most of what was lost of it.
	Explains bool
}

// UnmadeBy holds the episode's worst picture against its sender's count of frames. The sender may be nil.
func (s *Episode) UnmadeBy(from *Sender) Unmade {
	var worst Loss
	for _, stream := range s.streams[:min(len(s.streams), mostSentTracks)] {
		sum := Loss{Stream: stream}
		for _, l := range s.Losses {
			if l.Stream == stream && l.Kind != report.Audio {
				sum.Span, sum.LostMs = sum.Span.Cover(l.Span), sum.LostMs+l.LostMs
			}
		}
		if sum.LostMs > worst.LostMs {
			worst = sum
		}
	}
	if 2*worst.LostMs < s.WorstMs {
		return Unmade{}
	}
	var usual, unmadeMs int64
	for _, o := range from.outputOf(worst.Stream) {
		// Reports straddle the loss, and a long one becomes its own baseline.
		if o.span.Overlaps(worst.Span.Widen(switchMs+s.ErrMs, s.ErrMs)) {
			usual = max(usual, o.usual)
			if usual > 0 {
				unmadeMs += o.span.Length() * max(0, 100-stat.Percent(o.frames, usual)) / 100
			}
		}
	}
	percent := min(100, stat.Percent(unmadeMs, worst.Span.Length()))
	return Unmade{Percent: percent, Explains: percent >= leastUnmadePercent && 3*unmadeMs >= 2*worst.LostMs}
}

// cutBack returns when a camera sent far less than before, as it does without its top layer. With no count of frames, few packets are enough.
func (s *Sender) cutBack(stream window.Stream) spans {
	if s == nil || stream.Kind != report.Video {
		return nil
	}
	return s.timesOf(stream).cut()
}

func (s *Sender) findCutBack(stream window.Stream) spans {
	var cut []clock.Span
	find := s.finder(stream)
	for _, a := range s.accounts {
		var usual []int64
		for i := range a.Reports {
			r := &a.Reports[i]
			t := find(r)
			if t == nil || t.EverMuted() || !t.Packets.Known() && !t.Kbps.Known() {
				continue
			}
			sent := max(0, count(t.Kbps))
			if !t.Kbps.Known() {
				sent = rate(t.Packets, r.Interval().Length())
			}
			few := !t.Frames.Known() && t.Packets.Known() && rate(t.Packets, r.Interval().Length()) < fullLayerPPS*1000
			if few || len(usual) >= Several && stat.Percent(sent, stat.Median(usual)) <= backoffPercent {
				cut = appendSpan(cut, blurred(r))
			} else {
				usual = append(slices.Delete(usual, 0, len(usual)/usualReports), sent)
			}
		}
	}
	return unite(cut)
}

func (s *Sender) countsNoFrames(stream window.Stream) bool {
	return s != nil && s.timesOf(stream).framesUnknown()
}

func (s *Sender) neverCountsFrames(stream window.Stream) bool {
	find, listed := s.finder(stream), false
	for _, a := range s.accounts {
		for i := range a.Reports {
			t := find(&a.Reports[i])
			if t != nil && t.Frames.Known() {
				return false
			}
			listed = listed || t != nil
		}
	}
	return listed
}
