// Package column codes the reports of one lane and stretch of time as a block,
// without loss. docs/formats/history.md describes the bytes.
//
// Each value is predicted, and what the prediction misses is range-coded with odds that
// are learnt on the way. Learning starts afresh on each page of some 16 sessions, so
// that one session can be read without the rest of the block.
// A block holds no checksum either. That is left to whoever stores it.
package column

import (
	"errors"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

const (
	// A block has the least version that can hold it. Up to 2 that is the highest of its layouts, 3 allows long pages, and 4 fine numbers.
	firstVersion     = 1
	longPagesVersion = 3
	fineVersion      = 4

	// pieceRows lets one word hold a bit for each row. A longer series is cut into pieces.
	pieceRows = 64
	// A page is closed once it has pageCells values, about 16 sessions of six tracks for 30 s. With
	// layoutsPerPage, it bounds what is read beside the session that was asked for.
	pageCells      = 23_000
	layoutsPerPage = 64
	// Only two or three of a gallery's sessions fit such a page, and a page's first has no peers to be predicted from, so it
	// takes far more bits and time. A page therefore goes on until it has pagePieces, or else longPageCells values.
	pagePieces    = 8
	longPageCells = 4 * pageCells
	// Storms of tickets are on crowds, and each ticket reads one session from many blocks. So a block's pages after the
	// first crowdedFrom, which hold some 500 sessions, are half as long. They take a tenth more bytes (journal/ticket-path.md).
	crowdedFrom, crowdedPageCells = 32, pageCells / 2
	// Noise takes the most time to decode, and neighbours do not predict it. So such a page also ends at noisyPageBytes,
	// unless its pieces have more than fewTracksCells each, as a gallery's do.
	noisyPageBytes, fewTracksCells = 600, 2500
)

// ErrMalformed means that the bytes are not a block that this release can read.
var ErrMalformed = errors.New("the block is malformed")

// Record is one report to be coded.
type Record struct {
	Layout *report.Layout
	Row    []byte // the binary form of a report.Row
	// Run, if set, has the row instead, at Index.
	Run   *report.Run
	Index int
	Late  bool
	// Loose says that the report's own exchanges do not place it. Only then is At stored.
	Loose bool
	At    clock.Placement
}

// Series is one session's reports. Any order is kept, but the order of seq is the smallest.
type Series struct {
	Slot    uint32
	Records []Record
}

// Entry is one decoded report. It and its Row are valid only during the visit.
// Within a block, equal layouts are the same pointer.
type Entry struct {
	Slot   uint32
	Layout *report.Layout
	Row    *report.Row
	At     clock.Placement
	Late   bool
	Loose  bool
}

// sized returns s with length n and unspecified contents.
func sized[T any](s []T, n int) []T {
	if cap(s) < n {
		return make([]T, n, n+n/4)
	}
	return s[:n]
}
