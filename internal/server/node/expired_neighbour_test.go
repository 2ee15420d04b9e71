package node_test

import (
	"bytes"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// A laptop whose clock is 20 s fast wakes from a long sleep, and has no time exchange afterwards. The reports before the sleep,
// which placed those after it, have expired.
func TestAnExportGivesTheSameDigestOnceEarlierReportsHaveExpired(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{Lateness: time.Second, Retention: time.Hour, SealEvery: 200 * time.Millisecond})
	m, addresses, sleeper := c.wake()
	c.post(addresses, []batch{{1, sleeper[:20]}})
	c.eventually("the reports before the sleep have expired", func() bool { return len(must(c.export(m.id))) == m.people })
	c.post(addresses, append(m.allBut(1), batch{1, sleeper[20:]}))
	expectDigest(c, m, clock.Always, must(c.ticket(m)))
}

// The same laptop's earlier reports are kept, and the export is narrowed to all that the verdict may read.
func TestANarrowedExportGivesTheSameDigest(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{Lateness: time.Second})
	m, addresses, sleeper := c.wake()
	c.post(addresses, append(m.allBut(1), batch{1, sleeper}))
	expectDigest(c, m, m.span().Widen(120_000, 30_000), must(c.ticket(m)))
}

func expectDigest(c *cluster, m call, ends clock.Span, got *verdict.Verdict) {
	t := c.t
	text := must(c.recording(m.id, ends))
	lines := bytes.Count(text.Bytes(), []byte("\n"))
	rooms := offline.New(offline.Options{})
	check(t, rooms.Load(c.ctx, "export", text))
	if want := must(rooms.Service().Verdict(c.ctx, m.id, "u-1", m.span(), query.Options{})); want.Digest != got.Digest {
		t.Errorf("the cluster says %q, and its export of %d lines %q", got.Sentence, lines, want.Sentence)
	}
}

// wake registers a call, and returns the reports of its u-1, who slept for an hour after the first 20.
func (c *cluster) wake() (m call, _ []command.Address, sleeper []report.Report) {
	m = call{id: "room", relay: "fra-3", opened: time.Now().Add(-10 * time.Minute).UnixMilli(), people: 5, hit: true, uplink: true}
	const sleep, fast = 3_600_000, 20_000
	sessions := m.sessions()
	sleeper = m.reports(1, 0, callSeconds)
	sessions[1].JoinedAt -= sleep
	for i := range sleeper {
		r := &sleeper[i]
		r.T += fast
		if i >= 20 {
			r.Clock = nil
			continue
		}
		x := &r.Clock[0]
		r.T, x.Sent, x.Server, x.Received = r.T-sleep, x.Sent+fast-sleep, x.Server-sleep, x.Received+fast-sleep
	}
	return m, must(c.nodes[0].Router.Registrar.Register(c.ctx, m.id, sessions)), sleeper
}

func (m call) allBut(person int) (all []batch) {
	for i := range m.people {
		if i != person {
			all = append(all, batch{i, m.reports(i, 0, callSeconds)})
		}
	}
	return all
}
