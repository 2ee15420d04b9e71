package grade

import (
	"strconv"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
)

// See journal/bugs/faults-that-flap.md.
func TestAFaultThatFlapsHasOneSide(t *testing.T) {
	t.Parallel()
	const opening, start, viewers = 1_799_093_520_000, 1_799_093_640_000, 1100
	for _, c := range []struct {
		situation string
		seed      uint64
		// The room has its first seats, and the viewer's. The times are in ms from the storm's start.
		seats, viewer     int
		from, to, askedAt int64
		culprit           string
		mayDoubt          bool
	}{
		{"the host's checks are answered between two outages", 9025, 60, 68, 93_776, 107_430, 143_000, "u-1", false},
		{"they are answered at nearly their usual pace", 9018, 60, 696, -120_000, 180_000, 51_000, "u-1", false},
		{"they are answered just before and after a short outage", 9022, 60, 389, -472, 15_233, 80_000, "u-1", false},
		{"the host's usual round trip is that of an earlier bout", 9013, 60, 591, 65_183, 77_816, 119_000, "u-1", false},
		{"a cap delays the host a little, and they count few losses", 9004, 60, 286, 132_702, 140_780, 205_000, "u-1", false},
		{"no check falls in a cap, and the bout before has the usual loss", 9502, 60, 657, 106_552, 117_065, 130_000, "u-1", true},
		{"the relay repairs the host's picture, and counts only the speech as lost", 9007, 60, 237, 34_341, 51_009, 58_000, "u-1", false},
		{"one witness in a thousand seems spared of that", 9007, viewers, 294, -120_000, 180_000, 55_000, "u-1", false},
		{"the others on a relay were waiting already when the viewer came back", 9007, 300, 982, 8922, 188_922, 191_000, "sin-10000-9", false},
		{"their usual round trip is that of the relay's earlier bout", 9044, 300, 105, 99_528, 219_528, 221_000, "sin-10000-6", false},
	} {
		t.Run(c.situation, func(t *testing.T) {
			t.Parallel()
			if c.seats > 60 {
				skipIfShort(t)
			}
			m, err := mix.New(mix.Config{
				Seed: c.seed, Seats: viewers, Keynote: viewers, Start: opening, Length: 2 * time.Hour,
				Storm: world.Span{From: start, To: start + 240_000}, HostFlaps: true,
			})
			if err != nil {
				t.Fatal(err)
			}
			r := replayOfSeats(m, c.seats, c.viewer-1)
			if err := r.until(start + c.askedAt); err != nil {
				t.Fatal(err)
			}
			v, err := r.judge(t.Context(), truth.Ticket{Room: m.Room(0).ID, Participant: "u-" + strconv.Itoa(c.viewer), From: start + c.from, To: start + c.to})
			if err != nil {
				t.Fatal(err)
			}
			if v.Culprit != c.culprit && (!c.mayDoubt || v.Side != verdict.Inconclusive) {
				t.Errorf("[%s] %s The culprit is %s", v.Branch, v.Sentence, c.culprit)
			}
		})
	}
}

// These are tickets of two storms on 60,000, of whom the first seats are enough.
func TestFlapsBesideAViewersOwnTroubleConvictNoRelay(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const first, later, viewers = 1_799_620_301_000, 1_799_621_626_000, 60_000
	for _, c := range []struct {
		situation         string
		start             int64
		seats, viewer     int
		from, to, askedAt int64
		fair              verdict.Side
		mayDoubt          bool
	}{
		{"a brief cap delays the host, who loses few packets", first, 60, 52_309, 156_460, 170_260, 167_500, verdict.Sender, true},
		{"the host's round trip comes down only once the next bout has begun", first, 60, 61_298, 173_199, 191_928, 217_000, verdict.Sender, false},
		{"a viewer in a crowd is cut off while their relay loses packets in bouts", first, 1100, 26_262, 115_422, 144_418, 234_000, verdict.Viewer, true},
		{"a viewer's own cap begins in their relay's last bout, and stops a picture", later, 1100, 19_455, 122_822, 214_057, 215_000, verdict.Viewer, true},
	} {
		t.Run(c.situation, func(t *testing.T) {
			t.Parallel()
			ramp := c.start - 120_000
			m, err := mix.New(mix.Config{
				Seed: 813, Seats: viewers, Keynote: viewers, Prefix: strconv.FormatInt(ramp/1000%1_000_000, 10), Start: ramp, Length: 362 * time.Second,
				Ramp: 100 * time.Second, KeynoteStart: ramp - 300_000, Storm: world.Span{From: c.start, To: c.start + 240_000}, HostFlaps: true,
			})
			if err != nil {
				t.Fatal(err)
			}
			r := replayOfSeats(m, c.seats, (c.viewer-1)%viewers)
			if err := r.until(c.start + c.askedAt); err != nil {
				t.Fatal(err)
			}
			v, err := r.judge(t.Context(), truth.Ticket{Room: m.Room(0).ID, Participant: "u-" + strconv.Itoa(c.viewer), From: c.start + c.from, To: c.start + c.to})
			if err != nil {
				t.Fatal(err)
			}
			if v.Side != c.fair && (!c.mayDoubt || v.Side != verdict.Inconclusive) {
				t.Errorf("[%s] %s", v.Branch, v.Sentence)
			}
		})
	}
}
