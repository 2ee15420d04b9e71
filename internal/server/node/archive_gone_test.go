package node_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
)

// The mount is gone for longer than blocks stay on the disks. Meanwhile one room is played, and another erased.
func TestALostMountLosesNoReportAndNoErasure(t *testing.T) {
	t.Parallel()
	mounted, away := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "away")
	c := start(t, 3, node.Config{LaneSize: 4, SealEvery: 200 * time.Millisecond, Archive: "file://" + mounted, KeepLocal: time.Second})
	// The first room leaves some shards without a pack, and the second has lanes on all.
	doomed, kept := simulate(41, 4, 30*time.Minute, time.Hour), simulate(42, 16, 10*time.Second, time.Hour)
	c.play(doomed)
	c.archived()
	c.eventually("every shard has its folder", func() bool { return len(must(filepath.Glob(mounted+"/*/*/owner"))) == 4 })
	stored := nonZeroBytes(mounted)

	check(t, errors.Join(os.Rename(mounted, away), os.MkdirAll(mounted, 0o700)))
	c.play(kept)
	lines := must(c.export(kept.room))
	check(t, errors.Join(c.nodes[0].Router.Erasures.EraseRoom(c.ctx, doomed.room), c.backUpBy(c.nodes[0].Router.Backups.ThinBackup, io.Discard)))
	time.Sleep(4 * time.Second) // in which a wrong step could be taken
	if written := must(filepath.Glob(mounted + "/*/*/*.pack")); len(written) > 0 {
		t.Errorf("%v was written to the bare mount point", written)
	}

	c.down() // which empties the caches
	check(t, errors.Join(os.RemoveAll(mounted), os.Rename(away, mounted)))
	c.up()
	c.archived()
	c.eventually("the erased room has left the archive", func() bool { return nonZeroBytes(mounted) < stored/2 })
	if !slices.Equal(must(c.export(kept.room)), lines) {
		t.Error("the room that was played meanwhile has changed")
	}
}

func TestATicketOnALostPackGetsThatAsItsReason(t *testing.T) {
	t.Parallel()
	archive := t.TempDir()
	c := start(t, 3, node.Config{SealEvery: 200 * time.Millisecond, Archive: "file://" + archive, KeepLocal: time.Second})
	m := call{id: "room", relay: "fra-3", opened: time.Now().Add(-time.Hour).UnixMilli(), people: 4}
	c.hold(m)
	c.archived()
	c.down()
	check(t, os.RemoveAll(archive))
	c.up()
	c.eventually("the refusal names the archive", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		defer cancel()
		v, err := c.service(0).Verdict(ctx, m.id, "u-1", m.span(), query.Options{})
		if err == nil {
			t.Fatalf("without its reports, a ticket got: %s", v.Sentence)
		}
		return apierr.Is(err, apierr.Unavailable) && strings.Contains(err.Error(), "archive")
	})
}

// The monitor gives up a case whose judgements keep running out of time, and asks again for one that is refused.
func TestACaseIsRefusedWhileTheArchiveIsDownAndJudgedOnceItIsBack(t *testing.T) {
	t.Parallel()
	mounted, away := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "away")
	c := start(t, 3, node.Config{SealEvery: 200 * time.Millisecond, Archive: "file://" + mounted, KeepLocal: time.Second})
	slice := time.Now().Add(-time.Hour).UnixMilli() / incident.SliceMs
	m := call{id: "room", relay: "fra-3", opened: slice*incident.SliceMs - 30_000, people: 6, hit: true, uplink: true}
	c.hold(m)
	c.archived()
	c.down()
	check(t, os.Rename(mounted, away))
	c.up()
	judge := func() (query.Judgement, error) {
		ctx, cancel := context.WithTimeout(c.ctx, patience)
		defer cancel()
		judged, err := c.nodes[0].Router.JudgeCase(ctx, incident.Case{Subject: incident.Subject{Room: m.id}, Slice: slice}, true)
		if ctx.Err() != nil {
			t.Fatalf("the judgement has run out of time: %v", err)
		}
		return judged, err
	}
	c.eventually("the refusal names the archive", func() bool {
		judged, err := judge()
		if err == nil {
			t.Fatalf("without its reports, the case is judged: %+v", judged)
		}
		return apierr.Is(err, apierr.Unavailable) && strings.Contains(err.Error(), "archive")
	})

	c.down()
	check(t, errors.Join(os.RemoveAll(mounted), os.Rename(away, mounted)))
	c.up()
	c.eventually("the case has its incident", func() bool {
		judged, _ := judge()
		return len(judged.Incidents) == 1
	})
}
