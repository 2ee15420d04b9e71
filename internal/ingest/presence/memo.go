package presence

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
)

// memo is the path of a file that holds how many edges are expected, and the dates of that. Releases up to 2.0.0 have only the first line, and 3.0.0 the first two.
type memo string

const edgesLine, loweredLine, datesLine = "version 1, edges %d\n", "lowered %d\n", "fell %d full %d gave up %t\n"

func (m memo) load() (edges int, d dates) {
	text, err := os.ReadFile(string(m))
	if err == nil {
		var read int
		if read, err = fmt.Sscanf(string(text), edgesLine+loweredLine+datesLine, &edges, &d.Lowered, &d.Fell, &d.Full, &d.GaveUp); read > 0 {
			err = nil
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the number of edges; the other nodes will tell it", "path", string(m), "error", err)
	}
	return edges, d
}

// store needs no rename: a torn file reads as none, and the other nodes have the number too.
func (m memo) store(edges int, d dates) {
	if m == "" {
		return
	}
	f, err := os.OpenFile(string(m), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err == nil {
		text := fmt.Sprintf(edgesLine, edges)
		if d != (dates{}) {
			text += fmt.Sprintf(loweredLine, d.Lowered)
		}
		if d != d.asInRelease3() {
			text += fmt.Sprintf(datesLine, d.Fell, d.Full, d.GaveUp)
		}
		_, err = f.WriteString(text)
		err = errors.Join(err, f.Close())
	}
	if err != nil {
		slog.Warn("cannot keep the number of edges", "path", string(m), "error", err)
	}
}
