package grade

import (
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

// The provider fails both ways, in a fleet of calls. Hardly any of the relay's calls span relays, so what was lost elsewhere did not spill over.
func TestAProviderThatFillsARelayOfCallsIsNotTakenForIt(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	holdRightOrInconclusive(t, kindsOf(t, "provider-fills-large-relay")[0].Build(2058, scenario.Options{NoTags: true}), &Plan{FinalOnly: true})
}

// What it takes elsewhere is no more than a relay's fault spills over.
func TestAProviderWithFewPeopleBesideALargeRelayIsNotTakenForIt(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	if knownbug.Expect(t, "said relay") {
		return
	}
	holdRightOrInconclusive(t, kindsOf(t, "provider-fills-large-relay")[0].Build(2009, scenario.Options{NoTags: true}), &Plan{FinalOnly: true})
}

// It fails too few in each of its other rooms to turn their votes.
func TestARelayThatIsConvictedByItsOtherRoomsIsNotSaidToHaveHitNone(t *testing.T) {
	t.Parallel()
	cited := 0
	for _, a := range holdTrial(t, kindsOf(t, "relay-hits-some")[0], 9).answers {
		if strings.Contains(a.Sentence, "and people in ") {
			cited++
		}
		if a.Side == verdict.Relay && strings.Contains(a.Sentence, "and 0 of ") {
			t.Error(&a)
		}
	}
	if cited == 0 {
		t.Error("no verdict rests on people who were singled out")
	}
}
