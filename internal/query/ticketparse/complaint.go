package ticketparse

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

// noComplaint heads the phrases that only look like one.
const noComplaint verdict.Complaint = "none"

// phrasebook has what each phrase stands for, by key. A key that only begins a longer phrase has "".
type phrasebook map[string]string

func (b phrasebook) add(phrase, meaning string) {
	b[phrase] = meaning
	for i, r := range phrase {
		if _, listed := b[phrase[:i]]; r == ' ' && !listed {
			b[phrase[:i]] = ""
		}
	}
}

// longest returns what the longest phrase that begins the words stands for, and its length. With none, that is "" and one word.
func (b phrasebook) longest(words []string) (meaning string, length int) {
	length = 1
	for key, end := words[0], 1; ; key, end = key+" "+words[end], end+1 {
		found, listed := b[key]
		if found != "" {
			meaning, length = found, end
		}
		if !listed || end == len(words) {
			return meaning, length
		}
	}
}

// Two heads in synonyms.txt that the code knows.
const leftOut, apologising = "filler", "apology"

var synonyms = sync.OnceValue(func() phrasebook {
	book := phrasebook{}
	for head, phrase := range entries("synonyms.txt") {
		book.add(phrase, head)
	}
	return book
})

// plainly returns words with one form for all that mean the same, and without fillers.
func plainly(words []string) (plain []string) {
	for len(words) > 0 {
		word, length := synonyms().longest(words)
		if word != leftOut {
			plain = append(plain, cmp.Or(word, words[0]))
		}
		words = words[length:]
	}
	return plain
}

var complaintPhrases = sync.OnceValue(func() phrasebook {
	book := phrasebook{}
	for head, phrase := range entries("complaints.txt") {
		book.add(strings.Join(plainly(strings.Fields(phrase)), " "), head)
	}
	return book
})

var (
	// denials, before a phrase, say that it did not happen.
	denials = []string{"no", "not", "never", "didnt", "without", "nothing", "neither", "kein", "keine", "nicht", "sans", "sin"}
	// carriers take a denial on to the next phrase: "didn't get kicked out", "no echo or delay".
	carriers = []string{"get", "been", "have", "had", "see", "notice", "experience", "or", "nor"}
	// vagueHalts may tell of something else than a stop: "went green", "failed to start".
	vagueHalts = []string{"went", "failed", "disconnected"}
	// aspects follow a word for the picture, and can drop or stop while that goes on.
	aspects = []string{"quality", "resolution", "brightness", "volume", "recording", "download", "upload", "link", "controls", "button", "chat"}
	// notWatched is the media whose loss may lie in a person's own devices, where the reports do not see it.
	notWatched = []string{"mic", "microphone", "camera", "webcam", "preview", "sound", "audio", "voice", "connection"}
)

// Complaints returns what the ticket is recognised to say went wrong, in order. It looks in the message that gives the time, and then in newer ones.
func (t *Ticket) Complaints() (made []verdict.Complaint) {
	for _, m := range slices.Concat([]*message{t.When.source}, t.When.newer) {
		made, _ = m.complaints(made, m.all())
	}
	return made
}

// ComplaintsAs is Complaints once the names in the text are known. It has OfOther if the text may complain of something else.
//
// No list has every wording, so words are not taken for a freeze by default. If none is recognised, all that goes beyond
// a person, a room, a time and courtesies is such a complaint. Beside a recognised one, it takes a clause of its own.
func (t *Ticket) ComplaintsAs(read *Readings) []verdict.Complaint {
	made, m := t.Complaints(), read.text
	if slices.Contains(made, verdict.OfOther) {
		return made
	}
	for c := m.clauseAt(0); c.first < c.end && len(made) == 0; c = m.clauseAt(c.end) {
		if m.tellsOfAFreeze(c) {
			made = append(made, verdict.OfFreeze)
		}
	}
	for c := m.clauseAt(0); c.first < c.end; c = m.clauseAt(c.end) {
		if len(made) == 0 && m.saysSomething(c) || len(made) > 0 && m.mayComplainToo(c) {
			return append(made, verdict.OfOther)
		}
	}
	return made
}

// tellsOfAFreeze reports whether a clause says, in whatever words, that what somebody was watching stopped or was lost. That is what the reports measure.
func (m *message) tellsOfAFreeze(c extent) bool {
	// A token can be a phrase, such as "my camera" or "I lost".
	has := func(words ...string) bool {
		return slices.ContainsFunc(m.tokens[c.first:c.end], func(t token) bool {
			return slices.ContainsFunc(strings.Fields(t.key), func(word string) bool { return slices.Contains(words, word) })
		})
	}
	ceased := (m.hasKind(c, halts) && !has(vagueHalts...) || has("lost")) && !m.ceasesInPart(c)
	// Somebody who dropped from a room or lost it may have been thrown out.
	watched := (m.hasKind(c, media) || m.hasRoom(c) && !has("dropped", "lost")) && !has(notWatched...)
	denied := m.negated(c) || m.hasKind(c, fails) || has(denials...)
	return (ceased && watched || m.hasKind(c, freezes)) && !denied
}

// ceasesInPart reports whether a clause names the picture only to say which other thing stopped or was lost:
// "the video quality dropped", "the picture lost focus", "I lost the link to the stream", "my phone died during the video".
func (m *message) ceasesInPart(c extent) bool {
	ceases := func(t token) bool { return t.is(halts) || strings.Contains(t.key, "lost") }
	verb := c.first + slices.IndexFunc(m.tokens[c.first:c.end], ceases)
	shown := c.first + slices.IndexFunc(m.tokens[c.first:c.end], func(t token) bool { return t.is(media) })
	switch {
	case shown < c.first:
		return false
	case shown > verb:
		return m.hasKind(extent{verb, shown}, during) || m.firstWord(extent{verb, shown}, m.leadsAway) != ""
	}
	losesSomething := m.tokens[verb].key == "lost" && !m.token(verb-1).is(copula) && m.token(verb-1).key != "got"
	return losesSomething || slices.Contains(aspects, m.token(shown+1).key)
}

func (m *message) leadsAway(i int) bool { return m.tokens[i].key == "to" || m.tokens[i].key == "for" }

// saysSomething reports whether a clause has more than a person, a room, a time and courtesies.
func (m *message) saysSomething(c extent) bool {
	return !every(c, func(i int) bool { return m.frames(i) || m.tokens[i].signature || m.tokens[i].is(plea) })
}

// mayComplainToo reports whether a clause with no listed phrase tells of a trouble, or goes on from one to tell of more.
func (m *message) mayComplainToo(c extent) bool {
	opening := &m.tokens[c.first]
	if opening.signature || !m.saysSomething(c) || m.hasKind(c, well, footer) {
		return false
	}
	listed := func(e extent) bool { _, found := m.complaints(nil, e); return found || m.tellsOfAFreeze(e) }
	addsOn := opening.key == "and" || opening.key == "plus" || opening.key == "also" || opening.is(then)
	tellsOfTrouble := m.troubleIn(c) >= 0 && m.hasKind(c, media, perceives)
	return (tellsOfTrouble || m.describesMedia(c) || addsOn && listed(extent{m.sentenceOf(c).first, c.first})) && !listed(c)
}

// describesMedia reports whether a clause says how the picture or the sound was, in a word that is not known. Nobody tells support that for no reason.
func (m *message) describesMedia(c extent) bool {
	for i := c.first; i < c.end-1; i++ {
		t := &m.tokens[i]
		seemed := t.key == "looked" || t.key == "sounded"
		if subject := t.is(media) && t.key != "connection" && !t.name; subject || seemed {
			unknown := m.firstWord(extent{i + 1, c.end}, func(i int) bool { return m.tokens[i].unknown() })
			return unknown != "" && !m.hasKind(extent{c.first, i}, plea, writer) && !m.carriedOn(i+1)
		}
	}
	return false
}

// carriedOn reports whether the words from i on say that something was not hit: "the sound carried on".
func (m *message) carriedOn(i int) bool {
	return slices.Contains([]string{"carried", "continued", "continues"}, m.token(i).key)
}

// complaints adds those of some tokens to the ones that have been made. Listed says that the tokens have a phrase, even if it is denied.
func (m *message) complaints(made []verdict.Complaint, e extent) (_ []verdict.Complaint, listed bool) {
	var clause []string
	for i := e.first; i < e.end; i++ {
		if t := &m.tokens[i]; !t.signature && !m.mayBeName(i) {
			clause = slices.AppendSeq(clause, strings.FieldsSeq(t.key))
		}
		if i+1 == e.end || m.tokens[i+1].pause >= comma {
			var found bool
			made, found = complaintsIn(made, clause)
			clause, listed = clause[:0], listed || found
		}
	}
	return made, listed
}

// mayBeName reports whether a word has a capital that its place does not explain, or is beside one: "room Echo", "Echo Lee".
// German gives every noun one.
func (m *message) mayBeName(i int) bool {
	t := &m.tokens[i]
	if !m.cased || m.titled || m.foreign || !capital(t.text) || strings.Contains(t.key, " ") || t.text == strings.ToUpper(t.text) {
		return false
	}
	surnameFollows := i+1 < len(m.tokens) && m.tokens[i+1].pause == space && m.tokens[i+1].unknown() && capital(m.tokens[i+1].text)
	return t.pause == space || surnameFollows
}

// complaintsIn is complaints for the words of a clause.
func complaintsIn(made []verdict.Complaint, words []string) (_ []verdict.Complaint, listed bool) {
	var denied, apologises bool
	for words = plainly(words); len(words) > 0; {
		meaning, length := complaintPhrases().longest(words)
		listed = listed || meaning != ""
		ofAnother := words[0] == "his" || words[0] == "her"
		switch complaint := verdict.Complaint(meaning); {
		case complaint == "":
			denied = slices.Contains(denials, words[0]) || denied && slices.Contains(carriers, words[0])
			apologises = apologises || words[0] == apologising
		case complaint == noComplaint, complaint == verdict.OfDelay && apologises:
		case denied && !slices.Contains(denials, words[0]): // "no freezing no sound" still tells of the second
		case ofAnother && slices.Contains(made, verdict.OfNoSound): // "I could not hear Jon, his mic was off"
		default:
			each, _ := verdict.ComplaintList(meaning).Each()
			made = append(made, slices.DeleteFunc(each, func(c verdict.Complaint) bool { return slices.Contains(made, c) })...)
		}
		words = words[length:]
	}
	return made, listed
}

// missesWriter reports whether the token at i is the subject of words such as "couldn't hear me".
func (m *message) missesWriter(i int) bool {
	return m.next(i+1).is(fails) && m.next(i+2).is(perceives) && m.next(i+3).key == "me"
}

// failsToJoin reports whether the token at i is the "join" of "couldn't join", in a text that tells of no other trouble.
func (m *message) failsToJoin(i int) bool {
	return m.tokens[i].is(joined) && m.prev(i).is(fails) && !m.namesTrouble
}

// AboutEverybody reports whether the ticket complains of a trouble that a crowd had: "it froze for everyone".
func (t *Ticket) AboutEverybody() bool {
	return t.When.source.find(crowd) != nil && len(t.Complaints()) > 0
}
