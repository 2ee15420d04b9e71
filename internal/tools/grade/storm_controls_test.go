package grade

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
)

// Two speakers' uplinks fail, so people on every relay are in trouble. Meanwhile all 90 on one relay lose the third speaker, and 2% elsewhere do.
func TestTwoFailingUplinksAcquitNoRelayThatLosesAThirdSpeaker(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	const start, seats, asker = 1_799_582_634_000, 1000, 964
	m, err := mix.New(mix.Config{
		Seed: 13600003, Twist: mix.Steps, Seats: 3000, Keynote: 3000, Start: start, KeynoteStart: start - 120_000,
		Ramp: 15 * time.Second, Length: 92 * time.Second, Storm: world.Span{From: start + 30_000, To: start + 90_000},
	})
	if err != nil {
		t.Fatal(err)
	}
	r := replayOfSeats(m, seats, asker)
	if err := r.until(start + 300_000); err != nil {
		t.Fatal(err)
	}
	v, err := r.judge(t.Context(), truth.Ticket{Room: m.Room(0).ID, Participant: "u-965", From: start - 77_369, To: start + 65_052})
	if err != nil {
		t.Fatal(err)
	}
	if v.Side != verdict.Relay || v.Culprit != "gru-10000-10" {
		t.Errorf("[%s] %s The culprit is the viewer's relay", v.Rule, v.Sentence)
	}
}
