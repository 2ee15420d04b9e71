package ticketparse

import "strings"

func wordSet(list string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(list) {
		set[word] = true
	}
	return set
}

var (
	// grammar holds the small words that join the others.
	grammar = wordSet(`a about after again ago all also although am an and any approx approximately are around as at be because
		been before being between both but by ca can circa could did do does during every for from had has have he her hers him his
		how i if im in into is it its ive just like may me more most much my near no not now of off on once only onto or our out over pm
		re really roughly she should since so some sometime sometimes still than that the their them then there these they this
		those through till to too twice until up us very via was we were what whats when where which while who whole whose why will with
		would you your bei gegen um uhr vers`)

	// reporting holds the verbs that mark the name before them as the one who complains.
	reporting = wordSet(`asks asked called cannot cant claims complained complaining complains couldnt didnt doesnt emailed experienced
		got heard mentioned noticed reported reporting reports said saw says sees wrote writes`)

	// complaint holds what tickets talk about.
	complaint = wordSet(`afternoon android app attendee audio bad black blank blurry broke broken browser buffered buffering call caller cam
		camera check choppy chrome client complaint completely connection constantly crashed customer cut cuts cutting dear delay
		disconnected down dr drop dropped dropping dropout dropouts drops evening event experiencing failed fault feed few find firefox freeze
		freezes freezing froze frozen fwd glitch glitched glitches glitchy guest hang hanging hangs happened hear hello help hey hi host hung
		id image investigate iphone issue issues joined keeps kept keynote lag lagged lagging laggy laptop lags left look looked lose losing loss lost
		meeting mic microphone minute minutes miss moment morning mr mrs ms name named network night nothing ok participant person
		phone picture pixelated please pls poor presentation presenter problem problems quality rm robotic room safari screen second seconds see
		seems session several share side slides slow sound speaker speech started stopped stream stuck stutter stuttered stuttering talk
		thanks thank ticket time times tonight trouble urgent user video viewer voice watch watching webinar went wifi work working wrong`)

	// alsoNames are words of the lists above that are names when they have a capital.
	alsoNames = wordSet(`an can cam do hang he hung may said so will black call`)
)

var apostrophes = strings.NewReplacer("'", "", "’", "")

func plain(word string) string { return apostrophes.Replace(strings.ToLower(word)) }

// isFiller reports whether a word says nothing of who is meant.
func isFiller(word string) bool {
	word = plain(word)
	return grammar[word] || reporting[word] || complaint[word]
}

// continuesPhrase tells the "at" of "left the room at 20:14" from the id in "room keynote".
func continuesPhrase(word string) bool {
	word = plain(word)
	return len(word) > 1 && grammar[word] || reporting[word]
}
