package history_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/internal/storage/objectstore"
)

const (
	keepLocal = time.Hour
	// epoch is after all the blocks that the tests make, but for those from a wild clock.
	epoch = 1 << 32
)

var errDown = errors.New("the archive is down")

// shelf is an archive in a directory, which can be made to fail.
type shelf struct {
	objectstore.Store
	dir   string
	fails atomic.Pointer[func() bool]
	// garbles changes a byte of each pack that is read whole.
	garbles bool
	garbled int
	// now moves by quarter, which is that of keepLocal unless a test changes it.
	now, quarter int64
	predecessor  uint64
	shards       uint32
	readOnly     bool
	// outlived is how far a backup's own retention has had blocks expire.
	outlived int64
	// committed, if set, is the replica that has all that the group has committed.
	committed *replica
}

func newShelf(t *testing.T) *shelf {
	s := &shelf{dir: t.TempDir(), now: epoch, quarter: keepLocal.Milliseconds() / 4}
	var err error
	s.Store, err = objectstore.Open((&url.URL{Scheme: "file", Path: s.dir}).String(), nil)
	must(t, err)
	s.failWhen(func() bool { return false })
	return s
}

func (s *shelf) failWhen(fails func() bool) { s.fails.Store(&fails) }

func (s *shelf) fault() error {
	if (*s.fails.Load())() {
		return errDown
	}
	return nil
}

// Put may fail before it has written, and also after.
func (s *shelf) Put(ctx context.Context, key, version string, content objectstore.Content) error {
	if err := s.fault(); err != nil {
		return err
	}
	if err := s.Store.Put(ctx, key, version, content); err != nil {
		return err
	}
	return s.fault()
}

func (s *shelf) Get(ctx context.Context, key string) (objectstore.Info, io.ReadCloser, error) {
	if err := s.fault(); err != nil {
		return objectstore.Info{}, nil, err
	}
	info, body, err := s.Store.Get(ctx, key)
	if err != nil || !s.garbles || !strings.HasSuffix(key, ".pack") {
		return info, body, err
	}
	defer body.Close()
	pack, err := io.ReadAll(body)
	s.garbled++
	pack[len(pack)-1-s.garbled%100] ^= 1
	return info, io.NopCloser(bytes.NewReader(pack)), err
}

func (s *shelf) GetRange(ctx context.Context, key string, offset, size int64) ([]byte, error) {
	if err := s.fault(); err != nil {
		return nil, err
	}
	return s.Store.GetRange(ctx, key, offset, size)
}

func (s *shelf) packs() []string {
	paths, _ := filepath.Glob(s.dir + "/*/*/*.pack")
	return paths
}

func (s *shelf) holders(t *testing.T, text string) []string {
	return slices.DeleteFunc(s.packs(), func(path string) bool { return !bytes.Contains(files(t, vfs.Default, path)[path], []byte(text)) })
}

// replica is one copy of a shard, with a cache of its own.
type replica struct {
	*history.Store
	t        *testing.T
	disk     vfs.FS
	shelf    *shelf
	cluster  uint64
	archiver *history.Archiver
	copies   history.Copies
	shard    uint32
}

func (s *shelf) replica(t *testing.T) *replica {
	r := &replica{t: t, disk: vfs.NewMem(), shelf: s, cluster: 1}
	r.open()
	t.Cleanup(func() { must(t, r.Close()) })
	return r
}

// restore returns the copy that another cluster makes from a backup.
func (s *shelf) restore(from *replica, cluster uint64) *replica {
	r := s.replica(from.t)
	must(r.t, errors.Join(r.Close(), options(r.disk).Restore(dir, bytes.NewReader(snapshot(r.t, from.Store)))))
	r.cluster = cluster
	r.open()
	return r
}

func (r *replica) open() {
	opt := options(r.disk)
	opt.Archive = history.NewArchive(r.shelf, keepLocal)
	opt.Archive.CallRoll(r.copies)
	opt.Archive.Origin, opt.Archive.SameLine = r.shelf.predecessor, func(a, b uint64) bool { return a == b }
	opt.Archive.Shards, opt.Archive.ReadOnly = r.shelf.shards, r.shelf.readOnly
	opt.Archive.Committed = func(context.Context, uint32) (uint64, error) {
		if r.shelf.committed == nil {
			return 0, errDown
		}
		return r.shelf.committed.Index(), nil
	}
	opt.Archive.Location, opt.Archive.Predecessor, opt.Shard = r.shelf.dir, r.shelf.predecessor, r.shard
	var err error
	r.Store, err = history.Open(dir, opt)
	must(r.t, err)
	r.archiver = r.NewArchiver(r.cluster)
}

func (r *replica) restart() {
	must(r.t, r.Close())
	r.open()
}

func (r *replica) round(leads bool) (history.ArchiveStatus, error) {
	return r.archiver.Round(r.t.Context(), r.shelf.now, leads)
}

// pass lets so many quarters of keepLocal go by. The first replica leads.
func (s *shelf) pass(quarters int, replicas ...*replica) (failed error) {
	for range quarters {
		s.now += s.quarter
		for i, r := range replicas {
			_, err := r.round(i == 0)
			failed = errors.Join(failed, err)
		}
	}
	return failed
}

func (r *replica) segmentBytes() (size int) {
	generations, err := r.disk.List(dir)
	must(r.t, err)
	for _, generation := range generations {
		names, err := r.disk.List(r.disk.PathJoin(dir, generation))
		must(r.t, err)
		for _, name := range names {
			if path := r.disk.PathJoin(dir, generation, name); strings.HasPrefix(name, "segment-") {
				size += len(files(r.t, r.disk, path)[path])
			}
		}
	}
	return size
}

func TestBlocksLeaveTheDisksForTheArchive(t *testing.T) {
	archive := newShelf(t)
	leader, follower := archive.replica(t), archive.replica(t)
	want := grow(t, leader.Store, empty(), 40)
	grow(t, follower.Store, empty(), 40)
	whole := len(snapshot(t, leader.Store))

	must(t, archive.pass(2, leader, follower))
	archive.failWhen(func() bool { return true })
	for _, r := range []*replica{leader, follower} {
		r.restart()
		expect(t, r.Store, want)
		if len(archive.packs()) != 1 || 5*len(snapshot(t, r.Store)) > whole {
			t.Errorf("there are %d packs, and a snapshot has %d bytes of %d", len(archive.packs()), len(snapshot(t, r.Store)), whole)
		}
	}
	if archive.pass(8, leader, follower) == nil || leader.segmentBytes() == 0 {
		t.Fatal("blocks have left the disk while the archive was down")
	}
	archive.failWhen(func() bool { return false })
	must(t, archive.pass(1, leader, follower))
	for _, r := range []*replica{leader, follower} {
		r.restart()
		if _, err := r.Blocks(0, clock.Always); !errors.As(err, new(*history.NotListed)) {
			t.Errorf("Blocks has waited for the archive: %v", err)
		}
		expect(t, r.Store, want)
		if r.segmentBytes() > 0 {
			t.Errorf("%d bytes are left on the disk", r.segmentBytes())
		}
	}

	must(t, leader.Expire(stretch(20).To))
	must(t, archive.pass(1, leader))
	want.expire(stretch(20).To)
	expect(t, leader.Store, want)
	must(t, leader.Expire(stretch(42).To))
	must(t, archive.pass(1, leader))
	if left := archive.packs(); len(left) > 0 {
		t.Errorf("%v outlives the retention", left)
	}
}

func TestADamagedPackNeverGivesAWrongAnswerOrLosesABlock(t *testing.T) {
	damages := map[string]func(pack []byte) []byte{
		"gone":  func([]byte) []byte { return nil },
		"short": func(pack []byte) []byte { return pack[:len(pack)/2] },
	}
	for _, at := range []int{0, 20, 26, 28, 37, 60, 300, 3000} {
		damages[fmt.Sprint("byte ", at)] = func(pack []byte) []byte { pack[at] ^= 4; return pack }
	}
	for name, damage := range damages {
		for _, after := range []int{0, 1, 5} { // before the follower's first reading, between its two, and after them
			archive := newShelf(t)
			leader, follower := archive.replica(t), archive.replica(t)
			want := fill(t, leader.Store, empty(), 10)
			fill(t, follower.Store, empty(), 10)
			must(t, archive.pass(2, leader))
			must(t, archive.pass(after, leader, follower))
			path := archive.packs()[0]
			pack, err := os.ReadFile(path)
			must(t, errors.Join(err, os.Remove(path)))
			if name != "gone" {
				must(t, os.WriteFile(path, damage(bytes.Clone(pack)), 0o600))
			}
			if after == 5 {
				// The damage may be in a part that only a check reads.
				if _, err := readAll(follower.Store); err != nil && (!errors.Is(err, history.ErrArchive) || errors.Is(err, history.ErrDamaged)) {
					t.Errorf("%s: reading gives %v", name, err)
				} else if err != nil {
					must(t, os.WriteFile(path, pack, 0o600))
				}
				expect(t, follower.Store, want)
				continue
			}
			// A backup, like a copy that was rebuilt, knows the blocks only by their places in that pack.
			restored := archive.restore(leader, 2)
			_ = archive.pass(16, leader, follower)
			if status, err := leader.round(true); err != nil || status.Damaged == 0 {
				t.Errorf("%s after %d: the damage was not counted, or %v", name, after, err)
			}
			for _, r := range []*replica{leader, follower, restored} {
				expect(t, r.Store, want)
				if r.segmentBytes() > 0 {
					t.Errorf("%s after %d: %d bytes have not gone into another pack", name, after, r.segmentBytes())
				}
			}
		}
	}
}

func TestErasureReachesTheArchive(t *testing.T) {
	secret := noise(rand.New(rand.NewPCG(1, 1)), 40)
	for _, after := range []int{2, 8} {
		archive := newShelf(t)
		leader, late := archive.replica(t), archive.replica(t)
		var want contents
		each := func(edit func(*change), replicas ...*replica) {
			before := want
			for _, r := range replicas {
				c := begin(r.Store, before)
				edit(c)
				want = c.finish(t)
			}
		}
		want = empty()
		each(func(c *change) {
			c.add(t, 0, stretch(1), "before")
			c.add(t, 1, stretch(1), secret)
			c.add(t, 2, stretch(1), "after")
		}, leader, late)
		must(t, archive.pass(after, leader))
		if len(archive.holders(t, secret)) != 1 {
			t.Fatal("the search cannot find the lane in the archive")
		}
		each(func(c *change) { c.drop(1) }, leader, late)
		// The copy that wrote the pack is lost, and the other has never seen it.
		if after == 2 {
			leader = late
		}
		must(t, errors.Join(archive.pass(1, leader), leader.Purge(), leader.Close()))
		if found := slices.Concat(archive.holders(t, secret), holders(t, leader.disk, secret)); len(found) > 0 {
			t.Errorf("the lane is still in %v", found)
		}
		leader.open()
		must(t, archive.pass(8, leader, late))
		expect(t, late.Store, want)
		if late.segmentBytes() > 0 || len(archive.packs()) != 1 {
			t.Error("the pack no longer serves the other lanes")
		}
	}
}

func TestAnErasureReachesAPackThatIsPutBack(t *testing.T) {
	secret := noise(rand.New(rand.NewPCG(1, 1)), 40)
	archive := newShelf(t)
	r := archive.replica(t)
	c := begin(r.Store, empty())
	c.add(t, 1, stretch(1), secret)
	c.add(t, 2, stretch(1), "other")
	want := c.finish(t)
	must(t, archive.pass(8, r))
	pack := archive.packs()[0]
	aside := filepath.Join(t.TempDir(), "replica")
	must(t, os.Rename(pack, aside))

	c = begin(r.Store, want)
	c.drop(1)
	want = c.finish(t)
	for _, leads := range []bool{true, false, false, true} {
		if status, err := r.round(leads); err != nil || status.Unerased != 0 {
			t.Errorf("while the pack is lost, a round gives %+v, %v", status, err)
		}
	}
	r.restart()
	must(t, errors.Join(os.Rename(aside, pack), archive.pass(1, r)))
	if found := archive.holders(t, secret); len(found) > 0 {
		t.Errorf("the lane is still in %v", found)
	}
	expect(t, r.Store, want)
}

func TestALaneIsSparedInTheArchiveFromATimeOn(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	secrets := []string{noise(rng, 40), noise(rng, 40), noise(rng, 40)}
	for _, seen := range []bool{true, false} {
		archive := newShelf(t)
		leader, late := archive.replica(t), archive.replica(t)
		want := empty()
		each := func(edit func(*change)) {
			before := want
			for _, r := range []*replica{leader, late} {
				c := begin(r.Store, before)
				edit(c)
				want = c.finish(t)
			}
		}
		for i, secret := range secrets {
			each(func(c *change) { c.add(t, 1, stretch(uint64(i+1)), secret) })
			must(t, archive.pass(2, leader))
			if seen {
				must(t, archive.pass(2, leader, late))
			}
		}
		// From here on only the other copy works on the archive. It may learn of the packs after the lane has gone.
		for _, step := range []struct {
			from int64
			left int
		}{{stretch(2).To - 1, 2}, {stretch(1).From, 2}, {stretch(2).To, 1}, {clock.Always.To, 0}} {
			each(func(c *change) { c.DropLaneSparing(1, step.from) })
			must(t, errors.Join(archive.pass(2, late), late.Purge()))
			late.restart()
			for i, secret := range secrets {
				if kept := len(archive.holders(t, secret)) > 0; kept != (i >= len(secrets)-step.left) {
					t.Errorf("seen %t, %+v: block %d is in the archive: %t", seen, step, i, kept)
				}
			}
			if blocks, err := late.Blocks(1, clock.Always); err != nil || len(blocks) > 0 {
				t.Errorf("the lane still has %v, %v", blocks, err)
			}
		}
	}
}

func TestARestoredClusterLeavesInheritedPacksUntilTheyAreHandedOver(t *testing.T) {
	archive := newShelf(t)
	live := archive.replica(t)
	want := fill(t, live.Store, empty(), 10)
	must(t, archive.pass(8, live))
	drill := archive.restore(live, 2)
	expect(t, drill.Store, want)

	c := begin(drill.Store, want)
	c.drop(0)
	fill(t, drill.Store, c.finish(t), 3)
	handOver := func(folder uint64) error {
		_, err := history.HandOver(t.Context(), archive, folder, 2, 4, time.UnixMilli(archive.now))
		return err
	}
	must(t, archive.pass(16, live, drill))
	if err := handOver(1); err == nil || !strings.Contains(err.Error(), "was running") {
		t.Errorf("handing over the packs of a cluster that runs gives %v", err)
	}

	// The first cluster is down for a day, with an erasure waiting, and for another with its packs expired and its owner damaged.
	must(t, archive.pass(96, drill))
	if status, err := drill.round(true); err != nil || status.Unerased == 0 || !slices.Equal(status.Inherited, []uint64{1}) {
		t.Errorf("got %+v, %v", status, err)
	}
	must(t, drill.Expire(stretch(11).To))
	must(t, os.WriteFile(filepath.Join(filepath.Dir(archive.packs()[0]), "owner"), []byte("cluster 2?"), 0o600))
	must(t, archive.pass(96, drill))
	if status, err := drill.round(true); err != nil || status.Overdue != 1 {
		t.Errorf("got %+v, %v", status, err)
	}
	live.restart()
	if status, err := live.round(true); err != nil || len(status.Inherited) > 0 {
		t.Errorf("the first cluster comes back to %+v, %v", status, err)
	}
	expect(t, live.Store, want)

	must(t, archive.pass(2, drill))
	if handOver(3) == nil {
		t.Error("a folder that does not exist was handed over")
	}
	must(t, errors.Join(handOver(1), archive.pass(1, drill), handOver(1)))
	if left := archive.packs(); len(left) != 1 || !strings.Contains(left[0], "0002/") {
		t.Errorf("after the hand-over, the archive has %v", left)
	}
	if status, err := drill.round(true); err != nil || len(status.Inherited)+status.Overdue+status.Unerased > 0 {
		t.Errorf("got %+v, %v", status, err)
	}
}

func TestACopyFromAThinSnapshotGetsRecentBlocksBackOnItsDisk(t *testing.T) {
	archive := newShelf(t)
	archive.now = stretch(20).To
	leader := archive.replica(t)
	want := grow(t, leader.Store, empty(), 20)
	must(t, archive.pass(2, leader))
	rebuilt := archive.restore(leader, leader.cluster)
	if sent := len(snapshot(t, leader.Store)); rebuilt.segmentBytes() > 0 || sent > leader.segmentBytes()/4 {
		t.Errorf("%d bytes were sent, although the archive has all the blocks", sent)
	}
	_, err := rebuilt.round(false)
	must(t, errors.Join(err, rebuilt.Verify()))
	archive.failWhen(func() bool { return true })
	expect(t, rebuilt.Store, want)
	archive.failWhen(func() bool { return false })
	must(t, archive.pass(3, rebuilt))
	expect(t, rebuilt.Store, want)
	if rebuilt.segmentBytes() > 0 || len(archive.packs()) != 1 {
		t.Errorf("%d bytes have stayed, and there are %d packs", rebuilt.segmentBytes(), len(archive.packs()))
	}
}

func TestACopyWithoutItsBlocksHasADamagedPackMended(t *testing.T) {
	archive := newShelf(t)
	archive.now = stretch(20).To
	leader := archive.replica(t)
	want := grow(t, leader.Store, empty(), 20)
	must(t, archive.pass(2, leader))
	rebuilt := archive.restore(leader, leader.cluster)
	must(t, os.Remove(archive.packs()[0]))
	archive.quarter = 1000
	if archive.pass(1, rebuilt) == nil {
		t.Error("the loss was not reported")
	}
	must(t, archive.pass(2, leader, rebuilt))
	left, _ := filepath.Glob(archive.dir + "/*/*/mend-*")
	archive.failWhen(func() bool { return true })
	expect(t, rebuilt.Store, want)
	if len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

func TestAnErasureDoesNotWriteBackWhatItMisread(t *testing.T) {
	archive := newShelf(t)
	r := archive.replica(t)
	want := grow(t, r.Store, empty(), 5)
	must(t, archive.pass(8, r))
	c := begin(r.Store, want)
	c.drop(0)
	want = c.finish(t)
	archive.garbles = true
	if archive.pass(2, r) == nil {
		t.Error("no round has failed")
	}
	archive.garbles = false
	if status, err := r.round(true); err != nil || status.Unerased > 0 {
		t.Errorf("got %+v, %v", status, err)
	}
	expect(t, r.Store, want)
}

func TestAnotherArchiveIsNotUsed(t *testing.T) {
	archive, other := newShelf(t), newShelf(t)
	r := archive.replica(t)
	want := fill(t, r.Store, empty(), 5)
	must(t, archive.pass(2, r))
	want = fill(t, r.Store, want, 5)
	r.shelf, other.now = other, archive.now
	r.restart()
	if err := other.pass(12, r); err == nil || len(other.packs()) > 0 {
		t.Errorf("got %v, and %v", err, other.packs())
	}
	expect(t, r.Store, want)
}

// Copies cut at different commits, lead in turn, restart and are rebuilt from each other, while the archive fails and readers run.
func TestCopiesKeepEveryBlockWhateverHappens(t *testing.T) {
	for seed := range uint64(6) {
		rng, archive := rand.New(rand.NewPCG(seed, 9)), newShelf(t)
		copies := []*replica{archive.replica(t), archive.replica(t), archive.replica(t)}
		wants := []contents{empty(), empty(), empty()}
		archive.committed = copies[0]
		if seed%2 == 1 {
			archive.now, archive.quarter = 1, 100_000 // so that blocks are still recent when a copy is rebuilt
		}
		for step := range uint64(60) {
			for i, r := range copies {
				c := randomChange(t, rand.New(rand.NewPCG(seed, step)), r.Store, wants[i])
				// Each copy has its own cut of one lane. As copies hold the same reports, those cover the same time.
				if rng.IntN(3) > 0 || step < 8 {
					c.add(t, lanes, stretch(1).Cover(stretch(c.after.Index)), strings.Repeat("x", 1+i))
				}
				wants[i] = c.finish(t)
			}
			one, other := rng.IntN(3), rng.IntN(3)
			switch rng.IntN(8) {
			case 0:
				copies[one].restart()
			case 1:
				if one != other {
					must(t, copies[one].catchUp(copies[other].peer(-1), false))
					wants[one] = wants[other]
				}
			case 2:
				for i, r := range copies {
					must(t, r.Expire(stretch(step/2).To))
					wants[i].expire(stretch(step / 2).To)
				}
			}
			var reading sync.WaitGroup
			if rng.IntN(2) == 0 {
				archive.failWhen(func() bool { return rand.IntN(6) == 0 })
			} else {
				reading.Go(func() {
					if got, err := readAll(copies[one].Store); err != nil || len(got.Blocks) != len(wants[one].Blocks) {
						t.Errorf("seed %d: a reader got %d blocks of %d: %v", seed, len(got.Blocks), len(wants[one].Blocks), err)
					}
				})
			}
			_ = archive.pass(1, copies[one], copies[(one+1)%3], copies[(one+2)%3])
			reading.Wait()
			archive.failWhen(func() bool { return false })
			expect(t, copies[other].Store, wants[other])
		}
		archive.quarter = keepLocal.Milliseconds() / 4
		must(t, archive.pass(24, copies...))
		for i, r := range copies {
			must(t, r.Purge())
			expect(t, r.Store, wants[i])
			if r.segmentBytes() > 0 {
				t.Errorf("seed %d: copy %d has kept %d bytes", seed, i, r.segmentBytes())
			}
		}
	}
}

func FuzzNoPackStopsACopy(f *testing.F) {
	f.Add([]byte("freezeframe pack\n\x01"), 0)
	f.Add([]byte{0xff, 0xff, 0xff, 0x7f}, 27)
	f.Fuzz(func(t *testing.T, patch []byte, at int) {
		archive := newShelf(t)
		leader, follower := archive.replica(t), archive.replica(t)
		fill(t, leader.Store, empty(), 2)
		want := fill(t, follower.Store, empty(), 2)
		must(t, archive.pass(2, leader))
		pack, err := os.ReadFile(archive.packs()[0])
		copy(pack[uint(at)%uint(len(pack)):], patch)
		must(t, errors.Join(err, os.WriteFile(archive.packs()[0], pack, 0o600)))
		_ = archive.pass(12, follower)
		expect(t, follower.Store, want)
	})
}

func TestPacksWrittenAfterABackupGoWithTheHandOver(t *testing.T) {
	for inherited := range 2 {
		archive := newShelf(t)
		live := archive.replica(t)
		want := fill(t, live.Store, empty(), 10)
		must(t, archive.pass(8*inherited, live))
		archive.predecessor = live.cluster
		heir := archive.restore(live, 2)
		grow(t, live.Store, want, 3)
		must(t, archive.pass(8, live))
		written := archive.packs()
		left := func() []string {
			return slices.DeleteFunc(archive.packs(), func(path string) bool { return !slices.Contains(written, path) })
		}
		must(t, archive.pass(8, heir))
		if len(written) != inherited+1 || !slices.Equal(left(), written) {
			t.Fatalf("the folder had %v, and before the hand-over has %v", written, left())
		}
		_, err := history.HandOver(t.Context(), archive, 1, 2, 4, time.UnixMilli(archive.now))
		must(t, errors.Join(err, archive.pass(2, heir)))
		if !slices.Equal(left(), written[:inherited]) {
			t.Fatalf("the folder had %v, and after the hand-over has %v", written, left())
		}
		expect(t, heir.Store, want)
		must(t, errors.Join(heir.Expire(stretch(11).To), archive.pass(2, heir)))
		if left := archive.packs(); len(left) > 0 {
			t.Errorf("these will never expire: %v", left)
		}
	}
}
