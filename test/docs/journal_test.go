package docs_test

import (
	"path"
	"regexp"
	"strings"
	"testing"
)

// listed matches the link that begins an index's line. A later one only names a successor.
var listed = regexp.MustCompile(`(?m)^- \[.*?\]\(([^)]+)\)`)

func TestEveryJournalEntryIsListedOnceInItsIndex(t *testing.T) {
	var entries []string
	lines := map[string]int{}
	for _, page := range pages(t) {
		switch {
		case !strings.HasPrefix(page, "journal/"):
		case path.Base(page) == "README.md":
			for _, match := range listed.FindAllStringSubmatch(prose(t, page), -1) {
				lines[path.Join(path.Dir(page), match[1])]++
			}
		default:
			entries = append(entries, page)
		}
	}
	if len(entries) == 0 {
		t.Fatal("found no entry in the journal")
	}
	for _, entry := range entries {
		if lines[entry] != 1 {
			t.Errorf("%s has %d lines in %s/README.md, and needs one", entry, lines[entry], path.Dir(entry))
		}
	}
}
