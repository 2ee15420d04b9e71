package watermark_test

import (
	"testing"

	"example.com/freezeframe/internal/lane/watermark"
)

// BenchmarkTickWithHeldRooms is a tick in an overload that holds up the registrations of 50,000 rooms.
func BenchmarkTickWithHeldRooms(b *testing.B) {
	var k watermark.Timekeeper
	joining := watermark.Joining{}
	for room := range watermark.RoomKey(50_000) {
		joining[room] = 1
	}
	k.Await(joining, 60_000)
	for now := int64(1); b.Loop(); now++ {
		k.Apply(watermark.Tick{Now: now, Serving: true})
	}
}
