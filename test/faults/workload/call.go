package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

const (
	// A client gives up on one process after reportPatience, and an agent after ticketPatience.
	reportPatience = 2 * time.Second
	ticketPatience = 5 * time.Second
	exportPatience = 20 * time.Second
	retryPause     = 150 * time.Millisecond
)

// call makes one request, and notes in e when and how it went. The caller records e.
func (w *Workload) call(ctx context.Context, e *record.Event, patience time.Duration, key, path string, body any, read func([]byte) error) {
	if key != "" && key == w.OperatorKey && slices.Contains(w.Edges(), e.Node) {
		e.Node = w.node(0)
	}
	if w.Far && e.Kind == record.Erase {
		patience = erasePatience // Its steps come one after another, and each takes some round trips.
	}
	call(ctx, w.http, e, patience, key, path, body, read)
}

func call(ctx context.Context, via *http.Client, e *record.Event, patience time.Duration, key, path string, body any, read func([]byte) error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	method, payload := http.MethodGet, []byte(nil)
	if e.Kind == record.Erase {
		method = http.MethodDelete
	} else if body != nil {
		method, payload = http.MethodPost, must(json.Marshal(body))
	}
	request := must(http.NewRequestWithContext(ctx, method, e.Node+path, bytes.NewReader(payload)))
	request.Header.Set("Authorization", "Bearer "+key)
	e.Start = record.Now()
	response, err := via.Do(request)
	var answer []byte
	if err == nil {
		answer, err = io.ReadAll(response.Body)
		_ = response.Body.Close()
	}
	e.End = record.Now()
	if err != nil {
		e.Error = err.Error()
		return
	}
	e.Verdict.Digest = response.Header.Get("Freezeframe-Digest")
	e.Verdict.Gap = response.Header.Get("Freezeframe-Other-Rooms-Missing") == "true"
	e.Status = response.StatusCode
	if e.Status/100 == 2 {
		e.Status = http.StatusOK
	}
	if !e.OK() {
		e.Error, e.RetryAfter = string(answer), response.Header.Get("Retry-After")
	} else if err := read(answer); err != nil {
		e.Error = fmt.Sprintf("%v in %.200q", err, answer)
	}
}

func into(value any) func([]byte) error {
	return func(text []byte) error { return json.Unmarshal(text, value) }
}

// must is for errors that only a bug in the workload can cause.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// insist tries one process after another, from the turn-th on, until the attempt succeeds or ctx ends.
func (w *Workload) insist(ctx context.Context, turn *int, attempt func(node string) bool) bool {
	for !attempt(w.node(*turn)) {
		*turn++
		if !sleep(ctx, retryPause) {
			return false
		}
	}
	return true
}

// atOnce returns how many calls to make side by side, given the number for one site. Between regions each takes far longer.
func (w *Workload) atOnce(near int) int {
	if w.Far {
		return 10 * near
	}
	return near
}

func (w *Workload) node(turn int) string {
	urls := w.URLs()
	return urls[turn%len(urls)]
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// register returns the sessions' tokens, or nil if ctx ends first.
func (w *Workload) register(ctx context.Context, turn int, r *room, sessions ...report.Session) (tokens []string) {
	body := map[string]any{"sessions": sessions}
	w.insist(ctx, &turn, func(node string) bool {
		// In release 1.0.0, the process that takes a room's first registration chooses the size of its lanes.
		if first := r.registered == 0 && w.Upgrading.Load(); first && r.wide {
			node = w.WideURL
		} else if first && node == w.WideURL {
			turn++
			node = w.node(turn)
		}
		e := r.event(record.Register, node)
		e.Sessions = sessions
		defer w.Record.Add(e)
		w.call(ctx, e, reportPatience, w.BackendKey, "/v1/rooms/"+r.id+"/sessions", body, func(text []byte) error {
			var answer struct {
				Sessions []struct{ Token string }
				ErasedAt int64 `json:"erased_at"`
			}
			if err := json.Unmarshal(text, &answer); err != nil || len(answer.Sessions) != len(sessions) {
				return fmt.Errorf("no token for each session (%w)", err)
			}
			// A room that has an erased one's id and times must be loaded by that erasure's name.
			if opening := r.life > 0 && r.registered == 0; opening && answer.ErasedAt != 0 {
				body["reload"] = answer.ErasedAt
				return nil
			}
			for _, s := range answer.Sessions {
				tokens = append(tokens, s.Token)
			}
			return nil
		})
		if !e.OK() {
			r.doubt(e)
		}
		return tokens != nil
	})
	return tokens
}

func (w *Workload) time(ctx context.Context, node string) {
	e := &record.Event{Kind: record.Time, Node: node}
	w.call(ctx, e, reportPatience, "", "/v1/time", nil, into(&e.Ack))
	w.Record.Add(e)
}

func (w *Workload) export(ctx context.Context, node string, r *room) *record.Event {
	return w.exportAs(ctx, r.event(record.Export, node))
}

func (w *Workload) exportAs(ctx context.Context, e *record.Event) *record.Event {
	w.call(ctx, e, exportPatience, w.AgentKey, "/v1/rooms/"+e.Room+"/recording", nil, func(body []byte) error {
		for text := range bytes.Lines(body) {
			var line struct {
				report.Session
				Type string
				Seq  int64
				Late bool
				Last bool
				Mark int64 `json:"rtt_ms"`
			}
			if err := json.Unmarshal(text, &line); err != nil {
				return err
			}
			switch {
			case line.Type == "session":
				e.Sessions = append(e.Sessions, line.Session)
				e.Lines = append(e.Lines, record.Line{Session: line.ID, Seq: record.NoSeq, Late: line.Late})
			case line.Type != "report":
			case e.Kind == record.LibraryExport:
				e.Lines = append(e.Lines, record.Line{Session: line.ID, Seq: line.Seq, Hash: must(record.HashCounts(text)), Mark: line.Mark, Last: line.Last})
			default:
				e.Lines = append(e.Lines, record.Line{Session: line.ID, Seq: line.Seq, Hash: must(record.Hash(text)), Late: line.Late})
			}
		}
		return nil
	})
	return w.note(e)
}

// note records a call.
func (w *Workload) note(e *record.Event) *record.Event {
	if w.backup != nil {
		e.Restored, e.Start, e.End = true, w.backup.Start, w.backup.End
	}
	w.Record.Add(e)
	return e
}

// settled reports whether a call got an answer that trying again would not change.
func settled(e *record.Event) bool { return e.OK() || e.Status == http.StatusNotFound }
