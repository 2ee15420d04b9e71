package httpapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.com/freezeframe/internal/lib/apierr"
)

// methodNotAllowed is a code of HTTP alone, so it never passes between nodes.
const methodNotAllowed apierr.Code = "method_not_allowed"

var statuses = map[apierr.Code]int{
	apierr.Invalid:            http.StatusBadRequest,
	apierr.Unauthorized:       http.StatusUnauthorized,
	apierr.Forbidden:          http.StatusForbidden,
	apierr.UnknownRoom:        http.StatusNotFound,
	apierr.UnknownParticipant: http.StatusNotFound,
	apierr.NotFound:           http.StatusNotFound,
	apierr.Expired:            http.StatusNotFound,
	methodNotAllowed:          http.StatusMethodNotAllowed,
	apierr.Ambiguous:          http.StatusConflict,
	apierr.SessionReused:      http.StatusConflict,
	apierr.Conflict:           http.StatusConflict,
	apierr.TooLarge:           http.StatusRequestEntityTooLarge,
	apierr.Overloaded:         http.StatusTooManyRequests,
	apierr.RateLimited:        http.StatusTooManyRequests,
	apierr.Unavailable:        http.StatusServiceUnavailable,
}

// reason turns any error into words for the caller.
func reason(err error) *apierr.Error {
	e := apierr.From(err)
	switch {
	case statuses[e.Code] != 0:
		return e
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return apierr.New(apierr.Unavailable, "the nodes that hold this data did not answer in time")
	}
	// The cause may name files and addresses, which are the operator's business.
	slog.Error("a request failed", "error", err)
	return apierr.New(apierr.Internal, "the request failed; the node's log has the cause")
}

func writeRefusal(w http.ResponseWriter, e *apierr.Error) {
	status, known := statuses[e.Code]
	switch {
	case !known:
		status = http.StatusInternalServerError
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", retryAfterSeconds)
	case status == http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	_ = writeStatus(w, status, struct {
		Error      *apierr.Error      `json:"error"`
		Candidates []apierr.Candidate `json:"candidates,omitzero"`
	}{e, e.Candidates})
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func takeBuffer() *bytes.Buffer { return buffers.Get().(*bytes.Buffer) }

func returnBuffer(b *bytes.Buffer) {
	if b.Cap() <= maxPooledBytes {
		b.Reset()
		buffers.Put(b)
	}
}

// Messages quote what callers sent, which need not be UTF-8.
var encoding = json.JoinOptions(jsontext.AllowInvalidUTF8(true), json.Deterministic(true))

func writeJSON(w http.ResponseWriter, v any) error { return writeStatus(w, http.StatusOK, v) }

// writeStatus encodes all of v first, so that a failure is still an error and not half an answer.
func writeStatus(w http.ResponseWriter, status int, v any) error {
	return withJSON(v, func(encoded []byte) error {
		writeEncoded(w, status, encoded)
		return nil
	})
}

// withJSON lends out a value's JSON.
func withJSON(v any, use func(encoded []byte) error) error {
	b := takeBuffer()
	defer returnBuffer(b)
	if err := json.MarshalWrite(b, v, encoding); err != nil {
		return err
	}
	b.WriteByte('\n')
	return use(b.Bytes())
}

func writeEncoded(w http.ResponseWriter, status int, encoded []byte) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
	w.WriteHeader(status)
	_, _ = w.Write(encoded) // a caller who has gone needs no answer
}

// writeSized sends what produce writes with its length, so that a cut shows behind any proxy.
func writeSized(w http.ResponseWriter, contentType string, produce func(io.Writer) error) error {
	var body bytes.Buffer
	if err := produce(&body); err != nil {
		return err
	}
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(body.Len()))
	_, _ = body.WriteTo(w) // a caller who has gone needs no answer
	return nil
}

// errCutShort is a failure after the 200 went out. The connection must be broken, so that the body cannot look whole.
var errCutShort = errors.New("the answer was cut short")

// stream answers with what produce writes. Until its first byte, a failure is an ordinary refusal.
func stream(w http.ResponseWriter, contentType string, produce func(io.Writer) error) error {
	w = unheld(w)
	out := &streamWriter{w: w, control: http.NewResponseController(w)}
	w.Header().Set("Content-Type", contentType)
	err := produce(out)
	if err != nil && out.begun {
		return errors.Join(errCutShort, err)
	}
	return err
}

type streamWriter struct {
	w       http.ResponseWriter
	control *http.ResponseController
	begun   bool
}

// Write may take as long as it must overall, but a reader who stops does not keep its turn.
func (s *streamWriter) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	s.begun = true
	_ = s.control.SetWriteDeadline(time.Now().Add(stallLimit))
	return s.w.Write(p)
}
