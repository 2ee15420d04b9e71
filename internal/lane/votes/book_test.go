package votes

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/watermark"
)

func sameSet[K comparable, V comparable](list []V, byKey map[K]V) bool {
	return len(list) == len(byKey) && !slices.ContainsFunc(slices.Collect(maps.Values(byKey)), func(v V) bool { return !slices.Contains(list, v) })
}

// So each walk visits every relay and page once, and none that is gone.
func TestTheBooksListsAgreeWithItsMaps(t *testing.T) {
	dice, b, now := rand.New(rand.NewPCG(1, 2)), NewBook(), int64(first)
	for step := range 3000 {
		lane, logTime := 1+dice.Uint64N(40), watermark.LogTime{Now: now * 1000, Overdue: now*1000 - 8000}
		switch n := dice.IntN(20); n {
		case 1:
			b.Stored(uint64(step))
			b.Seal()
		case 2, 3, 4:
			if err := b.Advance(logTime, false, nil); err != nil {
				t.Fatal(err)
			}
			now += dice.Int64N(10)
		default:
			b.Voter(lane, false).count(cursorOn(fmt.Sprint(dice.IntN(30))), now-dice.Int64N(70), relayvote.Fine)
			b.Flush()
		}
		if !sameSet(b.everyRelay, b.relays) {
			t.Fatalf("step %d: %d of %d relays are listed", step, len(b.everyRelay), len(b.relays))
		}
		seconds := relayvote.Seconds{First: now - 20 - dice.Int64N(50), Next: now - dice.Int64N(20)}
		all := b.ReadEveryRelay(seconds, 0)
		for name := range b.relays {
			if want := b.Read(relayvote.Want{Relay: name, Seconds: seconds}).Counted; !reflect.DeepEqual(all.Counted[name], want) {
				t.Fatalf("step %d: relay %s has %v, want %v", step, name, all.Counted[name], want)
			}
		}
	}
}

func TestTroubleIsNotedAgainOnceItHasBeenJudged(t *testing.T) {
	b := NewBook()
	note := func() []Trouble {
		b.noteTrouble(TroubleKey{Lane: 1}, 20, relaysign.Harm{Seconds: 1}, Reporter{}, true)
		return b.Troubles()
	}
	noted := note()[0]
	b.Judged(noted.Key, noted.Reports())
	if again := note(); len(again) != 1 || again[0].Signs.Narrow != 1 {
		t.Errorf("the book has %+v", again)
	}
}
