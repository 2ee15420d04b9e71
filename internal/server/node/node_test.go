package node_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// The same reports must give the same digests whatever their order, repeats and batches,
// however the room is split and sealed, after a restart, and from a recording.
func TestVerdictsDependOnTheReportsAlone(t *testing.T) {
	for seed, laneSize := range []int{3, 17, 70, 2048} {
		t.Run(fmt.Sprint("lanes of ", laneSize), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(uint64(seed), 2))
			s := simulate(uint64(seed), 90, 4*time.Minute, time.Minute)
			oracle := offline.New(offline.Options{})
			for i, session := range s.sessions {
				check(t, oracle.AddSession(s.room, &session))
				for j := range s.reports[i] {
					if r := &s.reports[i][j]; i%9 == 0 && j%40 < 25 {
						r.Clock = nil
					}
					check(t, oracle.AddReport(s.room, session.ID, &s.reports[i][j]))
				}
			}
			c := start(t, 3, node.Config{LaneSize: laneSize, SealEvery: 300 * time.Millisecond})
			addresses, batches := c.register(s), s.batches(rng)
			c.post(addresses, batches[:len(batches)/2])
			c.down()
			c.up()
			if again := c.register(s); !slices.Equal(again, addresses) {
				t.Fatal("a repeated registration moved a session")
			}
			c.post(addresses, batches[len(batches)/3:])

			blamed := 0
			for i, session := range s.sessions {
				span := s.span.Widen(-rng.Int64N(60_000), -rng.Int64N(60_000))
				want, wantErr := oracle.Service().Verdict(c.ctx, s.room, session.Participant, span, query.Options{})
				var got *verdict.Verdict
				var err error
				// All the nodes of this process share one queue, so the tests beside this one can fill it.
				c.eventually("the ticket gets a turn", func() bool {
					got, err = c.service(i%3).Verdict(c.ctx, s.room, session.Participant, span, query.Options{})
					return !apierr.Is(err, apierr.Overloaded)
				})
				if err != nil || wantErr != nil {
					if err == nil || wantErr == nil || apierr.From(err).Code != apierr.From(wantErr).Code {
						t.Fatalf("%s: the cluster says %v and the recording %v", session.ID, err, wantErr)
					}
					continue
				}
				if got.Digest != want.Digest || got.Coverage.Reports != want.Coverage.Reports {
					t.Fatalf("%s: the cluster says\n%+v\nand the recording\n%+v", session.ID, got, want)
				}
				if got.Culprit != "" {
					blamed++
				}
			}
			if blamed == 0 {
				t.Error("nobody had an episode, so little was compared")
			}
			total := len(s.sessions)
			for _, reports := range s.reports {
				total += len(reports)
			}
			if lines := must(c.export(s.room)); len(lines) != total || len(slices.Compact(lines)) != total {
				t.Errorf("the recording has %d lines, want %d distinct ones", len(lines), total)
			}
		})
	}
}

func TestANewLaneDoesNotReopenAFinalVerdict(t *testing.T) {
	t.Parallel()
	s := simulate(7, 8, time.Minute, time.Minute)
	c := start(t, 1, node.Config{LaneSize: 4})
	c.play(s)
	ask := func() *verdict.Verdict {
		return must(c.service(0).Verdict(c.ctx, s.room, s.sessions[0].Participant, s.span, query.Options{}))
	}
	c.eventually("the verdict is final", func() bool { return ask().Status == verdict.Final })
	final := ask()
	for i := range 6 {
		must(c.nodes[0].Router.Registrar.Register(c.ctx, s.room, []report.Session{{ID: fmt.Sprint("new-", i), Participant: "newcomer"}}))
		if v := ask(); v.Status != verdict.Final || v.Digest != final.Digest || v.Watermark < final.Watermark {
			t.Fatalf("after a newcomer: %+v", v)
		}
	}
	must(c.nodes[0].Router.Registrar.Register(c.ctx, s.room, []report.Session{{ID: "forgotten", Participant: "u", JoinedAt: s.span.From}}))
	if v := ask(); v.Status != verdict.Revised || v.Late != 1 {
		t.Fatalf("after a session was registered for the past: %+v", v)
	}
}

func TestBackupRestoresIntoAnotherCluster(t *testing.T) {
	t.Parallel()
	s := simulate(8, 30, time.Minute, time.Minute)
	source := start(t, 3, node.Config{LaneSize: 8})
	source.play(s)
	check(t, source.nodes[0].Router.PutNote(source.ctx, s.room, "issued/1", []byte("kept")))
	var archive bytes.Buffer
	check(t, source.backUp(1, &archive))
	path := filepath.Join(t.TempDir(), "backup.zip")
	check(t, os.WriteFile(path, archive.Bytes(), 0o600))

	restored := restore(t, path, nil, 3, node.Config{})
	if !slices.Equal(must(restored.export(s.room)), must(source.export(s.room))) {
		t.Error("the restored recording differs")
	}
	if notes := must(restored.nodes[2].Router.Notes(restored.ctx, s.room, "issued/")); len(notes) != 1 || string(notes[0].Value) != "kept" {
		t.Errorf("notes: %v", notes)
	}
	restored.play(s)
	if !slices.Equal(must(restored.export(s.room)), must(source.export(s.room))) {
		t.Error("resent reports were counted again")
	}
}

// A backup cuts its shards one after another. An erasure in between would leave it with a part of the room.
func TestErasingALargeRoomWaitsForABackupsCut(t *testing.T) {
	t.Parallel()
	s := simulate(11, 12, time.Minute, time.Minute)
	c := start(t, 3, node.Config{LaneSize: 4})
	c.play(s)
	before, route, router := must(c.export(s.room)), c.nodes[0].Route, c.nodes[0].Router
	freeze := func(backup uint64, until int64) {
		for shard := range uint32(route.Shards()) {
			must(route.Propose(c.ctx, shard, command.Encode(command.KindFreeze, &command.Freeze{Backup: backup, Until: until})))
		}
	}

	freeze(1, math.MaxInt64)
	freeze(2, math.MaxInt64)
	freeze(2, 0) // the end of one backup must not thaw another
	brief, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if err := router.Erasures.EraseRoom(brief, s.room); err == nil {
		t.Fatal("the room was erased between the cuts")
	}
	if !slices.Equal(must(c.export(s.room)), before) {
		t.Error("the room changed between the cuts")
	}

	erased := make(chan error)
	go func() { erased <- router.Erasures.EraseRoom(c.ctx, s.room) }()
	freeze(1, 0)
	check(t, <-erased)
	if _, err := c.export(s.room); !apierr.Is(err, apierr.UnknownRoom) {
		t.Errorf("after the erasure, the export gave %v", err)
	}
}

func TestErasure(t *testing.T) {
	t.Parallel()
	s, other := simulate(9, 12, time.Minute, time.Minute), simulate(10, 3, time.Minute, time.Minute)
	const name = "Zqxj Wvkp"
	person := &s.sessions[10]
	person.Name = name
	c := start(t, 3, node.Config{LaneSize: 4, SealEvery: 200 * time.Millisecond})
	c.play(s)
	c.play(other)
	router := c.nodes[0].Router
	check(t, router.PutNote(c.ctx, s.room, "issued/1", []byte(name)))
	before, untouched := must(c.export(s.room)), must(c.export(other.room))
	c.eventually("the search of the disks finds the name", func() bool { return c.onDisk(name) })

	check(t, c.erase(s.room, person.Participant, 0))
	after := must(c.export(s.room))
	if len(after) != len(before) || strings.Contains(strings.Join(after, ""), name) || len(must(router.Notes(c.ctx, s.room, ""))) != 0 {
		t.Error("the name is still served, or more than the name has gone")
	}

	addresses := must(router.Registrar.Register(c.ctx, other.room, other.sessions))
	check(t, router.Erasures.EraseRoom(c.ctx, s.room))
	c.down()
	c.up()
	if _, err := c.export(s.room); !apierr.Is(err, apierr.UnknownRoom) {
		t.Errorf("exporting an erased room: %v", err)
	}
	must(c.nodes[0].Router.Registrar.Register(c.ctx, s.room, s.sessions[:9]))
	if _, err := c.export(s.room); !apierr.Is(err, apierr.UnknownRoom) {
		t.Errorf("exporting it after its sessions' left_at: %v", err)
	}
	for i := range 9 {
		s.sessions[i].LeftAt = 0
	}
	c.load(s.room, s.sessions[:9]...)
	if lines := must(c.export(s.room)); len(lines) != 9 {
		t.Errorf("a new room of the same id has %d lines", len(lines))
	}
	if !slices.Equal(must(c.export(other.room)), untouched) || !slices.Equal(c.register(other), addresses) {
		t.Error("another room has changed")
	}
	c.eventually("the name has left the disks", func() bool { return !c.onDisk(name) })
}

// The log is kept for a copy that is away, and other shards' kept entries share its files.
func TestErasureWhileACopyIsAway(t *testing.T) {
	t.Parallel()
	s := simulate(13, 4, time.Minute, time.Minute)
	const name = "Qvzx Jkwp"
	s.sessions[0].Name = name
	c := start(t, 3, node.Config{SealEvery: 200 * time.Millisecond, DeadAfter: 3 * time.Second})
	check(t, c.nodes[2].Close())
	c.nodes = c.nodes[:2]
	c.play(s)
	for seed := range uint64(8) {
		c.play(simulate(20+seed, 40, time.Minute, time.Minute))
	}
	if !c.onDisk(name) {
		t.Fatal("the search for the name on disk cannot find it")
	}
	check(t, c.nodes[0].Router.Erasures.EraseName(c.ctx, s.room, s.sessions[0].Participant))
	c.eventually("the name has left the disks", func() bool { return !c.onDisk(name) })

	want := must(c.export(s.room))
	c.nodes = append(c.nodes, must(node.Start(c.ctx, c.configs[2])))
	c.eventually("the node has caught up", func() bool { return c.nodes[2].Ready() == nil })
	if c.onDisk(name) || !slices.Equal(must(c.export(s.room)), want) {
		t.Error("the name is back, or the room has changed")
	}
}

func TestRetention(t *testing.T) {
	t.Parallel()
	old, recent := simulate(11, 5, time.Minute, time.Hour), simulate(12, 5, time.Minute, time.Minute)
	c := start(t, 1, node.Config{Retention: 10 * time.Minute, SealEvery: 200 * time.Millisecond})
	c.play(old)
	c.play(recent)
	c.eventually("the old reports are gone", func() bool {
		lines, err := c.export(old.room)
		return err == nil && len(lines) == len(old.sessions)
	})
	if _, err := c.service(0).Verdict(c.ctx, old.room, old.sessions[0].Participant, old.span, query.Options{}); !apierr.Is(err, apierr.Expired) {
		t.Errorf("a verdict on an expired span: %v", err)
	}
	if v := must(c.service(0).Verdict(c.ctx, recent.room, recent.sessions[0].Participant, recent.span, query.Options{})); v.Coverage.Reports == 0 {
		t.Error("recent reports have gone too")
	}
}
