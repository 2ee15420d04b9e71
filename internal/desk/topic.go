package desk

import (
	"regexp"
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query/ticketparse"
)

// topic is what a ticket's words say that it is about. The reports alone cannot tell: after a keynote's outage, everybody
// who asks for an invoice has had an episode.
type topic int

const (
	// unclear tickets get a note only if they give a time, and lead to a verdict.
	unclear topic = iota
	// trouble with picture or sound always gets a note.
	trouble
	// business, such as billing, never does.
	business
)

// words returns a pattern for any word of some lists. A * stands for any letters.
func words(lists ...string) string {
	return "(?:" + strings.NewReplacer(", ", "|", "*", `\pL*`).Replace(strings.Join(lists, ", ")) + ")"
}

// whole matches any of some patterns as whole words.
func whole(patterns ...string) *regexp.Regexp {
	return regexp.MustCompile(`(?:^|\PL)(?:` + strings.Join(patterns, "|") + `)(?:\PL|$)`)
}

// Every complaint that the cluster knows is one here too. These lists have a line each for English, German, French and Spanish.
var (
	// stems are said of little but a call, in any form and of any subject. The cluster is stricter, as its words can lead to an all-clear.
	stems = words(
		`fro+z*, fre+z*, lag, lags, lagg*, stutter*, glitch*, buffer*, choppy, pixel+at*, robotic, garbled, jerky, judder*, jitter*, crackl*, blurry, unwatchable, inaudible, drop ?outs?, disconnect*, kicked, stall(?:s|ed|ing)?, hung, seized up, stood still, cut(?:s|ting)? out, br(?:oke|eaking) up, out of sync, (?:couldn.?t|could not|can.?t|cannot) hear`,
		`eingefroren, einfrier*, fror, friert, *ruckel*, ruckler*, standbild*, aussetzer*, abgehackt, stock(?:t|te|ten), verpixelt`,
		`fig[ée]*, gel[ée]e?s?, saccad*, coupures?, hach[ée]*, déconnect*`,
		`congel*, entrecort*, trab[óa], trab[aá](?:n|ba|ban|ndo|ndose|d[oa]s?), desconect*`)
	symptoms = "(?:" + ticketparse.Symptom + "|" + stems + ")"
	// media are what a fault befalls, and faults are said of anything.
	media = words(
		`videos?, audio, sound, picture, image, screen, stream*, camera, voice, mic, microphone, connection, call, slides?`,
		`bild*, ton, verbindung, übertragung, kamera`,
		`vidéo, son, écran, connexion, caméra`,
		`vídeo, imagen, sonido, pantalla, conexión, cámara`)
	faults = "(?:" + stops + "|" + words(
		`no, not, \pL+n.t, cannot, lost, los[ei]*, broke*, fail*, bad, poor, terrible, awful, unusable, problems?, issues?, trouble, went, gone`,
		`kein*, nicht, weg, schlecht*, störung*, probleme?`,
		`pas, plus, bloqu*, perdu*, problèmes?, mauvais*`,
		`sin, perd*, problemas?, mal*`) + ")" //nolint:misspell // It is Spanish.
	// stops are the faults that may tell of a call even if nothing says what they befell.
	stops = words(
		`stop*, stuck, hang*, drop*, cut*, black, blank, died, crash*`,
		`hing, häng*, schwarz*, abgebrochen, stehen, ausgefallen`,
		`coup[ée]e?s?, coup(?:ait|er), noire?`,
		`cort*, negra, par[óo]`)
	// senses are what a person could not do.
	senses = words(
		`see, seen, saw, hear*, watch*, listen*, visible, audible`,
		`sehen, sah, gesehen, hör*, gehört`,
		`voir, voyai*, vu, entend*`,
		`ver, ve[íi]a*, o[íi]r, o[íi]a*, escuch*`)
	// attendance is all that it takes to say when somebody was in a meeting, or when something happened that another clause tells of.
	attendance = words(
		`i, we, it, that, this, was, were, the, a, your, my, our, at, on, in, for, from, to, around, about, am, pm, last, today, yesterday, night, morning, afternoon, evening, *day, attended, joined, booked, bought, happened`,
		`ich, wir, es, das, war*, habe*, im, um, am, gegen, uhr, heute, gestern, *tag, abend, teilgenommen, gebucht`,
		`j, je, ai, c, étai*, au, à, le, la, du, vers, h, hier, soir, assisté, réservé`,
		`fue, estuve, asistí, en, el, al, las, ayer, hoy`)
	meetings = words(
		`webinars?, class(?:es)?, meetings?, lessons?, sessions?, lectures?, presentations?, keynote, talk, workshop, seminar, course, training, event, demo, room`,
		`*kurs, *stunde, vortrag, sitzung, besprechung, raum`,
		`cours, réunion, webinaire, séance, salle`,
		`clase, reunión, sesión, curso, seminario, sala`)
	// affairs are a customer's other business.
	affairs = words(
		`(?:my|our|your|the|a|this|last|latest|monthly|wrong) bill, bill(?:s|ed|ing), invoic*, *charg(?:e|es|ed|ing), pay, paid, pay(?:ment|ments|ing|pal), refund*, subscri*, membership, receipts?, prices?, pricing, vat, tax, renew*, coupon, discount, bank, passwords?`,
		`*rechnung*, *zahlung*, abgebucht, abbuchung*, *erstattung*, abo, abonnement*, passwort, preis*`,
		`factur*, paiement*, prélev*, prélèv*, débit[ée]*, rembours*, mot de passe, tarif*`,
		`pagos?, cobr*, reembols*, suscripci*, contraseña, precio*`)
	// holdings can be frozen too, but many a ticket names one only to say who is writing.
	holdings = words(`account, plan, card`, `*konto, *karte`, `compte, carte`, `cuenta, tarjeta`)
)

// The words that may stand between a fault and the thing that it is said of.
var (
	beforeObject = words(`in, on, with, to, of, my, our, the, a, an, your, this, new, old, credit, debit`, `mit, bei, mein*, der, die, das, dem`, `de, avec, mon, ma, mes, le, la`, `con, en, mi, el`)
	afterSubject = words(`page, form, screen, portal, is, are, was, were, has, have, been, got, gets, keeps, kept, seems, still, just`, `ist, wurde`, `est, a, été`, `está, fue, se`)
)

var (
	symptom, medium, fault, stop, meeting, affair = whole(symptoms), whole(media), whole(faults), whole(stops), whole(meetings), whole(affairs)

	sense, mereAttendance = whole(senses), regexp.MustCompile(`^\PL*(?:(?:` + attendance + "|" + meetings + `)(?:\PL+|$))*$`)

	otherThings = "(?:" + affairs + "|" + holdings + ")"
	mishaps     = "(?:" + symptoms + "|" + faults + ")"
	// ofOtherThings is a mishap that is said of business, as in "freeze my subscription" or "the payment page is stuck",
	// or a medium that only describes some, as in "the video plan".
	ofOtherThings = whole(
		mishaps+"(?: "+beforeObject+")* "+otherThings+"(?: "+afterSubject+")*",
		otherThings+"(?: "+afterSubject+")* "+mishaps,
		media+" "+otherThings,
		// These are no media: the page of some business, a call on the phone, and the French for signing in.
		"(?:"+otherThings+"|log ?in|sign.?in) screen", "call (?:me|us)", "connexion.*mot de passe")
	// aboutAMeeting is a word of business that only describes a meeting: "the paid webinar", "the class on tax".
	aboutAMeeting = whole(affairs+" "+meetings, meetings+" (?:on|about) "+affairs)
	// purchase is what was paid for, which need not be what failed: "my payment for the video course failed".
	purchase = regexp.MustCompile("(" + affairs + `(?: \pL+)?) (?:for|für|pour|por|para) (?:[\pL'’]+ ){1,2}(?:` + media + "|" + meetings + `)\b`)

	// credential is what somebody who cannot get in, or is signed out, may lack. That is then no complaint of a call.
	credential = whole(`pass(?:word|code)s?|passwort\pL*|kennwort|mot de passe|contraseña`)

	sentenceEnds = regexp.MustCompile(`[.!?](?:\s|$)|\n`)
	clauseEnds   = regexp.MustCompile(`[.,;!?](?:\s|$)|\n|\s(?:-|and|but|because|since|as|so|when|while|after|und|aber|weil|et|mais|car|y|pero|porque)\s`)
	// signature is the last lines of a text, if each of their words has a capital, as a person's or a firm's name does.
	signature = regexp.MustCompile(`(\S)(?:\s*\n *\p{Lu}\p{Ll}+(?:[ ,&|-]+(?:of |\p{Lu}\pL*)+)*)+\s*$`)
)

// topicOf goes by what each fault is said of, so that "the paid webinar froze" is trouble and "freeze my subscription" is not.
// A needless note costs less than a missing one. So a ticket is business only if nothing in it may tell of a call that went wrong.
func topicOf(text string) topic {
	mayBeTrouble, ofSigningIn := false, credential.MatchString(strings.ToLower(text))
	for _, clause := range clausesOf(text) {
		if ofSigningIn && !meeting.MatchString(clause) && !medium.MatchString(clause) {
			clause = ticketparse.WithSymptoms(clause, verdict.OfFailedJoin, verdict.OfBeingDropped)
		} else {
			clause = ticketparse.WithSymptoms(clause)
		}
		rest := ofOtherThings.ReplaceAllString(clause, " ")
		unbought := ofOtherThings.ReplaceAllString(purchase.ReplaceAllString(clause, "$1"), " ")
		ofACall := medium.MatchString(rest) || meeting.MatchString(unbought)
		if symptom.MatchString(rest) || symptom.MatchString(clause) && ofACall || medium.MatchString(unbought) && fault.MatchString(unbought) {
			return trouble
		}
		mayBeTrouble = mayBeTrouble || stop.MatchString(rest) || meeting.MatchString(unbought) && fault.MatchString(unbought)
	}
	mayBeTrouble = mayBeTrouble || slices.ContainsFunc(append(clausesOf(text), sentenceEnds.Split(strings.ToLower(text), -1)...), leavesBusiness)
	if !mayBeTrouble && slices.ContainsFunc(clausesOf(signature.ReplaceAllString(text, "$1")), affair.MatchString) {
		return business
	}
	return unclear
}

// leavesBusiness reports whether some words speak of no business, but of picture or sound, or of something that happened at a time.
// What they say of it need not be known, as no list has all the ways in which a call goes wrong.
func leavesBusiness(part string) bool {
	if affair.MatchString(part) {
		return false
	}
	return medium.MatchString(part) || sense.MatchString(part) || !mereAttendance.MatchString(part) && givesTime(Message{Text: part})
}

func clausesOf(text string) []string {
	clauses := clauseEnds.Split(strings.ToLower(text), -1)
	for i, clause := range clauses {
		clauses[i] = aboutAMeeting.ReplaceAllString(clause, " meeting ")
	}
	return clauses
}
