package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

var ticketLine = "GET /v1/rooms/7731/verdict?participant=u-1&" + span

func TestTimesInSecondsAreRefused(t *testing.T) {
	b := newRig(t)
	b.fillRoom()
	seconds := fmt.Sprintf("participant=u-1&from=%d&to=%d&at=%[1]d", opened/1000, opened/1000+60)
	for _, route := range []string{"verdict", "witnesses.csv", "timeline", "person", "episodes", "summary", "moment", "recording"} {
		if got := b.want(http.StatusBadRequest, "GET /v1/rooms/7731/"+route+"?"+seconds, b.as(auth.Agent), ""); !strings.Contains(got.error("message"), "looks like seconds") {
			t.Errorf("%s: %s", route, got.Body)
		}
	}
	for _, route := range []string{"incidents", "people/u-1/sessions"} {
		b.want(http.StatusBadRequest, "GET /v1/"+route+"?"+seconds, b.as(auth.Agent), "")
	}
}

func TestAMailIsPostedAndReadAsOfItsWriting(t *testing.T) {
	b := newRig(t)
	b.fillRoom()
	mail := func(day string) string {
		return fmt.Sprintf(`{"q": "Hi,\r\n\r\nAnna's video froze for me in room 7731 %s.\r\n\r\nThanks,\r\nBo", "at": %d}`, day, opened+24*3_600_000)
	}
	reading := b.want(http.StatusOK, "POST /v1/verdict", b.as(auth.Agent), mail("yesterday at 20:12")).json["reading"].(map[string]any)
	if !strings.HasPrefix(reading["name"].(string), "Bo") || int64(reading["from"].(float64)) != opened-120_000 {
		t.Errorf("read as %v", reading)
	}
	reading = b.want(http.StatusOK, "POST /v1/verdict", b.as(auth.Agent), mail("yesterday")).json["reading"].(map[string]any)
	if int64(reading["from"].(float64)) != opened {
		t.Errorf("with no time of day, want the one stay: %v", reading)
	}
	asked := b.want(http.StatusBadRequest, "POST /v1/verdict", b.as(auth.Agent), mail("the other day"))
	if choices, _ := asked.json["error"].(map[string]any)["choices"].([]any); len(choices) != 2 || choices[0].(map[string]any)["episode"] == nil {
		t.Errorf("with no day either, want the episode and the stay: %s", asked.Body)
	}
}

func TestAgentsRoutes(t *testing.T) {
	b := newRig(t)
	b.fillRoom()
	for path, status := range map[string]int{
		"/v1/rooms/7731/verdict?participant=u-1&witnesses=all&" + span: http.StatusOK,
		"/v1/rooms/7731/verdict?participant=u-1&witnesses=few&" + span: http.StatusBadRequest,
		"/v1/rooms/7731/verdict?participant=u-9&" + span:               http.StatusNotFound,
		"/v1/rooms/7732/verdict?participant=u-1&" + span:               http.StatusNotFound,
		"/v1/rooms/7731/verdict?" + span:                               http.StatusBadRequest,
		"/v1/rooms/7731/verdict?participant=u-1":                       http.StatusBadRequest,
		"/v1/rooms/7731/verdict?participant=u-1&from=5&to=5":           http.StatusBadRequest,
		"/v1/rooms/7731/verdict?participant=u-1&from=0&to=3600001":     http.StatusBadRequest,
		"/v1/rooms/7731/verdict?participant=u-1&from=-1&to=1e3":        http.StatusBadRequest,
		"/v1/verdict?q=Bo,+room+7731,+around+21:12&tz=Europe/Berlin":   http.StatusOK,
		"/v1/verdict?q=Anna,+room+7731,+around+20:12&participant=u-2":  http.StatusOK,
		"/v1/verdict?q=Bo,+room+7731,+around+20:12&tz=Mars":            http.StatusBadRequest,
		"/v1/verdict?q=Zed,+room+7731,+around+20:12":                   http.StatusNotFound,
		"/v1/verdict?q=Bo,+20:12&room=7731":                            http.StatusOK,
		"/v1/verdict?q=Bo,+room+7731,+20:12&at=1799093640":             http.StatusBadRequest,
		"/v1/verdict?q=Bo,+room+7731,+20:12&at=noon":                   http.StatusBadRequest,
		"/v1/verdict":             http.StatusBadRequest,
		"/v1/rooms/7731/timeline": http.StatusOK,
		"/v1/rooms/7731/timeline?participant=u-1&step=5000&" + span: http.StatusOK,
		"/v1/rooms/7731/timeline?from=0&to=9223372036854775807":     http.StatusBadRequest,
		"/v1/rooms/7731/timeline?by=relay":                          http.StatusOK,
		"/v1/rooms/7731/timeline?by=track":                          http.StatusBadRequest,
		"/v1/rooms/7731/person?participant=host&" + span:            http.StatusOK,
		"/v1/rooms/7731/person?" + span:                             http.StatusBadRequest,
		"/v1/rooms/7731/names":                                      http.StatusOK,
		"/v1/rooms/7731/episodes?" + span:                           http.StatusOK,
		fmt.Sprint("/v1/rooms/7731/moment?at=", opened+32_000):      http.StatusOK,
		"/v1/rooms/7731/moment":                                     http.StatusBadRequest,
		"/v1/rooms/7731/recording?to=9223372036854775807":           http.StatusOK,
		"/v1/rooms/7731/issued/NOSUCHID":                            http.StatusNotFound,
		"/readyz":                                                   http.StatusOK,
		"/openapi.yaml":                                             http.StatusOK,
	} {
		b.want(status, "GET "+path, b.as(auth.Agent), "")
	}

	two := b.want(http.StatusConflict, "GET /v1/verdict?q=Anna;+room+7731;+around+20:12", b.as(auth.Agent), "")
	if top, _ := two.json["candidates"].([]any); len(top) != 2 || !cmp.Equal(two.json["candidates"], two.json["error"].(map[string]any)["candidates"]) {
		t.Errorf("two Annas: %s", two.Body)
	}
	table := b.want(http.StatusOK, "GET /v1/rooms/7731/witnesses.csv?participant=u-1&"+span, b.as(auth.Agent), "").Body.String()
	if !strings.HasPrefix(table, "session,participant,affected,compared,role,relay,status\n'=1+1,'=1+1,true,true,,fra-3,final\nhost,host,false,false,,fra-3,final\n") {
		t.Errorf("the witnesses:\n%s", table)
	}
}

func TestOperatorsRoutes(t *testing.T) {
	b := newRig(t)
	for _, line := range []string{
		"GET /v1/status", "GET /metrics", "GET /v1/backup", "GET /debug/pprof/heap",
		"DELETE /v1/rooms/a%2Fb", "DELETE /v1/rooms/r/participants/%2F/name",
		"POST /v1/nodes/a:7700/drain", "POST /v1/nodes/a:7700/replace?heir=b:7700", "POST /v1/nodes/a:7700/vouch",
	} {
		b.want(http.StatusOK, line, b.as(auth.Operator), "")
	}
	b.want(http.StatusNotFound, "POST /v1/nodes/a:7700/join", b.as(auth.Operator), "")
	b.want(http.StatusNotFound, "POST /v1/nodes/stranger:7700/vouch", b.as(auth.Operator), "")
	if diff := cmp.Diff([]string{"erase a/b", "erase r /", "drain a:7700", "replace a:7700b:7700", "vouch a:7700"}, b.cluster.changes); diff != "" {
		t.Error(diff)
	}
}

func TestEveryErrorHasTheSameShape(t *testing.T) {
	b := newRig(t)
	for line, want := range map[string]apierr.Code{
		"GET /v1/nothing": apierr.NotFound, "GET /v1": apierr.NotFound, "POST /": apierr.NotFound, "GET /debug/vars": apierr.NotFound,
		"GET /v1/reports": methodNotAllowed, "OPTIONS /v1/reports": methodNotAllowed, "POST /v1/time": methodNotAllowed, "GET /v1/rooms/r/sessions": methodNotAllowed,
	} {
		if got := b.want(statuses[want], line, "", ""); got.error("code") != string(want) || (got.Header().Get("Allow") != "") != (want == methodNotAllowed) {
			t.Errorf("%s: got %s %v", line, got.Body, got.Header())
		}
	}
	b.cluster.onOpen = func(context.Context) error { return errors.New("open /var/lib/secret: bad") }
	if got := b.want(http.StatusInternalServerError, ticketLine, b.as(auth.Agent), ""); strings.Contains(got.Body.String(), "secret") {
		t.Errorf("the cause is shown: %s", got.Body)
	}
	if page := b.want(http.StatusOK, "GET /", "", ""); page.Body.String() != "the page" || page.Header().Get("Content-Security-Policy") != pagePolicy {
		t.Errorf("the page: %s %v", page.Body, page.Header())
	}
}

func TestATicketIsRefusedWithinTwoSeconds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b, start := newRig(t), time.Now()
		b.cluster.onOpen = func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}
		got := b.want(http.StatusServiceUnavailable, ticketLine, b.as(auth.Agent), "")
		if waited := time.Since(start); waited != DefaultTicketWait || got.Header().Get("Retry-After") == "" {
			t.Errorf("after %v: %v", waited, got.Header())
		}
	})
}

func TestExportsCannotStarveTickets(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newRig(t)
		b.fillRoom()
		for room := range cap(b.gates.exports.turns) {
			leave, err := b.gates.exports.enter(t.Context(), fmt.Sprint(room))
			if err != nil {
				t.Fatal(err)
			}
			defer leave()
		}
		if got := b.want(http.StatusTooManyRequests, "GET /v1/rooms/7731/recording", b.as(auth.Agent), ""); !strings.Contains(got.error("message"), "exports") {
			t.Errorf("got %s", got.Body)
		}
		b.want(http.StatusOK, ticketLine, b.as(auth.Agent), "")
	})
}

func TestAnExportThatFailsNeverLooksWhole(t *testing.T) {
	for _, written := range []int{0, 10, 1 << 17} {
		b := newRig(t)
		b.cluster.onExport = func(w io.Writer) error {
			_, _ = io.WriteString(w, strings.Repeat("{\"a\":1}\n", written))
			return apierr.New(apierr.Unavailable, "lane 2 is out of reach")
		}
		server := httptest.NewServer(b)
		defer server.Close()
		r, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/v1/rooms/7731/recording", nil)
		r.Header.Set("Authorization", "Bearer "+b.as(auth.Agent))
		response, err := server.Client().Do(r)
		if err == nil {
			_, err = io.ReadAll(response.Body)
			response.Body.Close()
		}
		if refused := err == nil && response.StatusCode == http.StatusServiceUnavailable; refused != (written == 0) || !refused && err == nil {
			t.Errorf("after %d lines: got %v, %v", written, response, err)
		}
	}
}

func TestRevisionShowsWhatItOverturnsAndLinksStay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newRig(t)
		b.fillRoom()
		link := b.want(http.StatusOK, "POST /v1/rooms/7731/issued?participant=u-1&"+span, b.as(auth.Agent), "")
		final := link.json["verdict"].(map[string]any)
		synctest.Wait()
		revise := func(session string) map[string]any {
			t.Helper()
			late := recording.Line{Room: "7731", IsReport: true, Session: report.Session{ID: session}, Late: true, Report: report.Report{Seq: 60, T: opened + 61_000}}
			if err := b.cluster.Add(&late); err != nil {
				t.Fatal(err)
			}
			return b.want(http.StatusOK, ticketLine, b.as(auth.Agent), "").json
		}
		if same := revise("u-2"); final["status"] != "final" || same["status"] != "revised" || same["earlier"] != nil {
			t.Errorf("a late report that changes nothing: %v", same)
		}
		b.fillSession("u-5", "Di")
		changed := b.want(http.StatusOK, ticketLine, b.as(auth.Agent), "").json
		if earlier, _ := changed["earlier"].(map[string]any); earlier["digest"] != final["digest"] || earlier["sentence"] != final["sentence"] {
			t.Errorf("one more witness: %v", changed)
		}
		if again := b.want(http.StatusOK, fmt.Sprint("GET /v1/rooms/7731/issued/", link.json["id"]), b.as(auth.Agent), ""); again.Body.String() != link.Body.String() {
			t.Errorf("the link now shows %s", again.Body)
		}
	})
}
