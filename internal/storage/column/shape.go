package column

import "example.com/freezeframe/report"

// meaning says what one column of a layout holds.
type meaning struct {
	column int32
	// channel is equal, within a block, for the columns of one class and track.
	channel int32
	class   class
}

// shape is a layout of a block, with what coding needs to know of it.
type shape struct {
	layout *report.Layout
	id     int
	// columns is in the order of coding, in which each comes after those that predict it.
	columns []meaning
}

// channels numbers a block's tracks as they are met. The numbers are not stored.
type channels map[string]int32

func (all channels) count() int { return (len(all) + 1) * int(classes) }

func (all channels) first(track string) int32 {
	first, known := all[track]
	if !known {
		first = int32(all.count())
		all[track] = first
	}
	return first
}

func newShape(layout *report.Layout, id int, all channels) *shape {
	s := &shape{layout: layout, id: id, columns: make([]meaning, 0, layout.Columns)}
	var first int32
	var kind report.Kind
	note := func(column report.Num, ofAudio, otherwise class) {
		if kind == report.Audio {
			otherwise = ofAudio
		}
		if column.Known() {
			s.columns = append(s.columns, meaning{int32(column.Int()), first + int32(otherwise), otherwise})
		}
	}
	for i := range layout.Shape.Sent {
		t := &layout.Shape.Sent[i]
		first, kind = all.first(t.Track), t.Kind
		note(t.Packets, audioPackets, videoPackets)
		note(t.Lost, audioLost, videoLost)
		note(t.Frames, frames, frames)
		note(t.Kbps, audioKbps, videoKbps)
	}
	for i := range layout.Shape.Received {
		t := &layout.Shape.Received[i]
		first, kind = all.first(t.Track), t.Kind
		note(t.Packets, audioPackets, videoPackets)
		note(t.Lost, audioLost, videoLost)
		note(t.Jitter, audioJitter, videoJitter)
		note(t.FramesReceived, frames, frames)
		note(t.FramesDecoded, decoded, decoded)
		note(t.Freezes, freezes, freezes)
		note(t.FreezeMs, freezeMs, freezeMs)
		note(t.ConcealedMs, concealed, concealed)
		note(t.SilentConcealedMs, silent, silent)
	}
	first = 0
	note(layout.Shape.RTT, rtt, rtt)
	note(layout.Shape.UplinkKbps, uplink, uplink)
	note(layout.Shape.Responses, responses, responses)
	note(layout.Shape.UnheardMs, unheard, unheard)
	return s
}
