package lane_test

import (
	"testing"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/watermark"
)

// BenchmarkRestore gives what a lane's roster and state cost the first ticket on an old keynote.
func BenchmarkRestore(b *testing.B) {
	const sessions = 8192
	l := lane.New(0, start)
	l.Advance(watermark.LogTime{Now: start})
	for n := range sessions {
		slot, _ := l.Register(nthSession(n, start), start)
		l.Hear(slot, 0)
		save(b, l, slot, anchored(0, start+int64(n)))
	}
	var d disk
	d.seal(l)
	d.finish()
	state := d.writing.State()
	b.ReportAllocs()
	for b.Loop() {
		if _, err := lane.Restore(state, d.stored); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/sessions, "ns/session")
}
