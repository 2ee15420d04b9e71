package relaysign

import (
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/report"
)

// The rules find a fault in a camera that keeps two fifths of its frames for want of CPU, or a third for want of bandwidth.
// One report does not tell how many it had, so these are those shares of a fast camera's and of a common one's.
const cpuFPS, bandwidthFPS = 24, 10

// Sends reports whether reports of this layout can be Strained.
func Sends(layout *report.Layout) bool { return len(layout.Shape.Sent) > 0 }

// Strained reports whether a sender's own report could be part of their incident: a device that is on makes little or nothing.
// What was never made is not seen to be lost, so their viewers' reports may show no Harm.
func Strained(layout *report.Layout, row *report.Row) bool {
	for i := range layout.Shape.Sent {
		if t := &layout.Shape.Sent[i]; !t.EverMuted() && row.Seq > 0 && strained(t, row) {
			return true
		}
	}
	return false
}

func strained(t *report.Sent, row *report.Row) bool {
	packets, frames := row.At(t.Packets), row.At(t.Frames)
	made := frames.Int()
	if !frames.Known() {
		made = packets.Int() / 2 // as the rules reckon small frames
	}
	atMost := func(fps int64) bool { return (frames.Known() || packets.Known()) && 1000*made <= fps*row.Duration() }
	switch {
	case t.SourceFailed.On():
		return true
	case t.Kind == report.Audio:
		return packets.Known() && packets.Int() == 0
	// A still screen makes no frames either.
	case t.Kind == report.Screen:
		return t.Limited == report.LimitBandwidth && atMost(symptom.SlideshowFPS)
	case t.Limited == report.LimitCPU:
		return atMost(cpuFPS)
	case t.Limited == report.LimitNone:
		return atMost(symptom.SlideshowFPS)
	}
	return atMost(bandwidthFPS)
}
