package shard_test

import (
	"fmt"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/report"
)

// Gateways no longer let so many through, but a log may hold them.
func TestStoredReportsOfInventedTracksCostAQuestionLittleMemory(t *testing.T) {
	askBesideAFlood(t, 700, 200<<20, withNewTracks)
}

// These have one layout, which is no sign of a flood. Each report takes other pages of the windows.
func TestLossyReportsThatAreScatteredInTimeCostAQuestionLittleMemory(t *testing.T) {
	askBesideAFlood(t, 1500, 80<<20, func(seq int) (second, firstTrack int) { return -20 * seq, 0 })
}

func askBesideAFlood(t *testing.T, floodReports int, mostBytes uint64, place func(seq int) (second, firstTrack int)) {
	const room = "7731"
	r, odd, opened := roomWithAnOddViewer(t, room)
	r.flood(odd, opened, floodReports, place)
	span, d := clock.Span{From: opened + 30_000, To: opened + 60_000}, r.service()
	_, slice := incident.SlicesNear(opened+40_000, opened+40_000)
	for name, ask := range map[string]func() error{
		"a ticket": func() error {
			v, err := d.Verdict(t.Context(), room, "u-1", span, query.Options{})
			if err != nil || v.Side != verdict.Sender {
				t.Errorf("another viewer's ticket got %+v, %v", v, err)
			}
			return nil
		},
		"a timeline": func() error {
			_, err := d.Timeline(t.Context(), room, query.View{Span: span})
			return err
		},
		"an incident": func() error {
			_, err := d.JudgeCase(t.Context(), incident.Case{Subject: incident.Subject{Room: room}, Slice: slice}, true)
			return err
		},
	} {
		// The first question pays for reading the windows, so each gets a shard that has read none.
		r.restart(r.shards[0])
		before := allocatedSoFar()
		if err := ask(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if took := allocatedSoFar() - before; took > mostBytes {
			t.Errorf("%s took %d MiB", name, took>>20)
		}
	}
}

// roomWithAnOddViewer has a host whose uplink is bad for eight seconds, five viewers, and one who has not reported yet.
func roomWithAnOddViewer(t *testing.T, room string) (r *rig, odd command.Address, opened int64) {
	return roomInLanesOf(t, room, 8192)
}

func roomInLanesOf(t *testing.T, room string, laneSize int) (r *rig, odd command.Address, opened int64) {
	r = newRig(1, laneSize, start, 5000, 1<<32)
	t.Cleanup(r.close)
	opened = r.now
	r.runTo(opened + 70_000)
	for i := range 6 {
		at := r.register(room, report.Session{ID: fmt.Sprint("s-", i), Participant: fmt.Sprint("u-", i), JoinedAt: opened})
		for seq := range 70 {
			lost := 0
			if seq >= 40 && seq < 48 {
				lost = 18
			}
			r.send(at, spoken(opened, seq, i == 0, lost))
		}
	}
	odd = r.register(room, report.Session{ID: "s-odd", Participant: "u-odd", JoinedAt: opened})
	return r, odd, opened
}

// A lane refuses to read such a session. It is hit, so a moment samples it, and it may list itself as a sender.
func TestASessionThatIsTooLargeToReadFailsNoViewOfItsRoom(t *testing.T) {
	const room = "7731"
	for _, watched := range []string{"u-0", "u-odd"} {
		r, odd, opened := roomWithAnOddViewer(t, room)
		one := spoken(opened, 44, false, 18)
		one.Received[0].From = watched
		for i := range report.MaxTracks {
			one.Sent = append(one.Sent, report.Sent{Track: fmt.Sprint(i), Kind: report.Video})
		}
		for one.Seq = 0; one.Seq < 8200; one.Seq++ {
			r.send(odd, one)
		}
		span, d := clock.Span{From: opened + 30_000, To: opened + 60_000}, r.service()
		for _, when := range []string{"before the seal", "after it"} {
			if got, err := d.Timeline(t.Context(), room, query.View{Span: span}); err != nil || len(got.Episodes) == 0 {
				t.Errorf("watching %s, %s: the timeline has no episode: %v", watched, when, err)
			}
			if got, err := d.Moment(t.Context(), room, opened+44_500); err != nil || watched == "u-0" && len(got.Hit) != 5 {
				t.Errorf("watching %s, %s: the moment does not list the others: %v", watched, when, err)
			}
			r.shards[0].WantSeal()
			r.runTo(r.now + 1000)
			r.shards[0].WaitForSeal()
		}
	}
}

func withNewTracks(seq int) (second, firstTrack int) { return seq % 70, seq * report.MaxTracks }

// flood saves and seals so many reports of one session, each with the most tracks, all lossy.
func (r *rig) flood(odd command.Address, opened int64, floodReports int, place func(seq int) (second, firstTrack int)) {
	r.floodUnsealed(odd, opened, floodReports, place)
	r.shards[0].WantSeal()
	r.runTo(r.now + 1000)
	r.shards[0].WaitForSeal()
}

func (r *rig) floodUnsealed(odd command.Address, opened int64, floodReports int, place func(seq int) (second, firstTrack int)) {
	for seq := range floodReports {
		second, firstTrack := place(seq)
		one := spoken(opened, second, false, 0)
		one.Seq, one.Received = int64(seq), nil
		for k := range report.MaxTracks {
			one.Received = append(one.Received, report.Received{
				Track: fmt.Sprintf("%x", firstTrack+k), From: "u-0", Kind: report.Video, Packets: report.N(0), Lost: report.N(9), FramesDecoded: report.N(0),
			})
		}
		r.send(odd, one)
	}
}

// It takes the bursts of five gateways to get so many new tracks in.
func TestAFloodOfNewTracksLeavesItsRoomATimeline(t *testing.T) {
	r, odd, opened := roomWithAnOddViewer(t, "7731")
	r.flood(odd, opened, 700, withNewTracks)
	if _, err := r.service().Timeline(t.Context(), "7731", query.View{Span: clock.Span{From: opened, To: opened + 70_000}}); err != nil {
		t.Error(err)
	}
}
