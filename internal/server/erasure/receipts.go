package erasure

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/storage/durable"
)

// A mistaken vouch undoes the erasures that the absent node made with the one that was rolled back. The absent node must
// repeat those when it returns, and cannot read back an audit log on standard output. So it also keeps them on its own disk.
// That disk can be lost or rolled back, so it never shows that no erasure is lacking, as an audit log does.

const (
	// A receipt is kept until what its erasure took would have expired, and at least for leastKeptFor, as the retention may have been shortened.
	// pastRetention covers the day for which an expired lane still takes reports.
	leastKeptFor, pastRetention = 30 * 24 * time.Hour, 2 * 24 * time.Hour
	// receiptName is the time and the number of the last erasure in the file.
	receiptName = "%d-%d"
)

// Receipts is a directory with the erasures that a node has been told of. It has hashes, and no ids.
type Receipts string

// Keep succeeds once the news are on disk.
func (r Receipts) Keep(news *News) error {
	if len(news.Erasures) == 0 {
		return nil
	}
	hashed := News{Cluster: news.Cluster, Erasures: slices.Clone(news.Erasures)}
	for i := range hashed.Erasures {
		hashed.Erasures[i].Room, hashed.Erasures[i].Participant = "", ""
	}
	if err := durable.MakeDir(vfs.Default, string(r)); err != nil {
		return err
	}
	last := hashed.Erasures[len(hashed.Erasures)-1]
	return durable.WriteFile(vfs.Default, filepath.Join(string(r), fmt.Sprintf(receiptName, last.At, last.Number)), cborenc.Marshal(hashed))
}

// each visits the whole files, with the times of their erasures.
func (r Receipts) each(visit func(path string, at time.Time) error) {
	files, err := os.ReadDir(string(r))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	for _, file := range files {
		var at, number int64
		if _, other := fmt.Sscanf(file.Name()+"\n", receiptName+"\n", &at, &number); other == nil {
			err = errors.Join(err, visit(filepath.Join(string(r), file.Name()), time.UnixMilli(at)))
		}
	}
	if err != nil {
		slog.Warn("cannot use all the receipts of erasures", "error", err)
	}
}

// entries returns those that can be read, as an audit log has them.
func (r Receipts) entries() (all []audit.Entry) {
	r.each(func(path string, _ time.Time) error {
		var news News
		stored, err := durable.ReadFile(vfs.Default, path)
		if err == nil {
			err = cborenc.Unmarshal(stored, &news)
		}
		if err == nil {
			all = append(all, erasedEntries(audit.Entry{Cluster: news.Cluster}, news.Erasures)...)
		}
		return err
	})
	return all
}

// DropNeedless removes those of the erasures that no snapshot can undo any more.
func (r Receipts) DropNeedless(now time.Time, retention time.Duration) {
	oldest := now.Add(-max(leastKeptFor, retention)).Add(-pastRetention)
	r.each(func(path string, at time.Time) error {
		if at.Before(oldest) {
			return os.Remove(path)
		}
		return nil
	})
}

// ownRecords returns what the node's audit files and its receipts say.
func (m *Mender) ownRecords() (*Statements, error) {
	paths, err := m.Logs()
	if err != nil {
		return nil, err
	}
	own := readOwnLog(paths)
	own.Erased = append(own.Erased, m.Receipts.entries()...)
	return own, nil
}
