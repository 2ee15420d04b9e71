package ticketparse

import (
	"slices"
	"strings"
	"unicode"

	"example.com/freezeframe/internal/lane/name"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// Person is someone in the room whom a ticket may mean.
type Person struct {
	apierr.Candidate
	Fit   Fit
	Stays []Stay
	// Crowd says that they stand for more namesakes than are listed.
	Crowd bool

	// company is everybody whom the ticket names, and doubt is a word for somebody else who may be the complainant.
	company []Person
	doubt   string
	// secondHand says that the writer's own words do not name them.
	secondHand bool
}

// fit says how well a phrase fits a person, in the words of the reading's Mention.
func (p *phrase) fit(person *Person, parts []string) Fit {
	f := p.words.fit(parts, p.words.wordsOfID(person.Participant))
	full := f.ID || f.Whole && len(parts) > 1
	partly := f.Words&p.words.meaningful() != p.words.meaningful()
	if !f.ID && !slices.Contains(parts, "jr") && slices.ContainsFunc(p.words, func(w Word) bool { return slices.Contains(w.Parts, "jr") }) {
		return Fit{}
	}
	// Prose has words that are also names, "info@" fits too many, and "Thanks, Anna smith" is not from Anna Kowalska.
	if !full && (p.address || p.prose && p.standing >= inProse || partly && p.standing <= signed) {
		return Fit{}
	}
	f.Words <<= p.offset
	return f
}

// fitter returns fit for many people. A crowd has a thousand of one name, so it judges each name once, unless the phrase has the person's id.
func (p *phrase) fitter() func(*Person) Fit {
	ids, _ := p.words.Terms()
	byName := map[string]Fit{}
	return func(person *Person) Fit {
		if slices.Contains(ids, person.Participant) {
			return p.fit(person, name.Parts(person.Name))
		}
		f, judged := byName[person.Name]
		if !judged {
			f = p.fit(person, name.Parts(person.Name))
			byName[person.Name] = f
		}
		return f
	}
}

// match is the people whom some phrases fit best, and the phrases that fit nobody.
type match struct {
	people        []Person
	found, missed []*phrase
}

func (r *Split) match(people []Person, wanted func(*phrase) bool) (m match) {
	var fits []Fit
	for i := range r.phrases {
		p, found := &r.phrases[i], false
		if !wanted(p) {
			continue
		}
		if fits == nil {
			fits = make([]Fit, len(people))
		}
		fit := p.fitter()
		for j := range people {
			if f := fit(&people[j]); f.Words != 0 {
				found, fits[j] = true, Fit{Words: fits[j].Words | f.Words, ID: fits[j].ID || f.ID, Whole: fits[j].Whole || f.Whole}
			}
		}
		if found {
			m.found = append(m.found, p)
		} else {
			m.missed = append(m.missed, p)
		}
	}
	var covers []uint64
	for _, f := range fits {
		if !slices.Contains(covers, f.Words) {
			covers = append(covers, f.Words)
		}
	}
	for j, f := range fits {
		if f.Words != 0 && !slices.ContainsFunc(covers, func(c uint64) bool { return c != f.Words && c&f.Words == f.Words }) {
			if m.people == nil {
				m.people = make([]Person, 0, len(people)-j)
			}
			m.people = append(m.people, people[j])
			m.people[len(m.people)-1].Fit = f
		}
	}
	return m
}

func standingIn(least, most standing) func(*phrase) bool {
	return func(p *phrase) bool { return p.standing >= least && p.standing <= most }
}

// Complainant returns those of the people, who all fit some of the Mention, who may be the one that the ticket is about.
// It is empty if the complainant is none of them, or is not named.
//
// No episode can show up a wrong person, so the default is to ask. Somebody is taken without a question only if the writer's
// own words name them, and nothing else in the text fits another person (othersNamed).
// The rest of the reading only orders the question's choices.
// Several who fit the same words are told apart by their stays.
func (r *Split) Complainant(people []Person) []Person {
	likely := r.likely(people)
	if len(likely) == 0 {
		return nil
	}
	company := r.match(people, standingIn(introduced, bystander)).people
	writes := includes(r.match(people, standingIn(introduced, trailing)).people, &likely[0])
	doubt := r.doubted(people, writes && (r.firstPerson || !includes(r.match(people, standingIn(declared, inProse)).people, &likely[0])))
	if !likely[0].Fit.Full() && doubt == "" {
		doubt = r.otherSurname(&likely[0])
	}
	others, secondHand := r.othersNamed(people, likely, writes), !r.inOwnWords(&likely[0])
	// A writer who tells of no trouble of their own is less likely than somebody whom they name.
	if writes && !r.suffered {
		likely, others = others, likely
	}
	likely = append(likely, others...)
	for i := range likely {
		likely[i].company, likely[i].doubt, likely[i].secondHand = company, doubt, secondHand
	}
	return likely
}

// likely returns those whom the standing of their name makes the complainant: the writer, or else the subject of a note.
func (r *Split) likely(people []Person) []Person {
	people = keep(people, notAmong(r.match(people, func(p *phrase) bool { return p.denied }).people))
	writers, subjects := r.match(people, standingIn(introduced, trailing)), r.match(people, standingIn(declared, alone))
	signedAtAll := len(writers.found)+len(writers.missed) > 0
	switch {
	case len(writers.people) > 0:
		if !writers.certain() {
			return nil
		}
		same := keep(subjects.people, among(writers.people))
		switch {
		case len(same) > 0:
			return same
		case !r.suffered && subjects.misses(declared):
			return nil
		}
		return writers.people
	case r.suffered && len(subjects.people) > 0:
		// The writer had the trouble, so the subject must be the writer too.
		if slices.ContainsFunc(subjects.found, func(p *phrase) bool { return p.afterWriter && p.standing == declared }) && !subjects.people[0].Fit.ID ||
			!subjects.full() && subjects.found[0].standing == alone && !subjects.found[0].heads || signedAtAll && !subjects.people[0].Fit.ID && !subjects.agrees(writers.missed) {
			return nil
		}
		return subjects.people
	case len(subjects.people) > 0:
		// A customer who is not found may well name another by a first name, where an agent's note gives more.
		if subjects.misses(declared) && !subjects.full() || signedAtAll && !subjects.full() && (r.firstPerson || subjects.found[0].standing == alone) {
			return nil
		}
		return subjects.people
	case signedAtAll || r.firstPerson || subjects.misses(declared):
		return nil
	}
	return r.inProse(people, subjects.missed)
}

// othersNamed returns the people who fit words that the likely ones do not account for.
// It passes over those that a plain complaint has: whom the writer addresses, the host, whom everybody watches, and whoever
// stands in the prose of a writer who gives their name and says that the trouble was their own.
func (r *Split) othersNamed(people, likely []Person, writes bool) (found []Person) {
	parts := name.Parts(likely[0].Name)
	isLikely := among(likely)
	inPlace := among(r.match(people, func(p *phrase) bool {
		return p.standing <= alone || p.standing == relayer || p.standing == inProse && p.tells
	}).people)
	counts := func(p *phrase) bool {
		passedOver := p.addressed || writes && p.besideWriter
		return !passedOver && p.fit(&likely[0], parts).Words == 0
	}
	for _, p := range r.match(people, counts).people {
		watched := p.Role == "host" && !inPlace(&p)
		// In a large room a first name fits many, who must not crowd the complainant out of the question.
		if !isLikely(&p) && !watched && len(found) < MaxCandidates/2 {
			found = append(found, p)
		}
	}
	return found
}

// inOwnWords reports whether the writer's own words name a person. If the trouble is told in a quoted mail, the newest must be theirs too.
func (r *Split) inOwnWords(p *Person) bool {
	one := []Person{*p}
	if len(r.messages) > 1 {
		if above := r.match(one, standingIn(relayer, relayer)); len(above.people) == 0 || !above.certain() {
			return false
		}
	}
	return len(r.match(one, func(named *phrase) bool { return named.standing <= inProse && !named.borrowed }).people) > 0
}

// otherSurname returns an address that has the person's first name, or its initial, with another surname: anna.schmidt@ is not Anna Kowalska's.
func (r *Split) otherSurname(p *Person) string {
	parts := name.Parts(p.Name)
	for _, address := range r.addresses {
		local, _, _ := strings.Cut(address, "@")
		rest := strings.Map(func(r rune) rune {
			if unicode.IsLetter(r) {
				return r
			}
			return -1
		}, keyOf(local))
		if len(parts) == 0 || rest == "" || !strings.Contains(rest, parts[0]) && (rest[0] != parts[0][0] || everyday(rest)) {
			continue
		}
		rest = strings.Replace(rest, parts[0], "", 1)
		if len(rest) > 2 && !slices.ContainsFunc(parts[1:], func(part string) bool { return strings.Contains(rest, part) || strings.HasPrefix(part, rest) }) {
			return address
		}
	}
	return ""
}

// inProse returns whom a note is about that has no writer and marks no subject, as in "Anna joined room 7731 and it froze at 20:14".
func (r *Split) inProse(people []Person, unknown []*phrase) []Person {
	m := r.match(people, standingIn(inProse, inProse))
	if len(m.people) == 0 {
		return nil
	}
	for _, p := range append(unknown, m.missed...) {
		// An unknown name may be the complainant's.
		if !p.prose && !hasDigit(p.String()) && (!m.full() || p.standing == inProse && p.offset < m.found[0].offset && capital(p.String())) {
			return nil
		}
	}
	// "Mark froze" and "Grace's slides froze" are as likely to be said by one who watched them.
	if !m.people[0].Fit.ID && (slices.ContainsFunc(m.people, func(p Person) bool { return p.Role == "host" }) && !m.found[0].tells || m.found[0].shows) {
		return nil
	}
	return m.people
}

// full reports whether someone was found by an id, or by more than one word of their name.
func (m *match) full() bool {
	return slices.ContainsFunc(m.people, func(p Person) bool { return p.Fit.Full() })
}

func (m *match) misses(s standing) bool {
	return slices.ContainsFunc(m.missed, func(p *phrase) bool { return p.standing == s && !p.prose && !p.address && !hasDigit(p.String()) })
}

// certain reports whether the writer's names that fit nobody leave those that do in no doubt.
// A mail from Anna Smith that is signed "Anna" is not Anna Kowalska's, and one from Mark that is signed "Ana" may not be his.
func (m *match) certain() bool {
	for _, p := range m.missed {
		// What stands below the person's name may be a job or a firm. But the first name after the text is the writer's.
		below := p.standing == trailing && slices.ContainsFunc(m.found, func(own *phrase) bool { return own.standing > introduced && own.first <= p.first })
		switch {
		case p.address, p.standing == trailing && (p.prose || p.borrowed || !p.signer):
		case below && (m.full() || !p.signs):
		case !m.full(), p.standing != introduced && !m.agrees([]*phrase{p}):
			return false
		}
	}
	return true
}

// agrees reports whether each of the names may be a short form of the person's, as Kate is of Katherine.
func (m *match) agrees(names []*phrase) bool {
	parts := name.Parts(m.people[0].Name)
	return !slices.ContainsFunc(names, func(p *phrase) bool {
		typed := keyOf(p.String())
		return !p.address && (len(parts) == 0 || len(typed) < 2 || !strings.HasPrefix(parts[0], typed[:2]) || strings.Contains(typed, " ") && !strings.HasSuffix(typed, parts[len(parts)-1]))
	})
}

// Mentioned returns the people whom any of the ticket's words fit.
func (r *Split) Mentioned(people []Person) (all []Person) {
	for _, wanted := range []func(*phrase) bool{standingIn(introduced, alone), standingIn(inProse, bystander)} {
		all = append(all, keep(r.match(people, wanted).people, notAmong(all))...)
	}
	return all
}

// maxSearches bounds the ids, and the names, that a ticket with no room has the index of people searched for.
const maxSearches = 3

// Searches returns the participant ids and the names that may be the complainant's, likeliest first.
func (r *Split) Searches() (ids, names []string) {
	// A word with no digit may be a name or an id.
	var userNames []string
	for _, p := range r.phrases {
		if p.standing >= unplaced || p.prose && p.standing >= inProse {
			continue
		}
		var parts []string
		for _, w := range p.words {
			// In "Anna 7713", the number is a room that does not exist.
			if !w.Filler && !isNumber(w.Typed) {
				parts = append(parts, slices.DeleteFunc(slices.Clone(w.Parts), isInitial)...)
			}
		}
		typed := p.String()
		oneWord := !strings.Contains(typed, " ") && len(typed) <= report.MaxIDBytes
		if oneWord && (hasDigit(typed) || p.address) {
			ids = append(ids, (&Word{Typed: typed}).ids()...)
		} else {
			if oneWord && typed != "" && p.standing <= alone {
				userNames = append(userNames, typed)
			}
			typed = strings.Join(parts, " ")
			if typed != "" && !slices.Contains(names, typed) {
				names = append(names, typed)
			}
		}
	}
	ids = append(ids, userNames...)
	return ids[:min(len(ids), maxSearches)], names[:min(len(names), maxSearches)]
}

// Doubts reports whether the reading's room, which does not exist, was meant as a room all the same.
func (r *Split) Doubts(p apierr.Candidate) bool {
	own := strings.EqualFold(r.Room, p.Participant) || strings.Contains(keyOf(p.Name), keyOf(r.Room))
	return r.Rank <= respelled || r.Rank < Unlikely && !own && len(r.Room) > 2 && (r.Rank == numbered || p.Participant != "")
}

// Respelled returns the reading with "ue", "oe" and "ae" read as the letters that they stand in for, or nil if it has none.
func (r *Split) Respelled() *Split {
	other, changed := *r, false
	other.phrases = slices.Clone(r.phrases)
	for i := range other.phrases {
		words := slices.Clone(other.phrases[i].words)
		for j := range words {
			parts := strings.Fields(umlauts.Replace(strings.Join(words[j].Parts, " ")))
			changed = changed || !words[j].Filler && other.phrases[i].standing <= inProse && !slices.Equal(parts, words[j].Parts)
			words[j].Parts = parts
		}
		other.phrases[i].words = words
	}
	if !changed {
		return nil
	}
	other.Mention = other.mention()
	return &other
}

var umlauts = strings.NewReplacer("ue", "u", "oe", "o", "ae", "a", "aa", "a")

func includes(people []Person, p *Person) bool {
	return slices.ContainsFunc(people, func(q Person) bool { return q.Participant == p.Participant })
}

// among is includes for many people. A first name alone fits thousands in a large room.
func among(people []Person) func(*Person) bool {
	ids := make(map[string]bool, len(people))
	for i := range people {
		ids[people[i].Participant] = true
	}
	return func(p *Person) bool { return ids[p.Participant] }
}

func notAmong(people []Person) func(*Person) bool {
	is := among(people)
	return func(p *Person) bool { return !is(p) }
}

func keep(people []Person, wanted func(*Person) bool) []Person {
	kept := slices.Grow(people[:0:0], len(people))
	for i := range people {
		if wanted(&people[i]) {
			kept = append(kept, people[i])
		}
	}
	return kept
}
