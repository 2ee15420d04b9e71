package report_test

import (
	"bufio"
	"compress/gzip"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/report"
)

const full = `{"seq":41,"t":1799093561873,"dur":1004,"clock":[{"sent":1799093540210,"server":1799093538104,"received":1799093540262}],` +
	`"relay":"fra-3","rtt_ms":38.25,"uplink_kbps":1850,"hidden":false,"last":true,` +
	`"sent":[{"track":"cam","kind":"video","packets":210,"lost":0,"frames":30,"kbps":1800,"limited":"none","muted":false}],` +
	`"received":[{"track":"host-cam","from":"u-1","kind":"screen","packets":208,"lost":-2,"jitter_ms":7,"frames_received":30,"frames_decoded":30,"freezes":0,"freeze_ms":0,"paused":true},` +
	`{"track":"host-mic","from":"u-1","kind":"audio","concealed_ms":0,"silent_concealed_ms":-0.5}]}`

const extended = `{"seq":41,"t":1799093561873,"rtt_ms":38,"connection":"disconnected","responses":0,"unheard_ms":6012,` +
	`"sent":[{"track":"cam","kind":"video","packets":210,"was_muted":false,"source_failed":true}],` +
	`"received":[{"track":"host-cam","from":"u-1","kind":"screen","packets":208,"was_paused":true}]}`

func throughBinary(t testing.TB, r *report.Report) report.Report {
	layout, err := report.ParseLayout(report.AppendLayout(nil, r))
	if err != nil {
		t.Fatal(err)
	}
	var in, out report.Row
	in.Set(r)
	if err := out.Decode(in.Append(nil), layout.Columns); err != nil {
		t.Fatal(err)
	}
	return layout.Report(&out)
}

func TestReportsComeBackAsSent(t *testing.T) {
	for _, text := range []string{full, extended, `{"seq":0,"t":5}`, `{"seq":0,"t":5,"clock":[],"sent":[],"received":[]}`} {
		r, err := report.ParseJSON([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := json.Marshal(throughBinary(t, &r)); string(got) != text {
			t.Errorf("got  %s\nwant %s", got, text)
		}
	}
}

func TestBadReportsNameTheField(t *testing.T) {
	for text, want := range map[string]string{
		`{"t":5}`:                           "seq is required",
		`{"seq":null,"t":5}`:                "seq is required",
		`{"seq":1,"t":null}`:                "t is required",
		` null`:                             "must be a JSON object",
		`{"seq":1}`:                         "t is required",
		`{"seq":1,"t":"5"}`:                 "t must be a whole number",
		`{"seq":1,"t":5.5}`:                 "t must be a whole number",
		`{"seq":1,"t":1e300}`:               "t must be a whole number",
		`{"seq":1,"t":[5]}`:                 "t must be a whole number",
		`{"seq":1,"t":5,"connection":"up"}`: "connection: must be one of connected,",
		"{\"relay\":\"Z\xfcrich\"}":         "invalid UTF-8",
		`{"seq":1,"t":5,"dur":-1}`:          "dur must be",
		`{"seq":1,"t":5,"rtt_ms":"fast"}`:   "rtt_ms: must be a number",
		`{"seq":1,"t":5,"hidden":1}`:        "hidden: must be true or false",
		`{"seq":1,"t":5,"clock":[{}]}`:      "clock[0] needs",
		`{"seq":1,"t":5,"sent":[{}]}`:       "sent[0]: kind is required",
		`{"seq":1,"t":5,"sent":7}`:          "sent has the wrong type",
		`[]`:                                "must be a JSON object",
		`{"seq":1,`:                         "not valid JSON",
		`{"sent":[{"kind":"smell"}]}`:       "sent/0/kind: must be one of audio, video, screen",
		strings.Replace(full, "u-1", "", 1): "received[0]: from is required",
	} {
		if _, err := report.ParseJSON([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

func TestWholeNumbersMayBeWrittenAsFloats(t *testing.T) {
	for _, n := range []string{"1799093561873", "1799093561873.0", "1.799093561873e12", "1.799093561873E+12"} {
		const want = 1799093561873
		r, err := report.ParseJSON([]byte(strings.ReplaceAll(`{"seq":4.0,"t":N,"clock":[{"sent":N,"server":N,"received":N}]}`, "N", n)))
		if err != nil || r.Seq != 4 || r.T != want || r.Clock[0] != (report.Exchange{Sent: want, Server: want, Received: want}) {
			t.Errorf("%s: got %+v, %v", n, r, err)
		}
		var s report.Session
		if err := report.Unmarshal([]byte(`{"joined_at":`+n+`,"left_at":`+n+`}`), &s); err != nil || s.JoinedAt != want || s.LeftAt != want {
			t.Errorf("%s: got %+v, %v", n, s, err)
		}
	}
}

func TestHalfAnEmojiIsReplaced(t *testing.T) {
	for name, want := range map[string]string{
		`Anna \ud83d`:        "Anna \ufffd",
		`\uDE00 Anna`:        "\ufffd Anna",
		`\ud83d\ud83d\ude00`: "\ufffd😀",
		`\\ud83d \ud7a3`:     `\ud83d 힣`,
	} {
		var s report.Session
		if err := report.Unmarshal([]byte(`{"name":"`+name+`"}`), &s); err != nil || s.Name != want {
			t.Errorf("%s: got %q, %v", name, s.Name, err)
		}
	}
}

func FuzzJSON(f *testing.F) {
	f.Add([]byte(full))
	f.Add([]byte(extended))
	f.Fuzz(func(t *testing.T, text []byte) {
		r, err := report.ParseJSON(text)
		if err == nil && !reflect.DeepEqual(r, throughBinary(t, &r)) {
			t.Fatalf("%s changed in binary", text)
		}
	})
}

func FuzzBinary(f *testing.F) {
	for _, text := range []string{full, extended} {
		r, _ := report.ParseJSON([]byte(text))
		var row report.Row
		row.Set(&r)
		f.Add(report.AppendLayout(nil, &r), row.Append(nil))
	}
	f.Add([]byte{0, 0, 0, 0, 0, 0}, []byte{0, 0, 0}) // an extension that holds nothing
	f.Fuzz(func(t *testing.T, layoutBytes, rowBytes []byte) {
		var row report.Row
		layout, err := report.ParseLayout(layoutBytes)
		if err != nil || row.Decode(rowBytes, layout.Columns) != nil {
			return
		}
		r := layout.Report(&row)
		text, _ := json.Marshal(r)
		again, err := report.ParseJSON(text)
		if err != nil || !reflect.DeepEqual(r, again) || string(report.AppendLayout(nil, &again)) != layout.Encoded {
			t.Fatalf("%s does not survive JSON: %v", text, err)
		}
	})
}

func BenchmarkParseJSON(b *testing.B) {
	file, _ := os.Open("../testdata/captures/recording.jsonl.gz")
	plain, _ := gzip.NewReader(file)
	var lines [][]byte
	for scanner := bufio.NewScanner(plain); scanner.Scan(); {
		if strings.Contains(scanner.Text(), `"type":"report"`) {
			lines = append(lines, []byte(scanner.Text()))
		}
	}
	for i := 0; b.Loop(); i++ {
		line := lines[i%len(lines)]
		if _, err := report.ParseJSON(line); err != nil {
			b.Fatal(err)
		}
	}
}
