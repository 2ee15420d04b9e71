package grade

import (
	"testing"

	"example.com/freezeframe/internal/tools/sim/scenario"
)

func TestARelayThatFailsOneOfATinyRoomIsNotTakenForTheirDownlink(t *testing.T) {
	holdOneRoom(t, "shared-partial", 9940013, 12)
}

// In a fleet of 18 rooms, so few are hit that each looks like a fault of its own.
func TestTicketsOnARelayThatFailsInPartNameOneCulprit(t *testing.T) {
	for _, kind := range []string{"shared-partial", "relay-hits-some", "two-relays-hit-some", "provider-and-relay"} {
		if flaws, _ := oneFaultHasOneCulprit(holdTrial(t, kindsOf(t, kind)[0], 1)); len(flaws) > 0 {
			t.Errorf("%s has two culprits: %v", kind, flaws)
		}
	}
}

func TestASmallestLayerBlamesNoRelayInReportsWithoutPackets(t *testing.T) {
	holdWithout(t, "packets", "lowest-layer", 9950000)
}

// The only other person on the relay that fails is one of the senders whom the viewer lost.
func TestALoneViewersRelayIsNotTakenForTheirDownlinkInReportsWithoutRelays(t *testing.T) {
	holdWithout(t, "relay", "relay-blackout", 9961004)
}

// Eleven others on the relay were spared, so its other rooms are not read.
func TestARelayThatFailsOneViewerOfTwelveIsNotTakenForTheirDownlink(t *testing.T) {
	holdOneRoom(t, "relay-hits-some", 2500011, 11)
}

// The provider has the host and most of the people on their relay, who are so many that other rooms are not read.
func TestAProviderThatFillsAKeynotesRelayIsNotTakenForIt(t *testing.T) {
	holdOneRoom(t, "provider-in-keynote", 2200014, 0)
}

// The TURN server stalls the senders of a webinar on both its relays, and the room has so many witnesses that no other is read.
func TestATURNServerThatStallsAWebinarsSendersIsNotTakenForARelay(t *testing.T) {
	holdOneRoom(t, "turn-stalls", 9988015, 0)
}

func TestARelayThatFailsSomeIsNotTakenForTheNextOne(t *testing.T) {
	holdOneRoom(t, "relay-hits-some", 2400024, 0)
}

// The provider gets a second incident, seven seconds after its fault has ended.
func TestARelaysFaultJustAfterAProvidersIsNotPutDownToTheProvider(t *testing.T) {
	sheet, err := Seeds(t.Context(), Plan{Kinds: kindsOf(t, "provider-and-relay"), FirstSeed: 9990008, Seeds: 1, FinalOnly: true, Incidents: true})
	if err != nil {
		t.Fatal(err)
	}
	if wrong := sheet.Total().FalseCohorts; wrong.Count > 0 {
		t.Errorf("%d of %d incidents of cohorts are false", wrong.Count, wrong.Of)
	}
}

func TestOfAnUplinkAndItsRelayThatBothFailTheCostlierIsNamed(t *testing.T) {
	holdOneRoom(t, "relay-and-uplink", 2300013, 0)
}

func TestTwoRelaysThatFailTogetherAreNotTakenForTheOneThatFeedsThem(t *testing.T) {
	holdOneRoom(t, "two-relays", 2300066, 0)
}

func TestAMembersOwnFaultIsNotPutDownToTheirCohort(t *testing.T) {
	sheet, err := Seeds(t.Context(), Plan{Kinds: kindsOf(t, "provider"), FirstSeed: 2300017, Seeds: 1, FinalOnly: true, Incidents: true})
	if err != nil {
		t.Fatal(err)
	}
	if told := sheet.Total().FalselyTold; told.Count > 0 {
		t.Errorf("%d of the %d verdicts that name a cohort are on another fault", told.Count, told.Of)
	}
}

// The viewers have other senders too, and conceal nothing, so no report shows any harm.
func TestASendersCrashInAPauseHasAnIncident(t *testing.T) {
	if held := holdTrial(t, kindsOf(t, "sender-crash")[0], 1010); len(held.incidents) == 0 {
		t.Error("no incident")
	}
}

// The relay fails the other end of a call and spares this one, and it has only two other rooms.
func TestASenderIsToldOfARelayThatFailsOneOfTheirViewers(t *testing.T) {
	holdOneRoom(t, "two-relays-hit-some", 3100063, 11)
}

func TestARelaysOutageWithinAProvidersLongerOneDoesNotTakeTheBlame(t *testing.T) {
	holdOneRoom(t, "provider-and-relay", 3100008, 35)
}

// It takes nine rooms in ten there, and singles out too few on the two other relays.
func TestAnUntaggedProviderThatFillsARelayOfASmallFleetIsNotTakenForIt(t *testing.T) {
	holdRightOrInconclusive(t, oneRoomOf(t, "provider-fills-relay", 9995017, 9, scenario.Options{NoTags: true}), &Plan{FinalOnly: true})
}

func TestAQueueOnAMembersDownlinkDoesNotConvictTheirUplink(t *testing.T) {
	holdOneRoom(t, "provider", 771209, 65)
}

func TestARelaysLossWithinAProvidersLongerOutageDoesNotTakeTheBlame(t *testing.T) {
	holdOneRoom(t, "provider-and-relay", 8123003, 0)
}

// The provider has most of that relay's people, and hardly any elsewhere.
func TestAProviderThatSinglesPeopleOutOnOneRelayIsNotTakenForIt(t *testing.T) {
	holdRightOrInconclusive(t, kindsOf(t, "provider-fills-relay")[0].Build(771201, scenario.Options{}), &Plan{FinalOnly: true})
}

// It has most of that relay's people and so many hosts that it takes all but one of its rooms whole. No other relay is spared.
func TestAProviderThatNearlyEmptiesARelayIsNotTakenForIt(t *testing.T) {
	t.Parallel()
	holdRightOrInconclusive(t, oneRoomOf(t, "provider-fills-relay", 6100116, 0, scenario.Options{NoTags: true}), &Plan{FinalOnly: true})
}

func TestTwoRelaysThatSpillOverToAThirdAreNotTakenForAProvider(t *testing.T) {
	t.Parallel()
	holdOneRoom(t, "two-relays-hit-some", 6100102, 2)
}

// What spills over from them singles out a few on both of the other relays.
func TestTwoRelaysThatFailSomeGiveTheirSendersNoIncidents(t *testing.T) {
	t.Parallel()
	plan := Plan{Kinds: kindsOf(t, "two-relays-hit-some"), FirstSeed: 10100027, Seeds: 1, Options: scenario.Options{NoTags: true}, FinalOnly: true, Incidents: true}
	sheet, err := Seeds(t.Context(), plan)
	if err != nil {
		t.Fatal(err)
	}
	if wrong := sheet.Total().FalseIncidents; wrong.Count > 0 {
		t.Errorf("%d of %d incidents are false", wrong.Count, wrong.Of)
	}
}

func TestAProviderThatSinglesOutAFewOnEachOtherRelayGetsItsVictims(t *testing.T) {
	t.Parallel()
	var sheet Sheet
	if err := sheet.room(t.Context(), oneRoomOf(t, "provider-fills-relay", 6100054, 12, scenario.Options{NoTags: true}), &Plan{FinalOnly: true}); err != nil {
		t.Fatal(err)
	}
	if right := sheet.Total().Right; right.Count < right.Of || right.Of == 0 {
		t.Errorf("%d of %d verdicts are right", right.Count, right.Of)
	}
}

func TestAProviderThatHasTwoSendersOfAKeynoteIsNotTakenForTheirRelay(t *testing.T) {
	t.Parallel()
	holdOneRoom(t, "provider-in-keynote", 6100089, 0)
}

// The viewer loses nearly everything, and the three other rooms that were in step lose some.
func TestARelaysOverloadOfSomeIsNotTakenForADownlink(t *testing.T) {
	t.Parallel()
	holdOneRoom(t, "two-relays-hit-some", 6100083, 7)
}

func TestALongFaultInStepWithOneOfTwoOtherRoomsIsNotTakenForAnUplink(t *testing.T) {
	t.Parallel()
	holdOneRoom(t, "two-relays-hit-some", 6200020, 3)
}

// The relay's outage is over half of the time for which the provider fails some of the audience.
func TestASenderIsToldOfTheirRelaysLongOutageWithinAProvidersFault(t *testing.T) {
	t.Parallel()
	holdRightOrInconclusive(t, oneRoomOf(t, "provider-and-relay", 6200058, 12, scenario.Options{NoTags: true}), &Plan{FinalOnly: true})
}

// The relay has three other rooms, and fails somebody in one of them.
func TestARelayWithFewRoomsThatFailsAFewIsNotTakenForTheirDownlinks(t *testing.T) {
	holdOneRoom(t, "two-relays-hit-some", 5600038, 2)
}

// The fault lasts for 7 s, and is in step with one of the six other rooms.
func TestARelayThatFailsAFewForSomeSecondsIsNotTakenForTheirDownlinks(t *testing.T) {
	t.Parallel()
	holdOneRoom(t, "two-relays-hit-some", 6200080, 0)
}

// It has 13 people there, who are too few for their tags to prove a cohort.
func TestAProviderWithNobodyOnTheOtherRelaysIsNotTakenForTheirRelay(t *testing.T) {
	holdOneRoom(t, "provider-fills-relay", 5600052, 0)
}
