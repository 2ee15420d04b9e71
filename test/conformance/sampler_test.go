//go:build conformance

package conformance_test

import (
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/report"
)

var rewrite = flag.Bool("rewrite", false, "rewrite the vectors' reports with what the driver makes")

const vectors = root + "/testdata/conformance"

func TestSampler(t *testing.T) {
	files, _ := filepath.Glob(vectors + "/*/steps.jsonl.gz")
	if len(files) == 0 {
		t.Fatal("there are no vectors")
	}
	for _, file := range files {
		name := filepath.Base(filepath.Dir(file))
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			compare(t, name, sample(t, file))
		})
	}
}

func sample(t *testing.T, steps string) (reports []report.Report) {
	packed, err := os.ReadFile(steps)
	check(t, err)
	cmd := driverWith(t, "sample")
	cmd.Stdin, err = gzip.NewReader(bytes.NewReader(packed))
	check(t, err)
	output, err := cmd.Output()
	check(t, err)
	var d decoder
	for line := range strings.FieldsSeq(string(output)) {
		encoded, err := hex.DecodeString(line)
		check(t, err)
		m, err := d.decode(encoded)
		check(t, err)
		reports = append(reports, m.reports...)
	}
	return reports
}

// compare holds reports to those of a vector, but for their time, relay and end, and the order of their tracks.
func compare(t *testing.T, vector string, reports []report.Report) {
	t.Helper()
	var got []string
	for _, r := range reports {
		r.T, r.Clock, r.Relay, r.Last = 0, nil, "", 0
		slices.SortStableFunc(r.Sent, func(a, b report.Sent) int { return strings.Compare(a.Track, b.Track) })
		slices.SortStableFunc(r.Received, func(a, b report.Received) int { return strings.Compare(a.Track, b.Track) })
		line, err := json.Marshal(&r)
		check(t, err)
		got = append(got, string(line)+"\n")
	}
	file := filepath.Join(vectors, vector, "reports.jsonl")
	if *rewrite {
		check(t, os.WriteFile(file, []byte(strings.Join(got, "")), 0o644))
	}
	text, err := os.ReadFile(file)
	check(t, err)
	want := slices.Collect(strings.Lines(string(text)))
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Fatalf("the step on line %d of %s gives\n%sand should give\n%s", i+2, vector, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		t.Fatalf("%s gives %d reports, and should give %d", vector, len(got), len(want))
	}
}
