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

// A freeze of under a second leaves no report empty. With no freeze counter, all that is left of it is a frame rate
// that jumps about, or speech that came late. That is too little to measure an episode by, and too much to call health.

// FrozeUnbooked reports whether the person's browser, which books no freeze, showed a camera that faltered.
func (q *Search) FrozeUnbooked() bool {
	for i := range q.Accounts {
		for _, shown := range unbookedCameras(&q.Accounts[i]) {
			if shown.falter(q.Span) {
				return true
			}
		}
	}
	return false
}

// SentFaltering reports whether the person's camera faltered while it had viewers, whose browsers may book no freeze.
func (q *Search) SentFaltering() bool {
	return slices.ContainsFunc(q.watched, func(stream window.Stream) bool {
		var made frameRates
		for _, o := range q.Senders[q.Person].outputOf(stream) {
			// An encoder that backs off drops its frames evenly.
			if o.limited != report.LimitBandwidth {
				made = append(made, frameRate{span: o.span, fps: o.frames})
			}
		}
		if len(made) > 0 && made.best() > fastestCameraFPS*1000 {
			// The count is of layers, so only a fall below an ordinary rate tells.
			for i := range made {
				made[i].fps = min(made[i].fps, ordinaryFPS*1000)
			}
		}
		return made.falter(q.Span)
	})
}

// frameRate is a camera's frames per 1000 s in one report.
type frameRate struct {
	span clock.Span
	fps  int64
	// jitter is in ms, and 0 if it is unknown.
	jitter int64
	// lateSpeech says that the same sender's speech had to be invented for a moment, with no packet lost.
	lateSpeech bool
	// hurtSpeech says that some of it had to be invented, for whatever reason.
	hurtSpeech bool
	// broken says that packets were lost, and under half of the frames that were shown had arrived whole, or some of the speech was lost.
	broken bool
}

type frameRates []frameRate

func unbookedCameras(a *account.Account) map[window.Stream]frameRates {
	cameras := map[window.Stream]frameRates{}
	for i := range a.Reports {
		r := &a.Reports[i]
		for j := range r.Received {
			if t := &r.Received[j]; t.Kind == report.Video && !t.FreezeMs.Known() && t.FramesDecoded.Known() && symptom.Watched(t, r.Hidden.On()) {
				stream := window.Stream{From: t.From, Track: t.Track}
				broken := t.FramesReceived.Known() && 2*count(t.FramesReceived) < count(t.FramesDecoded) && t.Lost.Int() != 0 || speechBeside(r, j, lostInPart)
				cameras[stream] = append(cameras[stream], frameRate{r.Interval(), rate(t.FramesDecoded, r.Interval().Length()), count(t.Jitter), speechBeside(r, j, cameLate), speechBeside(r, j, anyhow), broken})
			}
		}
	}
	return cameras
}

// speechBeside reports whether the speech of a report's camera's sender passes the test. It looks at the tracks next to it, as a client lists a sender's together.
func speechBeside(r *account.Placed, camera int, test func(*symptom.Sample) bool) bool {
	from, dur := r.Received[camera].From, r.Interval().Length()
	near := r.Received[max(0, camera-mostSentTracks):min(len(r.Received), camera+mostSentTracks)]
	for i := range near {
		if t := &near[i]; t.Kind == report.Audio && count(t.ConcealedMs)+count(t.SilentConcealedMs) > busyMs && t.From == from && dur <= vagueDurMs && test(new(symptom.Of(t, dur))) {
			return true
		}
	}
	return false
}

func anyhow(*symptom.Sample) bool { return true }

func cameLate(speech *symptom.Sample) bool {
	return count(speech.Lost) <= 0 && stat.Percent(rate(speech.Packets, speech.Dur), symptom.OrdinaryAudioPPS*1000) >= decodedPercent
}

func lostInPart(speech *symptom.Sample) bool {
	sign, _ := speech.Read()
	return sign == symptom.Hurt && speech.Loss() == symptom.Lossy
}

// best is the rate that the camera keeps up when all is well.
func (all frameRates) best() int64 {
	rates := make([]int64, len(all))
	var kept int64
	for i := range all {
		rates[i] = all[i].fps
		if i >= stutterDips {
			kept = max(kept, slices.Min(rates[i-stutterDips:i+1]))
		}
	}
	slices.Sort(rates)
	return max(kept, rates[len(rates)*3/4])
}

// falter reports whether a picture was held up again and again in a span, or had clearly fewer frames than at best in many reports close together.
// That leaves out half of them or fewer, which is a smaller layer or is measured as a loss.
func (all frameRates) falter(span clock.Span) bool {
	if len(all) == 0 {
		return false
	}
	best, jitters := all.best(), make([]int64, len(all))
	for i := range all {
		jitters[i] = all[i].jitter
	}
	usualJitter := stat.Median(jitters)
	var low, held []int
	for i, s := range all {
		if !s.span.Overlaps(span) || best < 2*symptom.SlideshowFPS*1000 {
			continue
		}
		note := func(reports []int) []int {
			return append(slices.DeleteFunc(reports, func(j int) bool { return i-j >= stutterReports }), i)
		}
		if kept := stat.Percent(s.fps, best); kept > halvedPercent && kept <= 100-lossyDeficitPercent {
			low = note(low)
		}
		// Frames that were held up come in the next report, or unevenly as jitter rises.
		caughtUp := i > 0 && min(s.fps-best, best-all[i-1].fps) >= max(unevenRate, best*lossyDeficitPercent/100)
		if caughtUp || s.lateSpeech || s.jitter >= usualJitter+jitterMs && stat.Percent(stat.Distance(s.fps, best), best) >= leastUnmadePercent {
			held = note(held)
		}
		// One catching up can be chance. It counts if frames were held before, or the report before it was hurt.
		caughtUpAfterHarm := caughtUp && (len(held) > 1 || all[i-1].hurtSpeech || stat.Percent(all[i-1].fps, best) <= backoffPercent)
		brokenTwice, often := s.broken && i > 0 && all[i-1].broken, len(low) >= stutterDips || len(held) >= Several
		if brokenTwice || often || caughtUpAfterHarm {
			return true
		}
	}
	return false
}
