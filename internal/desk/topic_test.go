package desk

import "testing"

// The tickets are model-written and model-labelled.
func TestTopics(t *testing.T) {
	for want, tickets := range map[topic][]string{
		trouble: {
			"It froze at 20:14", "no sound in the webinar", "The call kept dropping", "I couldn't hear the host",
			"Please refund me, because the class kept lagging.", "I want a refund for the frozen video", "Subject: Invoice 12\nThe stream stopped at 8pm",
			"Das Bild ist eingefroren", "Pas de son hier soir", "La imagen se congeló", "Ich will eine Erstattung, weil es ruckelte",
			"The webinar that I paid for froze", "Bill froze in the middle of a sentence", "My premium subscription stream kept lagging", "Refund for the frozen class please",
			"It froze on the pricing slide", "The class on tax froze", "Our VAT training froze twice", "I paid for a stream with no sound", "Video of the bank meeting went black",
			"Das Webinar zur Abrechnung ruckelte", "Le cours sur la facturation a figé", "La clase de precios se congeló",
			"I want a refund for the echo at 20:14.", "I want a refund, the delay was unbearable.", "I want a refund, it was all blurred and grainy.", "I want a refund, I couldn't join.",
			"I want a refund, I got thrown out.", "Nobody could hear me", "They couldn't see me", "I couldn't get into the webinar", "It kept crackling", "There was a delay of ten seconds",
			"The sound was distorted, so please refund me", "Ich bin rausgeflogen und will eine Erstattung", "No pude entrar, quiero un reembolso",
			"The video paused.\n\nAcme Ltd, VAT no. GB123456789",
			"At 21:19, everything was silent. I paid for this!",
			"No se oía nada. Quiero un reembolso.",
			"The livestream is laggy", "The game kept cutting out", "Your platform lags", "I keep getting disconnected from Brightwell", "Les images sont figées", "Se congelan las imágenes",
			"Se está congelando", "The recital stalls every minute", "Das Konzert war total ruckelig", "Le match se figeait", "El partido se trababa",
			"I reset my password, and then the class froze", "My password works but I couldn't join the webinar", "I changed my password and still get kicked out",
		},
		business: {
			"I was charged twice at 20:14", "Problem with my invoice", "My payment for the webinar failed", "Please freeze my subscription",
			"I cannot pay for the video plan", "There is a glitch in the billing page", "I forgot my password",
			"Meine Rechnung ist falsch", "Problème de facturation", "No puedo cambiar mi suscripción",
			"The payment page is stuck", "Please stop charging my card", "My payment for the video course failed", "Stop my subscription", "Where is my bill?",
			"Necesito la factura para mi trabajo.", "Problème de connexion : j'ai oublié mon mot de passe.", "I can't get past the password screen.",
			"The login screen doesn't accept my password.", "Please call me about the invoice I didn't get.",
			"I forgot my password and can't get in", "I was logged out and my password doesn't work", "No puedo entrar, olvidé mi contraseña", "I didn't hear about my refund",
			"Ich komme nicht rein, Passwort vergessen", "Mot de passe perdu, impossible de me connecter", "Lost my password, so I cannot join",
			"There is a delay with my refund", "My invoice is delayed",
			"I attended the webinar at 20:14. Please send an invoice.", "The billing page froze", "Invoice Request\nFor yesterday, 20:14", "My subscription was frozen",
			"I was charged twice. It happened yesterday at 8:14 pm.", "I can't see my invoice", "Ich war gestern um 20:14 Uhr im Kurs. Bitte die Rechnung!",
		},
		unclear: {
			"My account is frozen", "room 7731, 20:14", "How do I upload a video?", "Where is my flag?", "20:14に止まりました", "",
			"I want a refund, the class at 20:14 was unusable", "Bill Gray, room 7731, 20:14", "room 7731, 20:14\n\nAnna Price\nBank of Ireland", "The paid webinar stopped at 20:14",
			"My card is frozen. How do I enter a new one?", "I can't enter my new card number.", "My card was removed from my account", "The checkout is stuck.", "Do you offer volume licences?",
			"I can't get into my account.", "My order is delayed", "I can't enter the promo code", "I couldn't join the mailing list", "Please freeze my plan until March.",
			"I couldn't see the teacher. I would like a refund.",
			"I couldn't see the host at 21:32.\n\nAcme Ltd, VAT no. GB123456789", "I haven't heard back about the class at 21:47",
			"The teacher vanished at 21:19 and I want a refund",
			"Ich konnte nichts mehr hören. Ich möchte eine Erstattung.", "Je n'entendais plus rien. Je voudrais un remboursement.",
		},
	} {
		for _, ticket := range tickets {
			if got := topicOf(ticket); got != want {
				t.Errorf("%q has topic %d, not %d", ticket, got, want)
			}
		}
	}
}

func TestOnlyANotesLastReferenceCountsAndOnlyOnItsOwnTicket(t *testing.T) {
	const ours, theirs = referenceLabel + "7-0123456789ab", referenceLabel + "8-ba9876543210"
	for note, want := range map[string]string{
		"<p>" + ours + "</p>": "7-0123456789ab", referenceLabel + "7-ffffffffffff lost video. " + ours: "7-0123456789ab",
		theirs: "", ours + " " + theirs: "", "I called her.": "",
	} {
		if got := referenceIn(note, "7"); got != want {
			t.Errorf("%q has %q", note, got)
		}
	}
}
