package offline

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

var wildRooms = flag.Int("wild-rooms", 150, "how many rooms TestWildReportsGetTheSameAnswers makes")

const wildStart = 1_799_093_500_000

// wild makes valid reports that no browser would send. Each value is odd with the chance given.
type wild struct {
	*rand.Rand
	chance float64
	people int
}

func (w wild) odd(share float64) bool { return w.Float64() < w.chance*share }

func oneOf[T any](w wild, values ...T) T { return values[w.IntN(len(values))] }

func either[T any](w wild, share float64, usual T, odd ...T) T {
	if w.odd(share) {
		return oneOf(w, odd...)
	}
	return usual
}

func (w wild) number(usual int64) report.Num {
	return either(w, 1, report.N(usual), 0, report.N(0), report.N(1), report.N(-1), report.Thousandths(1), report.N(w.IntN(2000)), report.N(w.IntN(100_000)),
		report.N(1<<31), report.N(int64(report.MaxNum)), report.N(int64(-report.MaxNum)))
}

func (w wild) time(usual int64) int64 {
	return min(max(1, either(w, 0.3, usual, 1, report.MaxTime, usual/1000, usual+w.Int64N(200_000)-100_000, usual+w.Int64N(4000)-2000)), report.MaxTime-1)
}

func (w wild) participant(usual int) string {
	return "u" + strconv.Itoa(either(w, 0.3, usual, w.IntN(w.people+1)))
}

func (w wild) report(person int, seq, end, dur int64, hit bool) report.Report {
	r := report.Report{
		Seq: seq, T: w.time(end), Dur: report.N(either(w, 0.3, dur, 0, 1, 60_000, report.MaxDur)), RTT: w.number(30), UplinkKbps: w.number(500),
		Relay: either(w, 0.2, "r"+strconv.Itoa(person%2), "", "r0", "r7"), Hidden: report.FlagIf(w.odd(0.3)), Last: report.FlagIf(w.odd(0.03)),
	}
	for range either(w, 0.5, min(1, person%4), 0, 1, report.MaxExchanges) {
		r.Clock = append(r.Clock, report.Exchange{Sent: w.time(r.T - 30), Server: w.time(end - 15), Received: w.time(r.T)})
	}
	got := dur
	if hit {
		got = oneOf(w, 0, 0, dur/2)
	}
	for i := range either(w, 0.2, 3, 0, 1, 8) {
		track, kind := "t"+strconv.Itoa(either(w, 0.2, i, 0)), either(w, 0.2, report.Kind(1+i%3), report.Audio, report.Video)
		if person < 2 || w.odd(0.2) {
			r.Sent = append(r.Sent, report.Sent{
				Track: track, Kind: kind, Packets: w.number(dur / 20), Lost: w.number((dur - got) / 20), Frames: w.number(dur / 33), Kbps: w.number(500),
				Limited: either(w, 1, report.LimitNone, 0, report.LimitCPU, report.LimitBandwidth), Muted: report.FlagIf(w.odd(0.3)),
			})
		}
		r.Received = append(r.Received, report.Received{
			Track: track, From: w.participant(i / 2), Kind: kind, Packets: w.number(got / 20), Lost: w.number(got % dur / 20), Jitter: w.number(4),
			FramesReceived: w.number(got / 33), FramesDecoded: w.number(got / 33), Freezes: w.number(0), FreezeMs: w.number(0),
			ConcealedMs: w.number(dur - got), SilentConcealedMs: w.number(0), Paused: report.FlagIf(w.odd(0.2)),
		})
	}
	return r
}

func wildRoom(seed uint64) (lines []*recording.Line) {
	w := wild{Rand: rand.New(rand.NewPCG(seed, 0))} //nolint:gosec // seeded on purpose
	w.chance, w.people = oneOf(w, 0.003, 0.03, 0.2, 0.9), oneOf(w, 1, 2, 3, 6, 12)
	fault := clock.Instant(wildStart+w.Int64N(60_000)).Widen(0, oneOf[int64](w, 600, 3000, 8000, 90_000))
	victims := oneOf(w, 1, 2, w.people)
	for person := range w.people {
		s := report.Session{ID: fmt.Sprint("s", person), Participant: w.participant(person), Role: report.Viewer, JoinedAt: w.time(wildStart)}
		lines = append(lines, &recording.Line{Room: "wild", Session: s})
		dur := either[int64](w, 0.5, 1000, 50, 500, 5000)
		for seq := range either[int64](w, 0.5, 70, 0, 1, 30) {
			if end := wildStart + (seq+1)*dur + int64(person)*137; !w.odd(0.2) {
				r := w.report(person, seq, end, dur, person%victims == 0 && fault.Contains(end))
				lines = append(lines, &recording.Line{Room: "wild", IsReport: true, Session: report.Session{ID: s.ID}, Report: r})
			}
		}
	}
	return lines
}

// wildAnswers returns the room's digests, and fails on any error that is not the question's fault.
func wildAnswers(t *testing.T, lines []*recording.Line, laneSize int) (digests []string) {
	t.Helper()
	rooms := New(Options{LaneSize: laneSize})
	for _, line := range lines {
		if err := rooms.Add(line); err != nil {
			t.Fatal(err)
		}
	}
	answered := func(err error) bool {
		if err != nil && !apierr.Is(err, apierr.UnknownParticipant) {
			t.Fatal(err)
		}
		return err == nil
	}
	ctx, d := context.Background(), query.New(wired{Rooms: rooms}, rooms.End)
	for _, span := range []clock.Span{{From: wildStart - 100_000, To: wildStart + 200_000}, {From: wildStart + 30_500, To: wildStart + 41_000}} {
		for _, participant := range []string{"u0", "u1", "u2", "u4"} {
			if v, err := d.Verdict(ctx, "wild", participant, span, query.Options{}); answered(err) {
				digests = append(digests, v.Digest+" "+v.Sentence)
			}
		}
		_, err := d.Timeline(ctx, "wild", query.View{Span: span, Participant: "u1"})
		answered(err)
		_, err = d.Moment(ctx, "wild", span.From+7000)
		answered(err)
	}
	return digests
}

func TestWildReportsGetTheSameAnswers(t *testing.T) {
	for seed := range uint64(*wildRooms) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			lines := wildRoom(seed)
			want := wildAnswers(t, lines, 0)
			rand.New(rand.NewPCG(seed, 1)).Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] }) //nolint:gosec // seeded on purpose
			for i, got := range wildAnswers(t, lines, 2) {
				if got != want[i] {
					t.Errorf("in one lane: %s\nshuffled, in several: %s", want[i], got)
				}
			}
		})
	}
}
