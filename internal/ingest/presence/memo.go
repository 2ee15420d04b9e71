package presence

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
)

// memo is the path of a file that holds how many edges are expected, and when that last fell if it has. Releases up to 2.0.0 have only the first line.
type memo string

const edgesLine, loweredLine = "version 1, edges %d\n", "lowered %d\n"

func (m memo) load() (edges int, lowered int64) {
	text, err := os.ReadFile(string(m))
	if err == nil {
		var read int
		if read, err = fmt.Sscanf(string(text), edgesLine+loweredLine, &edges, &lowered); read > 0 {
			err = nil
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the number of edges; the other nodes will tell it", "path", string(m), "error", err)
	}
	return edges, lowered
}

// store needs no rename: a torn file reads as none, and the other nodes have the number too.
func (m memo) store(edges int, lowered int64) {
	if m == "" {
		return
	}
	f, err := os.OpenFile(string(m), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err == nil {
		text := fmt.Sprintf(edgesLine, edges)
		if lowered != 0 {
			text += fmt.Sprintf(loweredLine, lowered)
		}
		_, err = f.WriteString(text)
		err = errors.Join(err, f.Close())
	}
	if err != nil {
		slog.Warn("cannot keep the number of edges", "path", string(m), "error", err)
	}
}
