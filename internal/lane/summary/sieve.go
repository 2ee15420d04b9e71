package summary

import (
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/report"
)

const (
	// plainFrames are more than a slideshow shows in a second.
	plainFrames = symptom.SlideshowFPS + 1
	// PlainDur is the longest report, in ms, in which plainFrames are no slideshow.
	PlainDur = plainFrames*1000/symptom.SlideshowFPS - 1
)

// PlainSieve returns a sieve that passes only rows in which no track has a sign, provided that they last
// no more than PlainDur. It is symptom.Sample.Plain for a whole row that is not decoded. It may use space.
func PlainSieve(layout *report.Layout, space []byte) report.Sieve {
	sieve := report.NewSieve(layout, space)
	for i := range layout.Shape.Received {
		t := &layout.Shape.Received[i]
		if !symptom.Watched(t, false) || !symptom.Legible(t) {
			continue
		}
		if !t.Packets.Known() || t.Kind != report.Audio && !t.FramesDecoded.Known() {
			return nil
		}
		sieve.DemandLeast(t.Packets, 1)
		sieve.DemandZero(t.Lost)
		if t.Kind == report.Audio {
			sieve.DemandZero(t.ConcealedMs)
			sieve.DemandZero(t.SilentConcealedMs)
		} else {
			sieve.DemandLeast(t.FramesDecoded, plainFrames)
			sieve.DemandZero(t.FreezeMs)
		}
	}
	return sieve
}
