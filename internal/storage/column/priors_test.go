package column_test

import (
	"errors"
	"flag"
	"iter"
	"os"
	"testing"

	"example.com/freezeframe/internal/storage/column"
	"example.com/freezeframe/internal/storage/column/columntest"
)

// Fits the coder to newer reports; what that would gain was not measured. Off, as stored blocks need the old priors.
// Turn it on only for a new format version. See journal/column-coding.md.
var relearn = flag.Bool("relearn", false, "learn priors.bin from the captures and priors2.bin from the cases, which changes the format")

func learn(t *testing.T, blocks []*columntest.Block) []byte {
	var all []iter.Seq[column.Series]
	for _, b := range blocks {
		all = append(all, columntest.BySlot(b.Series))
	}
	priors, err := column.Learn(all)
	if err != nil {
		t.Fatal(err)
	}
	return priors
}

func TestPriorsHelpOnRoomsThatTheyHaveNotSeen(t *testing.T) {
	blocks := columntest.Captures(t, captures)
	if *relearn {
		first, added := learn(t, blocks)[:column.FirstPriorBytes], learn(t, cases(t))[column.FirstPriorBytes:]
		if err := errors.Join(os.WriteFile("priors.bin", first, 0o644), os.WriteFile("priors2.bin", added, 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	size := func(taught, coded []*columntest.Block) (size int) {
		defer column.UsePriors(learn(t, taught))()
		for _, b := range coded {
			size += len(encode(t, b.Series))
		}
		return size
	}
	first, second := blocks[:len(blocks)/2], blocks[len(blocks)/2:]
	unseen, seen, untaught := size(first, second)+size(second, first), size(blocks, blocks), size(nil, blocks)
	t.Logf("bytes with priors from the other half: %d, from all: %d, with none: %d", unseen, seen, untaught)
	if unseen*100 > untaught*95 || unseen*100 > seen*110 {
		t.Error("the priors hardly help, or fit only the rooms that they come from")
	}
}
