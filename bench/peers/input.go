package main

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/report"
)

const engineSeconds = 60

// input is what both engines read: the mix's reports as rows, in order of arrival, made before either is timed.
type input struct {
	lanes   []inputLane
	layouts []inputLayout
	// seconds holds each second's records: a lane, a slot and a layout in 4 bytes each, a length in 2, and the row. All are big-endian.
	seconds [][]byte
	records int
}

const recordHead = 4 + 4 + 4 + 2

type inputLane struct {
	room     string
	sessions []report.Session
}

type inputLayout struct {
	room string
	*report.Layout
}

func makeInput() (*input, error) {
	f, err := newFeed(*engineSeats, max(2, *engineSeats/seatsPerKeynoteSeat))
	if err != nil {
		return nil, err
	}
	in, filling, layouts := &input{}, map[string]int{}, map[[2]string]uint32{}
	random := rand.New(rand.NewPCG(*seed, 0))
	var clients []*client
	var a arrival
	for now := int64(opening + 1000); len(in.seconds) < engineSeconds; now += 1000 {
		for _, c := range f.joining(now) {
			number, open := filling[c.Room.ID]
			if !open || len(in.lanes[number].sessions) == *laneSize {
				number, in.lanes = len(in.lanes), append(in.lanes, inputLane{room: c.Room.ID})
				filling[c.Room.ID] = number
			}
			l := &in.lanes[number]
			c.at.Lane, c.at.Slot, l.sessions = uint64(number), uint32(len(l.sessions)), append(l.sessions, c.Person.Session)
			// Clients report at their own moment of the second, so a room's reports do not come together.
			clients = append(clients, c)
			other := random.IntN(len(clients))
			clients[other], clients[len(clients)-1] = c, clients[other]
		}
		var records []byte
		clients = slices.DeleteFunc(clients, func(c *client) bool {
			return c.deliver(now, &a, func() {
				key := [2]string{c.Room.ID, c.layout.Encoded}
				layout, known := layouts[key]
				if !known {
					layout, in.layouts = uint32(len(in.layouts)), append(in.layouts, inputLayout{c.Room.ID, c.layout})
					layouts[key] = layout
				}
				records = append32(records, int(c.at.Lane), int(c.at.Slot), int(layout))
				records = append(binary.BigEndian.AppendUint16(records, uint16(len(a.encoded))), a.encoded...)
				in.records++
			})
		})
		in.seconds = append(in.seconds, records)
	}
	return in, nil
}

func append32(dst []byte, values ...int) []byte {
	for _, v := range values {
		dst = binary.BigEndian.AppendUint32(dst, uint32(v))
	}
	return dst
}

// lineID names one track on one relay of one room.
func lineID(room, from, track, relay string) uint64 {
	return xxhash.Sum64String(room + "\x00" + from + "\x00" + track + "\x00" + relay)
}

// encode is the form that flink/Input.java reads. Layouts come parsed and without strings, which spares Flink that work.
func (in *input) encode() []byte {
	out := append32(nil, len(in.layouts))
	for _, l := range in.layouts {
		tracks := slices.DeleteFunc(slices.Clone(l.Shape.Received), func(t report.Received) bool { return !symptom.Watched(&t, false) })
		out = append32(out, l.Columns, len(tracks))
		for _, t := range tracks {
			voice := slices.IndexFunc(tracks, func(o report.Received) bool { return o.From == t.From && o.Kind == report.Audio })
			out = append32(binary.BigEndian.AppendUint64(out, lineID(l.room, t.From, t.Track, l.Shape.Relay)), int(t.Kind), voice)
			for _, column := range []report.Num{t.Packets, t.Lost, t.FramesDecoded, t.FreezeMs, t.ConcealedMs, t.SilentConcealedMs} {
				out = append32(out, int(column.Or(-1)))
			}
		}
	}
	out = append32(binary.BigEndian.AppendUint64(out, opening), len(in.seconds))
	for _, records := range in.seconds {
		out = append(append32(out, len(records)), records...)
	}
	return out
}
