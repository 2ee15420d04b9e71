package history_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/column/columntest"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/report"
)

const (
	dir   = "/node/shard"
	lanes = 4
)

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func options(disk vfs.FS) history.Options {
	return history.Options{FS: disk, Logger: slog.New(slog.DiscardHandler)}
}

func open(tb testing.TB, disk vfs.FS) *history.Store {
	tb.Helper()
	s, err := history.Open(dir, options(disk))
	must(tb, err)
	tb.Cleanup(func() { must(tb, s.Close()) })
	return s
}

func code(tb testing.TB, b *columntest.Block, summary string) history.Coded {
	tb.Helper()
	block, err := history.Code(nil, columntest.BySlot(b.Series), []byte(summary))
	must(tb, err)
	return block
}

// contents is all that can be read from a store.
type contents struct {
	Index  uint64
	Values map[string]string
	Blocks map[history.Block]string
}

func empty() contents {
	return contents{Values: map[string]string{}, Blocks: map[history.Block]string{}}
}

func (c contents) clone() contents {
	return contents{c.Index, maps.Clone(c.Values), maps.Clone(c.Blocks)}
}

func (c contents) expire(before int64) {
	maps.DeleteFunc(c.Blocks, func(b history.Block, _ string) bool { return b.Ends.To <= before })
}

func readAll(s *history.Store) (contents, error) {
	c := empty()
	c.Index = s.Index()
	err := s.Scan(nil, func(key, value []byte) error {
		c.Values[string(key)] = string(value)
		return nil
	})
	if err != nil {
		return c, err
	}
	for lane := range uint64(lanes + 1) {
		blocks, err := s.AllBlocks(lane, clock.Always)
		if err != nil {
			return c, err
		}
		for _, b := range blocks {
			text, err := s.Summary(b)
			if err != nil {
				return c, err
			}
			err = s.Read(b, nil, func(e *history.Entry) error {
				text = e.Row.Append(append(text, e.Layout.Encoded...))
				return nil
			})
			if err != nil {
				return c, err
			}
			b.Archived = false
			c.Blocks[b] = string(text)
		}
	}
	return c, nil
}

func expect(tb testing.TB, s *history.Store, want contents) {
	tb.Helper()
	got, err := readAll(s)
	must(tb, err)
	if diff := cmp.Diff(want, got); diff != "" {
		tb.Fatalf("the store differs (-want +got):\n%s", diff)
	}
}

// change is a commit, and what the store should hold after it.
type change struct {
	*history.Commit
	after contents
}

func begin(s *history.Store, before contents) *change {
	c := &change{s.NewCommit(before.Index + 1), before.clone()}
	c.after.Index++
	return c
}

func (c *change) put(key, value string) {
	c.Put([]byte(key), []byte(value))
	c.after.Values[key] = value
}

func (c *change) delete(key string) {
	c.Delete([]byte(key))
	delete(c.after.Values, key)
}

func (c *change) drop(lane uint64) {
	c.DropLane(lane)
	maps.DeleteFunc(c.after.Blocks, func(b history.Block, _ string) bool { return b.Lane == lane && b.Index < c.after.Index })
}

func (c *change) add(tb testing.TB, lane uint64, ends clock.Span, summary string) {
	var b columntest.Block
	text := summary
	for seq := range int64(3) {
		r := b.Add(tb, 7, &report.Report{Seq: seq, T: int64(c.after.Index) + seq, Relay: "r", RTT: report.N(int64(lane) + seq)})
		text += r.Layout.Encoded + string(r.Row)
	}
	must(tb, c.AddBlock(lane, ends, b.Reports, code(tb, &b, summary)))
	c.after.Blocks[history.Block{Index: c.after.Index, Lane: lane, Ends: ends, Reports: 3}] = text
}

func (c *change) finish(tb testing.TB) contents {
	tb.Helper()
	must(tb, c.Finish())
	return c.after
}

// noise does not compress, so it can be looked for in files.
func noise(rng *rand.Rand, size int) string {
	b := make([]byte, size)
	for i := range b {
		b[i] = byte(rng.Uint32())
	}
	return string(b)
}

func stretch(index uint64) clock.Span {
	return clock.Span{From: int64(index-1) * columntest.Stretch, To: int64(index) * columntest.Stretch}
}

func randomChange(tb testing.TB, rng *rand.Rand, s *history.Store, before contents) *change {
	c := begin(s, before)
	for lane := range uint64(lanes) {
		if rng.IntN(20) == 0 {
			c.drop(lane)
		}
		if rng.IntN(4) > 0 {
			c.add(tb, lane, stretch(c.after.Index), noise(rng, []int{0, 20, 5000}[rng.IntN(3)]))
		}
	}
	c.put(fmt.Sprint("key", rng.IntN(5)), noise(rng, rng.IntN(3)*10))
	c.delete(fmt.Sprint("key", rng.IntN(10)))
	return c
}

func fill(tb testing.TB, s *history.Store, from contents, commits int) contents {
	rng := rand.New(rand.NewPCG(from.Index, 0))
	for range commits {
		from = randomChange(tb, rng, s, from).finish(tb)
	}
	return from
}

// files reads every file under path. It begins again if one goes meanwhile, since a compaction has then put its bytes in another.
func files(tb testing.TB, disk vfs.FS, path string) map[string][]byte {
	for {
		_, err := disk.Stat(path)
		must(tb, err)
		found := map[string][]byte{}
		if err := readFiles(disk, path, found); !errors.Is(err, fs.ErrNotExist) {
			must(tb, err)
			return found
		}
	}
}

func readFiles(disk vfs.FS, path string, found map[string][]byte) error {
	info, err := disk.Stat(path)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		f, err := disk.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		found[path], err = io.ReadAll(f)
		return err
	}
	names, err := disk.List(path)
	for _, name := range names {
		if err := readFiles(disk, disk.PathJoin(path, name), found); err != nil {
			return err
		}
	}
	return err
}

func holders(tb testing.TB, disk vfs.FS, text string) []string {
	all := files(tb, disk, dir)
	maps.DeleteFunc(all, func(_ string, b []byte) bool { return !bytes.Contains(b, []byte(text)) })
	return slices.Sorted(maps.Keys(all))
}

func writeFile(tb testing.TB, disk vfs.FS, path string, b []byte) {
	must(tb, disk.MkdirAll(disk.PathDir(path), 0o700))
	f, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	must(tb, err)
	_, err = f.Write(bytes.Clone(b))
	must(tb, err)
	must(tb, f.Close())
}

func snapshot(tb testing.TB, s *history.Store) []byte {
	_, stream, err := s.Snapshot()
	must(tb, err)
	b, err := io.ReadAll(stream)
	must(tb, err)
	must(tb, stream.Close())
	return b
}
