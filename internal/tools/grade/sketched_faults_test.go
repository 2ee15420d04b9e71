package grade

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/report"
)

// journal/bugs/rules-fixes-tested.md has the story of these scenes.

func TestARelaysSteadyFaultIsNotPutOnABackgroundTab(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.06, 0.15} {
		for seed := range uint64(4) {
			s := newSketch(seed, 260)
			viewers := s.open(1, "ams-1", 13+4*int(seed), 1)[0][1:]
			s.seat(0, "fra-1", 8)
			for _, p := range viewers[:len(viewers)*7/10] {
				p.down = []lossBout{{20, 250, share}}
			}
			viewers[0].hiddenFrom, viewers[0].hiddenEvery = 10, 60
			holdSides(t, s.judge(t, 80, 170, viewers[0]), verdict.Relay, verdict.Inconclusive)
		}
	}
}

// Their clients leave out the optional counts of lost packets and of frames received.
func TestTwoStalledDecodersDoNotConvictTheirRelay(t *testing.T) {
	t.Parallel()
	s := newSketch(1, 120)
	room := s.open(1, "ams-1", 3, 1)[0]
	room[0].sends = []report.Kind{report.Video}
	s.seat(0, "fra-1", 3)
	for _, p := range room[1:] {
		p.edit = func(got *report.Received, at float64) {
			if got.Lost, got.FramesReceived = 0, 0; at > 60 && at < 72 {
				got.FramesDecoded = report.N(0)
			}
		}
	}
	holdSides(t, s.judge(t, 50, 90, room[1]), verdict.Viewer, verdict.Inconclusive)
}

// uplinksBesideFlakyRooms returns verdicts on senders' own uplinks, on a healthy relay where others have flaky lines.
func uplinksBesideFlakyRooms(t *testing.T) []*verdict.Verdict {
	t.Helper()
	return slices.Concat(uplinksOfOneProvider(t), uplinkBesideFlakyDownlinks(t), uplinkAmongScatteredFlakyLines(t))
}

func uplinksOfOneProvider(t *testing.T) []*verdict.Verdict {
	t.Helper()
	s := newSketch(1, 170)
	rooms := s.open(14, "ams-1", 4, 1)
	s.open(14, "fra-1", 4, 1)
	for _, room := range rooms[:6] {
		room[0].up, room[0].network = s.flaky(), "AS65000"
	}
	return s.judge(t, 60, 120, rooms[0][1], rooms[1][1])
}

func uplinkBesideFlakyDownlinks(t *testing.T) []*verdict.Verdict {
	t.Helper()
	s := newSketch(1, 170)
	calls := s.open(14, "ams-1", 2, 2)
	s.open(14, "fra-1", 2, 2)
	for _, call := range calls[1:7] {
		call[0].down, call[0].network = s.flaky(), "AS65000"
	}
	calls[0][0].up = []lossBout{{85, 89, 0.6}}
	return s.judge(t, 60, 120, calls[0]...)
}

// One line in five is flaky, on both relays alike.
func uplinkAmongScatteredFlakyLines(t *testing.T) (verdicts []*verdict.Verdict) {
	t.Helper()
	for seed := range uint64(4) {
		s := newSketch(seed, 150)
		rooms := slices.Concat(s.open(12, "ams-1", 2, 2), s.open(12, "fra-1", 2, 2))
		for _, p := range slices.Concat(rooms[1:]...) {
			if s.IntN(5) == 0 {
				p.down = s.flaky()
				p.up = p.down
			}
		}
		rooms[0][0].up = []lossBout{{70, 73, 0.6}, {100, 103, 0.6}}
		verdicts = append(verdicts, s.judge(t, 50, 110, rooms[0][1])...)
	}
	return verdicts
}

func TestOtherPeoplesFlakyLinesDoNotConvictASendersRelay(t *testing.T) {
	t.Parallel()
	holdSides(t, uplinksBesideFlakyRooms(t), verdict.Sender, verdict.Inconclusive)
}

func TestABadUplinkBesideOtherFlakyRoomsIsNamed(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "said inconclusive") {
		return
	}
	holdSides(t, uplinksBesideFlakyRooms(t), verdict.Sender)
}

// One newcomer comes to each room, so none has a neighbour whose tags could rule out a common firewall.
func TestARelayThatRefusesNewcomersOfManyNetworksIsNamed(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "may share a firewall") {
		return
	}
	s := newSketch(1, 115)
	s.open(30, "ams-1", 3, 1)
	s.open(8, "fra-1", 3, 1)
	var newcomers []*extra
	for i, room := range s.rooms {
		p := s.seat(i, room[0].relay, 1)[0]
		p.joins, p.refused = 40+s.IntN(20), p.relay == "ams-1"
		newcomers = append(newcomers, p)
	}
	holdSides(t, s.judge(t, 35, 85, newcomers[:3]...), verdict.Relay)
}

func TestAnAudienceThatReportsSeldomDoesNotTurnAnUplinkIntoARelay(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "said relay") {
		return
	}
	for seed := range uint64(8) {
		s := newSketch(seed, 200)
		room, start := s.open(1, "ams-1", 21, 1)[0], s.between(70, 100)
		room[0].up = []lossBout{{start, start + 12, 0.5}}
		for _, p := range room[2:] {
			p.hiddenFrom, p.hiddenEvery = 5+s.IntN(55), 20
		}
		holdSides(t, s.judge(t, start-10, start+22, room[2:8]...), verdict.Sender, verdict.Inconclusive)
	}
}
