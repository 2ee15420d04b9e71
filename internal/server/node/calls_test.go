package node_test

import (
	"fmt"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/report"
)

// call is a room of 70 s in which u-0 speaks to the others through one relay. For 8 s the listeners may lose a third of the packets.
type call struct {
	id, relay string
	opened    int64
	people    int
	// hit says that the listeners lose packets, and uplink that the speaker's reports show it too.
	hit, uplink bool
}

const callSeconds = 70

func (m call) sessions() (all []report.Session) {
	for i := range m.people {
		all = append(all, report.Session{ID: fmt.Sprint("s-", i), Participant: fmt.Sprint("u-", i), Name: fmt.Sprint("Guest ", i), Role: report.Viewer, JoinedAt: m.opened})
	}
	all[0].Role = report.Host
	return all
}

func (m call) reports(i, from, to int) (all []report.Report) {
	for seq := from; seq < to; seq++ {
		end, lost := m.opened+int64(seq+1)*1000, 0
		if m.hit && seq >= 40 && seq < 48 && (i != 0 || m.uplink) {
			lost = 18
		}
		r := report.Report{
			Seq: int64(seq), T: end, Relay: m.relay, RTT: report.N(30 + seq/3%2), Last: report.FlagIf(seq == callSeconds-1),
			Clock: []report.Exchange{{Sent: end - 500, Server: end - 490, Received: end - 480}},
		}
		if i == 0 {
			r.Sent = []report.Sent{{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(lost), Kbps: report.N(32)}}
		} else {
			r.Received = []report.Received{{
				Track: "mic", From: "u-0", Kind: report.Audio, Packets: report.N(50 - lost), Lost: report.N(lost),
				ConcealedMs: report.N(20 * lost), SilentConcealedMs: report.N(0),
			}}
		}
		all = append(all, r)
	}
	return all
}

func (m call) span() clock.Span { return clock.Span{From: m.opened + 30_000, To: m.opened + 60_000} }

// hold registers a call at the first node, and saves all its reports.
func (c *cluster) hold(m call) []command.Address {
	addresses := must(c.nodes[0].Router.Registrar.Register(c.ctx, m.id, m.sessions()))
	var all []batch
	for i := range addresses {
		all = append(all, batch{i, m.reports(i, 0, callSeconds)})
	}
	c.post(addresses, all)
	return addresses
}

func (c *cluster) ticket(m call) (v *verdict.Verdict, err error) {
	// All the nodes of this process share one queue, so the tests beside this one can fill it.
	c.eventually("the ticket gets a turn", func() bool {
		v, err = c.service(0).Verdict(c.ctx, m.id, "u-1", m.span(), query.Options{})
		return !apierr.Is(err, apierr.Overloaded)
	})
	return v, err
}

func (c *cluster) finalOn(m call) (v *verdict.Verdict) {
	c.t.Helper()
	c.eventually("the verdict is final", func() bool {
		var err error
		v, err = c.ticket(m)
		return err == nil && v.Status == verdict.Final
	})
	return v
}

// within reports whether something comes true in time.
func within(limit time.Duration, done func() bool) bool {
	for began := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > limit {
			return false
		}
	}
	return true
}

// movingRoom returns a room id that has another home once four shards have become six.
func movingRoom(prefix string) string {
	for i := 0; ; i++ {
		if id := fmt.Sprint(prefix, i); len(placement.Homes(id, 4, 6)) == 2 {
			return id
		}
	}
}
