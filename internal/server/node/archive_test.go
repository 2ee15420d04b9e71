package node_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/internal/storage/objectstore/objectstoretest"
)

// segmentBytes is how much of the blocks the nodes hold on their disks.
func (c *cluster) segmentBytes() (size int64) {
	for _, config := range c.configs {
		_ = filepath.WalkDir(config.Dir, func(_ string, entry fs.DirEntry, err error) error {
			if err == nil && strings.HasPrefix(entry.Name(), "segment-") {
				if info, err := entry.Info(); err == nil {
					size += info.Size()
				}
			}
			return nil
		})
	}
	return size
}

// archived waits until the blocks of all that has been saved are only in the archive.
func (c *cluster) archived() {
	c.t.Helper()
	check(c.t, c.backUpBy(c.nodes[0].Router.Backups.ThinBackup, new(bytes.Buffer))) // which has it sealed
	for range 2 {
		time.Sleep(2 * c.configs[0].SealEvery) // as the other copies do a little later
		c.eventually("the blocks have left the disks", func() bool { return c.segmentBytes() == 0 })
	}
}

func (c *cluster) digests(s *show) (digests []string, err error) {
	for i := 0; i < len(s.sessions) && err == nil; i += 5 {
		err = c.inTurn(func() error {
			v, err := c.service(i%len(c.nodes)).Verdict(c.ctx, s.room, s.sessions[i].Participant, s.span, query.Options{})
			if err == nil {
				digests = append(digests, v.Digest)
			}
			return err
		})
	}
	return digests, err
}

func TestHistoryInADirectory(t *testing.T) {
	t.Parallel()
	archive := t.TempDir()
	config := node.Config{LaneSize: 8, SealEvery: 200 * time.Millisecond, Archive: "file://" + archive, KeepLocal: time.Second}
	kept, doomed := simulate(31, 20, 5*time.Minute, time.Hour), simulate(32, 20, 5*time.Minute, time.Hour)
	// No seal falls among the reports. Or else a slow machine would cut more blocks, whose indexes an erasure leaves in the archive.
	unhurried := config
	unhurried.SealEvery = time.Hour
	c := start(t, 3, unhurried)
	c.play(kept)
	c.play(doomed)
	c.down()
	for i := range c.configs {
		c.configs[i].SealEvery = config.SealEvery
	}
	c.up()
	lines, digests := must(c.export(kept.room)), must(c.digests(kept))
	same := func(c *cluster, when string) {
		t.Helper()
		if !slices.Equal(must(c.export(kept.room)), lines) || !slices.Equal(must(c.digests(kept)), digests) {
			t.Errorf("%s, the room has changed", when)
		}
	}
	c.archived()
	c.down()
	c.up()
	same(c, "from the archive")

	var backup bytes.Buffer
	check(t, c.backUpBy(c.nodes[0].Router.Backups.ThinBackup, &backup))
	stored := nonZeroBytes(archive)
	if backup.Len() > stored/2 {
		t.Errorf("the backup has %d bytes, and the archive %d", backup.Len(), stored)
	}
	check(t, c.nodes[0].Router.Erasures.EraseRoom(c.ctx, doomed.room))
	c.eventually("the room has left the archive", func() bool { return nonZeroBytes(archive) < stored*2/3 })

	// Each node in turn loses its disk, until no copy is left that has ever held a block.
	for i := range c.nodes {
		check(t, errors.Join(c.nodes[i].Close(), os.RemoveAll(c.configs[i].Dir)))
		c.nodes[i] = must(node.Start(c.ctx, c.configs[i]))
		c.eventually("the node votes again", func() bool { return c.nodes[i].Ready() == nil })
	}
	same(c, "after every disk was lost")

	path := filepath.Join(t.TempDir(), "backup.zip")
	check(t, os.WriteFile(path, backup.Bytes(), 0o600))
	if err := plan(t, 1, node.Config{}).found(path, nil); err == nil || !strings.Contains(err.Error(), "--archive") {
		t.Errorf("a restore without the archive gives %v", err)
	}
	restored := restore(t, path, nil, 1, config)
	same(restored, "after a restore")
	if _, err := restored.export(doomed.room); !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("the room that was erased after the backup gives %v", err)
	}
}

func nonZeroBytes(dir string) (size int) {
	packs, _ := filepath.Glob(dir + "/*/*/*.pack")
	for _, path := range packs {
		pack, _ := os.ReadFile(path)
		size += len(pack) - bytes.Count(pack, []byte{0})
	}
	return size
}

func TestHistoryInS3ThatStalls(t *testing.T) {
	t.Parallel()
	var stalled atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(objectstoretest.ForTest(t).URL)))
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for stalled.Load() && r.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	defer stalled.Store(false)
	c := start(t, 3, node.Config{
		LaneSize: 8, SealEvery: 200 * time.Millisecond, Archive: objectstoretest.Location, KeepLocal: time.Second,
		Getenv: func(name string) string { return objectstoretest.Environment(front.URL)[name] },
	})
	old, recent := simulate(33, 20, time.Minute, time.Hour), simulate(34, 20, time.Minute, time.Minute)
	c.play(old)
	lines, digests := must(c.export(old.room)), must(c.digests(old))
	c.archived()

	stalled.Store(true)
	c.down()
	c.up()
	c.play(recent)
	brief, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if v, err := c.service(0).Verdict(brief, old.room, old.sessions[0].Participant, old.span, query.Options{}); err == nil {
		t.Errorf("without the archive, an old ticket got: %s", v.Sentence)
	}
	recentDigests := must(c.digests(recent))

	stalled.Store(false)
	c.archived()
	check(t, c.nodes[0].Router.Erasures.EraseName(c.ctx, recent.room, recent.sessions[0].Participant))
	if !slices.Equal(must(c.export(old.room)), lines) || !slices.Equal(must(c.digests(old)), digests) || !slices.Equal(must(c.digests(recent)), recentDigests) {
		t.Error("the rooms have changed")
	}
}
