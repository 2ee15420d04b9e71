package offline_test

import (
	"cmp"
	"fmt"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// In an overload a client holds its later reports until its turn comes. The complainant's stop at second 40, after the
// host's outage of 2 s. Five others have reported Grace's of 12 s, and the complainant was taking her in too.
// The verdict may name Grace or be inconclusive. It must not blame the host.
func TestHeldReportsDoNotMoveTheBlameToAnotherSender(t *testing.T) {
	for _, reported := range []int64{90, 40} {
		rooms := offline.New(offline.Options{})
		addHeldRoom(t, rooms, 6, map[string][2]int64{"host": {20, 22}, "grace": {50, 62}}, map[string]int64{"v0": reported})
		v, err := rooms.Service().Verdict(t.Context(), "7731", "v0", clock.Span{From: heldStart, To: heldStart + 80_000}, query.Options{})
		if err != nil {
			t.Fatal(err)
		}
		if v.Side != verdict.Inconclusive && v.Culprit != "grace" {
			t.Errorf("with %d s reported, the culprit is %q and the other episodes are %v: %s", reported, v.Culprit, v.OtherEpisodes, v.Sentence)
		}
	}
}

// The host waits its turn, so nothing says whether its tracks were on. The viewers' own reports show that they were.
func TestAHostWhoWaitsItsTurnDoesNotMoveTheBlameToAnotherSender(t *testing.T) {
	for _, until := range []map[string]int64{{"host": 10}, {"host": 49}, {"host": 55}, {"host": 63}, {"host": 40, "v0": 45}, {"host": 40, "v0": 51}, {"host": 1, "v0": 30}} {
		rooms := offline.New(offline.Options{})
		addHeldRoom(t, rooms, 6, map[string][2]int64{"grace": {20, 22}, "host": {50, 62}}, until)
		v, err := rooms.Service().Verdict(t.Context(), "7731", "v0", clock.Span{From: heldStart, To: heldStart + 80_000}, query.Options{})
		if err != nil {
			t.Fatal(err)
		}
		if v.Side != verdict.Inconclusive && v.Culprit != "host" {
			t.Errorf("with reports until %v: %s", until, v.Sentence)
		}
	}
}

// A ticket in words has a span that ends minutes from now. A fault that has just begun is not taken to last until then.
func TestTheRestOfASpanThatIsNotOverHidesNoWorseEpisode(t *testing.T) {
	const viewers, now = 6, 55
	until := map[string]int64{"host": now, "grace": now}
	for n := range viewers {
		until[fmt.Sprint("v", n)] = now
	}
	until["v0"] = now - 2 // their newest reports are on the way
	rooms := offline.New(offline.Options{})
	addHeldRoom(t, rooms, viewers, map[string][2]int64{"host": {20, 35}, "grace": {50, 62}}, until)
	v, err := rooms.Service().Verdict(t.Context(), "7731", "v0", clock.Span{From: heldStart, To: heldStart + 300_000}, query.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if v.Culprit != "host" {
		t.Errorf("[%s] %s", v.Rule, v.Sentence)
	}
}

// addHeldRoom adds room 7731, in which each sender's uplink is out for some seconds. A viewer in until has reported only so many.
func addHeldRoom(t *testing.T, rooms *offline.Rooms, viewers int, outages map[string][2]int64, until map[string]int64) {
	const seconds = 90
	join := func(id string, role report.Role, fill func(second int64, r *report.Report)) {
		if err := rooms.AddSession("7731", &report.Session{ID: "s-" + id, Participant: id, Name: id, Role: role, JoinedAt: heldStart}); err != nil {
			t.Fatal(err)
		}
		for second := range cmp.Or(until[id], seconds) {
			r := heldReport(second, heldStart+1000*(second+1))
			fill(second, r)
			r.Last = report.FlagIf(second == seconds-1)
			if err := rooms.AddReport("7731", "s-"+id, r); err != nil {
				t.Fatal(err)
			}
		}
	}
	for sender, out := range outages {
		join(sender, report.Speaker, func(second int64, r *report.Report) {
			var lost int64
			if second == out[1]+1 {
				lost = 50 * (out[1] - out[0])
			}
			r.Sent = []report.Sent{
				{Track: sender + "-mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(lost)},
				{Track: sender + "-cam", Kind: report.Video, Packets: report.N(200), Lost: report.N(4 * lost), Frames: report.N(30)},
			}
		})
	}
	for i := range viewers {
		join(fmt.Sprint("v", i), report.Viewer, func(second int64, r *report.Report) {
			for sender, out := range outages {
				r.Received = append(r.Received, heldTracks(sender, second < out[0] || second >= out[1])...)
			}
		})
	}
}

const heldStart = 1_799_093_520_000

func heldReport(seq, end int64) *report.Report {
	return &report.Report{
		Seq: seq, T: end, Relay: "fra-3", RTT: report.N(30 + seq*7%9),
		Clock: []report.Exchange{{Sent: end - 40, Server: end - 20, Received: end}},
	}
}

func heldTracks(from string, flowing bool) []report.Received {
	on := map[bool]int64{true: 1}[flowing]
	return []report.Received{
		{Track: from + "-mic", From: from, Kind: report.Audio, Packets: report.N(50 * on), Lost: report.N(0), ConcealedMs: report.N(1000 - 1000*on)},
		{Track: from + "-cam", From: from, Kind: report.Video, Packets: report.N(200 * on), Lost: report.N(0), FramesDecoded: report.N(30 * on), FreezeMs: report.N(0)},
	}
}
