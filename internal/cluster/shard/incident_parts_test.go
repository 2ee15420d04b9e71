package shard_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/report"
)

// The viewers of withManyStreams name over 150,000 streams on relays between them, which is more than one lane answers for.
const restlessViewers, relaysOfEach = 30, 20

// withManyStreams is a lecture whose speaker's uplink fails, and viewers who just before each watch a neighbour's many tracks on relay after relay.
func withManyStreams(tracksAreSent bool) []arrival {
	all := lecture{"7731", "fra-3", sliceStart, 8, 70, lostDuring(40, 48, true)}.arrivals()
	name := func(i int) string { return fmt.Sprint("odd-", i%restlessViewers) }
	for i := range restlessViewers {
		s := &report.Session{ID: name(i), Participant: name(i), JoinedAt: sliceStart}
		all = append(all, arrival{at: sliceStart - 1000, room: "7731", session: s})
		for seq := range relaysOfEach {
			r := spoken(sliceStart, seq, false, 18)
			r.Relay, r.Received, r.Last = fmt.Sprint(i, "-", seq), slices.Repeat(r.Received, report.MaxTracks), report.FlagIf(seq == relaysOfEach-1)
			for track := range r.Received {
				r.Received[track].From, r.Received[track].Track = name(i+1), fmt.Sprint(track)
				if tracksAreSent {
					r.Sent = append(r.Sent, report.Sent{Track: fmt.Sprint(track), Kind: report.Audio, Packets: report.N(50)})
				}
			}
			all = append(all, arrival{r.T, "7731", s, r})
		}
	}
	return all
}

func TestASliceThatIsTooLargeForOneJuryIsJudgedInParts(t *testing.T) {
	t.Parallel()
	for name, tracksAreSent := range map[string]bool{"invented tracks": false, "tracks that are sent": true} {
		t.Run(name, func(t *testing.T) {
			if tracksAreSent && testing.Short() {
				t.Skip("each half of the senders still has tens of thousands of streams on relays")
			}
			t.Parallel()
			all := withManyStreams(tracksAreSent)
			c := incident.Case{Subject: incident.Subject{Room: "7731"}, Slice: (sliceStart + 40_000) / incident.SliceMs}
			recorded, err := record(all).Service().JudgeCase(t.Context(), c, true)
			diagnosed := recorded.Incidents
			if err != nil || recorded.TooLarge || len(diagnosed) != 1 || diagnosed[0].Culprit != "u-0" || diagnosed[0].Status != verdict.Final {
				t.Fatalf("diagnose finds %+v, %v", recorded, err)
			}
			for _, laneSize := range []int{8192, 9} {
				r := rigWith(t, laneSize, all)
				judged, err := r.service().JudgeCase(t.Context(), c, true)
				if err != nil || judged.TooLarge || !judged.Closed || !slices.Equal(judged.Incidents, diagnosed) {
					t.Errorf("in lanes of %d the slice is judged as %+v, %v\nand diagnose finds %+v", laneSize, judged, err, diagnosed)
				}
			}
		})
	}
}

// rigWith returns a shard whose watermarks have passed some arrivals.
func rigWith(t *testing.T, laneSize int, all []arrival) *rig {
	r := newRig(1, laneSize, sliceStart-2000, 5000, 1<<32)
	t.Cleanup(r.close)
	addresses := map[*report.Session]command.Address{}
	for _, a := range inOrderOfArrival(all) {
		if r.runTo(a.at); a.report == nil {
			addresses[a.session] = r.register(a.room, *a.session)
		} else {
			r.send(addresses[a.session], a.report)
		}
	}
	r.runTo(r.now + 120_000)
	return r
}
