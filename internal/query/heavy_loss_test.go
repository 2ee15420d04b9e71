package query_test

import (
	"fmt"
	"math"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// plainReport has few fields. In seconds 30 to 39 the host loses 90% of their packets, with no rise in rtt_ms and no `limited`.
func plainReport(opened int64, seq int64, host bool) *report.Report {
	at, n := opened+1000*(seq+1), report.N[int64]
	r := &report.Report{
		Seq: seq, T: at, Dur: n(1000), Relay: "fra-3", RTT: n(30 + seq%5), Responses: n(1), Last: report.FlagIf(seq == 69),
		Clock: []report.Exchange{{Sent: at - 520, Server: at - 500, Received: at - 480}},
	}
	lost, frames := int64(0), int64(30)
	if seq/10 == 3 {
		lost, frames = 45, 0
	}
	if host {
		r.Sent = []report.Sent{
			{Track: "cam", Kind: report.Video, Packets: n(200), Lost: n(4 * lost), Frames: n(30), Kbps: n(1800)},
			{Track: "mic", Kind: report.Audio, Packets: n(50), Lost: n(lost)},
		}
		return r
	}
	r.Received = []report.Received{
		{Track: "cam", From: "u-0", Kind: report.Video, Packets: n(200 - 4*lost), Lost: n(4 * lost), FramesReceived: n(frames), FramesDecoded: n(frames), Freezes: n(0), FreezeMs: n(0)},
		{Track: "mic", From: "u-0", Kind: report.Audio, Packets: n(50 - lost), Lost: n(lost), ConcealedMs: n(20 * lost), SilentConcealedMs: n(0)},
	}
	return r
}

func TestAHostsHeavyLossThatTicketsBlameHasAnIncident(t *testing.T) {
	const opened = 1799093520000
	rooms := offline.New(offline.Options{})
	for i := range 7 {
		id := fmt.Sprint("u-", i)
		orPanic(0, rooms.AddSession("room", &report.Session{ID: id, Participant: id, JoinedAt: opened}))
		for seq := range int64(70) {
			orPanic(0, rooms.AddReport("room", id, plainReport(opened, seq, i == 0)))
		}
	}
	for _, who := range []string{"u-0", "u-1"} {
		if v := orPanic(rooms.Service().Verdict(t.Context(), "room", who, clock.Span{From: opened, To: opened + 60_000}, query.Options{})); v.Culprit != "u-0" {
			t.Errorf("the ticket of %s says %q", who, v.Sentence)
		}
	}
	if all := orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt})); len(all) != 1 || all[0].Side != verdict.Sender {
		t.Errorf("the incidents are %+v", all)
	}
}
