package recording

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
)

const clean = `{"type":"session","room":"7731","session":"s-17","participant":"u-4411","name":"Zoë <b>","role":"viewer","joined_at":1799093520000}
{"type":"report","room":"7731","session":"s-17","seq":0,"t":1799093521000,"clock":[],"rtt_ms":38.5,"last":false,"late":true}
`

func rewrite(t *testing.T, file string) (string, error) {
	t.Helper()
	var out strings.Builder
	w := NewWriter(&out)
	err := Read("in.jsonl", strings.NewReader(file), func(l *Line) error {
		if l.IsReport {
			return w.Report(l.Room, l.Session.ID, &l.Report, l.Late)
		}
		return w.Session(l.Room, &l.Session, l.Late)
	})
	err = errors.Join(err, w.Flush())
	return out.String(), err
}

func gzipped(text string) string {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, _ = io.WriteString(w, text)
	_ = w.Close()
	return out.String()
}

func TestUntidyFilesReadAsCleanOnes(t *testing.T) {
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	if err != nil {
		t.Fatal(err)
	}
	for form, file := range map[string]string{
		"clean":           clean,
		"byte-order mark": "\ufeff" + clean,
		"CRLF":            strings.ReplaceAll(clean, "\n", "\r\n"),
		"blank lines":     "\n \t\n" + strings.ReplaceAll(clean, "\n", "\n\r\n"),
		"no last newline": strings.TrimSpace(clean),
		"joined files":    strings.Replace(clean, "\n", "\n\ufeff", 1),
		"gzip":            gzipped("\ufeff" + clean),
		"joined gzips":    gzipped(clean[:50]) + gzipped(clean[50:]),
		"UTF-16":          wide,
		"unknown fields":  strings.ReplaceAll(clean, `"room"`, `"x":{"a":[1,"}"]},"room"`),
	} {
		if got, err := rewrite(t, file); err != nil || got != clean {
			t.Errorf("%s: %v\n%s", form, err, cmp.Diff(clean, got))
		}
	}
}

func TestABadLineIsNamed(t *testing.T) {
	for bad, want := range map[string]string{
		`{"type":"report","room":"1","session":"s","t":5}`:           "in.jsonl:4: seq is required",
		`{"type":"report","room":"1","session":"s","seq":"1","t":5}`: "in.jsonl:4: seq must be a whole number",
		`{"type":"report","session":"s","seq":1,"t":5}`:              "in.jsonl:4: room is required",
		`{"type":"session","room":"1","session":"s"}`:                "in.jsonl:4: participant is required",
		`{"room":"1"}`:                      "in.jsonl:4: type must be",
		`{"type":"rep`:                      "in.jsonl:4: not valid JSON",
		`[]`:                                "in.jsonl:4: must be a JSON object",
		strings.Repeat("x", MaxLineBytes+1): "in.jsonl:4: the line is longer",
	} {
		if _, err := rewrite(t, clean+"\n"+bad+"\n"+clean); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%.60s: got %v, want %s", bad, err, want)
		}
	}
	cut := gzipped(clean)
	if _, err := rewrite(t, cut[:len(cut)-4]); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("a gzip file cut short gave %v", err)
	}
}

type seqSink struct {
	all *[]int64
	run []int64
}

func (s *seqSink) Prepare(_ Position, l *Line) { s.run = append(s.run, l.Report.Seq) }
func (s *seqSink) Commit()                     { *s.all, s.run = append(*s.all, s.run...), nil }

func TestReadParallelKeepsTheFilesOrder(t *testing.T) {
	const count = 6000
	lines := make([]string, count)
	for seq := range lines {
		lines[seq] = fmt.Sprintf(`{"type":"report","room":"1","session":"s","seq":%d,"t":5,"x":"%01000d"}`, seq, 0)
	}
	var seqs []int64
	read := func() error {
		return ReadParallel(t.Context(), "big", strings.NewReader(strings.Join(lines, "\n")), func() Sink { return &seqSink{all: &seqs} })
	}
	if err := read(); err != nil || len(seqs) != count {
		t.Fatalf("read %d lines: %v", len(seqs), err)
	}
	for i, seq := range seqs {
		if seq != int64(i) {
			t.Fatalf("line %d came in place %d", seq, i)
		}
	}
	lines[2900], lines[3100], lines[5000] = "{", "{", "{"
	if err := read(); err == nil || !strings.HasPrefix(err.Error(), "big:2901:") {
		t.Errorf("got %v, want the first bad line", err)
	}
}

func captureLines(t testing.TB) (lines [][]byte) {
	t.Helper()
	file, err := os.Open("../../../testdata/captures/recording.jsonl.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	err = EachLine("captures", file, func(_ Position, text []byte) error {
		lines = append(lines, bytes.Clone(text))
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return lines
}

func BenchmarkParse(b *testing.B) {
	lines := captureLines(b)
	b.SetBytes(int64(len(bytes.Join(lines, nil)) / len(lines)))
	b.ReportAllocs()
	var line Line
	for i := 0; b.Loop(); i++ {
		if err := line.Parse(lines[i%len(lines)]); err != nil {
			b.Fatal(err)
		}
	}
}
