package apiclient

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

// maxSessions is the most that one registration may hold.
const maxSessions = 10_000

// segment escapes an id for a path. Dots too, or the ids "." and ".." would be taken for directories.
func segment(id string) string { return strings.ReplaceAll(url.PathEscape(id), ".", "%2E") }

// RoomPath returns the path under which a room's routes lie.
func RoomPath(room string) string { return "/v1/rooms/" + segment(room) }

// SpanQuery returns the from and to parameters of a span.
func SpanQuery(span clock.Span) url.Values {
	return url.Values{"from": {strconv.FormatInt(span.From, 10)}, "to": {strconv.FormatInt(span.To, 10)}}
}

// post needs an answer that has the field.
func (c *Client) post(ctx context.Context, path, key, field string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	body, err = c.call(ctx, request{http.MethodPost, path, key, body}, writePatience)
	if err != nil {
		return err
	}
	if err := confirm(body, field); err != nil {
		return err
	}
	return json.Unmarshal(body, out)
}

// Get reads any route with the agent key, and decodes its JSON into out.
func (c *Client) Get(ctx context.Context, path string, query url.Values, out any) error {
	return c.get(ctx, path, query, TicketPatience, out)
}

func (c *Client) get(ctx context.Context, path string, query url.Values, patience time.Duration, out any) error {
	body, err := c.call(ctx, request{method: http.MethodGet, path: path + "?" + query.Encode(), key: c.config.AgentKey}, patience)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, out)
}

// Ready says why the process at the URL cannot serve, if it cannot.
func (c *Client) Ready(ctx context.Context, node string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	answer, err := c.fetch(ctx, node, request{method: http.MethodGet, path: "/readyz"})
	if err != nil {
		return err
	}
	return confirm(answer, "ready")
}

// Time returns the server's time in Unix milliseconds.
func (c *Client) Time(ctx context.Context) (int64, error) {
	var answer Ack
	err := c.Get(ctx, "/v1/time", nil, &answer)
	return answer.Server, err
}

// Register registers any number of sessions, and returns their tokens in the same order.
func (c *Client) Register(ctx context.Context, room string, sessions []report.Session) ([]string, error) {
	tokens := make([]string, 0, len(sessions))
	for part := range slices.Chunk(sessions, maxSessions) {
		var answer struct {
			Sessions []struct {
				Token string `json:"token"`
			} `json:"sessions"`
		}
		if err := c.post(ctx, RoomPath(room)+"/sessions", c.config.BackendKey, "sessions", map[string]any{"sessions": part}, &answer); err != nil {
			return nil, err
		}
		if len(answer.Sessions) != len(part) {
			return nil, fmt.Errorf("got %d tokens for %d sessions", len(answer.Sessions), len(part))
		}
		for _, s := range answer.Sessions {
			tokens = append(tokens, s.Token)
		}
	}
	return tokens, nil
}

// Ack says that every report of a request is saved.
type Ack struct {
	Saved     int   `json:"saved"`
	Duplicate int   `json:"duplicate"`
	Server    int64 `json:"server"`
}

// Report sends up to 1,000 reports of one session as JSON, with the seqs that it has given up on.
func (c *Client) Report(ctx context.Context, token string, reports []report.Report, dropped ...report.SeqRange) (Ack, error) {
	var ack Ack
	err := c.post(ctx, "/v1/reports", token, "saved", map[string]any{"reports": reports, "dropped": dropped}, &ack)
	return ack, err
}

// Timeline returns the room's timeline as JSON.
func (c *Client) Timeline(ctx context.Context, room string, span clock.Span) (jsontext.Value, error) {
	var text jsontext.Value
	err := c.Get(ctx, RoomPath(room)+"/timeline", SpanQuery(span), &text)
	return text, err
}

// Export streams the room's recording: all of it for clock.Always. The caller closes it.
func (c *Client) Export(ctx context.Context, room string, span clock.Span) (io.ReadCloser, error) {
	return c.ExportWith(ctx, room, span, "")
}

// The evidence from other rooms that an export can have: after the room's own lines, or in place of them.
const WithEvidence, OnlyEvidence = "relays", "only"

// ExportWith is Export with the evidence that the room's verdicts read.
func (c *Client) ExportWith(ctx context.Context, room string, span clock.Span, evidence string) (io.ReadCloser, error) {
	query := url.Values{}
	if span != clock.Always {
		query = SpanQuery(span)
	}
	if evidence != "" {
		query.Set("evidence", evidence)
	}
	path := RoomPath(room) + "/recording?" + query.Encode()
	body, err := c.stream(ctx, request{method: http.MethodGet, path: path, key: c.config.AgentKey})
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{recording.Whole(body), body}, nil
}

// Operate calls any route with the operator key, and returns the answer's body. A change succeeds only if the cluster says that it is done.
func (c *Client) Operate(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	answer, err := c.operate(ctx, request{method, path, c.config.OperatorKey, body})
	switch {
	case err != nil:
	case method != http.MethodGet:
		err = confirm(answer, "done")
	case path == "/v1/status":
		err = confirm(answer, "nodes")
	}
	return answer, err
}

// Metrics returns the Prometheus text of the process at the URL.
func (c *Client) Metrics(ctx context.Context, node string) ([]byte, error) {
	return c.fetch(ctx, node, request{method: http.MethodGet, path: "/metrics", key: c.config.OperatorKey})
}

// EraseRoom erases all that is stored about a room.
func (c *Client) EraseRoom(ctx context.Context, room string) error {
	_, err := c.Operate(ctx, http.MethodDelete, RoomPath(room), nil)
	return err
}

// EraseName erases a participant's name from a room.
func (c *Client) EraseName(ctx context.Context, room, participant string) error {
	_, err := c.Operate(ctx, http.MethodDelete, RoomPath(room)+"/participants/"+segment(participant)+"/name", nil)
	return err
}

// ErasePerson erases a participant's name in every room.
func (c *Client) ErasePerson(ctx context.Context, participant string) error {
	_, err := c.Operate(ctx, http.MethodDelete, "/v1/people/"+segment(participant)+"/name", nil)
	return err
}

// Backup streams a backup of the whole cluster. The caller closes it.
func (c *Client) Backup(ctx context.Context) (io.ReadCloser, error) {
	return c.stream(ctx, request{method: http.MethodGet, path: "/v1/backup", key: c.config.OperatorKey})
}

// ThinBackup is Backup without the reports that the archive holds.
func (c *Client) ThinBackup(ctx context.Context) (io.ReadCloser, error) {
	return c.stream(ctx, request{method: http.MethodGet, path: "/v1/backup?thin=true", key: c.config.OperatorKey})
}
