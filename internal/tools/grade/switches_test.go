package grade

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

var switchSeeds = flag.Uint64("switch-seeds", 10, "how many rooms of each kind get mutes and hidden tiles")

// The truth is worked out again after the switches are added, so it holds only what was lost while a track was on and in view.
func TestSwitchesNeitherMoveTheBlameNorHideALoss(t *testing.T) {
	kinds, err := scenario.Select("uplink-cap", "uplink-loss", "uplink-blackout", "relay-loss", "relay-blackout", "downlink-loss", "downlink-cap",
		"downlink-blackout", "own-relay", "sfu-stop", "relay-loses-both-ways", "slow-encoder", "slow-decoder", "clean")
	if err != nil {
		t.Fatal(err)
	}
	for k, kind := range kinds {
		t.Run(kind.Name, func(t *testing.T) {
			t.Parallel()
			var graded, decided int
			for seed := range *switchSeeds {
				right, of := holdWithSwitches(t, kind, seed, uint64(k))
				decided, graded = decided+right, graded+of
			}
			t.Logf("%d of %d are right", decided, graded)
			if 10*decided < 9*graded {
				t.Error("too few are right")
			}
		})
	}
}

func TestOneAnswerDoesNotClearTheStoppedRelayOfAMutedSpeaker(t *testing.T) {
	holdWithSwitches(t, kindsOf(t, "sfu-stop")[0], 145, 12)
}

// The host's microphone is off, and resending hides what the relay drops of the picture on its way out.
func TestALossyRelayIsNotTakenForTheUplinkOfAMutedHost(t *testing.T) {
	holdWithSwitches(t, kindsOf(t, "relay-loses-both-ways")[0], 119, 13)
}

// The relay counts a loss only after repair, and the host's microphone is off.
func TestARepairedLossOfAMutedHostBlamesNoRelay(t *testing.T) {
	holdWithSwitches(t, kindsOf(t, "uplink-loss")[0], 12, 1)
}

// The viewers lose speech for two seconds, and its sender then switches both tracks off.
func TestSpeechThatCameInPartIsLostHoweverNearAMute(t *testing.T) {
	room := kindsOf(t, "uplink-loss")[0].Build(83, scenario.Options{})
	addSwitches(room, rand.New(rand.NewPCG(83, 1)))
	h := &hearing{room: room, replay: newReplay(room, offline.Options{})}
	if err := h.replay.until(math.MaxInt64); err != nil {
		t.Fatal(err)
	}
	if v := h.ask(t, "u-1004", world.Span{From: room.Event - 10_000, To: room.Event + 20_000}); v.Culprit != "u-1002" {
		t.Errorf("[%s] %s", v.Branch, v.Sentence)
	}
}

// Each fault lasts for a second or two after the camera has come back on, or its tile is shown again.
func TestALossInTheWaitForAKeyFrameIsNotHidden(t *testing.T) {
	holdWithSwitches(t, kindsOf(t, "slow-encoder")[0], 39, 9)
	holdWithSwitches(t, kindsOf(t, "slow-encoder")[0], 13, 9)
	holdWithSwitches(t, kindsOf(t, "slow-decoder")[0], 80, 10)
	holdWithSwitches(t, kindsOf(t, "uplink-loss")[0], 60, 1)
	holdWithSwitches(t, kindsOf(t, "uplink-blackout")[0], 73, 2)
}

// A decoder stalls for the second or two between two switches, and a stopped relay is taken for the uplink of a camera that has just come on.
func TestSwitchesHideNothingInTheHardestRooms(t *testing.T) {
	holdWithSwitches(t, kindsOf(t, "slow-decoder")[0], 19, 10)
	holdWithSwitches(t, kindsOf(t, "slow-decoder")[0], 86, 10)
	holdWithSwitches(t, kindsOf(t, "sfu-stop")[0], 54, 12)
	holdWithSwitches(t, kindsOf(t, "uplink-loss")[0], 99, 1)
	holdWithSwitches(t, kindsOf(t, "uplink-cap")[0], 102, 0)
	holdWithSwitches(t, kindsOf(t, "sfu-stop")[0], 106, 12)
	holdWithSwitches(t, kindsOf(t, "uplink-blackout")[0], 123, 2)
	holdWithSwitches(t, kindsOf(t, "uplink-cap")[0], 125, 0)
	holdWithSwitches(t, kindsOf(t, "uplink-loss")[0], 158, 1)
	holdWithSwitches(t, kindsOf(t, "slow-encoder")[0], 173, 11)
}

// holdWithSwitches judges all of one room's tickets, and returns how many of those with a clear and decidable answer are right.
// No ticket may blame anybody but the fault's owner, or find no episode where something was lost while a track was on.
func holdWithSwitches(t *testing.T, kind scenario.Kind, seed, stream uint64) (decided, graded int) {
	t.Helper()
	room, twin := kind.Build(seed, scenario.Options{}), kind.Build(seed, scenario.Options{})
	switches := addSwitches(room, rand.New(rand.NewPCG(seed, stream)))
	addSwitches(twin, rand.New(rand.NewPCG(seed, stream)))
	hideEarlier(twin)
	err := newReplay(room, offline.Options{}).each(t.Context(), room.Cases, func(before truth.Case, v *verdict.Verdict) {
		sessions, span := room.SessionsOf(before.Ticket.Participant), world.Span{From: before.Ticket.From, To: before.Ticket.To}
		now, clear := truth.Of(room.Room, sessions, span)
		if clear && now.Decidable {
			graded++
			if right(&now, v) {
				decided++
			}
		}
		// If the switches leave a borderline case, a large room's private trouble may have cost as much as its fault.
		fair := right(&before.Truth, v) || right(&now, v) || !clear && right(&truth.Truth{Also: truth.Guilty(room.Room, sessions, span)}, v)
		moved, hidden := v.Culprit != "" && !fair, v.Side == verdict.None && clear && now.Side != truth.None && lostInView(twin, before.Ticket)
		if moved || hidden {
			t.Errorf("seed %d, %s, with %q: the truth is %v, and the verdict [%s] %s", seed, before.Ticket.Participant, switches, now.Blame, v.Branch, v.Sentence)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return decided, graded
}

// hideEarlier hides each tile from the start of the first report that says so. No report tells when in its interval that was.
func hideEarlier(room *scenario.Scenario) {
	for _, p := range room.People {
		for i := range p.Spells {
			spell, from := &p.Spells[i], p.JoinedAt
			if spell.Kind != world.Paused {
				continue
			}
			for _, d := range room.Reports(p) {
				if d.End < spell.From {
					from = max(from, d.End)
				}
			}
			spell.From = min(spell.From, from)
		}
	}
}

// lostInView reports whether a ticket's person clearly had an episode in a room.
func lostInView(room *scenario.Scenario, ticket truth.Ticket) bool {
	answer, clear := truth.Of(room.Room, room.SessionsOf(ticket.Participant), world.Span{From: ticket.From, To: ticket.To})
	return clear && answer.Side != truth.None
}

// addSwitches lets senders mute tracks, and people who ask hide their tiles, around the room's fault. It returns what it did.
func addSwitches(room *scenario.Scenario, dice *rand.Rand) (done []string) {
	cast := func(p *world.Person, verb string, kind world.SpellKind, track *world.Track) {
		// One end lies in the fault or close to it. The other is a flick, some seconds or half a minute away.
		span := world.Span{From: room.Event - 3000 + dice.Int64N(15_000)}
		length := 300 + dice.Int64N([]int64{1000, 6000, 30_000}[dice.IntN(3)])
		if !p.Current {
			// Without was_muted and was_paused, a switch between two reports leaves the very reports of a fault.
			length = max(length, 2*report.DefaultDur)
		}
		span.From -= length * dice.Int64N(2)
		span.To = span.From + length
		p.Spells = append(p.Spells, world.Spell{Kind: kind, Span: span, Track: track})
		done = append(done, fmt.Sprintf("%s %s %d..%d", p.Participant, verb, span.From-room.Event, span.To-room.Event))
	}
	for _, p := range room.People {
		for _, track := range p.Tracks {
			switch dice.IntN(4) {
			case 0:
				cast(p, "mutes "+track.Kind.String(), world.Muted, track)
			case 1:
				cast(p, "detaches "+track.Kind.String(), world.Off, track)
			}
		}
		asks := slices.ContainsFunc(room.Cases, func(c truth.Case) bool { return c.Ticket.Participant == p.Participant })
		if asks && dice.IntN(3) == 0 {
			cast(p, "hides the tiles", world.Paused, nil)
		}
	}
	return done
}
