package objectstore_test

import (
	"crypto/md5" //nolint:gosec // it is what S3 checks an upload by
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"example.com/freezeframe/internal/storage/objectstore"
	"example.com/freezeframe/internal/storage/objectstore/objectstoretest"
)

func TestADirectory(t *testing.T) {
	store, err := objectstore.Open("file://"+t.TempDir()+"/not yet there", nil)
	want(t, err, nil)
	exercise(t, store)
}

func TestS3(t *testing.T) {
	server := objectstoretest.ForTest(t)
	store, err := server.Open()
	want(t, err, nil)
	exercise(t, store)

	stranger, err := objectstore.Open(objectstoretest.Location, func(name string) string {
		return strings.Replace(objectstoretest.Environment(server.URL)[name], "secret", "wrong", 1)
	})
	want(t, err, nil)
	if _, _, err := stranger.Get(t.Context(), "f/absent"); err == nil || errors.Is(err, objectstore.ErrNotFound) {
		t.Errorf("a wrong key gives %v", err)
	}
}

func want(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func exercise(t *testing.T, store objectstore.Store) {
	ctx := t.Context()
	put := func(key, version, text string) error {
		return store.Put(ctx, key, version, objectstore.Content{Size: int64(len(text)), Body: strings.NewReader(text), MD5: new(md5.Sum([]byte(text)))[:]})
	}
	_, err := store.Stat(ctx, "f/a")
	want(t, err, objectstore.ErrNotFound)
	_, err = store.GetRange(ctx, "f/a", 0, 1)
	want(t, err, objectstore.ErrNotFound)
	if store.Put(ctx, "f/a", objectstore.Absent, objectstore.Content{Size: 9, Body: io.MultiReader(strings.NewReader("half"), iotest.ErrReader(io.ErrClosedPipe))}) == nil {
		t.Error("an upload that broke off succeeded")
	}
	if store.Put(ctx, "f/a", objectstore.Absent, objectstore.Content{Size: 5, Body: strings.NewReader("wrong"), MD5: make([]byte, md5.Size)}) == nil {
		t.Error("an upload with a wrong checksum succeeded")
	}
	want(t, store.Put(ctx, "empty", objectstore.Absent, objectstore.Content{Body: strings.NewReader("")}), nil)
	want(t, put("f/a", objectstore.Absent, "first"), nil)
	want(t, put("f/a", objectstore.Absent, "other"), objectstore.ErrConflict)
	first, err := store.Stat(ctx, "f/a")
	want(t, err, nil)
	want(t, put("f/a", first.Version, "again"), nil)
	want(t, put("f/a", first.Version, "stale"), objectstore.ErrConflict)

	info, body, err := store.Get(ctx, "f/a")
	want(t, err, nil)
	if text, err := io.ReadAll(body); string(text) != "again" || info.Size != 5 || errors.Join(err, body.Close()) != nil {
		t.Errorf("got %q, %+v, %v", text, info, err)
	}
	for offset, text := range map[int64]string{1: "gai", 3: "in", 9: ""} {
		if got, err := store.GetRange(ctx, "f/a", offset, 3); string(got) != text || err != nil {
			t.Errorf("from %d: got %q, %v", offset, got, err)
		}
	}

	var winners atomic.Int32
	var rivals sync.WaitGroup
	for i := range 8 {
		rivals.Go(func() {
			if put("f/b", objectstore.Absent, fmt.Sprint(i)) == nil {
				winners.Add(1)
			}
		})
	}
	rivals.Wait()
	want(t, put("f2/c", objectstore.Absent, "elsewhere"), nil)
	for after, listed := range map[string]string{"": "[{f/a 5 } {f/b 1 }]", "f/a": "[{f/b 1 }]", "f/0": "[{f/a 5 } {f/b 1 }]", "f/b": "[]"} {
		if got, err := store.List(ctx, "f", after); fmt.Sprint(got) != listed || err != nil || winners.Load() != 1 {
			t.Errorf("after %q: got %v, %v, with %d winners", after, got, err, winners.Load())
		}
	}
	want(t, errors.Join(store.Delete(ctx, "f/a"), store.Delete(ctx, "f/a")), nil)
	want(t, put("f/a", info.Version, "undead"), objectstore.ErrConflict)
}

func TestAMistypedLocationIsRefusedWithTheCause(t *testing.T) {
	for location, cause := range map[string]string{
		"/var/archive": "file:///", "file://var/archive": "three slashes", "s3://": "no bucket", "s3://127.0.0.1:8333/b": "AWS_ENDPOINT_URL",
		"s3://key:hunter2@bucket": "no credentials", "s3://bucket": "AWS_ACCESS_KEY_ID", "gs://bucket": "s3://",
	} {
		_, err := objectstore.Open(location, func(string) string { return "" })
		if err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", location, err)
		}
	}
}
