package presence

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
)

// memo is the path of a file that holds how many edges are expected. It is one line of text.
type memo string

const memoFormat = "version 1, edges %d\n"

func (m memo) load() (edges int) {
	text, err := os.ReadFile(string(m))
	if err == nil {
		_, err = fmt.Sscanf(string(text), memoFormat, &edges)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the number of edges; the other nodes will tell it", "path", string(m), "error", err)
	}
	return edges
}

// store needs no rename: a torn file reads as none, and the other nodes have the number too.
func (m memo) store(edges int) {
	if m == "" {
		return
	}
	f, err := os.OpenFile(string(m), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err == nil {
		_, err = fmt.Fprintf(f, memoFormat, edges)
		err = errors.Join(err, f.Close())
	}
	if err != nil {
		slog.Warn("cannot keep the number of edges", "path", string(m), "error", err)
	}
}
