package query_test

import (
	"strings"
	"testing"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
)

// The tickets in this file are model-written and model-labelled.

func TestWordsAroundAPastedComplaintGetNoVerdictOnItsWriter(t *testing.T) {
	t.Parallel()
	service := twoEvenings(t, "anna | Anna Kowalska")
	const pasted = "Room 3400 froze for me yesterday at 20:14.\nThanks,\nAnna Kowalska"
	answered := func(text string) bool {
		_, err := service.ReadAgainst(t.Context(), text, "", query.Options{}, findings(t, "3400 anna 07T20:14"))
		return err == nil
	}
	for _, above := range []string{
		"+1", "Hi all,\n\nMe too.", "Ditto", "Likewise", "Same issue on my side, see below", "I had exactly the same problem as below.", "Bei mir auch", "Moi aussi",
		"Seconded!", "What she said", "Count me in", "Add me to the list", "I can confirm this", "This ^^", "👍", "+100", "Yep, that was me as well", "Hello,\nidem", "Agreed.", "So did I", "Nor could I",
		"Yo también", "A mí me pasó lo mismo", "Anch'io", "Ik ook", "U mnie też", "У меня тоже", "Eu também", "Samma här", "Geht mir genauso", "Pareil chez moi", "Kann ich bestätigen",
		"Anch'io, stesso problema con il video.", "Mesma coisa aqui", "Hetzelfde met de video", "That makes two of us", "Ich schließe mich an", "Me sumo a la queja", "👇",
		"My video did that too", "I saw the freeze described below", "Hi team, I am seeing what is described here and would like to be added to this case",
	} {
		if answered(above + "\n\n" + pasted) {
			t.Errorf("%q above it gets her verdict", above)
		}
	}
	for _, text := range []string{"Ditto. " + strings.ReplaceAll(pasted, "\n", " "), "Bei mir auch\n" + pasted, pasted + "\n\nSame here!", pasted + "\n\n+1", pasted + "\n\nMoi aussi."} {
		if answered(text) {
			t.Errorf("%q gets her verdict", text)
		}
	}
	for _, above := range []string{
		"Hi,", "Hello support", "Moin,", "Good morning!", "Dear Sir or Madam,", "Hi team,\n\nHope you are well.", "Video problem", "URGENT", "Subject: Freeze", "Sorry to bother you.",
		"Hi,\n\nI am writing to report a fault.", "Sehr geehrte Damen und Herren,", "Bonjour,", "To whom it may concern:",
		"Hope all is well.", "Very disappointed.", "I want my money back.", "[EXTERNAL]", "Hi support\n\nQuick one.", "Hej!", "Olá!", "Moin", "Dzień dobry", "Tengo una queja.", "Petit souci.", "😡",
		"This is ridiculous.", "Not happy at all", "Leider gab es Ärger.", "Quelle déception !", "Che delusione", "Merhaba",
	} {
		if !answered(above + "\n\n" + pasted) {
			t.Errorf("%q above it costs a question", above)
		}
	}
	for _, below := range []string{"PS: sound too.", "Audio too.", "P.S. The slides as well"} {
		if !answered(pasted + "\n\n" + below) {
			t.Errorf("%q below it costs a question", below)
		}
	}
}

func TestANameInAClosingSentenceMayBeTheAgents(t *testing.T) {
	t.Parallel()
	service := twoEvenings(t, "ingrid | Ingrid Holm")
	for closing, signed := range map[string]bool{
		"Thanks for your help, Ingrid.": false, "Thank you, Ingrid, for your help.": false, "Thank you, Ingrid, for your help.\n\nSent from my iPhone": false,
		"Many thanks for looking into this, Ingrid!": false, "Thanks Ingrid!": false, "Much appreciated, Ingrid": false, "Can you look into it, Ingrid?": false, "You're a star, Ingrid.": false,
		"Ingrid, could you check?": false, "Over to you Ingrid": false, "Have a nice weekend, Ingrid": false, "Thanks again for the quick call earlier Ingrid": false, "Thank you so much, dear Ingrid": false,
		"Danke für deine Hilfe, Ingrid.": false, "Merci pour votre aide, Ingrid.": false, "Gracias por tu ayuda, Ingrid.": false, "Bedankt voor je hulp, Ingrid": false, "Thank you for your time, Ms Holm.": false,

		"Thanks,\nIngrid": true, "Thanks, Ingrid": true, "Ingrid": true, "- Ingrid": true, "Thanks for your help.\nIngrid": true, "Thanks for your help,\nIngrid": true,
		"Thanks for your help, Ingrid Holm": true, "Please check, thanks, Ingrid": true, "Thanks for your help! Ingrid": true,
		"Danke im Voraus, Ingrid": true, "Bonne journée, Ingrid": true, "Saludos cordiales, Ingrid": true, "Cheers Ingrid": true,
	} {
		_, err := service.ReadAgainst(t.Context(), "My picture froze in room 3400 yesterday at 20:14.\n"+closing, "", query.Options{}, findings(t))
		if signed != (err == nil) {
			t.Errorf("%q gets %v", closing, err)
		}
	}
}

func TestANameThatIsSpokenToIsNotTheCustomers(t *testing.T) {
	t.Parallel()
	service := twoEvenings(t, "ingrid | Ingrid Holm")
	const froze = "Room 3400 froze yesterday at 20:14. "
	for text, signed := range map[string]bool{
		froze + "You were a great help last time, Ingrid!": false, froze + "\n\nThank you Ingrid": false, froze + "Over to you, Ingrid.": false, froze + "Eres un sol, Ingrid.": false,
		froze + "Du bist die Beste, Ingrid!": false, froze + "Je compte sur vous, Ingrid.": false, froze + "Good luck with that one, Ingrid": false,
		"Ingrid, as you asked: " + froze: false, "Ingrid, can you have a look? " + froze: false, "Ingrid, wie von dir gewünscht: " + froze: false,

		"Ingrid, room 3400, yesterday 20:14, can you have a look?": true, froze + "Thank you, Ingrid": true, froze + "Ingrid": true,
	} {
		if _, err := service.ReadAgainst(t.Context(), text, "", query.Options{}, findings(t)); signed != (err == nil) {
			t.Errorf("%q gets %v", text, err)
		}
	}
}

func TestTheTimeOfAnEarlierTroubleIsNotThatOfItsRecurrence(t *testing.T) {
	t.Parallel()
	service := twoEvenings(t, "nina | Nina Berg")
	for text, meant := range map[string]bool{
		"Frozen again, just like yesterday at 20:07.": false, "It froze yesterday at 20:07 and now it has done it again.": false, "Schon wieder eingefroren, wie gestern um 20:07.": false,
		"Encore figé, comme hier à 20h07.": false, "Se congeló otra vez, como ayer a las 20:07.": false, "It is stuck again, same as on Wednesday at 20:07.": false,
		"Gestern um 20:07 hing das Bild. Jetzt schon wieder!": false,

		"It froze again yesterday at 20:07.": true, "It froze yesterday at 20:07. Now it is fine again.": true, "Yesterday at 20:07 it froze. Please do not let it happen again.": true,
	} {
		written := query.Options{At: mustTime(t, "2027-01-07T20:22").UnixMilli()}
		_, err := service.ReadAgainst(t.Context(), text+" Room 3400. Nina Berg", "", written, findings(t, "3400 nina 06T20:07", "3400 nina 07T20:20"))
		if meant != (err == nil) {
			t.Errorf("%q gets %v", text, err)
		}
	}
}

func TestAFollowUpWithNoTimeIsOfferedTheEpisodesSinceTheMailThatItQuotes(t *testing.T) {
	t.Parallel()
	service := twoEvenings(t, "nina | Nina Berg")
	ask := func(words string, episodes ...string) error {
		text := "From: Nina Berg <nina@example.com>\nDate: Thu, 7 Jan 2027 20:22:00 +0000\n\n" + words +
			"\n\nNina\n\nOn Wed, 6 Jan 2027 at 21:00, Nina Berg <nina@example.com> wrote:\n> Room 3400 froze today at 20:14."
		_, err := service.ReadAgainst(t.Context(), text, "", query.Options{Participant: "nina"}, findings(t, episodes...))
		return err
	}
	again := mustTime(t, "2027-01-07T20:20").UnixMilli()
	for _, words := range []string{
		"It has happened again!", "Second time in a row", "Still freezing", "Schon wieder eingefroren", "Here we go again", "And another one.", "No better", "Your fix did nothing",
		"Ça recommence", "Otra vez", "Di nuovo!", "Опять", "Guess what.", "It's back", "Not again",
	} {
		for _, episodes := range [][]string{{"3400 nina 07T20:20"}, {"3400 nina 07T20:20", "3400 nina 06T20:14"}} {
			offered := false
			if err := ask(words, episodes...); err != nil {
				for _, c := range apierr.From(err).Choices {
					offered = offered || c.From <= again && again < c.To
				}
			}
			if !offered {
				t.Errorf("%q with the episodes %q is not offered the new one", words, episodes)
			}
		}
	}
	if ask("It froze again!", "3400 nina 06T20:14") == nil {
		t.Error("a freeze that happened again gets the verdict of the first")
	}
	for _, words := range []string{"Any news?", "Could you please look into this?", "It has been a whole day and nobody has answered"} {
		if err := ask(words, "3400 nina 06T20:14"); err != nil {
			t.Errorf("%q gets %v", words, err)
		}
	}
}

func TestPlainNotesAreAnswered(t *testing.T) {
	t.Parallel()
	service := twoEvenings(t, "ingrid | Ingrid Holm")
	const froze = "Thu 7 Jan 20:12 to 20:17"
	for text, want := range map[string]string{
		"Ingrid Holm could not join room 3400 at 20:14":                                                                              froze,
		"Ingrid, room 3400, around 20:14, I had no sound":                                                                            froze,
		"I was logged out of room 3400 yesterday at 20:14. Ingrid Holm":                                                              froze,
		"Ingrid Holm, room 3400, 20:14, the video dropped to 240p":                                                                   froze,
		"Ingrid, room 3400, 20:14:23-20:14:40":                                                                                       "Thu 7 Jan 20:14 to 20:15",
		"Ingrid, room 3400, yesterday, black screen":                                                                                 "Thu 7 Jan 20:05 to 20:25",
		"Ingrid, room 3400, yesterday, no video":                                                                                     "Thu 7 Jan 20:05 to 20:25",
		"<dl><dt>Name</dt><dd>Ingrid Holm</dd><dt>Room</dt><dd>3400</dd></dl><pre>It froze at 20:14":                                 froze,
		"<h4>Name</h4>Ingrid Holm<h4>Message</h4>Room 3400 froze at 20:14":                                                           froze,
		`<p>Room 3400 froze at 20:14.</p><p>Ingrid Holm</p><img src="data:image/png;base64,` + strings.Repeat("iVBO", 20_000) + `">`: froze,
	} {
		if r, err := service.ReadAgainst(t.Context(), text, "", query.Options{}, findings(t)); err != nil || !strings.HasPrefix(r.String(), want) {
			t.Errorf("%.90q gets %v", text, err)
		}
	}
	if _, err := service.Ask(t.Context(), "Nobody Here", "", query.Options{}); !apierr.Is(err, apierr.UnknownParticipant) {
		t.Errorf("an unknown name gets %v", err)
	}
}

func TestSomebodyWhoCouldNotJoinIsNotToldThatTheTimeIsWrong(t *testing.T) {
	_, err := twoEvenings(t, "lucy | Lucy Hart").Ask(t.Context(), "I could not join room 3400 yesterday at 19:50.\nLucy Hart", "", query.Options{})
	if err == nil || !strings.Contains(err.Error(), "attempts to join") || strings.Contains(err.Error(), "Check the time") {
		t.Errorf("got %v", err)
	}
}
