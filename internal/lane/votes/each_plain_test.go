package votes

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
)

// unevenStamps nearly adjoin, and begin before or after a watermark that is a minute from first.
func unevenStamps(random *rand.Rand) (stamps []clock.Stamp) {
	end := first*1000 + random.Int64N(120_000)
	for range 1 + random.IntN(report.MaxRunRows) {
		dur := []int64{0, 300, 998, 1000, 1000, 1000, 1003, 1199, 70_000}[random.IntN(9)]
		end += dur + []int64{0, 0, 0, 0, 1, -1, 700, -2500}[random.IntN(8)]
		stamps = append(stamps, clock.Stamp{Dur: dur, Anchored: true, Own: clock.Placement{End: end}})
	}
	return stamps
}

func TestPlainReportsCountTogetherAsTheyDoOneByOne(t *testing.T) {
	layout := &report.Layout{Shape: report.Report{Relay: wanted.Relay, Received: []report.Received{{Kind: report.Audio, Packets: report.N(0)}}}}
	for seed := range uint64(40) {
		outcome := func(count func(Voter, *Cursor, []clock.Stamp)) []any {
			b, random := NewBook(), rand.New(rand.NewPCG(seed, 1))
			if seed%8 != 0 {
				b.CountSessions()
			}
			logTime := watermark.LogTime{Now: (first + 60) * 1000}
			b.Permit(logTime.Now, []string{[]string{wanted.Relay, "another"}[seed%2]}, logTime)
			if err := b.Advance(logTime, true, nil); err != nil {
				t.Fatal(err)
			}
			b.Begin((first + 80) * 1000)
			cursors := [...]Cursor{CursorOf(layout), CursorOf(layout)}
			for range 30 {
				lane := random.Uint64N(2)
				voter := b.Voter(lane, false)
				if seed%3 == 0 {
					voter = voter.OnAnAddedShard()
				}
				count(voter, &cursors[lane], unevenStamps(random))
				if random.IntN(3) == 0 {
					b.Flush()
				}
			}
			b.Flush()
			changes, blocks := b.Changes(), b.Seal().Blocks()
			if len(blocks) == 0 {
				t.Fatal("nothing was counted")
			}
			slices.SortFunc(changes, func(a, b Change) int { return cmp.Compare(a.Serial, b.Serial) })
			return []any{blocks, changes, b.TakeUnsettled()}
		}
		together := outcome(Voter.CountEachPlain)
		oneByOne := outcome(func(v Voter, cursor *Cursor, stamps []clock.Stamp) {
			for i := range stamps {
				v.CountPlain(cursor, &stamps[i])
			}
		})
		if !reflect.DeepEqual(together, oneByOne) {
			t.Fatalf("seed %d: together they give\n%v\nand one by one\n%v", seed, together, oneByOne)
		}
	}
}
