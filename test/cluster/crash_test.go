package cluster_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/report"
)

// load has each of a room's sessions send report after report, each until it is acknowledged.
type load struct {
	*room
	acked   []atomic.Int64 // by session: the seqs below this
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Reports are a few milliseconds long, so that a long run stays in the past.
func (l *load) report(i int, seq int64) report.Report {
	r := l.room.report(i, 0)
	r.Seq, r.T, r.Dur, r.UplinkKbps = seq, r.T+5*seq, report.N(5), report.N(seq)
	return r
}

func (r *room) startLoad() *load {
	ctx, stop := context.WithCancel(r.t.Context())
	l := &load{room: r, acked: make([]atomic.Int64, len(r.tokens)), stop: stop}
	for i, token := range r.tokens {
		l.running.Go(func() {
			for ctx.Err() == nil {
				if _, err := r.Report(ctx, token, []report.Report{l.report(i, l.acked[i].Load())}); err == nil {
					l.acked[i].Add(1)
				} else if !apiclient.Temporary(err) {
					r.t.Error(err)
					return
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	r.t.Cleanup(l.running.Wait)
	return l
}

// advance waits until every session has had more reports acknowledged.
func (l *load) advance() {
	l.t.Helper()
	for i := range l.acked {
		goal := l.acked[i].Load() + 5
		eventually(l.t, "acknowledgements", func() error {
			if l.acked[i].Load() < goal {
				return fmt.Errorf("session %d is stuck", i)
			}
			return nil
		})
	}
}

// finish stops the load, and looks for every acknowledged report in the recording.
func (l *load) finish() {
	l.t.Helper()
	l.stop()
	l.running.Wait()
	saved := l.saved()
	for i := range l.acked {
		for seq := range l.acked[i].Load() {
			line := saved[identity{fmt.Sprint("s-", i), seq}]
			if line == nil {
				l.t.Fatalf("session %d lost seq %d of the %d that were acknowledged", i, seq, l.acked[i].Load())
			}
			if diff := cmp.Diff(l.report(i, seq), line.Report); diff != "" {
				l.t.Fatalf("session %d, -sent +saved:\n%s", i, diff)
			}
		}
	}
}

// Short seals put the reports in history as well as in the log, and small lanes put them on several shards.
var spread = launch.Config{Nodes: 3, NodeFlags: []string{"--seal-every=1s", "--lane-size=4"}}

func TestAcknowledgedReportsSurviveKills(t *testing.T) {
	c := start(t, spread)
	l := c.openRoom("7731", 16).startLoad()
	l.advance()
	c.Kill(0)
	l.advance()
	c.restart(0)
	l.advance()
	for i := range c.Nodes {
		c.Kill(i)
	}
	c.restart(0, 1, 2)
	l.advance()
	l.finish()
}

func TestRollingRestartLosesNothing(t *testing.T) {
	c := start(t, spread)
	l := c.openRoom("7731", 16).startLoad()
	for i := range c.Nodes {
		l.advance()
		c.Terminate(i)
		c.restart(i)
	}
	l.advance()
	l.finish()
}
