package column

import (
	_ "embed"
	"encoding/binary"
	"slices"
	"sync"

	"example.com/freezeframe/report"
)

// model is the odds of every question that coding asks. Each page starts from the
// priors and learns as it goes. The fields are exported for encoding/binary.
type model struct {
	More, LastRun, NewLayout, Fractions       odds
	Slot, Rows, Seq, End, Offset, Layout, Run numberOdds
	Unit                                      [len(perUnit) - 1]odds
	Clock                                     clockOdds
	Columns                                   [classes]columnOdds
}

// columnOdds is for the columns of one class.
type columnOdds struct {
	// These are by the level of the column's kin, and by whether the run has shown trouble.
	Plain, Other [levels][2]odds
	// The rest are apart for each way to predict.
	Centre [2]numberOdds
	Level  [2][levels][2][levels - 1]odds
	Slips  [2]slipOdds
	// Miss is by level, by whether the two rows before missed, and by whether this one has trouble or its kin missed.
	Miss [2][levels - 1][16]odds
	// Low is by the side on which the row before missed, and that on which its kin did.
	Low  [2][2][4][4]odds
	Same [2]odds
	// Size is by level, and by how far the miss before was.
	Size [levels - 2][3]sizeOdds
}

// clockOdds is for time exchanges.
type clockOdds struct {
	// Change is by whether an exchange is due.
	Change                             [3]odds
	Count, Age, FirstTrip, FirstOffset numberOdds
	Row                                [2]numberOdds
	GapLength, Gap                     [2]numberOdds
	Trip, Offset                       [3]numberOdds
	// Moved is by whether it is the opening, the place, the move at the place before, and whether the oldest was here.
	Moved [2][report.MaxExchanges][fresh + 1][2][fresh]odds
}

// priorBytes is a model that was learnt from real browsers' reports. It is part of the format.
//
//go:embed priors.bin
var priorBytes []byte

// extensionPriors goes on where priorBytes ends, with the odds of the classes that version 2 adds.
//
//go:embed priors2.bin
var extensionPriors []byte

var priors = sync.OnceValue(func() *model {
	m := new(model)
	if _, err := binary.Decode(slices.Concat(priorBytes, extensionPriors), binary.LittleEndian, m); err != nil {
		panic("column: the priors do not fit the model: " + err.Error())
	}
	return m
})
