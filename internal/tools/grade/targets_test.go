package grade

import (
	"testing"

	"example.com/freezeframe/internal/tools/sim/scenario"
)

// A few seeds give a kind too few tickets for a share of its own, so the floor is put on each
// group. "freezeframe grade --strict" with more seeds puts it on each kind.
func TestRulesMeetTheTargets(t *testing.T) {
	if testing.Short() {
		t.Skip("judges a few thousand tickets")
	}
	kinds, err := scenario.Select("basic", "clocks", "paths", "devices", "harmless", "gaps", "lookalikes", "sfu")
	if err != nil {
		t.Fatal(err)
	}
	sheet, err := Seeds(t.Context(), Plan{Kinds: kinds, FirstSeed: 1, Seeds: 3})
	if err != nil {
		t.Fatal(err)
	}
	var groups Sheet
	for _, kind := range kinds {
		groups.kind(kind.Group).add(sheet.kind(kind.Name))
	}
	total := groups.Total()
	if total.Right.Of < 500 || total.Start.Of == 0 || total.Changed.Of == 0 || total.Prompt.Of == 0 {
		t.Errorf("too little was graded: %#v", total)
	}
	if total.RawClocks.Count >= total.Right.Count || total.NoLate.Count >= total.Right.Count {
		t.Errorf("clock correction and late reports should each be worth something: %#v", total)
	}
	for _, missed := range groups.Shortfalls() {
		t.Error(missed)
	}
	if t.Failed() {
		for _, m := range sheet.Misses {
			t.Log(&m)
		}
	}
}

func TestABacklogBlamesNobodyInnocent(t *testing.T) {
	if testing.Short() {
		t.Skip("judges a few thousand tickets")
	}
	kinds, err := scenario.Select("own-relay", "relay-overload", "camera-off", "sender-leaves", "sender-ticket", "lookalikes")
	if err != nil {
		t.Fatal(err)
	}
	sheet, err := Seeds(t.Context(), Plan{Kinds: kinds, FirstSeed: 1, Seeds: 8, Options: scenario.Options{Backlog: true}})
	if err != nil {
		t.Fatal(err)
	}
	// Saying inconclusive to everything would blame nobody too.
	if total := sheet.Total(); total.Innocent.Of < 1000 || total.Innocent.Count > 0 || total.Prompt.Percent() < 75 {
		t.Errorf("%d of %d blame someone innocent, and %v are right", total.Innocent.Count, total.Innocent.Of, total.Prompt)
	}
}

func TestEveryDecidableCapturedTicketIsRight(t *testing.T) {
	for dir, want := range map[string]struct{ decidable, undecidable int }{
		"../../../testdata/captures":         {45, 1},
		"../../../testdata/captures/firefox": {35, 0},
	} {
		sheet, err := gradeDir(t, dir)
		if err != nil {
			t.Fatal(err)
		}
		if total := sheet.Total(); total.Right != (Share{want.decidable, want.decidable}) || total.Misled != (Share{0, want.undecidable}) {
			t.Errorf("%s: %#v", dir, total)
		}
		for _, m := range sheet.Misses {
			t.Error(&m)
		}
	}
}

func TestOtherRoomsDecideSmallOnes(t *testing.T) {
	if testing.Short() {
		t.Skip("judges a thousand tickets")
	}
	kinds, err := scenario.Select(scenario.SharedGroup)
	if err != nil {
		t.Fatal(err)
	}
	sheet, err := Seeds(t.Context(), Plan{Kinds: kinds, FirstSeed: 1, Seeds: 1, FinalOnly: true})
	if err != nil {
		t.Fatal(err)
	}
	// Judged room by room, a quarter of the tickets on a relay's fault blame a customer. Those on people's own faults
	// come from too few rooms for a share of their own, so the group gets the floor of a kind.
	if relays, all := sheet.side("relay").Right, sheet.Total().Right; relays.Percent() < leastRight || all.Percent() < leastRightOfKind {
		t.Errorf("%v of the tickets on a relay's fault are right, and %v of all", relays, all)
	}
}

func TestMaskedFaultsBlameNobodyElse(t *testing.T) {
	if testing.Short() {
		t.Skip("judges a few thousand tickets")
	}
	kinds, err := scenario.Select("masked")
	if err != nil {
		t.Fatal(err)
	}
	sheet, err := Seeds(t.Context(), Plan{Kinds: kinds, FirstSeed: 1, Seeds: 10})
	if err != nil {
		t.Fatal(err)
	}
	total, caps := sheet.Total(), sheet.kind("deep-cap").Right
	if total.WrongBlame.Count+total.Innocent.Count > 0 || total.Right.Percent() < 98 || caps.Count < caps.Of {
		t.Errorf("%#v; %v of the caps are right", total, caps)
		for _, m := range sheet.Misses {
			t.Log(&m)
		}
	}
}
