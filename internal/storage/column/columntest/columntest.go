// Package columntest makes blocks' worth of reports for tests and benchmarks.
package columntest

import (
	"cmp"
	"iter"
	"maps"
	"os"
	"slices"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/column"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

const (
	// Start is when the mix's rooms open, in Unix ms.
	Start = 1_799_100_000_000
	// Stretch is the time that one block covers, in ms.
	Stretch  = 30_000
	laneSize = 4000
)

// Block is the reports of one lane and stretch of time.
type Block struct {
	Series  []column.Series
	Ends    clock.Span
	Reports int

	layouts map[string]*report.Layout
	bySlot  map[uint32]int
}

// Add appends a valid report to a slot's series. One without exchanges is placed at its own t.
func (b *Block) Add(tb testing.TB, slot uint32, r *report.Report) *column.Record {
	if b.layouts == nil {
		b.layouts, b.bySlot = map[string]*report.Layout{}, map[uint32]int{}
	}
	encoded := report.AppendLayout(nil, r)
	layout := b.layouts[string(encoded)]
	if layout == nil {
		var err error
		layout, err = report.ParseLayout(encoded)
		if err != nil {
			tb.Fatal(err)
		}
		b.layouts[layout.Encoded] = layout
	}
	var row report.Row
	row.Set(r)
	stamp := clock.StampOf(&row.Head)
	at, _ := clock.Place([]clock.Stamp{stamp}, 0)
	i, known := b.bySlot[slot]
	if !known {
		i, b.bySlot[slot] = len(b.Series), len(b.Series)
		b.Series = append(b.Series, column.Series{Slot: slot})
	}
	s := &b.Series[i]
	s.Records = append(s.Records, column.Record{Layout: layout, Row: row.Append(nil), Loose: !stamp.Anchored, At: at})
	b.Ends = b.Ends.Cover(clock.Instant(at.End))
	b.Reports++
	return &s.Records[len(s.Records)-1]
}

// BySlot gives the series in the order in which a block takes them.
func BySlot(series []column.Series) iter.Seq[column.Series] {
	return slices.Values(slices.SortedStableFunc(slices.Values(series), func(a, b column.Series) int { return cmp.Compare(a.Slot, b.Slot) }))
}

// pack sorts the series, and puts each one's rows side by side, as a lane has them.
func (b *Block) pack() {
	b.Series, b.bySlot = slices.Collect(BySlot(b.Series)), nil
	for _, s := range b.Series {
		rows := make([]byte, 0, len(s.Records)*(len(s.Records[0].Row)+8))
		for i := range s.Records {
			row := &s.Records[i].Row
			rows = append(rows, *row...)
			*row = slices.Clip(rows[len(rows)-len(*row):])
		}
	}
}

type blocks map[int64]*Block

func (all blocks) at(key int64) *Block {
	if all[key] == nil {
		all[key] = new(Block)
	}
	return all[key]
}

func (all blocks) sorted() (list []*Block) {
	for _, key := range slices.Sorted(maps.Keys(all)) {
		all[key].pack()
		list = append(list, all[key])
	}
	return list
}

// Captures cuts a recording into a block for each room and stretch of t.
func Captures(tb testing.TB, path string) []*Block {
	file, err := os.Open(path)
	if err != nil {
		tb.Fatal(err)
	}
	defer file.Close()
	all, rooms, slots := blocks{}, map[string]int64{}, map[string]map[string]uint32{}
	err = recording.Read(path, file, func(line *recording.Line) error {
		if slots[line.Room] == nil {
			rooms[line.Room], slots[line.Room] = int64(len(rooms)), map[string]uint32{}
		}
		slot, known := slots[line.Room][line.Session.ID]
		if !known {
			slot = uint32(len(slots[line.Room]))
			slots[line.Room][line.Session.ID] = slot
		}
		if line.IsReport {
			all.at(rooms[line.Room]<<32+line.Report.T/Stretch).Add(tb, slot, &line.Report)
		}
		return nil
	})
	if err != nil {
		tb.Fatal(err)
	}
	return all.sorted()
}

// Mix returns, for each lane of the standard mix, what arrives in each of the given number of stretches after its first minute.
func Mix(tb testing.TB, seats, keynote, stretches int) []*Block {
	return ofMix(tb, mix.Config{Seed: 1, Start: Start, Seats: seats, Keynote: keynote}, laneSize, stretches)
}

// Storm is Mix for one stretch of a real storm's keynote in a single lane. Its viewers all differ, and are far noisier.
func Storm(tb testing.TB, viewers int) []*Block {
	storm := world.Span{From: Start + 4*Stretch, To: Start + 12*Stretch}
	return ofMix(tb, mix.Config{Seed: 1, Start: Start, Seats: viewers, Keynote: viewers, Storm: storm}, viewers, 1)
}

func ofMix(tb testing.TB, config mix.Config, laneSize, stretches int) []*Block {
	m, err := mix.New(config)
	if err != nil {
		tb.Fatal(err)
	}
	from := int64(Start + 2*Stretch)
	to := from + int64(stretches)*Stretch
	all := blocks{}
	var r report.Report
	for seat := range config.Seats {
		place := seat - m.RoomOf(seat).First
		lane := int64(seat - place%laneSize)
		for nth := 0; ; nth++ {
			stream := m.Stream(seat, nth)
			if stream == nil || stream.Person.JoinedAt >= to {
				break
			}
			slot := uint32(nth*min(laneSize, m.RoomOf(seat).Size) + place%laneSize)
			for next, ok := stream.Peek(); ok && next.At < to; next, ok = stream.Peek() {
				stream.Next(&r)
				if next.At >= from {
					all.at((next.At-from)/Stretch<<32+lane).Add(tb, slot, &r)
				}
			}
		}
	}
	return all.sorted()
}
