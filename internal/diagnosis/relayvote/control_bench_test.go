package relayvote

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
)

// ordinaryFleet returns the totals of relays on which a person has a bout of trouble now and then, in pages as an owner keeps them.
// The relay r0 fails a third of its people in an episode.
func ordinaryFleet(rng *rand.Rand, relays, rooms int, reads, episode Seconds) (pages Tallies) {
	totals := Totals{Seconds: reads}
	add := func(relay int, people, hit uint32, trouble Seconds) {
		room := Tally{First: reads.First, Counts: slices.Repeat([]Counts{{Fine: people}}, reads.Len())}
		for second := trouble.First; second < min(trouble.Next, reads.Next); second++ {
			room.Counts[second-reads.First] = Counts{Fine: people - hit, Hit: hit}
		}
		if rng.IntN(20) == 0 {
			room = room.Within(Seconds{First: reads.First + rng.Int64N(int64(reads.Len())), Next: reads.Next})
		}
		totals.AddRoom(TotalID(fmt.Sprint("r", relay)), room)
	}
	for range 12 {
		add(0, 12, 4, episode)
	}
	for range rooms {
		first := reads.First + rng.Int64N(3*int64(reads.Len()))
		add(1+rng.IntN(relays), 1+rng.Uint32N(20), 1, Seconds{First: first, Next: first + 1 + rng.Int64N(12)})
	}
	for first := reads.First; first < reads.Next; first += 16 {
		pages = AppendWithin(pages, Seconds{First: first, Next: first + 16}, totals.Tallies()...)
	}
	return pages
}

// BenchmarkControl gives what a ticket's control costs once its owner has the totals: to send them, and to weigh them.
func BenchmarkControl(b *testing.B) {
	reads, episode := Seconds{First: 1600, Next: 1650}, Seconds{First: 1630, Next: 1642}
	question := Question{Relay: "r0", Episode: clock.Span{From: episode.First * 1000, To: episode.Next * 1000}}
	for _, size := range [][2]int{{3, 30}, {300, 40_000}, {2500, 5000}, {18_000, 40_000}} {
		pages := ordinaryFleet(rand.New(rand.NewPCG(1, 1)), size[0], size[1], reads, episode)
		b.Run(fmt.Sprint(size[0], "_relays/send"), func(b *testing.B) {
			for b.Loop() {
				var got Tallies
				if sent, _ := pages.MarshalBinary(); got.UnmarshalBinary(sent) != nil || len(got) != len(pages) {
					b.Fatal("the totals did not arrive")
				}
			}
		})
		b.Run(fmt.Sprint(size[0], "_relays/weigh"), func(b *testing.B) {
			for b.Loop() {
				Compare(question, reads, pages)
			}
		})
	}
}
