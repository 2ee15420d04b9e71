package ticketparse

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

// Three heads in complaints.txt are no complaints.
const (
	// noComplaint heads the phrases that only look like one.
	noComplaint verdict.Complaint = "none"
	// halt heads those that tell of a freeze only in its plain form, as anything can be stuck or hang.
	halt verdict.Complaint = "halt"
	// ownMicrophone heads those that only name it, which is a complaint if the text has no other.
	ownMicrophone verdict.Complaint = "microphone"
)

// Two words stand for names among those that phrases are sought in.
const ownName, othersName = "ownname", "someone"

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
func (b phrasebook) longest(words []word) (meaning string, length int) {
	length = 1
	for key, end := words[0].text, 1; ; key, end = key+" "+words[end].text, end+1 {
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
func plainly(words []word) (plain []word) {
	for len(words) > 0 {
		form, length := synonyms().longest(words)
		if form != leftOut {
			plain = append(plain, word{cmp.Or(form, words[0].text), words[length-1].token})
		}
		words = words[length:]
	}
	return plain
}

var complaintPhrases = sync.OnceValue(func() phrasebook {
	book := phrasebook{}
	for head, phrase := range entries("complaints.txt") {
		var words []word
		for text := range strings.FieldsSeq(phrase) {
			words = append(words, word{text: text})
		}
		var plain []string
		for _, w := range plainly(words) {
			plain = append(plain, w.text)
		}
		book.add(strings.Join(plain, " "), head)
	}
	return book
})

var (
	// denials, before a phrase, say that it did not happen.
	denials = []string{"no", "not", "never", "didnt", "without", "nothing", "neither", "kein", "keine", "nicht", "sans", "sin"}
	// carriers take a denial on to the next phrase: "didn't get kicked out", "no echo or delay".
	carriers = []string{"get", "been", "have", "had", "see", "notice", "experience", "or", "nor"}
)

// Complaints returns what the ticket is recognised to say went wrong, in order. It looks in the message that gives the time, and then in newer ones.
func (t *Ticket) Complaints() []verdict.Complaint { return t.When.complaints(t.When.source) }

// complaints is Complaints, with the source as it is marked.
func (w *When) complaints(source *message) (made []verdict.Complaint) {
	for _, m := range slices.Concat([]*message{source}, w.newer) {
		made = m.recognised(made)
	}
	return made
}

// ComplaintsAs is Complaints once the names in the text are known. It has OfOther if the text may complain of something else.
//
// No list has every wording, so words are not taken for a freeze by default. If none is recognised, all that goes beyond
// a person, a room, a time and courtesies is such a complaint. Beside a recognised one, it takes a clause of its own.
func (t *Ticket) ComplaintsAs(read *Readings) []verdict.Complaint {
	made := read.text.withUnrecognised(t.When.complaints(read.text))
	if slices.ContainsFunc(made, func(c verdict.Complaint) bool { return c != verdict.OfOther }) || len(t.When.older) == 0 {
		return made
	}
	// An answer to "When did it happen?" has only the time. The complaint is in the thread's first message.
	first := t.When.older[len(t.When.older)-1].marking(read.text.complainant, "")
	return adding(first.withUnrecognised(first.recognised(nil)), made...)
}

func adding(made []verdict.Complaint, more ...verdict.Complaint) []verdict.Complaint {
	for _, c := range more {
		if !slices.Contains(made, c) {
			made = append(made, c)
		}
	}
	return made
}

// withUnrecognised adds what the message says in other words than the listed ones.
func (m *message) withUnrecognised(made []verdict.Complaint) []verdict.Complaint {
	for c := range m.clauses() {
		if len(made) == 0 && m.tellsOfAFreeze(c) {
			made = append(made, verdict.OfFreeze)
		}
	}
	for c := range m.clauses() {
		if len(made) == 0 && m.saysSomething(c) || len(made) > 0 && m.mayComplainToo(c) {
			return adding(made, verdict.OfOther)
		}
	}
	return made
}

// saysSomething reports whether a clause has more than a person, a room, a time and courtesies.
func (m *message) saysSomething(c extent) bool {
	return !every(c, func(i int) bool {
		t := &m.tokens[i]
		hasProblem := m.next(i+1).is(trouble) && !t.used && !t.is(grammar, determiner, article) // "login problem"
		return t.signature || (m.frames(i) || t.is(plea)) && !hasProblem
	})
}

// mayComplainToo reports whether a clause with no listed phrase tells of a trouble, or goes on from one to tell of more.
func (m *message) mayComplainToo(c extent) bool {
	opening := &m.tokens[c.first]
	if opening.signature || !m.saysSomething(c) || m.hasKind(c, well, footer) {
		return false
	}
	listed := func(e extent) bool { return m.phrasesIn(e) != nil || m.tellsOfAFreeze(e) }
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

// recognised adds the complaints whose phrases the message has to those that have been made.
func (m *message) recognised(made []verdict.Complaint) []verdict.Complaint {
	var namesMicrophone bool
	for _, p := range m.phrasesIn(m.all()) {
		namesMicrophone = namesMicrophone || p.meaning == ownMicrophone
		if p.meaning != noComplaint && p.meaning != ownMicrophone {
			each, _ := verdict.ComplaintList(m.meaningInPlace(p)).Each()
			made = adding(made, each...)
		}
	}
	switch {
	case !namesMicrophone || slices.Contains(made, verdict.OfNotHeard):
		return made
	case len(made) == 0:
		return append(made, verdict.OfNotHeard)
	}
	return adding(made, verdict.OfOther)
}

// meaningInPlace returns what a phrase complains of, given whom or what the words around it say that of.
func (m *message) meaningInPlace(p listedPhrase) verdict.Complaint {
	subject := m.subjectOf(p.first)
	// Whoever is stuck themselves is waiting for something.
	watched, waits := m.isWatched(subject), subject.is(writer) && !subject.is(suffers) && slices.Contains([]string{"stuck", "hung"}, m.tokens[p.end-1].key)
	switch {
	case p.meaning == halt && watched && !waits && !m.leadsElsewhere(p.end):
		return verdict.OfFreeze
	case p.meaning == halt:
		return verdict.OfOther
	case p.meaning == verdict.OfFreeze && (!watched || m.placesElsewhere(p.end)):
		return verdict.OfFreeze + "," + verdict.OfOther
	case p.meaning == verdict.OfNoSound && m.isOfWritersVoice(p.extent):
		return verdict.OfNotHeard
	}
	return p.meaning
}

// isOfWritersVoice reports whether the sound that a phrase misses is the writer's: "no sound from me", "they didn't hear my question".
func (m *message) isOfWritersVoice(phrase extent) bool {
	c := m.clauseOf(phrase)
	words := " " + keyOf(m.quote(c)) + " "
	fromWriter := slices.ContainsFunc([]string{" from me ", " von mir ", " de ma part ", " de mi parte "}, func(s string) bool { return strings.Contains(words, s) })
	listeners := m.hasKind(extent{c.first, phrase.first}, third, crowd, others, presenter, relation) && !m.hasKind(extent{c.first, phrase.end}, writer, suffers)
	speaker := m.tokens[phrase.end-1].is(perceives) && m.firstWord(extent{phrase.end, min(phrase.end+4, c.end)}, func(i int) bool {
		return m.tokens[i].is(writer, suffers) && !m.prev(i).is(during) && !strings.HasPrefix(m.tokens[i].key, "on ")
	}) != ""
	return fromWriter || listeners && speaker
}

// listedPhrase is one of complaints.txt, and the tokens that have it. One that is denied means noComplaint.
type listedPhrase struct {
	meaning verdict.Complaint
	extent
}

// word is one of a token's.
type word struct {
	text  string
	token int
}

// phrasesIn returns the listed phrases of some tokens.
func (m *message) phrasesIn(e extent) (found []listedPhrase) {
	var clause []word
	for i := e.first; i < e.end; i++ {
		switch t := &m.tokens[i]; {
		case t.signature:
		case t.name && !strings.Contains(m.complainant, t.key):
			clause = append(clause, word{othersName, i})
		case t.name || m.mayBeName(i):
			clause = append(clause, word{ownName, i})
		default:
			for text := range strings.FieldsSeq(t.key) {
				clause = append(clause, word{text, i})
			}
		}
		if i+1 == e.end || m.tokens[i+1].pause >= comma {
			found, clause = phrasesAmong(found, clause), clause[:0]
		}
	}
	return found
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

// phrasesAmong adds those of a clause's words.
func phrasesAmong(found []listedPhrase, words []word) []listedPhrase {
	var denied, apologises bool
	for words = plainly(words); len(words) > 0; {
		phrase, length := complaintPhrases().longest(words)
		meaning, first := verdict.Complaint(phrase), words[0].text
		switch {
		case meaning == "":
			denied = slices.Contains(denials, first) || denied && slices.Contains(carriers, first)
			apologises = apologises || first == apologising
		case meaning == verdict.OfDelay && apologises,
			denied && !slices.Contains(denials, first), // "no freezing no sound" still tells of the second
			// "I could not hear Jon, his mic was off"
			(first == "his" || first == "her") && slices.ContainsFunc(found, func(p listedPhrase) bool { return p.meaning == verdict.OfNoSound }):
			meaning = noComplaint
		}
		if meaning != "" {
			found = append(found, listedPhrase{meaning, extent{words[0].token, words[length-1].token + 1}})
		}
		words = words[length:]
	}
	return found
}

// missesWriter reports whether the token at i is the subject of words such as "couldn't hear me".
func (m *message) missesWriter(i int) bool {
	return m.next(i+1).is(fails) && m.next(i+2).is(perceives) && m.next(i+3).key == "me"
}

// failsToJoin reports whether the token at i is the "join" of "couldn't join", in a text that tells of no other trouble.
func (m *message) failsToJoin(i int) bool {
	return m.token(i).is(joined) && m.prev(i).is(fails) && !m.namesTrouble
}

// AboutEverybody reports whether the ticket complains of a trouble that a crowd had: "it froze for everyone".
func (t *Ticket) AboutEverybody() bool {
	return t.When.source.find(crowd) != nil && len(t.Complaints()) > 0
}
