package symptom

import (
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/report"
)

func audio(packets, lost, concealed, silent int) Sample {
	return Sample{Kind: report.Audio, Dur: 1000, Packets: report.N(packets), Lost: report.N(lost), Concealed: report.N(concealed), Silent: report.N(silent)}
}

func video(packets, lost, decoded, frozen int) Sample {
	return Sample{Kind: report.Video, Dur: 1000, Packets: report.N(packets), Lost: report.N(lost), Decoded: report.N(decoded), Frozen: report.N(frozen)}
}

func with(s Sample, change func(*Sample)) Sample {
	change(&s)
	return s
}

// The first numbers are from the captures.
func TestRead(t *testing.T) {
	for _, c := range []struct {
		name   string
		sample Sample
		sign   Sign
		lostMs int64
	}{
		{"healthy speech", audio(50, 0, 0, 0), Fine, 0},
		{"a busy browser's hiccup", audio(50, 0, 73, 0), Fine, 0},
		{"a muted microphone", audio(5, 0, 0, 0), Fine, 0},
		{"loss that error correction hid", audio(47, 3, 0, 0), Light, 0},
		{"heavy loss of speech", audio(25, 24, 491, 0), Hurt, 491},
		{"an outage begins", audio(7, 0, 477, 348), Hurt, 825},
		{"an outage goes on", audio(0, 0, 0, 1000), Hurt, 1000},
		{"healthy video", video(75, 0, 30, 0), Fine, 0},
		{"a repair", video(173, -60, 50, 0), Fine, 0},
		{"heavy loss, all repaired", video(76, 37, 28, 0), Lossy, 0},
		{"short freezes", video(76, 37, 25, 736), Hurt, 736},
		{"a camera off, or an outage", video(0, 0, 0, 0), Quiet, 1000},
		{"waiting for a key frame", video(78, 0, 0, 0), Hurt, 1000},
		{"a long freeze ends", video(75, 0, 20, 15158), Hurt, 15158},

		{"a slideshow", video(6, 0, 2, 0), Light, 0},
		{"a still screen changes", with(video(9, 0, 1, 4000), func(s *Sample) { s.Kind = report.Screen }), Quiet, 4000},
		{"speech with no counter of concealment", with(audio(30, 20, 0, 0), func(s *Sample) { s.Concealed, s.Silent = 0, 0 }), Hurt, 400},
		{"a short report in a pause", with(audio(0, 0, 0, 0), func(s *Sample) { s.Dur = 500 }), Fine, 0},
		{"a minute's hiccups", with(audio(3000, 0, 400, 0), func(s *Sample) { s.Dur = 60_000 }), Fine, 0},
		{"absent is not zero", Sample{Kind: report.Video, Dur: 1000}, Fine, 0},
	} {
		if sign, lostMs := c.sample.Read(); sign != c.sign || lostMs != c.lostMs {
			t.Errorf("%s: sign %d and %d ms lost, want %d and %d", c.name, sign, lostMs, c.sign, c.lostMs)
		}
	}
}

func TestPlainSamplesAreFine(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	values := []report.Num{0, 0, report.N(0), report.N(0), report.N(0), report.N(1), report.N(4), report.N(5), report.N(500), report.N(-3), report.Thousandths(400)}
	plain := 0
	for range 200_000 {
		s := Sample{Kind: report.Kind(1 + dice.IntN(3)), Dur: []int64{0, 500, 1000, 1004, 60_000}[dice.IntN(5)]}
		for _, n := range []*report.Num{&s.Packets, &s.Lost, &s.Arrived, &s.Decoded, &s.Frozen, &s.Concealed, &s.Silent} {
			*n = values[dice.IntN(len(values))]
		}
		if s.Plain() {
			plain++
			if sign, lostMs := s.Read(); sign != Fine || lostMs != 0 {
				t.Fatalf("%+v is plain, but reads as sign %d", s, sign)
			}
		}
	}
	if plain == 0 {
		t.Error("no sample was plain")
	}
}

func TestPlainInIsPlain(t *testing.T) {
	dice := rand.New(rand.NewPCG(2, 0))
	values := []report.Num{0, 0, report.N(0), report.N(0), report.N(0), report.N(0), report.N(4), report.N(500), report.N(-3), report.Thousandths(400)}
	plain := 0
	for range 20_000 {
		track := report.Received{Track: "t", From: "u", Kind: report.Kind(1 + dice.IntN(3))}
		for _, n := range []*report.Num{&track.Packets, &track.Lost, &track.FramesDecoded, &track.FreezeMs, &track.ConcealedMs, &track.SilentConcealedMs} {
			*n = values[dice.IntN(len(values))]
		}
		r := report.Report{Dur: report.N(1 + dice.IntN(2000)), Received: []report.Received{track}}
		layout, err := report.ParseLayout(report.AppendLayout(nil, &r))
		if err != nil {
			t.Fatal(err)
		}
		var row report.Row
		row.Set(&r)
		sample := Of(&track, row.Duration())
		if PlainIn(&layout.Shape.Received[0], &row, row.Duration()) != sample.Plain() {
			t.Fatalf("the two differ on %+v", sample)
		}
		if sample.Plain() {
			plain++
		}
	}
	if plain == 0 {
		t.Error("no sample was plain")
	}
}
