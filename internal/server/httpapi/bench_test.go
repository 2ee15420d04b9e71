package httpapi

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/ingest"
)

type nowhere struct{ Reports }

func (nowhere) Save(_ context.Context, _ command.Address, post *ingest.Post) (int, int, error) {
	return post.Len(), 0, nil
}

func reportBody(tracks int) []byte {
	const track = `{"track":"host-cam","from":"u-1","kind":"video","packets":208,"lost":2,"jitter_ms":7,"frames_received":30,"frames_decoded":30,"freezes":0,"freeze_ms":0}`
	return []byte(`{"reports":[{"seq":41,"t":1799093561873,"dur":1004,"clock":[{"sent":1799093540210,"server":1799093538104,"received":1799093540262}],` +
		`"relay":"fra-3","rtt_ms":38,"uplink_kbps":1850,"received":[` + strings.Repeat(track+",", tracks-1) + track + `]}]}`)
}

func (b *rig) postReports(token string, body []byte) *httptest.ResponseRecorder {
	r, _ := http.NewRequest(http.MethodPost, "/v1/reports", bytes.NewReader(body))
	r.Header.Set("Authorization", "Bearer "+token)
	w := httptest.NewRecorder()
	b.ServeHTTP(w, r)
	return w
}

// BenchmarkReports is the handler's share of one JSON report with six tracks.
func BenchmarkReports(b *testing.B) {
	rig, body := newRig(b), reportBody(6)
	rig.Reports = nowhere{}
	token := rig.Keys.Token(command.Address{}, "u-1", rig.Now())
	b.ReportAllocs()
	for b.Loop() {
		if w := rig.postReports(token, body); w.Code != http.StatusOK {
			b.Fatal(w.Body)
		}
	}
}

// BenchmarkBacklog is the same for the most reports that a post may hold.
func BenchmarkBacklog(b *testing.B) {
	rig, one := newRig(b), bytes.TrimSuffix(bytes.TrimPrefix(reportBody(6), []byte(`{"reports":[`)), []byte("]}"))
	rig.Reports = nowhere{}
	token, body := rig.Keys.Token(command.Address{}, "u-1", rig.Now()), []byte(list("reports", string(one), maxReports))
	b.ReportAllocs()
	for b.Loop() {
		if w := rig.postReports(token, body); w.Code != http.StatusOK {
			b.Fatal(w.Body)
		}
	}
}

func FuzzReports(f *testing.F) {
	f.Add(reportBody(2))
	f.Add([]byte(`{"reports": null, "dropped": [[0, 5]], "x": {}}`))
	rig := newRig(f)
	rig.Reports = nowhere{}
	token := rig.Keys.Token(command.Address{}, "u-1", rig.Now())
	f.Fuzz(func(t *testing.T, body []byte) {
		if w := rig.postReports(token, body); w.Code >= http.StatusInternalServerError || rig.bodies.used.Load() != 0 {
			t.Errorf("%d %s, with %d bytes still charged", w.Code, w.Body, rig.bodies.used.Load())
		}
	})
}
