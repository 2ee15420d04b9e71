package votes

import (
	"unsafe"

	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/lane/clock"
)

// What each part of a book takes in memory until it is sealed, with its entries in maps and lists, and what the seal makes of it.
const (
	pageBytes    = int(unsafe.Sizeof(page{})) + 1000
	relayBytes   = int(unsafe.Sizeof(relay{})) + 300
	troubleBytes = 2*int(unsafe.Sizeof(Trouble{})) + 150
	changeBytes  = 2*int(unsafe.Sizeof(Change{})) + 150
	sheetBytes   = 2000
	markBytes    = 16
)

// TakeGrown returns about how many bytes the book has grown by since the last call. That depends on how the reports are
// spread over times and relays, and can be hundreds of times their own size.
func (b *Book) TakeGrown() (bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	bytes, b.grown = b.grown, 0
	return bytes
}

// PageOf numbers the page of time in which a report is counted.
func PageOf(stamp *clock.Stamp) int64 { return relaysign.Second(stamp) / pageSeconds }
