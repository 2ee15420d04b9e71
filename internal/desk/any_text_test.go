package desk

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/query/ticketparse"
)

// readAll reads a text in each way that the desk and a sheet do, and fails if one panics.
func readAll(t *testing.T, text string) {
	t.Helper()
	defer func() {
		if failure := recover(); failure != nil {
			t.Fatalf("%q: %v\n%s", text, failure, debug.Stack())
		}
	}()
	topicOf(text)
	if read, err := ticketparse.Parse(text); err == nil {
		read.Complaints()
		read.CountsDays()
		read.AboutEverybody()
		written := time.Date(2027, 1, 10, 9, 0, 0, 0, time.UTC)
		if times, err := read.When.At(written, written, func(ticketparse.Zone) (*time.Location, error) { return time.UTC, nil }); err == nil {
			times.Focus()
		}
	}
}

var wholeTickets = []string{
	"My video froze. Tom could see the host but Anna couldn't join.",
	"Subject: Freeze\n\nHi Ingrid,\n\nMe too.\n\nRoom 5521 was stuck on one frame yesterday at 20:14 CET.\nThanks, Dr Anna Kowalska\n\nPS: sound too.",
	"From: Tom <t@example.com>\n\nAny news?\n\nOn Sat, 9 Jan 2027 at 20:14, Tom wrote:\n> I lost the link to the video in room 77 ten minutes later",
	"<p>Agent: Your name?</p><p>Visitor: Lucy Hart</p><br>Das Bild ist schon wieder eingefroren, wie gestern um 20:07.",
}

// The reader looks before and after each word that it knows, so the texts are short, and most words are near an end.
func TestNoTextPanicsTheReader(t *testing.T) {
	for _, ticket := range wholeTickets {
		words := strings.Split(ticket, " ")
		for i := range words {
			readAll(t, strings.Join(words[:i], " "))
			readAll(t, strings.Join(words[i:], " "))
		}
	}
	marks := []string{"\n\n", "\n", "+1", "👍", "Anna", "Anna Kowalska", "20:14", "room 5521", "!", ".", ",", "?", ":", "-", "(", `"`, "Subject:", "\n> ", "<br>", "\n-- \n", "froze"}
	var lists [][]string
	files, _ := filepath.Glob("../query/ticketparse/vocabulary/*.txt")
	for _, file := range append(files, "../query/ticketparse/complaints.txt") {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(text)) {
			if _, phrases, listed := strings.Cut(strings.TrimSpace(line), ": "); listed && line[0] != '#' {
				lists = append(lists, strings.Split(phrases, ", "))
			}
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		words := make([]string, 1+random.IntN(7))
		for i := range words {
			list := marks
			if random.IntN(2) == 0 {
				list = lists[random.IntN(len(lists))]
			}
			words[i] = list[random.IntN(len(list))]
		}
		readAll(t, strings.Join(words, " "))
	}
}

func FuzzReader(f *testing.F) {
	for _, ticket := range wholeTickets {
		f.Add(ticket)
	}
	f.Fuzz(readAll)
}
