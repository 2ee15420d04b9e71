package column

import "example.com/freezeframe/report"

// meaning says what one column of a layout holds.
type meaning struct {
	column int32
	// track is its number in the block, or 0 for the session's own columns.
	track int32
	class class
}

// shape is a layout of a block, with what coding needs to know of it.
type shape struct {
	// In decoding, layout is nil until a wanted session has it. It is then parsed from encoded.
	layout  *report.Layout
	encoded []byte
	// id is its number in the block that is being encoded.
	id int
	// columns is in the order of coding, in which each comes after those that predict it.
	columns []meaning
}

// shapeMaker makes shapes that go together, such as one block's, in memory that it keeps when it is reset.
type shapeMaker struct {
	// names has the block's tracks as they are met, and numbers their places in it from 1. The numbers are not stored.
	names   []string
	numbers map[string]int32
	latest  int32
	columns []meaning
}

func (m *shapeMaker) reset() {
	clear(m.numbers)
	clear(m.names)
	m.names, m.latest, m.columns = m.names[:0], 0, m.columns[:0]
}

// number tries the track after the latest first, as a room's clients list theirs in much the same order.
func (m *shapeMaker) number(track string) int32 {
	if int(m.latest) < len(m.names) && m.names[m.latest] == track {
		m.latest++
	} else {
		m.latest = m.numbers[track]
		if m.latest == 0 {
			m.names = append(m.names, track)
			m.latest = int32(len(m.names))
			m.numbers[track] = m.latest
		}
	}
	return m.latest
}

func (m *shapeMaker) make(layout *report.Layout, id int) *shape {
	if cap(m.columns)-len(m.columns) < layout.Columns {
		m.columns = make([]meaning, 0, max(2*cap(m.columns), layout.Columns))
	}
	used := len(m.columns)
	m.columns = m.columns[:used+layout.Columns]
	s := &shape{layout: layout, id: id, columns: m.columns[used:used:len(m.columns)]}
	var track int32
	var kind report.Kind
	note := func(column report.Num, ofAudio, otherwise class) {
		if kind == report.Audio {
			otherwise = ofAudio
		}
		if column.Known() {
			s.columns = append(s.columns, meaning{int32(column.Int()), track, otherwise})
		}
	}
	for i := range layout.Shape.Sent {
		t := &layout.Shape.Sent[i]
		track, kind = m.number(t.Track), t.Kind
		note(t.Packets, audioPackets, videoPackets)
		note(t.Lost, audioLost, videoLost)
		note(t.Frames, frames, frames)
		note(t.Kbps, audioKbps, videoKbps)
	}
	for i := range layout.Shape.Received {
		t := &layout.Shape.Received[i]
		track, kind = m.number(t.Track), t.Kind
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
	track = 0
	note(layout.Shape.RTT, rtt, rtt)
	note(layout.Shape.UplinkKbps, uplink, uplink)
	note(layout.Shape.Responses, responses, responses)
	note(layout.Shape.UnheardMs, unheard, unheard)
	return s
}
