package offline

import (
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/world"
)

// BenchmarkStormPages times the pages of a keynote that has a real storm's faults.
func BenchmarkStormPages(b *testing.B) {
	length := *keynoteLength
	storm := world.Span{From: keynoteStart + 60_000, To: keynoteStart + length.Milliseconds()}
	rooms, room := roomOf(b, mix.Config{Seed: *keynoteSeed, Start: keynoteStart, Length: length, Seats: *keynoteViewers, Keynote: *keynoteViewers, Storm: storm})
	d, span := rooms.Service(), clock.Span{From: room.Open.From, To: room.Open.To}
	for name, run := range map[string]func() error{
		"timeline": func() error { _, err := d.Timeline(b.Context(), room.ID, query.View{Span: span}); return err },
		"list":     func() error { _, err := d.Episodes(b.Context(), room.ID, span); return err },
		"summary":  func() error { _, err := d.Summary(b.Context(), room.ID, span); return err },
	} {
		b.Run(name, func(b *testing.B) {
			before := cpuTime(b)
			for b.Loop() {
				if err := run(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric((cpuTime(b)-before).Seconds()*1000/float64(b.N), "cpu-ms/op")
		})
	}
}
