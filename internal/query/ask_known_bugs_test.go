package query_test

import (
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/query"
)

// The tickets in this file are model-written and model-labelled.

func TestARemarkInUnlistedWordsGetsNoVerdictOnThePastedWriter(t *testing.T) {
	if knownbug.Expect(t, "gets her verdict") {
		return
	}
	const text = "Story of my life.\n\nRoom 3400 froze for me yesterday at 20:14.\nThanks,\nAnna Kowalska"
	if _, err := twoEvenings(t, "anna | Anna Kowalska").ReadAgainst(t.Context(), text, "", query.Options{}, findings(t, "3400 anna 07T20:14")); err == nil {
		t.Error("the remark gets her verdict")
	}
}

func TestAnAgentWhoIsNamedAsASignerIsNotTheCustomer(t *testing.T) {
	if knownbug.Expect(t, "gets the namesake's verdict") {
		return
	}
	const text = "Room 3400 froze yesterday at 20:14, as I told you on the phone, Ingrid."
	if _, err := twoEvenings(t, "ingrid | Ingrid Holm").ReadAgainst(t.Context(), text, "", query.Options{}, findings(t)); err == nil {
		t.Error("the mail gets the namesake's verdict")
	}
}

func TestARecurrenceInOtherWordsDoesNotGetTheEarlierTime(t *testing.T) {
	if knownbug.Expect(t, "gets the earlier verdict") {
		return
	}
	const text = "Yesterday at 20:07 it froze, and here we are once again. Room 3400. Nina Berg"
	written := query.Options{At: mustTime(t, "2027-01-07T20:22").UnixMilli()}
	if _, err := twoEvenings(t, "nina | Nina Berg").ReadAgainst(t.Context(), text, "", written, findings(t, "3400 nina 06T20:07", "3400 nina 07T20:20")); err == nil {
		t.Error("the mail gets the earlier verdict")
	}
}

func TestAForeignFreezeWordOfAnotherThingGetsNoAllClear(t *testing.T) {
	if knownbug.Expect(t, "gets an all-clear") {
		return
	}
	v, err := talk{}.rooms(t).Service().Ask(t.Context(), "Anna, sala 1, a las 20:12 se quedó congelado el chat", "UTC", query.Options{})
	if err == nil && v.Reading.Complaint == verdict.OfFreeze && v.Side == verdict.None {
		t.Error("the chat gets an all-clear")
	}
}
