package main

import (
	"bytes"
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

func TestABackupSaysIfItLastsOnlyAsLongAsTheRetention(t *testing.T) {
	archived, err := os.ReadFile("../../internal/storage/history/testdata/archive/snapshot")
	if err != nil {
		t.Fatal(err)
	}
	for needsArchive, snapshot := range map[bool][]byte{true: archived, false: []byte("freezeframe history\n\x01")} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = backup.Write(w, time.Now(), 1, []io.Reader{bytes.NewReader(snapshot)})
		}))
		var said strings.Builder
		err := backUp(t.Context(), apiclient.New(apiclient.Config{URLs: []string{node.URL}}), filepath.Join(t.TempDir(), "backup.zip"), &said)
		if node.Close(); err != nil || strings.Contains(said.String(), "retention") != needsArchive {
			t.Errorf("got %v, and %q", err, said.String())
		}
	}
}
