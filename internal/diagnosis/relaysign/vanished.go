package relaysign

import (
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/report"
)

// A sender who crashes in a pause in speech leaves no Harm in a report that has other senders: nothing is concealed,
// and a freeze that never ends is never booked. Their tracks only fall silent, as they do when they are switched off.
// So that silence is a sign of its own, unless the sender has just said that those tracks are off.

// SaidOffMs is how near to a viewer's report the sender's word must be. A client may hold its reports for 10 s.
const SaidOffMs = 12_000

// Vanished reports whether nothing came of a camera or a microphone, nor of any other track of its sender.
// Off says whether a track is known to have been switched off. Without it, none is.
func Vanished(layout *report.Layout, row *report.Row, off func(*report.Received) bool) bool {
	if row.Seq < joiningReports || row.Duration() > longestReportMs {
		return false
	}
	tracks := layout.Shape.Received
	var heard map[string]bool
	for i := range tracks {
		t := &tracks[i]
		if t.Kind == report.Screen || t.EverPaused() || !symptom.Watched(t, row.Hidden.On()) || !dark(t, row) {
			continue
		}
		if heard == nil {
			heard = make(map[string]bool, usualSenders)
			noteHeard(heard, tracks, row)
		}
		if !heard[t.From] && (off == nil || !off(t)) {
			return true
		}
	}
	return false
}

// usualSenders fit a map that needs no allocation.
const usualSenders = 8

// noteHeard finds the senders of whom anything came.
func noteHeard(heard map[string]bool, tracks []report.Received, row *report.Row) {
	for i := range tracks {
		if t := &tracks[i]; symptom.Watched(t, row.Hidden.On()) && !dark(t, row) {
			heard[t.From] = true
		}
	}
}

func dark(t *report.Received, row *report.Row) bool {
	if row.At(t.Packets).Int() > 0 { // as with nearly every track, which is so spared a sample
		return false
	}
	sample := symptom.Sample{Kind: t.Kind, Dur: row.Duration(), Packets: row.At(t.Packets), Arrived: row.At(t.FramesReceived), Decoded: row.At(t.FramesDecoded)}
	return sample.Dark()
}

// SaysOff reports whether a sender's reports of this layout have a track switched off.
func SaysOff(layout *report.Layout, track string) bool {
	for i := range layout.Shape.Sent {
		if t := &layout.Shape.Sent[i]; t.Muted.On() && t.Track == track {
			return true
		}
	}
	return false
}
