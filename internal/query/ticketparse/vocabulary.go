package ticketparse

import (
	"embed"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync"

	"example.com/freezeframe/internal/lane/name"
)

// kind is one thing that a word or a phrase can be in a ticket. The files in vocabulary/ list the words of each.
type kind string

// Numbers, and times of day. The value, where there is one, is in brackets.
const (
	count    kind = "count"    // eight (8)
	article  kind = "article"  // the "an" of "an hour"
	few      kind = "few"      // a few
	unit     kind = "unit"     // minutes (60 s)
	length   kind = "length"   // half an hour (1800 s)
	meridiem kind = "meridiem" // pm (12 h)
	oclock   kind = "oclock"
	ish      kind = "ish"
	noon     kind = "noon"     // midnight (0 h)
	fraction kind = "fraction" // quarter (15 min); German "halb" counts back (-30)
	plus     kind = "plus"     // follows the hour: y cuarto (15 min), moins le quart (-15)
	past     kind = "past"     // ten past eight
	to       kind = "to"       // ten to eight; 8:10 to 8:20
	at       kind = "at"       // what stands before a time
	from     kind = "from"     // what opens a range
	since    kind = "since"    // stands before the time from which a trouble went on
	just     kind = "just"     // shortly after
	after    kind = "after"
	before   kind = "before"
	later    kind = "later" // earlier (-1)
	into     kind = "into"
	ago      kind = "ago"
	agoFirst kind = "agofirst" // "ago" in the languages that put it first
	recent   kind = "recent"   // the last 15 minutes
	justNow  kind = "now"
	present  kind = "present"  // "now", which is a time only beside a trouble
	bound    kind = "bound"    // less than
	position kind = "position" // a time that no clock gives: near the end
	stage    kind = "stage"    // such a time that is a part of the meeting: end, middle
	dayPart  kind = "daypart"  // evening (3)
)

// Days and zones.
const (
	daysAgo    kind = "daysago"    // yesterday (1)
	orTomorrow kind = "ortomorrow" // mañana
	coming     kind = "coming"     // next, before a weekday
	weekday    kind = "weekday"    // Sunday (0)
	month      kind = "month"
	nth        kind = "nth"     // the "rd" of 3rd
	ordinal    kind = "ordinal" // third (3)
	holiday    kind = "holiday" // Christmas Day (1225)
	weekend    kind = "weekend"
	period     kind = "period"  // year
	someDay    kind = "someday" // a day that cannot be worked out: the other day
	on         kind = "on"      // what stands before a date
	of         kind = "of"
	timeWord   kind = "time"     // Berlin time
	timeOf     kind = "timeof"   // heure de Paris
	zoneTalk   kind = "zonetalk" // says that a zone matters, and not which
	livesIn    kind = "livesin"
	in         kind = "in" // in London
)

// What a time or a day is said of.
const (
	trouble     kind = "trouble"
	overdue     kind = "overdue"  // the ticket may be days older than its trouble: delay, still
	resends     kind = "resends"  // the text was first sent on an earlier day
	excepts     kind = "excepts"  // sets a day apart, or compares with it: except, like
	comes       kind = "comes"    // its clause may tell of a day to come: is, need
	sideRoom    kind = "sideroom" // breakout
	answer      kind = "answer"   // replied
	outdated    kind = "outdated" // may take a room back: old
	media       kind = "media"    // what a trouble befalls: picture, sound
	shown       kind = "shown"    // what somebody shows to others: slides, talk
	aside       kind = "aside"    // joined, left, was fine: holds for its whole clause
	errand      kind = "errand"   // wrote, paid: holds for the next few words
	filed       kind = "filed"    // labels the time at which a form was sent
	instance    kind = "instance" // picks one occurrence of a trouble: worst, first noticed
	joined      kind = "joined"
	figure      kind = "figure" // marks a number as a price, a version or a measure
	starts      kind = "starts"
	event       kind = "event" // class, webinar
	correction  kind = "correction"
	conjunction kind = "conjunction" // opens a clause
	determiner  kind = "determiner"
	lasts       kind = "lasts"  // stands before how long something took: lasted, every
	denies      kind = "denies" // was fine, not, usually
	previous    kind = "previous"
	then        kind = "then"
	repeated    kind = "repeated" // kept, a few times
	again       kind = "again"
	mistaken    kind = "mistaken" // is wrong
	sameThing   kind = "same"     // stands for a trouble or a time that was told before: mine, the same time
)

// The words by which a clause tells of the trouble, of something else, or of nothing.
const (
	frame     kind = "frame"     // may stand with a time, and tells of nothing
	plea      kind = "plea"      // asks us to look at it
	irregular kind = "irregular" // a past tense that does not end in -ed
	copula    kind = "copula"    // was
	halts     kind = "halts"     // a trouble only if said of the picture or the sound: stopped, went
	freezes   kind = "freezes"   // a verb that is said of nothing but the trouble
	happens   kind = "happens"   // stands for whatever was told before it
	fails     kind = "fails"     // could not
	during    kind = "during"    // opens words for where or on what it happened
	embeds    kind = "embeds"    // that, why, which
	meanwhile kind = "when"
	attends   kind = "attends"
	clockTalk kind = "clocktalk" // says that a time is not to be taken as it stands
	retracts  kind = "retracts"  // may open a correction: sorry, no
	occasion  kind = "occasion"  // tells one meeting from another: trial, usual
	well      kind = "well"      // was fine
	third     kind = "third"     // he, her, whose
	person    kind = "person"    // a label that is also a noun for somebody: customer
	speaker   kind = "speaker"   // labels a turn in a chat: agent, bot
	identity  kind = "identity"  // whose name somebody was there under: account, laptop
)

// Rooms and people.
const (
	roomLabel     kind = "room"
	idLabel       kind = "id"        // room number
	reference     kind = "reference" // its number is not a room: order, ticket
	greeting      kind = "greeting"
	signOff       kind = "signoff"
	footer        kind = "footer" // sent from my phone
	postscript    kind = "postscript"
	intro         kind = "intro" // my name is
	here          kind = "here"
	label         kind = "label"         // customer, on behalf of
	contact       kind = "contact"       // spoke with
	ofComplainant kind = "ofcomplainant" // may be in the label of a form's field for the complainant: full, your
	office        kind = "office"        // a part that somebody else may have: contact, lead
	whoWord       kind = "who"
	forWord       kind = "for"
	title         kind = "title"
	relation      kind = "relation"  // my colleague
	others        kind = "others"    // several viewers, she
	crowd         kind = "crowd"     // everyone
	presenter     kind = "presenter" // stands before someone who is not the complainant
	perceives     kind = "perceives" // could not hear
	presents      kind = "presents"  // was talking
	reports       kind = "reports"   // follows the complainant
	says          kind = "says"      // does so only if a trouble follows
	loses         kind = "loses"     // follows someone who had trouble
	too           kind = "too"
	writer        kind = "writer"   // I, my
	suffers       kind = "suffers"  // for me, my video
	forOther      kind = "forother" // for her
	alsoName      kind = "alsoname" // a name when it has a capital
	grammar       kind = "grammar"
	filler        kind = "word" // only tells prose from names
)

// meaning has a word's kinds, with their values.
type meaning map[kind]int

// language is one file of the vocabulary, by key. A key that only begins a longer phrase has a nil meaning.
type language map[string]meaning

//go:embed vocabulary/*.txt places.txt gazetteer.txt callingcodes.txt countries.txt domains.txt everyday.txt work.txt complaints.txt synonyms.txt
var wordFiles embed.FS

// languages has English first.
var languages = sync.OnceValue(func() (all []language) {
	for _, file := range [...]string{"en", "de", "fr", "es", "other"} {
		words := language{}
		for head, phrase := range entries("vocabulary/" + file + ".txt") {
			k, value, _ := strings.Cut(head, "=")
			if words[phrase] == nil {
				words[phrase] = meaning{}
			}
			words[phrase][kind(k)], _ = strconv.Atoi(value)
			for i, r := range phrase {
				if r == ' ' && words[phrase[:i]] == nil {
					words[phrase[:i]] = nil
				}
			}
		}
		all = append(all, words)
	}
	return all
})

var everydayWords, workWords = wordSet("everyday.txt"), wordSet("work.txt")

func wordSet(file string) func() map[string]bool {
	return sync.OnceValue(func() map[string]bool {
		all := map[string]bool{}
		for _, word := range entries(file) {
			all[word] = true
		}
		return all
	})
}

// everyday reports whether a word, with or without an ending, is one of those that point to no day, no place and no person.
func everyday(key string) bool {
	listed := func(stem string) bool {
		t := token{meaning: languages()[0][stem]}
		return everydayWords()[stem] || t.is(filler, media, trouble, figure, errand) && !t.is(occasion, period, recent)
	}
	for word := range strings.FieldsSeq(key) {
		if !slices.ContainsFunc([]string{"", "s", "es", "d", "ed", "ing", "ly"}, func(ending string) bool {
			stem, found := strings.CutSuffix(word, ending)
			doubled := ending != "" && len(stem) > 3 && stem[len(stem)-1] == stem[len(stem)-2]
			return found && (listed(stem) || ending == "ing" && listed(stem+"e") || doubled && listed(stem[:len(stem)-1]))
		}) {
			return false
		}
	}
	return key != ""
}

// entries yields the head of each line of a file with the key of each of its phrases.
func entries(file string) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		text, _ := wordFiles.ReadFile(file) // it is compiled in
		for line := range strings.Lines(string(text)) {
			head, phrases, found := strings.Cut(line, ": ")
			if !found || line[0] == '#' {
				continue
			}
			for phrase := range strings.SplitSeq(phrases, ",") {
				if !yield(head, keyOf(strings.ReplaceAll(phrase, "'s ", " "))) {
					return
				}
			}
		}
	}
}

// keyOf returns words without case, accents or punctuation.
func keyOf(text string) string { return strings.Join(name.Parts(text), " ") }

// lexicon is the languages of one message.
type lexicon struct {
	english, other language
	// foreign says that more of the message is in the other language than in English.
	foreign bool
	// further says that the other language is the file of those with few words.
	further bool
}

// shortestLoan is the fewest bytes of a foreign word that counts in an English ticket. Shorter ones are parts of names.
const shortestLoan = 4

func lexiconFor(tokens []token) lexicon {
	all := languages()
	hits := make([]int, len(all))
	for _, t := range tokens {
		english := all[0][t.key] != nil
		for i, words := range all[1:] {
			if words[t.key] != nil && english {
				english = false
				break
			}
			if words[t.key] != nil && (len(t.key) >= shortestLoan || !capital(t.text)) {
				hits[i+1]++
			}
		}
		if english {
			hits[0]++
		}
	}
	best := 1
	for i := 2; i < len(hits); i++ {
		if hits[i] > hits[best] {
			best = i
		}
	}
	return lexicon{english: all[0], other: all[best], foreign: hits[best] > hits[0], further: best == len(all)-1}
}

// lookUp also reports whether a longer phrase may begin with the key.
func (l lexicon) lookUp(key string) (m meaning, listed bool) {
	english, inEnglish := l.english[key]
	other, inOther := l.other[key]
	if other != nil && (l.foreign || english == nil && (len(key) >= shortestLoan || key == "um" || key == "uhr")) {
		return other, true
	}
	return english, inEnglish || inOther
}
