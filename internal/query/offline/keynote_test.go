package offline

import (
	"flag"
	"fmt"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/ticketparse"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/report"
)

var (
	keynoteViewers = flag.Int("viewers", 60_000, "the size of BenchmarkKeynote's room")
	keynoteSeed    = flag.Uint64("keynote-seed", 1, "the seed of its people and faults")
	keynoteLength  = flag.Duration("length", 5*time.Minute, "how long it is open")
)

const keynoteStart = 1_799_093_520_000

func keynote(b *testing.B) (*Rooms, *mix.Room) {
	b.Helper()
	return roomOf(b, mix.Config{Seed: *keynoteSeed, Start: keynoteStart, Length: *keynoteLength, Seats: *keynoteViewers, Keynote: *keynoteViewers})
}

func roomOf(b *testing.B, config mix.Config) (*Rooms, *mix.Room) {
	b.Helper()
	m, err := mix.New(config)
	if err != nil {
		b.Fatal(err)
	}
	rooms := New(Options{LaneSize: 16_384})
	var seats errgroup.Group
	seats.SetLimit(runtime.GOMAXPROCS(0))
	for seat := range m.Seats() {
		seats.Go(func() error { return addSeat(rooms, m, seat) })
	}
	if err := seats.Wait(); err != nil {
		b.Fatal(err)
	}
	return rooms, m.Room(0)
}

// BenchmarkKeynote times questions to a keynote. Its lanes answer one after another, so on a cluster the waits are shorter.
func BenchmarkKeynote(b *testing.B) {
	rooms, room := keynote(b)
	opened, err := rooms.Open(b.Context(), room.ID)
	if err != nil {
		b.Fatal(err)
	}
	d, whole := rooms.Service(), clock.Span{From: room.Open.From, To: room.Open.To}
	span := clock.Span{From: max(whole.From, whole.To-300_000), To: whole.To}
	person := func(i int) *report.Session { return &room.Person(100+i*7919%(room.Size-100), 0).Session }
	text := func(who string) string {
		return fmt.Sprintf("%s, room %s, around %s", who, room.ID, time.UnixMilli(span.From+120_000).UTC().Format("15:04"))
	}
	ask := func(q scan.Question) error { _, err := opened.Ask(b.Context(), &q); return err }
	mention := func(who string) ticketparse.Mention {
		t, err := ticketparse.Parse(text(who))
		if err != nil {
			b.Fatal(err)
		}
		return t.Splits[0].Mention
	}
	for _, c := range []struct {
		name string
		run  func(i int) error
	}{
		{"parse", func(i int) error { _, err := ticketparse.Parse(text(person(i).Name)); return err }},
		{"find", func(i int) error { return ask(scan.Question{Find: mention(person(i).Name)}) }},
		{"suggest", func(int) error { return ask(scan.Question{Suggest: mention("Ana Kovalska")}) }},
		{"coverage", func(int) error {
			return ask(scan.Question{Coverage: &scan.CoverageQuestion{Ends: span, Reads: span}})
		}},
		{"verdict", func(i int) error {
			_, err := d.Verdict(b.Context(), room.ID, person(i).Participant, span, query.Options{})
			return err
		}},
		{"mail", func(i int) error {
			mail := fmt.Sprintf("Hello, my video froze in %s. Thanks, %s", strings.TrimPrefix(text(""), ", "), person(i).Name)
			_, err := d.Ask(b.Context(), mail, "", query.Options{Participant: person(i).Participant})
			if apierr.Is(err, apierr.Invalid) || apierr.Is(err, apierr.NotFound) {
				return nil // it was asked back
			}
			return err
		}},
		{"timeline", func(i int) error {
			_, err := d.Timeline(b.Context(), room.ID, query.View{Span: whole, Participant: person(i).Participant})
			return err
		}},
		{"overview", func(int) error {
			_, err := d.Timeline(b.Context(), room.ID, query.View{Span: whole, Step: 10_000})
			return err
		}},
		{"summary", func(int) error { _, err := d.Summary(b.Context(), room.ID, whole); return err }},
		{"moment", func(i int) error { _, err := d.Moment(b.Context(), room.ID, span.From+int64(i%60)*1000); return err }},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			before := cpuTime(b)
			for i := 0; b.Loop(); i++ {
				if err := c.run(i); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric((cpuTime(b)-before).Seconds()*1000/float64(b.N), "cpu-ms/op")
		})
	}
}

func cpuTime(b *testing.B) time.Duration {
	b.Helper()
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
