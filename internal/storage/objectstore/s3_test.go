package objectstore_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/freezeframe/internal/storage/objectstore"
	"example.com/freezeframe/internal/storage/objectstore/objectstoretest"
)

// These tests hold the client to answers that AWS documents, and that the tests' own S3 server never gives.

func answeredBy(t *testing.T, handler http.HandlerFunc) objectstore.Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	store, err := objectstore.Open(objectstoretest.Location, func(name string) string { return objectstoretest.Environment(server.URL)[name] })
	want(t, err, nil)
	return store
}

func TestOnlyAFailedConditionIsAConflict(t *testing.T) {
	for _, c := range []struct {
		status   int
		code     string
		conflict bool
	}{
		{412, "PreconditionFailed", true}, {409, "ConditionalRequestConflict", true}, {404, "NoSuchKey", true},
		{404, "NoSuchBucket", false}, {403, "AccessDenied", false}, {503, "SlowDown", false}, {501, "NotImplemented", false},
	} {
		store := answeredBy(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", c.code)
		})
		err := store.Put(t.Context(), "f/a", `"etag"`, objectstore.Content{Size: 1, Body: strings.NewReader("a")})
		if err == nil || errors.Is(err, objectstore.ErrConflict) != c.conflict || errors.Is(err, objectstore.ErrNotFound) {
			t.Errorf("%s gives %v", c.code, err)
		}
	}
}

// AWS answers a chunked put with 501.
func TestAPutHasItsLengthAndItsCondition(t *testing.T) {
	for _, text := range []string{"", "pack"} {
		store := answeredBy(t, func(_ http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Content-Length") != fmt.Sprint(len(text)) || r.Header.Get("If-None-Match") != "*" || r.Header.Get("Content-Encoding") != "" {
				t.Errorf("%q is sent with %v, %v", text, r.Header, r.TransferEncoding)
			}
		})
		body, in := io.Pipe()
		go func() { _, _ = io.WriteString(in, text) }()
		want(t, errors.Join(store.Put(t.Context(), "f/a", objectstore.Absent, objectstore.Content{Size: int64(len(text)), Body: body}), body.Close()), nil)
	}
}

func TestAListingGoesOnPastAnEmptyPage(t *testing.T) {
	store := answeredBy(t, func(w http.ResponseWriter, r *http.Request) {
		const more, item = "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", "<Contents><Key>%s%s</Key><Size>1</Size></Contents>"
		prefix := r.URL.Query().Get("prefix")
		fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", map[string]string{
			"": fmt.Sprintf(more+item, "2", prefix, "a"), "2": fmt.Sprintf(more, "3"), "3": fmt.Sprintf(item, prefix, "b"),
		}[r.URL.Query().Get("continuation-token")])
	})
	if got, err := store.List(t.Context(), "f", ""); fmt.Sprint(got) != "[{f/a 1 } {f/b 1 }]" || err != nil {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestAnswersThatAProxyHasChangedAreNotTakenForTheObject(t *testing.T) {
	whole := answeredBy(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "the whole object") })
	if got, err := whole.GetRange(t.Context(), "f/a", 4, 5); err == nil {
		t.Errorf("with the range ignored, got %q", got)
	}
	chunked := answeredBy(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Range", "bytes 4-8/16")
		_ = http.NewResponseController(w).Flush()
		fmt.Fprint(w, "whole")
	})
	if got, err := chunked.GetRange(t.Context(), "f/a", 4, 5); err == nil {
		t.Errorf("with no length, a range is %q", got)
	}
	if info, _, err := chunked.Get(t.Context(), "f/a"); err == nil {
		t.Errorf("with no length, an object is %+v", info)
	}
	if info, err := chunked.Stat(t.Context(), "f/a"); err == nil {
		t.Errorf("with no length, an object's head is %+v", info)
	}
}
