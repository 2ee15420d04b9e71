package ticketparse

import (
	"go/ast"
	"go/parser"
	gotoken "go/token"
	"strconv"
	"strings"
	"testing"
	"time"
)

// A misspelt kind in a word file would silently make its words plain ones.
func TestTheWordFilesAndTheCodeHaveTheSameKinds(t *testing.T) {
	file, err := parser.ParseFile(gotoken.NewFileSet(), "vocabulary.go", nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	inFiles := map[kind]bool{}
	for node := range ast.Preorder(file) {
		if spec, ok := node.(*ast.ValueSpec); ok && spec.Type != nil && len(spec.Values) == 1 {
			text, _ := strconv.Unquote(spec.Values[0].(*ast.BasicLit).Value)
			inFiles[kind(text)] = false
		}
	}
	for _, words := range languages() {
		for key, m := range words {
			for k := range m {
				if _, declared := inFiles[k]; !declared {
					t.Errorf("%q has the unknown kind %q", key, k)
				}
				inFiles[k] = true
			}
		}
	}
	for k, used := range inFiles {
		if !used {
			t.Errorf("no word has the kind %q", k)
		}
	}
}

func TestEveryPlaceAndAbbreviationHasAZone(t *testing.T) {
	names := map[string]bool{}
	for _, name := range places() {
		names[name] = true
	}
	for _, table := range []map[string][]Zone{abbreviations, callingCodes()} {
		for _, zones := range table {
			for _, z := range zones {
				names[z.Name] = true
			}
		}
	}
	for name := range names {
		if _, err := time.LoadLocation(name); err != nil {
			t.Error(err)
		}
	}
}

const mail = `From: Anna Kowalska <anna@example.com>
Date: Tue, 5 Jan 2027 08:01:00 +0100
Subject: Frozen video

Dear team,

I have been a paying customer for more than three years and have never had any trouble before, but last night's lesson in room 7731
was almost impossible to follow. I joined at 7pm, and about 20 minutes later the picture stood still for a long time. I missed what Grace said.

Kind regards,
Anna Kowalska
Office hours Mon-Fri 9:00-17:00
`

func BenchmarkParse(b *testing.B) {
	longest := func(piece string) string { return strings.Repeat(piece, (MaxBytes-10)/len(piece)) }
	for name, text := range map[string]string{
		"line": "Anna Kowalska, room 7731, around 20:14", "mail": mail, "thread": longest(mail),
		"names": longest("Anna Bob "), "times": longest("at 8:14 on Monday "), "lengths": "20:14 " + longest("1 h "), "ends": "20:14 " + longest("the end "),
		"leads": longest("at ") + "20:14", "articles": longest("a ") + "20:14", "pairs": longest("Tom and "),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := Parse(text); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
