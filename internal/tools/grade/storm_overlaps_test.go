package grade

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
)

// In a storm of 80 s the incidents overlap. See journal/bugs/first-answers-in-a-storm.md.
func TestAnUplinkThatFailsDuringABoutOfItsRelay(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const start = scenario.DefaultStart
	for _, c := range []struct {
		situation         string
		seed              uint64
		viewers           int
		participant       string
		from, to, askedAt int64
		sender            string
		// mayDoubt says that the reports do not prove it.
		mayDoubt bool
	}{
		{"it is out, and the relay loses a quarter", 13701102, 700, "u-567", 33_175, 56_408, 68_565, "u-1", false},
		{"it is out, and the relay is capped", 13704087, 700, "u-278", -36_145, 83_855, 83_855, "u-3", false},
		{"it loses half, and the relay cuts its viewers off", 13704014, 700, "u-348", -120_000, 78_531, 400_000, "u-2", false},
		{"both are capped, and the relay for much of the time", 13703034, 700, "u-243", 4802, 68_713, 68_713, "u-3", true},
		{"the relay is capped for all of its time but one second", 14110453, 400, "u-161", 46_695, 64_355, 400_000, "u-1", true},
		{"both are capped, and the pictures do not recover in the relay's lull", 14110979, 400, "u-195", 31_227, 56_456, 400_000, "u-1", true},
		{"a brief cap of the relay delays its viewers just after the uplink's has begun", 14121502, 400, "u-363", 59_724, 81_311, 400_000, "u-1", true},
	} {
		t.Run(c.situation, func(t *testing.T) {
			t.Parallel()
			m, err := mix.New(mix.Config{
				Seed: c.seed, Seats: c.viewers, Keynote: c.viewers,
				Start: start, Length: 125 * time.Second, Storm: world.Span{From: start + 25_000, To: start + 105_000},
			})
			if err != nil {
				t.Fatal(err)
			}
			r := replayOf(m)
			if err := r.until(start + c.askedAt); err != nil {
				t.Fatal(err)
			}
			v, err := r.judge(t.Context(), truth.Ticket{Room: m.Room(0).ID, Participant: c.participant, From: start + c.from, To: start + c.to})
			if err != nil {
				t.Fatal(err)
			}
			if v.Culprit != c.sender && (!c.mayDoubt || v.Side != verdict.Inconclusive) {
				t.Errorf("[%s] %s The culprit is %s", v.Branch, v.Sentence, c.sender)
			}
		})
	}
}
