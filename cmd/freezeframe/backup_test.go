package main

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/storage/backup"
)

func TestAThinBackupSaysIfItLastsOnlyAsLongAsTheRetention(t *testing.T) {
	archived, err := os.ReadFile("../../internal/storage/history/testdata/archive/snapshot")
	if err != nil {
		t.Fatal(err)
	}
	for needsArchive, snapshot := range map[bool][]byte{true: archived, false: []byte("freezeframe history\n\x01")} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = backup.Write(w, backup.Manifest{Taken: time.Now(), FoundingShards: 1}, []io.Reader{bytes.NewReader(snapshot)})
		}))
		var said strings.Builder
		err := backUp(t.Context(), apiclient.New(apiclient.Config{URLs: []string{node.URL}}), filepath.Join(t.TempDir(), "backup.zip"), true, &said)
		if node.Close(); err != nil || strings.Contains(said.String(), "retention") != needsArchive {
			t.Errorf("got %v, and %q", err, said.String())
		}
	}
}

// A node of release 2.0.0 sends a thin backup whatever it is asked for.
func TestAThinBackupReplacesNoneUnlessItWasAskedFor(t *testing.T) {
	archived, err := os.ReadFile("../../internal/storage/history/testdata/archive/snapshot")
	if err != nil {
		t.Fatal(err)
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = backup.Write(w, backup.Manifest{Taken: time.Now(), FoundingShards: 1}, []io.Reader{bytes.NewReader(archived)})
	}))
	defer node.Close()
	path := filepath.Join(t.TempDir(), "backup.zip")
	if err := os.WriteFile(path, []byte("PK earlier"), 0o600); err != nil {
		t.Fatal(err)
	}
	err = backUp(t.Context(), apiclient.New(apiclient.Config{URLs: []string{node.URL}}), path, false, io.Discard)
	if left, _ := os.ReadFile(path); !errors.Is(err, errThin) || string(left) != "PK earlier" {
		t.Errorf("got %v, and a file of %d bytes", err, len(left))
	}
}
