package relaysign

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/report"
)

// CohortFlags reads a report that has a sign. It leaves a mark unless the result is 0.
func CohortFlags(layout *report.Layout, row *report.Row, sign relayvote.Sign) (flags cohort.Flags) {
	if sign != relayvote.NoSign && cohort.InRoll(row.Seq, row.Duration()) {
		flags = cohort.Roll
	}
	if sign != relayvote.Hit && sign != relayvote.Dark {
		return flags
	}
	var harm cohort.Flags
	watched, inTouch := 0, false
	for i := range layout.Shape.Received {
		if t := &layout.Shape.Received[i]; symptom.Watched(t, row.Hidden.On()) && symptom.Legible(t) {
			sample := symptom.In(t, row)
			harm |= harmOf(&sample)
			watched, inTouch = watched+1, inTouch || !sample.Dark()
		}
	}
	switch {
	case sign == relayvote.Hit && inTouch:
		return flags | harm | uplinkOf(layout, row)
	case sign == relayvote.Hit:
		return flags | harm // word of what was lost on the way out does not come either
	case watched == 1:
		return flags // one track that falls silent has most likely been switched off
	}
	return flags | harm | cohort.Dark
}

// SendingFlags reads what one report shows of the tracks that it sent. It leaves a mark unless the result is 0.
func SendingFlags(layout *report.Layout, row *report.Row) cohort.Flags {
	// An uplink that lets nothing through is told of no loss either. Its browser only finds that its checks go unanswered.
	sends := slices.ContainsFunc(layout.Shape.Sent, func(t report.Sent) bool { return !t.EverMuted() })
	if sends && layout.Shape.Connection >= report.Disconnected && row.Duration() <= longestReportMs {
		return SentLossFlags(layout, row) | cohort.Sending | cohort.LostAudio | cohort.LostVideo | cohort.Dark
	}
	return SentLossFlags(layout, row)
}

// SentLossFlags is the part of SendingFlags that counts of lost packets give. Release 4.0.0 marks only those.
func SentLossFlags(layout *report.Layout, row *report.Row) (flags cohort.Flags) {
	for i := range layout.Shape.Sent {
		t := &layout.Shape.Sent[i]
		// A sender's count of packets has the lost ones in it.
		lost, sent := row.At(t.Lost), row.At(t.Packets).Int()
		if t.EverMuted() || !lost.Known() || sent <= 0 || row.Duration() > longestReportMs {
			continue
		}
		if cohort.InRoll(row.Seq, row.Duration()) {
			flags |= cohort.Sending | cohort.Roll
		}
		if lost.Int() >= leastSentLost && lost.Int() <= mostLost && 100*lost.Int() >= sentLossPercent*sent {
			flags |= cohort.Sending | cohort.LostAudio | cohort.LostVideo
		}
	}
	return flags
}

// An uplink is in trouble if a track loses leastSentLost packets in a report, and sentLossPercent of them.
const leastSentLost, sentLossPercent = 5, 10

func uplinkOf(layout *report.Layout, row *report.Row) (flags cohort.Flags) {
	for i := range layout.Shape.Sent {
		t := &layout.Shape.Sent[i]
		sample := symptom.Sample{Kind: t.Kind, Dur: row.Duration(), Packets: row.At(t.Packets), Lost: row.At(t.Lost)}
		switch {
		case sample.Loss() != symptom.Fine:
			return cohort.SentLossy
		case t.Limited == report.LimitBandwidth:
			return 0 // a capped link does that, but so does any slow one
		case sample.Lost.Known() && sample.Packets.Int() > 0:
			flags = cohort.SentWhole
		}
	}
	return flags
}

func harmOf(s *symptom.Sample) cohort.Flags {
	sign, _ := s.Read()
	switch {
	case sign == symptom.Fine:
		return 0
	case s.Kind == report.Audio:
		return cohort.LostAudio
	case !s.Dark() && s.Loss() == symptom.Fine && (s.Stalled() || 2*s.Frames().Int() < s.Arrived.Int()):
		return cohort.LostVideo | cohort.Undecoded
	}
	return cohort.LostVideo
}
