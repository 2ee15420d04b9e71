package ticketparse

import (
	"slices"
	"strings"
)

// Only a freeze can get an all-clear, so a word for one counts only where the clause has the plain form: what was watched, the word,
// and then no more than when and for how long. "Stuck in the waiting room" and "the poll froze" do not.

var (
	// vagueHalts may tell of something else than a stop: "went green", "failed to start".
	vagueHalts = []string{"went", "failed", "disconnected"}
	// aspects follow a word for the picture, and can drop or stop while that goes on.
	aspects = []string{"quality", "resolution", "brightness", "volume", "recording", "download", "upload", "link", "controls", "button", "chat"}
	// notWatched is the media whose loss may lie in a person's own devices, where the reports do not see it.
	notWatched = []string{"mic", "microphone", "camera", "webcam", "preview", "sound", "audio", "voice", "connection"}
	// players show the picture, so that it stops if they do.
	players = []string{"app", "player", "browser", "tab", "window", "laptop", "computer", "pc", "phone", "tablet", "ipad", "iphone", "tv", "frame", "thing", "room", "livestream"}
	// particles and helpers stand around a verb, and leave what it is said of as it is.
	particles = []string{"up", "out", "off", "still", "twice", "once", "solid", "so", "very", "quite", "all", "just", "too", "also"}
	helpers   = []string{"got", "get", "gets", "getting", "keep", "has", "went", "became", "stayed", "remained", "seemed"}
	// haltNouns are said of nothing: the word before "freeze" in "a brief freeze" is no subject.
	haltNouns = []string{"freeze", "lag", "stall", "stutter", "interruption", "interruptions", "glitch", "dropout", "dropouts", "freezing", "buffering"}
)

// isAdverb reports whether a word says only how often or how much.
func isAdverb(t *token) bool {
	return t.is(repeated, again) || slices.Contains(particles, t.key) || strings.HasSuffix(t.key, "ly")
}

// subjectOf returns the noun or the pronoun that the word at token i is said of, or an empty token.
func (m *message) subjectOf(i int) *token {
	first := m.phraseStart(i, func(t *token) bool { return isAdverb(t) || t.is(copula, starts) || slices.Contains(helpers, t.key) })
	isNoun := first == i && (slices.Contains(haltNouns, m.tokens[i].key) || m.prev(i).is(says, reports, perceives))
	subject := m.prev(first)
	// A subject opens its clause, or follows "the" or "my".
	heads := m.token(first-1).pause > space || m.token(first-2).used || m.prev(first-1).is(determiner) || m.prev(first-2).is(determiner)
	if isNoun || m.tokens[first].pause > space || !heads || m.tokens[i].is(media) {
		return m.token(-1)
	}
	return subject
}

// isWatched reports whether a subject is the picture, the call, or somebody in it. In other languages, too few words are known to tell.
func (m *message) isWatched(subject *token) bool {
	named := subject.used || capital(subject.text) && subject.unknown() && subject.pause < stop || hasDigit(subject.text)
	known := subject.is(media, event, shown, roomLabel, presenter, writer, suffers, third, crowd, others, relation, person, grammar, conjunction, trouble, count, dayPart)
	noun := subject.key[strings.LastIndex(subject.key, " ")+1:]
	return m.foreign || subject.text == "" || named || known || slices.Contains(players, noun)
}

// leadsElsewhere reports whether the verb that ends before token i goes on to an object, or to a place that is not the call:
// "lagged the video", "dropped to low quality", "stuck on the join page". A time, a length and whom it hit change nothing.
func (m *message) leadsElsewhere(i int) bool {
	waits := m.prev(i).key == "stuck" || m.prev(i).key == "hung"
	for isAdverb(m.next(i)) {
		i++
	}
	t := m.next(i)
	first, _, _ := strings.Cut(t.key, " ")
	hasObject := t.key == "the" && m.next(i+1).is(media) || waits && strings.HasSuffix(first, "ing") && !t.is(during)
	byHowMuch := t.key == "by" && (hasDigit(m.next(i+1).text) || m.next(i+1).is(count, few))
	complemented := t.key == "to" || t.key == "of" || t.key == "behind" || hasObject || byHowMuch
	return complemented && !t.used && !m.foreign || m.placesElsewhere(i)
}

// placesElsewhere reports whether the words from token i give a place that is not the call: "on the login page".
func (m *message) placesElsewhere(i int) bool {
	t := m.next(i)
	places := slices.Contains([]string{"in", "on", "im", "dans", "en"}, t.key) || t.key == "at" && m.next(i+1).is(determiner)
	return places && !t.used && m.next(i+1).text != "" && m.namesOtherThing(i+1)
}

// namesOtherThing reports whether the few words from token i name something else than the call, a part of it, or a length of time.
func (m *message) namesOtherThing(i int) bool {
	noun, end := i, min(i+4, m.clauseAt(i).end)
	for noun < end-1 && !m.tokens[noun].used && !m.next(noun+1).is(at, on, in, forWord) && !m.next(noun+1).used {
		noun++
	}
	t := m.token(noun)
	ofCall := t.is(event, shown, roomLabel, suffers, presenter, writer, third, position, dayPart, daysAgo, weekday, unit, again) || slices.Contains(players, t.key)
	ofCall = ofCall || m.next(noun+1).used && (t.is(determiner, article) || m.next(noun+1).is(roomLabel) && noun == i)
	// German gives every noun a capital.
	isName := capital(t.text) && !m.foreign && m.prev(i).key != "im"
	return !t.used && !hasDigit(t.text) && !isName && (!ofCall || slices.Contains(notWatched, t.key))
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
		return m.hasKind(extent{verb, shown}, during) || m.firstWord(extent{verb + 1, shown}, m.leadsAway) != ""
	}
	losesSomething := m.tokens[verb].key == "lost" && !m.token(verb-1).is(copula) && m.token(verb-1).key != "got"
	return losesSomething || m.leadsElsewhere(verb+1) || slices.Contains(aspects, m.token(shown+1).key)
}

// leadsAway reports whether a word between "lost" and "video" may make that something else: "the link to the video", "HD video".
func (m *message) leadsAway(i int) bool {
	t := &m.tokens[i]
	return t.key == "to" || t.key == "for" || t.unknown() && !t.owns
}
