package shard_test

import (
	"fmt"
	"testing"

	"example.com/freezeframe/report"
)

// withCamera gives a lecture's speaker a camera of so many frames a second. From second 40 up to 55 it makes the fewer that slow says.
// Viewers get them all, and book no freeze.
func withCamera(usual int, slow report.Sent) []arrival {
	all := lecture{"stalled", "fra-3", sliceStart, 8, 120, lostDuring(0, 0, false)}.arrivals()
	for _, a := range all {
		r := a.report
		if r == nil {
			continue
		}
		cam := report.Sent{Frames: report.N(usual), Limited: min(slow.Limited, report.LimitNone)}
		if r.Seq >= 40 && r.Seq < 55 {
			cam = slow
		}
		cam.Track, cam.Kind, cam.Packets, cam.Lost = "cam", report.Video, report.N(4*cam.Frames.Int()), report.N(0)
		if r.Sent != nil {
			r.Sent = append(r.Sent, cam)
		} else {
			r.Received = append(r.Received, report.Received{Track: "cam", From: "u-0", Kind: report.Video, Packets: cam.Packets, Lost: cam.Lost, FramesDecoded: cam.Frames})
		}
	}
	return all
}

func TestASendersFaultThatOnlyTheirOwnReportsShowIsAnIncident(t *testing.T) {
	for name, slow := range map[string]report.Sent{
		"the encoder stops":         {Frames: report.N(0), Limited: report.LimitCPU},
		"the encoder keeps a third": {Frames: report.N(10), Limited: report.LimitCPU},
		"it makes a slide show":     {Frames: report.N(3), Limited: report.LimitCPU},
		"the camera is taken away":  {Frames: report.N(0), Limited: report.LimitNone, SourceFailed: report.True},
	} {
		t.Run(name, func(t *testing.T) {
			afterTheFact(t, func(w *watched) {
				w.play(withCamera(30, slow))
				w.expect("on time", "u-0")
			})
		})
	}
}

// The speakers of half of fra-3's rooms are on a relay that fails, which fra-3's votes cannot tell from a fault of its own.
func TestARelayHasNoIncidentForTheRoomsThatAnothersFailureHits(t *testing.T) {
	afterTheFact(t, func(w *watched) {
		all := hitTogether(4, "a", "b", "c", "d", "e", "f")
		for _, a := range all {
			if a.report != nil && (a.session.ID == "s-0" || a.session.ID == "s-1") {
				a.report.Relay = "iad-1"
			}
		}
		w.play(append(all, sparedRooms(6)...))
		w.expect("with six of twelve rooms hit", "iad-1")
	})
}

func sparedRooms(n int) (all []arrival) {
	for i := range n {
		all = append(all, lecture{fmt.Sprint("spared-", i), "fra-3", sliceStart, 2, 70, lostDuring(0, 0, false)}.arrivals()...)
	}
	return all
}

func TestAFaultOfHalfOfARelaysRoomsIsAnIncident(t *testing.T) {
	afterTheFact(t, func(w *watched) {
		w.play(append(hitTogether(2, "a", "b", "c", "d", "e", "f"), sparedRooms(6)...))
		w.expect("with six of twelve rooms hit", "fra-3")
	})
}

func TestAFaultThatIsRenewedHasTheIncidentsOfDiagnose(t *testing.T) {
	const seconds = 7800
	watch(t, 1, 8192, sliceStart+(seconds+300)*1000, 3000, 1, func(w *watched) {
		var all []arrival
		for _, room := range []string{"a", "b", "c"} {
			all = append(all, lecture{room, "fra-3", sliceStart, 2, seconds, lostDuring(40, seconds-20, true)}.arrivals()...)
		}
		w.play(all)
		if culprits := w.settle(); len(culprits) < 2 {
			w.t.Errorf("the incidents blame %q", culprits)
		}
	})
}

// The speaker's uplink holds packets up, and loses none.
func TestSpeechThatOnlyComesLateIsAnIncident(t *testing.T) {
	all := withCamera(30, report.Sent{Frames: report.N(30), Limited: report.LimitNone})
	for _, a := range all {
		switch r := a.report; {
		case r == nil || r.Seq < 40 || r.Seq >= 55:
		case r.Sent != nil:
			r.RTT = report.N(600 + 10*r.Seq)
		default:
			r.Received[0].ConcealedMs, r.Received[0].Jitter = report.N(500), report.N(200)
		}
	}
	afterTheFact(t, func(w *watched) {
		w.play(all)
		w.expect("on time", "u-0")
	})
}
