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
)

// Complaint returns the first thing that the ticket says went wrong, or "". It looks in the message that gives the time, and then in newer ones.
func (t *Ticket) Complaint() verdict.Complaint { return t.ComplaintBeside(noComplaint) }

// ComplaintBeside returns the first complaint of another kind than the given one, or "".
func (t *Ticket) ComplaintBeside(but verdict.Complaint) verdict.Complaint {
	for _, m := range slices.Concat([]*message{t.When.source}, t.When.newer) {
		if complaint := m.complaint(but); complaint != "" {
			return complaint
		}
	}
	return ""
}

func (m *message) complaint(but verdict.Complaint) verdict.Complaint {
	var clause []string
	for i := range m.tokens {
		t := &m.tokens[i]
		if t.pause >= comma {
			if complaint := complaintIn(clause, but); complaint != "" {
				return complaint
			}
			clause = clause[:0]
		}
		if !t.signature && !m.mayBeName(i) {
			clause = slices.AppendSeq(clause, strings.FieldsSeq(t.key))
		}
	}
	return complaintIn(clause, but)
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

// complaintIn returns the first complaint in the words of a clause that is not denied, and is of another kind than but.
func complaintIn(words []string, but verdict.Complaint) verdict.Complaint {
	var denied, apologises bool
	for words = plainly(words); len(words) > 0; {
		meaning, length := complaintPhrases().longest(words)
		switch complaint := verdict.Complaint(meaning); {
		case complaint == "":
			denied = slices.Contains(denials, words[0]) || denied && slices.Contains(carriers, words[0])
			apologises = apologises || words[0] == apologising
		case complaint == noComplaint, complaint == but, complaint == verdict.OfDelay && apologises:
		case denied && !slices.Contains(denials, words[0]): // "no freezing no sound" still tells of the second
		default:
			return complaint
		}
		words = words[length:]
	}
	return ""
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
	return t.When.source.find(crowd) != nil && t.Complaint() != ""
}
