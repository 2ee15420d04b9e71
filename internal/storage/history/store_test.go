package history_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/column/columntest"
	"example.com/freezeframe/internal/storage/history"
)

func TestReopenOnRealDisk(t *testing.T) {
	path := t.TempDir() + "/a/b"
	want := empty()
	for range 2 {
		s, err := history.Open(path, history.Options{})
		must(t, err)
		expect(t, s, want)
		if _, err := history.Open(path, history.Options{}); err == nil || errors.Is(err, history.ErrDamaged) {
			t.Errorf("a second Open gave %v", err)
		}
		want = fill(t, s, want, 3)
		must(t, s.Purge())
		must(t, s.Verify())
		stream := snapshot(t, s)
		must(t, s.Close())
		if _, err := s.Get(nil); !errors.Is(err, history.ErrClosed) {
			t.Errorf("Get after Close gave %v", err)
		}
		must(t, history.Restore(path, bytes.NewReader(stream)))
	}
}

func TestValues(t *testing.T) {
	s := open(t, vfs.NewMem())
	c := begin(s, empty())
	for _, key := range []string{"a", "a\xff", "a\xff\xff", "b", ""} {
		c.put(key, key)
	}
	expect(t, s, c.finish(t))
	var seen []string
	must(t, s.Scan([]byte("a\xff"), func(key, _ []byte) error {
		value, err := s.Get(key)
		seen = append(seen, string(value))
		return err
	}))
	if want := []string{"a\xff", "a\xff\xff"}; !slices.Equal(seen, want) {
		t.Errorf("scanned %q, want %q", seen, want)
	}
	present, _ := s.Get(nil)
	if absent, err := s.Get([]byte("c")); present == nil || absent != nil || err != nil {
		t.Errorf("an empty value is %v and an absent one %v, %v", present, absent, err)
	}
}

func TestSummariesOfEverySizeComeBack(t *testing.T) {
	s, want := open(t, vfs.NewMem()), empty()
	for _, size := range []int{0, 1, 4095, 4096, 64 << 10, 64<<10 + 1} {
		c := begin(s, want)
		c.add(t, 0, stretch(1), strings.Repeat("a", size))
		c.add(t, 1, stretch(1), noise(rand.New(rand.NewPCG(1, 1)), size))
		want = c.finish(t)
	}
	expect(t, s, want)
}

func TestPartsOfASummaryComeBack(t *testing.T) {
	s, random := open(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
	summaries := []string{"", strings.Repeat("abc", 5000), noise(random, 200_000)}
	c := begin(s, empty())
	for lane, summary := range summaries {
		c.add(t, uint64(lane), stretch(1), summary)
	}
	c.finish(t)
	for lane, want := range summaries {
		blocks, err := s.Blocks(uint64(lane), clock.Always)
		must(t, err)
		must(t, s.ReadSummary(blocks[0], func(parts history.Source) error {
			for range 50 {
				to := random.IntN(len(want) + 1)
				from := random.IntN(to + 1)
				if got, err := parts.Slice(from, to); err != nil || string(got) != want[from:to] || parts.Size() != len(want) {
					t.Errorf("bytes %d to %d of %d differ: %v", from, to, len(want), err)
				}
			}
			return nil
		}))
	}
}

func TestMisuseIsRefused(t *testing.T) {
	s := open(t, vfs.NewMem())
	want := fill(t, s, empty(), 2)
	again, aborted := s.NewCommit(2), s.NewCommit(3)
	none := code(t, new(columntest.Block), "")
	must(t, again.AddBlock(2, stretch(2), 0, none))
	aborted.Abort()
	for name, err := range map[string]error{
		"a lane twice":            again.AddBlock(2, stretch(2), 0, none),
		"a block cut short":       again.AddBlock(3, stretch(2), 0, none[:len(none)-1]),
		"another version":         again.AddBlock(3, stretch(2), 0, append(history.Coded{2}, none[1:]...)),
		"an empty span":           again.AddBlock(3, clock.Span{}, 0, none),
		"blocks at an old index":  again.Finish(),
		"an index that goes back": s.NewCommit(1).Finish(),
		"an aborted commit":       aborted.Finish(),
	} {
		if err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	expect(t, s, want)
}

func TestBlocksFindsExactlyThoseThatOverlap(t *testing.T) {
	s, want, rng := open(t, vfs.NewMem()), empty(), rand.New(rand.NewPCG(1, 1))
	span := func() clock.Span {
		from := (rng.Int64N(64) - 32) << rng.IntN(50)
		return clock.Span{From: from, To: from + max(1, 1<<rng.IntN(52)+rng.Int64N(3)-1)}
	}
	for i := range 80 {
		c := begin(s, want)
		c.add(t, 0, clock.Always, "")
		c.add(t, 1, []clock.Span{span(), stretch(c.after.Index)}[i%2], "")
		want = c.finish(t)
	}
	asks := []clock.Span{clock.Always, {}}
	for b := range want.Blocks {
		asks = append(asks, clock.Instant(b.Ends.From-1), clock.Instant(b.Ends.From), clock.Instant(b.Ends.To-1), clock.Instant(b.Ends.To), span())
	}
	for _, ask := range asks {
		var overlap []history.Block
		for b := range want.Blocks {
			if b.Lane == 1 && b.Ends.Overlaps(ask) {
				overlap = append(overlap, b)
			}
		}
		slices.SortFunc(overlap, func(a, b history.Block) int { return int(a.Index) - int(b.Index) })
		if got, err := s.Blocks(1, ask); err != nil || !slices.Equal(got, overlap) {
			t.Fatalf("%v: got %v, %v; want %v", ask, got, err, overlap)
		}
	}
}

func TestOneSessionOfALargeBlock(t *testing.T) {
	s, lane := open(t, vfs.NewMem()), columntest.Mix(t, 500, 500, 1)[0]
	c := s.NewCommit(1)
	must(t, c.AddBlock(0, lane.Ends, lane.Reports, code(t, lane, "")))
	must(t, c.Finish())
	for _, series := range lane.Series {
		left := series.Records
		must(t, s.Read(history.Block{Index: 1, Ends: lane.Ends}, []uint32{series.Slot}, func(e *history.Entry) error {
			if !bytes.Equal(e.Row.Append(nil), left[0].Row) {
				return fmt.Errorf("slot %d, seq %d differs", e.Slot, e.Row.Seq)
			}
			left = left[1:]
			return nil
		}))
		if len(left) > 0 {
			t.Fatalf("slot %d lacks %d reports", series.Slot, len(left))
		}
	}
}

func TestExpireFreesTheDiskDespiteWildClocks(t *testing.T) {
	disk, rng := vfs.NewMem(), rand.New(rand.NewPCG(2, 2))
	s, want := open(t, disk), empty()
	var first history.Block
	for range 50 {
		c := begin(s, want)
		c.add(t, 0, stretch(c.after.Index), noise(rng, 50_000))
		c.add(t, 1, stretch(c.after.Index), "")
		c.add(t, 2, clock.Instant(1<<45), "far ahead")
		c.add(t, 3, clock.Instant(-1<<45), "far behind")
		want = c.finish(t)
	}
	first.Index, first.Ends = 1, stretch(1)
	full := s.DiskBytes()
	for _, step := range []struct {
		commits uint64
		atMost  int64
	}{{3, full * 11 / 10}, {33, full / 2}, {50, full / 10}} {
		before := stretch(step.commits).To
		must(t, s.Expire(before))
		want.expire(before)
		expect(t, s, want)
		if got := s.DiskBytes(); got > step.atMost {
			t.Errorf("with %d of 50 commits expired, %d of %d bytes are left", step.commits, got, full)
		}
	}
	if _, err := s.Summary(first); !errors.Is(err, history.ErrGone) {
		t.Errorf("an expired block gave %v", err)
	}
	must(t, s.Close())
	s = open(t, disk)
	expect(t, s, want)
	must(t, s.Close()) // or files come and go while they are read
	left := 0
	for _, b := range files(t, disk, dir) {
		left += len(b)
	}
	if int64(left) > full/10 {
		t.Errorf("the files still hold %d of %d bytes", left, full)
	}
}

// One session's clock is ahead, and it supplies most of a segment's blocks, or most of its bytes too.
func TestAFastClockKeepsNoOtherLanesBlocksOnTheDisk(t *testing.T) {
	const hour = 3_600_000
	for name, c := range map[string]struct {
		ahead     int64
		bytesEach int
		knowsTime bool
	}{
		"most blocks": {ahead: 3 * hour, bytesEach: 20}, "most bytes": {ahead: 3 * hour, bytesEach: 5000, knowsTime: true},
		"under an hour ahead": {ahead: hour / 2, bytesEach: 20},
		"a year ahead":        {ahead: 365 * 24 * hour, bytesEach: 5000, knowsTime: true},
	} {
		disk, rng := vfs.NewMem(), rand.New(rand.NewPCG(4, 4))
		s := open(t, disk)
		commit, ends := begin(s, empty()), stretch(1)
		commit.add(t, 0, ends, noise(rng, 100_000))
		for lane := range uint64(100) {
			commit.add(t, 1+lane, clock.Instant(ends.To+c.ahead+int64(lane)*32_000), noise(rng, c.bytesEach))
		}
		commit.finish(t)
		full := s.DiskBytes()
		if c.knowsTime {
			s.NoteTime(ends.To + 60_000)
		}
		must(t, s.Expire(ends.To))
		ahead, err := s.AllBlocks(100, clock.Always)
		if freed := full - s.DiskBytes(); freed < 50_000 || len(ahead) != 1 {
			t.Errorf("with %s, %d bytes were freed, and a lane that is ahead has %d blocks: %v", name, freed, len(ahead), err)
		}
		must(t, s.Close())
	}
}

func TestPurgeTakesErasedBytesOffTheDisk(t *testing.T) {
	for _, commits := range []int{0, 1, 40} {
		disk, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(3, 3))
		s := open(t, disk)
		room, name, key := noise(rng, 32), noise(rng, 32), "\xff"+noise(rng, 32)
		c := begin(s, empty())
		c.add(t, 0, stretch(1), "stays")
		c.add(t, 1, stretch(1), room)
		c.put("roster", name)
		c.put(key, "a room's record")
		want := fill(t, s, c.finish(t), commits)
		must(t, s.Close())
		if commits == 0 && (holders(t, disk, room) == nil || holders(t, disk, name) == nil || holders(t, disk, key) == nil) {
			t.Fatal("the search cannot see what is stored")
		}
		s = open(t, disk)
		c = begin(s, want)
		c.drop(1)
		c.put("roster", "erased")
		c.delete(key)
		want = c.finish(t)
		must(t, s.Close())

		s = open(t, disk)
		must(t, s.Purge())
		expect(t, s, want)
		after := disk.CrashClone(vfs.CrashCloneCfg{})
		for what, text := range map[string]string{"room": room, "name": name, "key": key} {
			if paths := holders(t, after, text); paths != nil {
				t.Errorf("after %d commits, the %s is still in %v", commits, what, paths)
			}
		}
		expect(t, open(t, after), want)
	}
}

func TestSnapshotIsOfOneCommit(t *testing.T) {
	disk := vfs.NewMem()
	s := open(t, disk)
	want := fill(t, s, empty(), 40)
	must(t, s.Expire(stretch(5).To))
	want.expire(stretch(5).To)
	index, stream, err := s.Snapshot()
	must(t, err)
	_, unread, err := s.Snapshot()
	must(t, err)
	fill(t, s, want, 20)
	must(t, s.Expire(stretch(50).To))
	must(t, s.Purge())

	other := vfs.NewMem()
	old := open(t, other)
	fill(t, old, empty(), 2)
	must(t, old.Close())
	rest := io.MultiReader(stream, strings.NewReader("the next"))
	must(t, options(other).Restore(dir, rest))
	if left, _ := io.ReadAll(rest); index != 40 || string(left) != "the next" {
		t.Errorf("the snapshot is at %d, and Restore left %q", index, left)
	}
	restored := open(t, other)
	expect(t, restored, want)
	expect(t, restored, fill(t, restored, want, 2))

	must(t, errors.Join(stream.Close(), unread.Close(), s.Close()))
	for path := range files(t, disk, dir) {
		if strings.Contains(path, "snapshot") {
			t.Errorf("%s was left behind", path)
		}
	}
}

func TestReadsRunBesideEveryChange(t *testing.T) {
	s := open(t, vfs.NewMem())
	c := begin(s, empty())
	c.add(t, 0, clock.Instant(1<<40), "stays")
	want := c.finish(t)
	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	for range 2 {
		readers.Go(func() {
			for !done.Load() {
				blocks, err := s.Blocks(0, clock.Always)
				if err != nil || len(blocks) != 1 {
					t.Errorf("Blocks gave %v, %v", blocks, err)
					return
				}
				if summary, err := s.Summary(blocks[0]); string(summary) != "stays" {
					t.Errorf("Summary gave %q, %v", summary, err)
					return
				}
			}
		})
	}
	for range 15 {
		c := begin(s, want)
		c.drop(1)
		c.add(t, 1, stretch(c.after.Index), "goes")
		want = c.finish(t)
		must(t, errors.Join(s.Purge(), s.Verify()))
	}
	expect(t, s, want)
}

// A short lane is listed from memory, and a long one from the catalog.
func TestBlocksAreFoundInALaneOfAnyLength(t *testing.T) {
	s, random := open(t, vfs.NewMem()), rand.New(rand.NewPCG(2, 2))
	var all []history.Block
	for index := uint64(1); index <= 1100; index++ {
		ends := stretch(index).Widen(random.Int64N(1<<random.IntN(24)), 0)
		c := s.NewCommit(index)
		must(t, c.AddBlock(7, ends, 0, code(t, new(columntest.Block), fmt.Sprint(index))))
		must(t, c.Finish())
		all = append(all, history.Block{Index: index, Lane: 7, Ends: ends})
		span := stretch(1+random.Uint64N(index)).Widen(0, random.Int64N(200_000))
		want := slices.DeleteFunc(slices.Clone(all), func(b history.Block) bool { return b.Ends.Intersect(span).Empty() })
		got, err := s.Blocks(7, span)
		must(t, err)
		if !slices.Equal(got, want) {
			t.Fatalf("after commit %d, %v has\n%v, want\n%v", index, span, got, want)
		}
		if summary, err := s.Summary(got[0]); string(summary) != fmt.Sprint(got[0].Index) {
			t.Fatalf("block %d has the summary %q: %v", got[0].Index, summary, err)
		}
	}
}
