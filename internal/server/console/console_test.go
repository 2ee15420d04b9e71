package console

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func get(path, etag string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
	r.Header.Set("If-None-Match", etag)
	Handler().ServeHTTP(w, r)
	return w
}

func TestEveryFileIsServedWithItsTypeAndRevalidated(t *testing.T) {
	files, err := fs.Glob(assets, "assets/*")
	if err != nil || len(files) == 0 {
		t.Fatalf("the embedded files are %v, %v", files, err)
	}
	for _, file := range append(files, "assets/") {
		path := strings.TrimPrefix(file, "assets")
		got := get(path, "")
		if got.Code != http.StatusOK || got.Header().Get("Content-Type") == "" || got.Body.Len() == 0 {
			t.Errorf("%s: status %d, headers %v", path, got.Code, got.Header())
		}
		if again := get(path, got.Header().Get("ETag")); again.Code != http.StatusNotModified {
			t.Errorf("%s with its ETag: status %d, want 304", path, again.Code)
		}
		if stale := get(path, `"an older version"`); stale.Code != http.StatusOK {
			t.Errorf("%s with another ETag: status %d, want 200", path, stale.Code)
		}
	}
}

func TestOtherPathsAreNotFound(t *testing.T) {
	for _, path := range []string{"/nothing", "/assets", "/../console.go", "/console.js/"} {
		if got := get(path, ""); got.Code != http.StatusNotFound {
			t.Errorf("%s: status %d, want 404", path, got.Code)
		}
	}
}
