package cell_test

import (
	"encoding/csv"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/lib/cell"
)

func TestPlainTextsStayAsTheyAre(t *testing.T) {
	row := []string{"fra-3", "-5", "+1.5", "a=b", "kim@example.com", "Hi, it froze; twice\nAnna", "", "'=1"}
	if got := cell.Texts(row); !slices.Equal(got, row) {
		t.Errorf("got %q", got)
	}
}

func TestNoSeparatorUncoversAFormula(t *testing.T) {
	const separators = ",;\t|"
	rng, pieces := rand.New(rand.NewPCG(1, 1)), []string{",", ";", "\t", "|", "\n", "\r", `"`, " ", "=A1", "+A1", "-A1", "@A1", "＝A1", "x"}
	for range 20_000 {
		row := []string{"", "", "x;=1+1;"}
		for i := range rng.IntN(8) {
			row[i%2] += pieces[rng.IntN(len(pieces))]
		}
		var file strings.Builder
		w := csv.NewWriter(&file)
		w.Comma = rune(separators[rng.IntN(len(separators))])
		if err := w.WriteAll([][]string{cell.Texts(row)}); err != nil {
			t.Fatal(err)
		}
		for _, field := range strings.FieldsFunc(file.String(), func(r rune) bool { return strings.ContainsRune(separators+"\r\n", r) }) {
			if strings.IndexAny(strings.TrimLeft(field, `" `), "=+-@＝") == 0 {
				t.Fatalf("%q is written as %q, in which %q is a formula", row, file.String(), field)
			}
		}
	}
}
