package ticketparse

import "sync"

// shortestTown is the fewest letters of a town that counts in passing. Shorter ones are more often initials or first names.
const shortestTown = 4

// gazetteer has the zones of all the towns of each name.
var gazetteer = sync.OnceValue(func() map[string][]Zone {
	all := map[string][]Zone{}
	for zone, town := range entries("gazetteer.txt") {
		all[town] = append(all[town], Zone{Name: zone})
	}
	return all
})

// townsInPassing returns the words of a message that are the names of towns. Many are also people's or firms', so none shows that the writer is there.
func (m *message) townsInPassing() (found []sign) {
	for i := 0; i < len(m.tokens) && len(found) < maxMentions; i++ {
		if t := &m.tokens[i]; t.used || t.labels || m.cased && small(t.text) {
			continue
		}
		key, strange := "", false
		for end := i + 1; end <= i+longestNounPhrase && (end == i+1 || m.next(end-1).text != ""); end++ {
			t := &m.tokens[end-1]
			key, strange = key+t.key, strange || t.unknown() && !everyday(t.key)
			if zones := gazetteer()[key]; zones != nil && strange && len(key) >= shortestTown {
				found = append(found, sign{typed: m.quote(extent{i, end}), zones: zones, word: i, loose: true, passing: true})
			}
			key += " "
		}
	}
	return found
}
