package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/freezeframe/test/faults/record"
)

// offDiskWithin is the time that an erased name has to leave the disks, and a little more.
const offDiskWithin = DeadAfter + 4*time.Minute + 20*time.Second

// search says which files under some paths hold any of the texts.
func search(texts []string, paths ...string) (found error) {
	for _, root := range paths {
		_ = filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path) // a running node's files come and go
			if at := slices.IndexFunc(texts, func(text string) bool { return bytes.Contains(content, []byte(text)) }); at >= 0 {
				found = errors.Join(found, fmt.Errorf("%s holds %q", path, texts[at]))
			}
			return nil
		})
	}
	return found
}

// SearchDisks waits until no node's directory holds an erased name, and expects no name at all in a log or the archive. Every name has the text anyName.
func (n *Nemesis) SearchDisks(ctx context.Context, erased []string, anyName string) {
	deadline := time.Now().Add(offDiskWithin)
	for _, p := range n.Nodes {
		var blind error
		if search([]string{anyName}, p.dir) == nil {
			blind = errors.New("the search finds none")
		}
		n.Record.Look(record.OffDisk, "the names that were not erased, at "+p.Name, blind)
		n.Record.Look(record.OffDisk, fmt.Sprintf("%d erased names", len(erased)), within(ctx, time.Until(deadline), func() error {
			err := search(erased, p.dir)
			if err != nil {
				time.Sleep(askWithin) // a search reads every file
			}
			return err
		}))
	}
	n.Record.Look(record.OffDisk, "the logs and audit logs", search([]string{anyName}, slices.Concat(n.files("*.log"), n.files("*.audit"))...))
	for key, object := range n.Bucket.Objects() {
		if bytes.Contains(object, []byte(anyName)) {
			n.Record.Look(record.OffDisk, "the archive", fmt.Errorf("%s holds a name", key))
		}
	}
}

func (r *Rig) files(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(r.Dir, pattern))
	r.must(err)
	return paths
}

// logs returns all that the processes have logged.
func (r *Rig) logs() (all []byte) {
	for _, path := range r.files("*.log") {
		text, err := os.ReadFile(path)
		r.must(err)
		all = append(all, text...)
	}
	return all
}

// WatchElections records how often a node stands for election until stop is called. Handing a leadership over is no election.
func (r *Rig) WatchElections(events *record.Writer) (stop func()) {
	count := func() int { return bytes.Count(r.logs(), []byte("standing for election")) }
	e := &record.Event{Kind: record.Quiet, Start: record.Now(), Count: -count()}
	return func() {
		e.Count, e.End = e.Count+count(), record.Now()
		events.Add(e)
	}
}
