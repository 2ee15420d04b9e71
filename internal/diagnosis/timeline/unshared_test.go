package timeline

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

func TestAViewersOwnLossBesideASharedEpisodeIsListed(t *testing.T) {
	type seconds = [2]int64
	lost := func(from string, kind report.Kind, s seconds) rules.Loss {
		span := clock.Span{From: 1000 * s[0], To: 1000 * s[1]}
		return rules.Loss{Stream: window.Stream{From: from, Kind: kind}, Span: span, LostMs: span.Length()}
	}
	speech := func(from, to int64) rules.Loss { return lost("host", report.Audio, seconds{from, to}) }
	shared := []fault.Fault{
		{Span: clock.Span{From: 40_000, To: 55_000}, Senders: []string{"host"}},
		{Span: clock.Span{From: 100_000, To: 101_000}, Senders: []string{"host"}},
	}
	for name, c := range map[string]struct {
		losses []rules.Loss
		want   []seconds
	}{
		"only the shared one, dated a little apart": {[]rules.Loss{speech(39, 56)}, nil},
		"and a wait for a key frame":                {[]rules.Loss{speech(40, 55), lost("host", report.Video, seconds{40, 59})}, nil},
		"slivers on both sides of a brief one":      {[]rules.Loss{speech(99, 102)}, nil},
		"just before it":                            {[]rules.Loss{speech(34, 39), speech(40, 55)}, []seconds{{34, 39}}},
		"running into it":                           {[]rules.Loss{speech(36, 55)}, []seconds{{36, 40}}},
		"going on after it":                         {[]rules.Loss{speech(40, 70)}, []seconds{{55, 70}}},
		"on both sides":                             {[]rules.Loss{speech(30, 70)}, []seconds{{30, 40}, {55, 70}}},
		"brief, and well before it":                 {[]rules.Loss{speech(30, 31), speech(40, 55)}, []seconds{{30, 31}}},
		"of another sender meanwhile":               {[]rules.Loss{lost("sam", report.Audio, seconds{42, 50})}, []seconds{{42, 50}}},
	} {
		var got []seconds
		for _, e := range (&Headcount{sufferers: []sufferer{{losses: c.losses}}}).Unshared(shared) {
			got = append(got, seconds{e.Start / 1000, e.End / 1000})
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
