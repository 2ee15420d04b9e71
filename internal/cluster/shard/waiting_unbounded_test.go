package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/report"
)

// scatterer is one session that sends reports without exchanges.
type scatterer struct {
	*shard.Shard
	at    command.Address
	index uint64
	// written gives a command the format of the log's release.
	written func([]byte) []byte
}

func newScatterer(t *testing.T, version int) *scatterer {
	s := &scatterer{Shard: open(vfs.NewMem(), time.Hour), index: 2, written: slices.Clone[[]byte]}
	if version < placement.VersionOfRelease4 {
		s.written = asEarlier
	}
	t.Cleanup(func() { must(0, s.Close()) })
	must(s.Apply(1, s.written(command.Encode(command.KindSettings, &command.Settings{ClusterVersion: version}))))
	var result command.Result
	must(0, cborenc.Unmarshal(must(s.Apply(s.index, s.written(assign))), &result))
	s.at = result.Places[0].Address
	return s
}

func (s *scatterer) save(r report.Report) (saved int) {
	s.index++
	r.T, r.Dur = start, report.N(0)
	outcome, _, err := command.NextOutcome(must(s.Apply(s.index, s.written(reports(s.at, &r)))))
	return must(outcome.Saved, err)
}

// scatter opens so many holes, and then continues each run. All of those reports wait.
func (s *scatterer) scatter(runs, length int64, sent []report.Sent) (waiting int) {
	for place := range length {
		for run := range runs {
			waiting += s.save(report.Report{Seq: 1000*(run+1) + place, Sent: sent})
		}
	}
	return waiting
}

// One session opens 4,000 holes, which is within the limit, and then continues each run with reports that have no
// exchanges. Each of them waits in memory, and makes the next dearer to apply. The limit of 8,192 must hold for those too.
func TestOneSessionsWaitingReportsAreBounded(t *testing.T) {
	t.Parallel()
	const limit = 8192
	s := newScatterer(t, placement.LatestClusterVersion)
	if waiting := s.scatter(4000, 8, nil); waiting > 2*limit {
		t.Errorf("%d reports of one session wait beside a hole; the limit is %d", waiting, limit)
	}
	for seq := range int64(1000) {
		if s.save(report.Report{Seq: seq}) != 1 {
			t.Fatalf("seq %d is the lowest that is missing, and was refused", seq)
		}
	}
	if s.save(report.Report{Seq: 4_000_002, Clock: []report.Exchange{{Sent: start - 20, Server: start - 10, Received: start}}}) != 1 {
		t.Error("a report that never waits was refused")
	}
}

func TestFewerWideReportsMayWait(t *testing.T) {
	var sent []report.Sent
	for i := range report.MaxTracks {
		sent = append(sent, report.Sent{Track: fmt.Sprint(i), Kind: report.Audio})
	}
	if waiting := newScatterer(t, placement.LatestClusterVersion).scatter(100, 12, sent); waiting != 1024 {
		t.Errorf("%d reports of %d tracks wait", waiting, len(sent))
	}
}

func TestAnEarlierVersionsLogKeepsAllItsWaitingReports(t *testing.T) {
	if waiting := newScatterer(t, 2).scatter(1000, 10, nil); waiting != 10_000 {
		t.Errorf("%d of the reports that release 2.0.0 acknowledges were saved", waiting)
	}
}
