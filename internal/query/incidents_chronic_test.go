package query_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/report"
)

var (
	chronicSeed  = flag.Uint64("chronic-seed", 3, "the first seed of the chronic relays whose incidents are counted")
	chronicSeeds = flag.Uint64("chronic-seeds", 1, "how many there are")
	chronicRooms = flag.Int("chronic-rooms", 0, "how many rooms each scene has, if not its usual number")
)

func relayIncidents(t *testing.T, rooms *offline.Rooms) []incident.Incident {
	all := orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))
	return slices.DeleteFunc(all, func(i incident.Incident) bool { return i.Side != verdict.Relay })
}

func TestAChronicFaultIsOneIncidentWhereverTheSlicesFall(t *testing.T) {
	t.Parallel()
	kind := orPanic(scenario.Select("relay-chronic"))[0]
	for seed := *chronicSeed; seed < *chronicSeed+*chronicSeeds; seed++ {
		for _, offset := range []int64{0, 17_000} {
			t.Run(fmt.Sprint(seed, "-", offset), func(t *testing.T) {
				t.Parallel()
				opens := start - start%incident.SliceMs + offset
				found := relayIncidents(t, recordingOf(kind.Build(seed, scenario.Options{Start: opens, Rooms: *chronicRooms})))
				for _, i := range found {
					t.Logf("%d to %d s: %s", (i.Start-opens)/1000, (i.End-opens)/1000, i.Sentence)
				}
				if len(found) > 1 || len(found) == 0 && *chronicSeeds == 1 {
					t.Errorf("the fault has %d incidents", len(found))
				}
			})
		}
	}
}

// inTurn is a relay "ill" that fails each of its viewers for three seconds in about 30, during some runs, beside two that are well.
func inTurn(rooms, viewers int, failing runs, seconds int64) *offline.Rooms {
	all := offline.New(offline.Options{})
	mic := report.Sent{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(0)}
	cam := report.Sent{Track: "cam", Kind: report.Video, Packets: report.N(120), Lost: report.N(0), Frames: report.N(30)}
	for room := range 3 * rooms {
		relay := []string{"ill", "well-1", "well-2"}[room%3]
		for who := range viewers + 1 {
			number := int64(room*viewers + who)
			period, phase := 23+number*7%13, number*17
			addStay(all, fmt.Sprint(room), who, 0, seconds, func(r *report.Report, second int64) {
				hit := relay == "ill" && failing.has(second) && (second+phase)%period < 3
				if r.Relay, r.Received = relay, []report.Received{receivedOf(0, mic, hit), receivedOf(0, cam, hit)}; who == 0 {
					r.Sent, r.Received = []report.Sent{mic, cam}, nil
				}
			})
		}
	}
	return all
}

// asOf is a recording as a cluster has its votes at some time: none is later, and the watermark is far behind.
type asOf struct {
	*offline.Rooms
	now int64
}

func (r asOf) Votes(ctx context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	votes, err := r.Rooms.Votes(ctx, q)
	for i := 0; err == nil && i < len(votes.Evidence); i++ {
		e := &votes.Evidence[i]
		e.Watermark, e.Tallies = r.now-60_000, relayvote.AppendWithin(nil, relayvote.Seconds{Next: r.now/1000 - 1}, e.Tallies...)
	}
	return votes, err
}

func TestAChronicIncidentIsOpenedOnceAndEndedOnce(t *testing.T) {
	t.Parallel()
	const from, to, seconds = 40, 250, 360
	for _, size := range [][2]int{{4, 4}, {8, 5}} {
		rooms := inTurn(size[0], size[1], runs{{from, to}}, seconds)
		final := relayIncidents(t, rooms)
		if len(final) != 1 || final[0].Start > at(from)+incident.SliceMs || max(final[0].End-at(to), at(to)-final[0].End) > incident.SliceMs {
			t.Fatalf("in %v, the incidents are %+v", size, final)
		}
		c := incident.Case{Subject: incident.Subject{Relay: "ill"}, Slice: final[0].Start / incident.SliceMs}
		var records []incident.Record
		var told []string
		for second := int64(from); second < seconds; second += 3 {
			service := query.New(asOf{rooms, at(second)}, func() time.Time { return time.UnixMilli(at(second)) })
			judged := orPanic(service.JudgeCase(t.Context(), c, true)).Incidents
			events := incident.Resumed(records, judged)
			var more []incident.Event
			records, more = incident.Replace(records, judged, incident.Audience{LeastRoom: 1})
			for _, e := range append(events, more...) {
				if told = append(told, string(e.Type)); e.Type == incident.Ended && (second < to || second > to+75) {
					t.Errorf("in %v, the fault ends in second %d, and its incident in second %d", size, to, second)
				}
			}
		}
		if !slices.Equal(told, []string{string(incident.Opened), string(incident.Ended)}) {
			t.Errorf("in %v, the webhook is told %v", size, told)
		}
	}
}

func TestTwoChronicFaultsWithCalmMinutesBetweenAreTwoIncidents(t *testing.T) {
	t.Parallel()
	if found := relayIncidents(t, inTurn(4, 4, runs{{10, 130}, {250, 370}}, 400)); len(found) != 2 {
		t.Errorf("the incidents are %+v", found)
	}
}
