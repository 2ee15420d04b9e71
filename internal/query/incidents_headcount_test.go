package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

func TestARelaysIncidentCountsPeopleWhoseTimersAreUneven(t *testing.T) {
	expectHeadcount(t, 1000, 300)
}

// Most leave after ten seconds of the fault's thirty.
func TestARelaysIncidentCountsThoseWhoGaveUp(t *testing.T) {
	rooms := offline.New(offline.Options{})
	m := meeting{people: 9, senders: 1, seconds: 90, noCameras: true, downlink: map[int]runs{}}
	for i := range m.people {
		m.downlink[i] = runs{{32, 62}}
	}
	for n := range 5 * m.people {
		room, i := fmt.Sprint(n/m.people), n%m.people
		s := report.Session{ID: fmt.Sprint("s-", i), Participant: person(i), JoinedAt: start}
		orPanic(0, rooms.AddSession(room, &s))
		for second := int64(0); second < m.seconds && (i < 3 || second < 42); second++ {
			r := m.report(i, second)
			r.Relay = "r"
			orPanic(0, rooms.AddReport(room, s.ID, r))
		}
	}
	all := orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))
	if len(all) != 1 || all[0].Affected != 40 {
		t.Errorf("40 were hit, and the incidents are %+v", all)
	}
}

func TestARelaysIncidentCountsPeopleWhoReportTwiceASecond(t *testing.T) {
	expectHeadcount(t, 500, 0)
}

func TestARelaysIncidentCountsPeopleWhoReportEveryFewSeconds(t *testing.T) {
	expectHeadcount(t, 3000, 100)
}

// expectHeadcount has a relay fail 20 calls of two, whose timers fire every so many ms, and up to so many late.
func expectHeadcount(t *testing.T, everyMs, lateMs int64) {
	const calls, lasts = 20, 90_000
	rooms, dice := offline.New(offline.Options{}), rand.New(rand.NewPCG(1, 1))
	for n := range 2 * calls {
		room := fmt.Sprint(n / 2)
		s := report.Session{ID: fmt.Sprint("s-", n), Participant: person(n), JoinedAt: start + dice.Int64N(1000)}
		orPanic(0, rooms.AddSession(room, &s))
		for seq, last := int64(0), s.JoinedAt; seq < lasts/everyMs; seq++ {
			end := s.JoinedAt + (seq+1)*everyMs + dice.Int64N(lateMs+1)
			sent := report.Sent{Track: "mic", Kind: report.Audio, Packets: report.N((end - last) / 20), Lost: report.N(0)}
			orPanic(0, rooms.AddReport(room, s.ID, &report.Report{
				Seq: seq, T: end, Dur: report.N(end - last), Relay: "r", Clock: []report.Exchange{{Sent: end - 20, Server: end - 10, Received: end}},
				Sent: []report.Sent{sent}, Received: []report.Received{receivedOf(n^1, sent, at(30) < end && end < at(60))},
			}))
			last = end
		}
	}
	all := orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))
	if len(all) != 1 || all[0].Side != verdict.Relay || all[0].Affected != 2*calls || all[0].Compared != 2*calls {
		t.Errorf("there are %d viewers, and the incidents are %+v", 2*calls, all)
	}
}
