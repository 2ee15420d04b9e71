package ticketparse

import (
	"cmp"
	"slices"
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
		if got := cmp.Or(ticket.Complaints()...); got != want {
			t.Errorf("%q is a complaint of %q, want %q", text, got, want)
		}
	}
}

func TestComplaintsAsPeopleTypeThem(t *testing.T) {
	for want, texts := range map[verdict.Complaint][]string{
		verdict.OfFreeze: {
			"the sound was fine but it froze",
			"no sound problems, but it froze",
			"No audio issues but the picture froze",
			"there wasn't any echo but it froze",
			"I didn't get kicked out, it just froze",
			"no echo or delay, it just froze",
			"it wasn't really blurry, it froze",
			"my mic was fine but the video froze",
			"my microphone works. The picture froze",
			"I was not disconnected but it froze",
			"I never got disconnected but it froze",
			"Sorry for the late reply and the delay, it froze",
			"Sorry for the long delay, it froze",
			"Apologies for my delay in responding. It froze",
			"I didn't hear back from you. It froze",
			"I did not hear anything from support. It froze",
			"I have not heard from you. It froze",
			"The webinar kicked off and then it froze",
			"I booted my laptop and it froze",
			"I want to echo what my colleague said: it froze",
			"My memory is fuzzy but it froze",
			"The start was delayed and then it froze",
			"My train was delayed so I watched on my phone and it froze",
			"Please have me removed from your mailing list. It froze",
			"I cannot join tomorrow's session. Yesterday it froze",
			"I disconnected my VPN and it still froze",
			"it was not just frozen",
			"I haven't had any delay but it freezes",
			"I don't have audio issues, the video stutters",
			"the host's mic was fine but the picture froze",
			"it would not stop freezing",
		},
		verdict.OfNoSound: {
			"it didn't freeze, there was just no sound",
			"The picture did not really freeze but I had no sound",
			"no freezing or stuttering, just no sound",
			"sound not working",
			"audio didn't work",
			"the audio wasn't working",
			"there was no voice",
			"I had no sounds",
			"sound stopped",
			"the sound disappeared",
			"cant here anything",
			"I wasn't able to hear the speaker",
			"I wasn't getting any sound",
			"there wasn't any sound",
			"I didn't have sound",
			"I could barely hear the host",
			"total silence",
			"picture but zero audio",
			"we couldn't really hear the presenter",
			"the host's mic was off",
			"I could not hear Jon, his mic was off",
			"nobody could hear the presenter",
			"none of us could hear the host",
			"no freezing no sound",
		},
		verdict.OfNotHeard: {
			"mic not working",
			"microphone didn't work",
			"nobody was able to hear me",
			"people said they could not hear my voice",
			"they can't hear us",
			"they weren't able to hear me",
			"they couldn't hear or see me",
			"they couldn't see or hear me",
			"I could hear them but they couldn't hear me",
		},
		verdict.OfNotSeen: {
			"my camera didn't work",
			"camera not working",
			"they couldn't see my video",
		},
		verdict.OfBlur: {
			"the video quality was terrible",
			"poor picture quality",
			"so much blur",
			"the slides were unreadable",
			"blury picture",
		},
		verdict.OfDelay: {
			"everything was 5 seconds behind",
			"I was a minute behind",
			"stream was 30s behind",
		},
		verdict.OfLipSync: {
			"audio was ahead of the video",
			"the lips didn't match the sound",
			"the audio lagged behind the video",
			"audio and video not synced",
			"sound and picture were not synchronized",
			"lip-sync was off",
			"audio out-of-sync",
		},
		verdict.OfEcho: {
			"I heard everything twice",
			"loud feedback noise",
		},
		verdict.OfFailedJoin: {
			"I was never able to join",
			"couldn't access the webinar",
			"could not enter the room",
			"it wouldn't let me join",
			"the page wouldn't load",
			"couldn't even join",
		},
		verdict.OfBeingDropped: {
			"it kept kicking me out",
			"the call dropped",
			"keeps disconnecting",
			"I was Kicked Out",
			"it threw me off",
		},
	} {
		for _, text := range texts {
			ticket, err := Parse("Anna, room 7731, 20:14. " + text)
			if err != nil {
				t.Fatal(err)
			}
			if got := cmp.Or(ticket.Complaints()...); got != want {
				t.Errorf("%q is a complaint of %q, want %q", text, got, want)
			}
		}
	}
}

func TestEveryPhraseIsOfAKnownComplaint(t *testing.T) {
	for phrase, meaning := range complaintPhrases() {
		if _, known := verdict.ComplaintList(meaning).Each(); !known && !slices.Contains([]verdict.Complaint{noComplaint, halt, ownMicrophone}, verdict.Complaint(meaning)) {
			t.Errorf("%q is of %q", phrase, meaning)
		}
	}
}
