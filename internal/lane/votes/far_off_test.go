package votes

import (
	"testing"

	"example.com/freezeframe/internal/diagnosis/relaysign"
)

func TestALogOfFarOffTroubleTakesBoundedMemoryAndCopiesAgreeAfterTheUpgrade(t *testing.T) {
	note := func(b *Book, second int64) {
		b.noteTrouble(TroubleKey{Lane: 7}, second, relaysign.Harm{Seconds: 250}, Reporter{Seated: 1}, true)
	}
	flooded, spared := NewBook(), NewBook()
	flooded.advanced, flooded.expired = first*1000, (first-7*86_400)*1000
	for i := range int64(manyTroubles / 2) {
		note(flooded, first+(1000+i)*672*(1-i%2*2))
	}
	if len(flooded.troubles) > manyTroubles+100 {
		t.Errorf("the book has %d troubles", len(flooded.troubles))
	}
	const before, after = first - 3000, first - 6000
	for _, b := range []*Book{flooded, spared} {
		note(b, before+336)
		b.Renumber()
		note(b, after)
	}
	for key, want := range spared.troubles {
		got := flooded.troubles[key]
		if got == nil {
			t.Fatalf("the flooded book lacks %+v", key)
		}
		if number := func(t *Trouble) int { return t.Reports() >> countBits }; number(got) != number(want) {
			t.Errorf("%+v has the numbers %d and %d", key, number(got), number(want))
		}
	}
}
