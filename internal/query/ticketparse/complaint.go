package ticketparse

import (
	"slices"
	"strings"
	"sync"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

// noComplaint heads the phrases that only look like one.
const noComplaint verdict.Complaint = "none"

// complaintPhrases has the complaint of each phrase, by key. A key that only begins a longer phrase has "".
var complaintPhrases = sync.OnceValue(func() map[string]verdict.Complaint {
	phrases := map[string]verdict.Complaint{}
	for head, phrase := range entries("complaints.txt") {
		phrases[phrase] = verdict.Complaint(head)
		for i, r := range phrase {
			if _, listed := phrases[phrase[:i]]; r == ' ' && !listed {
				phrases[phrase[:i]] = ""
			}
		}
	}
	return phrases
})

// denials, just before a phrase, say that it did not happen.
var denials = []string{"no", "not", "never", "didnt", "wasnt", "isnt", "without", "nothing", "kein", "keine", "nicht", "sans", "sin"}

// Complaint returns the first thing that the ticket says went wrong, or "". It looks in the message that gives the time, and then in newer ones.
func (t *Ticket) Complaint() verdict.Complaint {
	for _, m := range slices.Concat([]*message{t.When.source}, t.When.newer) {
		if complaint := m.complaint(); complaint != "" {
			return complaint
		}
	}
	return ""
}

func (m *message) complaint() verdict.Complaint {
	var clause []string
	for i := range m.tokens {
		t := &m.tokens[i]
		if t.pause >= comma {
			if complaint := complaintIn(clause); complaint != "" {
				return complaint
			}
			clause = clause[:0]
		}
		if !t.signature && !m.mayBeName(i) {
			clause = slices.AppendSeq(clause, strings.FieldsSeq(t.key))
		}
	}
	return complaintIn(clause)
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

// complaintIn returns the first complaint in the words of a clause that is not denied.
func complaintIn(words []string) verdict.Complaint {
	phrases := complaintPhrases()
	for at := 0; at < len(words); at++ {
		var complaint verdict.Complaint
		length := 0
		for key, end := words[at], at+1; ; key, end = key+" "+words[end], end+1 {
			found, listed := phrases[key]
			if found != "" {
				complaint, length = found, end-at
			}
			if !listed || end == len(words) {
				break
			}
		}
		denied := at > 0 && slices.Contains(denials, words[at-1])
		if complaint != "" && complaint != noComplaint && !denied {
			return complaint
		}
		at += max(0, length-1)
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
