package ticketparse

import (
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

func TestComplaint(t *testing.T) {
	for text, want := range map[string]verdict.Complaint{
		"Anna, room 7731, around 20:14":                                      "",
		"Echo Lee, room 7731, 20:14":                                         "",
		"Anna, room Echo, 20:14":                                             "",
		"Sorry for the delay. My video froze at 20:14 in room 7731":          verdict.OfFreeze,
		"It froze at 20:14, and was blurry afterwards":                       verdict.OfFreeze,
		"Anna, room 7731, 20:14, no sound":                                   verdict.OfNoSound,
		"I couldn't hear the host at 20:14":                                  verdict.OfNoSound,
		"They couldn’t hear me at 20:14":                                     verdict.OfNotHeard,
		"Jon, room 7734, 02:34: NOBODY COULD HEAR ME":                        verdict.OfNotHeard,
		"Nobody could see me at 8pm":                                         verdict.OfNotSeen,
		"No freezing, but the picture was blurry at 20:14":                   verdict.OfBlur,
		"There was a huge delay at 20:14":                                    verdict.OfDelay,
		"The picture was lagging behind at 20:14":                            verdict.OfDelay,
		"I couldn't join room 7735 at 02:33":                                 verdict.OfFailedJoin,
		"It was stuck on connecting at 02:33":                                verdict.OfFailedJoin,
		"I got kicked out at 20:14":                                          verdict.OfBeingDropped,
		"Audio and video were out of sync at 20:14":                          verdict.OfLipSync,
		"Echo all through the call at 20:14":                                 verdict.OfEcho,
		"I could hear myself at 20:14":                                       verdict.OfEcho,
		"Hallo, gestern um 20:14 Uhr hatte ich keinen Ton im Raum 7731":      verdict.OfNoSound,
		"Bonjour, l'image était floue hier vers 20h14 dans la salle 7731":    verdict.OfBlur,
		"Hola, ayer a las 20:14 no pude entrar en la sala 7731 con mi móvil": verdict.OfFailedJoin,
	} {
		ticket, err := Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		if got := ticket.Complaint(); got != want {
			t.Errorf("%q is a complaint of %q, want %q", text, got, want)
		}
	}
}

func TestEveryPhraseIsOfAKnownComplaint(t *testing.T) {
	for phrase, complaint := range complaintPhrases() {
		if complaint != "" && complaint != noComplaint && !complaint.Known() {
			t.Errorf("%q is of %q", phrase, complaint)
		}
	}
}
