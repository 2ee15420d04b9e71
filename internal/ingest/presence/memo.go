package presence

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
)

// memo is the path of a file that holds how many edges are expected, and when that last fell if it has. Releases up to 2.0.0 have only the first line.
// The dates that release 3.0.0 lacks lie beside it, and name the count that they are of.
type memo string

const (
	edgesLine, loweredLine = "version 1, edges %d\n", "lowered %d\n"
	datesSuffix, datesLine = ".dates", "version 1, edges %d, lowered %d, fell %d, full %d, gave up %t\n"
)

func (m memo) load() (edges int, d dates) {
	text, err := os.ReadFile(string(m))
	if err == nil {
		var read int
		if read, err = fmt.Sscanf(string(text), edgesLine+loweredLine, &edges, &d.Lowered); read > 0 {
			return edges, m.loadDates(edges, d)
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the number of edges; the other nodes will tell it", "path", string(m), "error", err)
	}
	return edges, d
}

// loadDates adds none if they are missing, torn, or of another count.
func (m memo) loadDates(edges int, d dates) dates {
	var of int
	var all dates
	text, _ := os.ReadFile(string(m) + datesSuffix)
	if _, err := fmt.Sscanf(string(text), datesLine, &of, &all.Lowered, &all.Fell, &all.Full, &all.GaveUp); err != nil || of != edges || all.Lowered != d.Lowered {
		return d
	}
	return all
}

func (m memo) store(edges int, d dates) {
	if m == "" {
		return
	}
	text := fmt.Sprintf(edgesLine, edges)
	if d.Lowered != 0 {
		text += fmt.Sprintf(loweredLine, d.Lowered)
	}
	if overwrite(string(m), text); d != d.asInRelease3() {
		overwrite(string(m)+datesSuffix, fmt.Sprintf(datesLine, edges, d.Lowered, d.Fell, d.Full, d.GaveUp))
	}
}

// overwrite needs no rename: a torn file reads as none, and the other nodes have the number too.
func overwrite(path, text string) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err == nil {
		_, err = f.WriteString(text)
		err = errors.Join(err, f.Close())
	}
	if err != nil {
		slog.Warn("cannot keep the number of edges", "path", path, "error", err)
	}
}
