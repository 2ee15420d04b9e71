package client

import (
	"reflect"
	"sync/atomic"
	"testing"

	"example.com/freezeframe/internal/ingest/ingesttest"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/report"
)

// Reports with consecutive seqs and time between them say that the device slept, which excuses any freeze.
func TestWakingTimeThatNoReportCoversIsGivenUp(t *testing.T) {
	type app struct {
		run, sleep func(seconds int64)
		report     func(r report.Report)
	}
	good := report.Report{Received: []report.Received{{Track: "cam", From: "u-1", Kind: report.Video}}}
	bad := report.Report{Received: []report.Received{{Track: "cam", Kind: report.Video}}}
	long, second := good, good
	long.Dur, second.Dur = report.N(95_000), report.N(1000)
	for name, test := range map[string]struct {
		script  func(app)
		dropped []report.SeqRange
		dur     int64 // of the report after it
	}{
		"a hang of 80 s":               {func(a app) { a.run(80); a.report(good) }, nil, 80_000},
		"a hang of 95 s":               {func(a app) { a.run(95); a.report(good) }, []report.SeqRange{{1, 1}}, 0},
		"a hang that the app has told": {func(a app) { a.run(95); a.report(long) }, nil, 95_000},
		"a hang that a dur leaves out": {func(a app) { a.run(16); a.report(second) }, []report.SeqRange{{1, 1}}, 1000},
		"a late timer":                 {func(a app) { a.run(2); a.report(second) }, nil, 1000},
		"a sleep":                      {func(a app) { a.run(1); a.sleep(600); a.report(good) }, nil, 1000},
		"a report that is corrected":   {func(a app) { a.run(2); a.report(bad); a.report(good) }, nil, 2000},
		"reports that are refused": {func(a app) {
			for _, r := range []report.Report{bad, bad, good} {
				a.run(1)
				a.report(r)
			}
		}, []report.SeqRange{{1, 1}}, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			var shards ingesttest.Shards
			url, _ := serve(t, &shards, nil)
			var ms atomic.Int64
			var dropped []report.SeqRange
			options := Options{URLs: []string{url}, Token: token, OnDrop: func(seqs report.SeqRange) { dropped = append(dropped, seqs) }}
			c, err := start(options, func() instant { now := ms.Load(); return instant{epoch + now, now} })
			check(t, err)
			a := app{sleep: func(seconds int64) { ms.Add(seconds * 1000) }, report: func(r report.Report) { _ = c.Report(r) }}
			a.run = func(seconds int64) {
				for range seconds {
					c.mu.Lock()
					ms.Add(1000)
					c.time.observe(c.now())
					c.mu.Unlock()
				}
			}
			a.run(1)
			a.report(good)
			test.script(a)
			check(t, c.Close(t.Context()))
			saved, told := shards.Saved(home)
			after := saved[1]
			if !reflect.DeepEqual(dropped, test.dropped) || len(told) > 0 != (dropped != nil) || len(saved) != 3 || after.Dur != report.N(test.dur) || len(after.Received) > 0 != (test.dur > 0) {
				t.Errorf("dropped %v, told the server %v, and saved %+v", dropped, told, saved)
			}
		})
	}
}

func TestAnAppWhoseReportsAreOftenRefusedStaysWithinTheLimitOfHoles(t *testing.T) {
	if knownbug.Expect(t, "past the session's limit") {
		return
	}
	// The cluster counts each hole twice: as a break between two runs, and as a range that was given up.
	const mostHoles = 4096 / 2
	var shards ingesttest.Shards
	url, _ := serve(t, &shards, nil)
	var ms atomic.Int64
	holes := 0
	c, err := start(Options{URLs: []string{url}, Token: token, OnDrop: func(report.SeqRange) { holes++ }}, func() instant { now := ms.Load(); return instant{epoch + now, now} })
	check(t, err)
	for range mostHoles + 1 {
		for _, from := range []string{"", "u-1"} {
			ms.Add(1000)
			_ = c.Report(report.Report{Received: []report.Received{{Track: "cam", From: from, Kind: report.Video}}})
		}
	}
	check(t, c.Close(t.Context()))
	if holes > mostHoles {
		t.Errorf("the client made %d holes, which is past the session's limit", holes)
	}
}
