package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// starvedOfCPU returns when, by the sender's account, the processor held a camera to a fraction of its usual frames.
// Viewers may book no freeze for that, as the few frames come evenly.
func (s *Sender) starvedOfCPU(stream window.Stream) []Loss {
	return s.dropsOf(stream, func(d drop) bool {
		// Not every browser says why, but none makes a slideshow of a camera by choice.
		slideshow := d.frames > 0 && d.frames < symptom.SlideshowFPS*1000 && 3*d.frames <= d.usual
		return slideshow || d.cpu && stat.Percent(d.frames, d.usual) <= collapsePercent
	})
}

// shortOfFrames returns when a camera made fewer frames than backing off leaves it, or half of them for want of CPU.
// Only a freeze counter could show that those came evenly.
func (s *Sender) shortOfFrames(stream window.Stream) spans {
	return spansOf(s.dropsOf(stream, func(d drop) bool {
		kept := stat.Percent(d.frames, d.usual)
		return kept <= collapsePercent || d.cpu && kept <= backoffPercent
	}))
}

// drop is a camera's frame rate in one report, next to its usual rate.
type drop struct {
	frames, usual int64
	cpu           bool
}

// dropsOf returns the frames that a camera lost in the reports that pass the test.
func (s *Sender) dropsOf(stream window.Stream, counts func(drop) bool) (losses []Loss) {
	if !s.knows(stream) || stream.Kind != report.Video {
		return nil
	}
	for _, a := range s.accounts {
		usual := make([]int64, 0, usualReports)
		for i := range a.Reports {
			r := &a.Reports[i]
			t := sentIn(r, stream.Track)
			if t == nil || !t.Frames.Known() || t.Muted.On() || r.Hidden.On() || r.Interval().Empty() {
				continue
			}
			interval := r.Interval()
			d := drop{frames: rate(t.Frames, interval.Length()), usual: stat.Median(usual), cpu: t.Limited == report.LimitCPU}
			if len(usual) > 0 && counts(d) {
				losses = append(losses, Loss{Stream: stream, Span: interval, LostMs: interval.Length() * (100 - stat.Percent(d.frames, d.usual)) / 100})
			} else if !d.cpu {
				usual = append(slices.Delete(usual, 0, len(usual)/usualReports), d.frames)
			}
		}
	}
	return losses
}

func spansOf(losses []Loss) spans {
	all := make([]clock.Span, len(losses))
	for i, l := range losses {
		all[i] = l.Span
	}
	return unite(all)
}

// encoderSpikes puts a sender's own account of a slow encoder or a dead microphone in the form of what their audience lost.
func (s *Sender) encoderSpikes(series []window.Series) (spikes []spike) {
	for i := range series {
		if i > 0 && series[i].Stream == series[i-1].Stream {
			continue
		}
		for _, span := range s.deadTimes(series[i].Stream) {
			dead := Loss{Stream: series[i].Stream, Span: span, LostMs: span.Length()}
			spikes = append(spikes, spike{Loss: dead, relay: series[i].Relay, quiet: true, ended: true, harmPercent: 100})
		}
		for _, l := range s.starvedOfCPU(series[i].Stream) {
			spikes = append(spikes, spike{Loss: l, relay: series[i].Relay, slideshow: true})
		}
	}
	return spikes
}

// makesSlideshow reports whether the sender itself encoded only a few frames a second of a stream, about then.
func (s *Sender) makesSlideshow(stream window.Stream, span clock.Span) bool {
	return s != nil && s.timesOf(stream).slides.Overlap(span.Widen(switchMs, switchMs)) > 0
}

func (s *Sender) findSlides(stream window.Stream) spans {
	var slides []clock.Span
	find := s.finder(stream)
	for _, a := range s.accounts {
		for i := range a.Reports {
			r := &a.Reports[i]
			if t := find(r); t != nil && t.Frames.Known() && rate(t.Frames, r.Interval().Length()) <= symptom.SlideshowFPS*1000 {
				slides = appendSpan(slides, r.Interval())
			}
		}
	}
	return unite(slides)
}
