package history_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/storage/objectstore"
)

// streamingS3 is a bucket that can be put behind a proxy which sends whole objects in chunks, with no Content-Length.
type streamingS3 struct {
	proxied atomic.Bool
	mu      sync.Mutex
	objects map[string][]byte
}

func (s *streamingS3) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	key := strings.TrimPrefix(r.URL.Path, "/bucket/")
	object, found := s.objects[key]
	tag := fmt.Sprintf(`"%x"`, sha256.Sum256(object))
	refuse := func(status int, code string) {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	}
	switch query := r.URL.Query(); {
	case query.Has("list-type"):
		fmt.Fprint(w, "<ListBucketResult>")
		for _, key := range slices.Sorted(maps.Keys(s.objects)) {
			if strings.HasPrefix(key, query.Get("prefix")) && key > query.Get("start-after") {
				fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", key, len(s.objects[key]))
			}
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case r.Method == http.MethodPut && (found && r.Header.Get("If-Match") != tag || !found && r.Header.Get("If-Match") != ""):
		refuse(http.StatusPreconditionFailed, "PreconditionFailed")
	case r.Method == http.MethodPut:
		s.objects[key] = body
	case !found:
		refuse(http.StatusNotFound, "NoSuchKey")
	case r.Method == http.MethodDelete:
		delete(s.objects, key)
	case !s.proxied.Load() || r.Method == http.MethodHead || r.Header.Get("Range") != "":
		w.Header().Set("ETag", tag)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(object))
	default:
		w.Header().Set("ETag", tag)
		w.(http.Flusher).Flush()
		_, _ = w.Write(object)
	}
}

func TestAnErasureKeepsTheRestOfAPackThatComesWithoutALength(t *testing.T) {
	s3 := &streamingS3{objects: map[string][]byte{}}
	bucket := httptest.NewServer(s3)
	defer bucket.Close()
	environment := map[string]string{"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_ENDPOINT_URL": bucket.URL}
	archive := newShelf(t)
	var err error
	archive.Store, err = objectstore.Open("s3://bucket/archive", func(name string) string { return environment[name] })
	must(t, err)
	r := archive.replica(t)
	want := grow(t, r.Store, empty(), 5)
	must(t, archive.pass(8, r))
	if r.segmentBytes() != 0 {
		t.Fatal("the blocks have not left the disk")
	}
	expect(t, r.Store, want)

	s3.proxied.Store(true)
	c := begin(r.Store, want)
	c.drop(0)
	want = c.finish(t)
	_, err = r.round(true)
	t.Logf("all was readable from the archive; the round that erased one lane gave %v", err)
	s3.proxied.Store(false)
	r.restart()
	expect(t, r.Store, want)
}
