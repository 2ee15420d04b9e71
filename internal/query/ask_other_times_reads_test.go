package query

import (
	"testing"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/clock"
)

func TestTroublesThatAreNearEachOtherAreReadTogether(t *testing.T) {
	at := func(second int64) clock.Span { return clock.Span{From: second * 1000, To: (second + 20) * 1000} }
	near, far := []clock.Span{at(1060), at(1000)}, at(5000)
	var chain []clock.Span
	for second := int64(9000); second < 9700; second += 130 {
		chain = append(chain, at(second))
	}
	all := append(append([]clock.Span{far}, near...), chain...)
	for trouble, want := range map[clock.Span]clock.Span{near[0]: near[0].Cover(near[1]), near[1]: near[0].Cover(near[1]), far: far, chain[2]: chain[2]} {
		if got := readsFor(trouble, all); got != rules.Reads(want) {
			t.Errorf("%v reads %v, want %v", trouble, got, rules.Reads(want))
		}
	}
}
