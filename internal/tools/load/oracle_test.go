package load

import (
	"bytes"
	"flag"
	"runtime"
	"testing"
	"time"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/internal/tools/load/crowd"
	"example.com/freezeframe/internal/tools/sim/mix"
)

func TestOnlyAPunctualOracleLeavesOutLateReports(t *testing.T) {
	rooms, err := mix.New(mix.Config{Seed: 1, Start: 1_799_000_000_000, Seats: 8, Keynote: 8})
	if err != nil {
		t.Fatal(err)
	}
	room, stream := rooms.Room(0), rooms.Stream(5, 0)
	var export bytes.Buffer
	w, r := recording.NewWriter(&export), crowd.Blank()
	for seq := range 10 {
		stream.Next(&r)
		_ = w.Report(room.ID, stream.Person.ID, &r, seq >= 7)
	}
	_ = w.Flush()
	span := clock.Span{From: room.Open.From, To: stream.Person.JoinedAt + 30_000}
	reports := func(punctual bool) int {
		again := newRemake(room, punctual)
		if err := again.take(bytes.NewReader(export.Bytes())); err != nil {
			t.Fatal(err)
		}
		service, err := again.replay(t.Context(), span.To+readsAfter)
		if err != nil {
			t.Fatal(err)
		}
		v, err := service.Verdict(t.Context(), room.ID, stream.Person.Participant, span, query.Options{})
		if err != nil {
			t.Fatal(err)
		}
		return v.Coverage.Reports
	}
	if all, punctual := reports(false), reports(true); all-punctual != 3 || punctual < 100 {
		t.Errorf("of %d reports, %d are left without the 3 that were late", all, punctual)
	}
}

var oracleViewers = flag.Int("viewers", 100_000, "the size of BenchmarkOracle's keynote")

// BenchmarkOracle times the offline side of a huge room's check, for a keynote of 130 s.
func BenchmarkOracle(b *testing.B) {
	rooms, err := mix.New(mix.Config{Seed: 1, Start: 1_799_000_000_000, Length: 130 * time.Second, Seats: *oracleViewers, Keynote: *oracleViewers})
	if err != nil {
		b.Fatal(err)
	}
	room := rooms.Room(0)
	for b.Loop() {
		began := time.Now()
		service, err := newRemake(room, false).replay(b.Context(), clock.Always.To)
		if err != nil {
			b.Fatal(err)
		}
		built := time.Since(began)
		for n := range int64(sampledTickets + keynoteTickets) {
			t := rooms.Ticket(n, room.Open)
			if _, err := service.Verdict(b.Context(), t.Room, t.Participant, clock.Span{From: t.From, To: t.To}, query.Options{}); err != nil {
				b.Fatal(err)
			}
		}
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		runtime.KeepAlive(service)
		b.ReportMetric(built.Seconds(), "s-to-build")
		b.ReportMetric(float64(memory.HeapAlloc)/1e6, "MB-kept")
	}
}
