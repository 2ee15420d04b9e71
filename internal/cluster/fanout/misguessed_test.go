package fanout

import (
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
)

// A further lane may have given a name before the erasure whose end the home has seen, and a note would pass the guard with it.
func TestAFirstRoundOnAllLanesIsAskedAgainIfANameWasErasedSince(t *testing.T) {
	guess := command.Room{Home: 7, Lanes: 3}
	erased := guess
	erased.NamesErased++
	if m := new(room); m.misguessed(guess, guess) || !m.misguessed(guess, erased) {
		t.Error("the wrong round is asked again")
	}
}
