package audit

import (
	"compress/gzip"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"gopkg.in/natefinch/lumberjack.v2"

	"example.com/freezeframe/internal/storage/durable"
)

const (
	// The log is rotated at this size, and this many old files are kept: about 25 million entries.
	fileMegabytes = 100
	oldFiles      = 50
	// packEvery so many bytes, the files that have been rotated are compressed.
	packEvery = 1 << 20
)

// stream is a file, or else a pipe, a socket or a terminal, which has nothing to sync.
type stream struct{ *os.File }

func (s stream) Sync() error {
	if info, err := s.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	return s.File.Sync()
}

// redirected is standard output. If that is a file, it cannot be opened again, as its name is unknown.
type redirected struct {
	stream
	seen lastSeen
}

var errDeleted = errors.New("standard output is a file that has been deleted: restart the process, and rotate the file by copying it or give --audit-log")

// UnlessDeleted returns a writer to a standard stream, which fails once that is a file that has been deleted.
func UnlessDeleted(standard *os.File) io.Writer { return &redirected{stream: stream{standard}} }

func (r *redirected) Write(line []byte) (int, error) {
	n, err := r.stream.Write(line)
	r.seen.size += int64(n)
	return n, errors.Join(err, r.expectNamed())
}

func (r *redirected) Sync() error { return errors.Join(r.stream.Sync(), r.expectNamed()) }

func (r *redirected) expectNamed() error {
	info, err := r.Stat()
	if err == nil && info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Nlink == 0 {
		return errDeleted
	}
	return err
}

func (r *redirected) replaced() bool {
	info, _ := r.Stat() // the next write reports a failure
	return r.seen.lookAgain(info)
}

// file is a rotated log. It compresses its old files itself, as lumberjack removes each before its copy is on disk.
type file struct {
	*lumberjack.Logger
	seen      lastSeen
	unchecked int
	packing   sync.Mutex
}

func openFile(path string) (*file, error) {
	f := &file{Logger: &lumberjack.Logger{Filename: path, MaxSize: fileMegabytes, MaxBackups: oldFiles}, unchecked: packEvery}
	// The file is opened by the first write, and a bad path should show at the start.
	var first []byte
	if endsTorn(path) {
		first = []byte("\n")
	}
	_, err := f.Write(first)
	return f, err
}

// regular is false for a pipe or a device, which must not be read back.
func (f *file) regular() bool {
	info, err := os.Stat(f.Filename)
	return err == nil && info.Mode().IsRegular()
}

// endsTorn reports whether a crash has left a part of a line, which would spoil the next entry.
func endsTorn(path string) bool {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	old, err := os.Open(path)
	if err != nil {
		return false
	}
	defer old.Close()
	var last [1]byte
	_, err = old.ReadAt(last[:], info.Size()-1)
	return err == nil && last[0] != '\n'
}

func (f *file) replaced() bool {
	info, _ := os.Stat(f.Filename) // the next write reports a failure
	replaced := f.seen.lookAgain(info)
	if replaced {
		_ = f.Close() // so that the next write opens the file that has the name now
	}
	return replaced
}

// prepare has lumberjack open the file that will take so many bytes, and notes which that is. Left to itself it
// would do that within a write, and its own new file could not be told from somebody else's.
func (f *file) prepare(bytes int) error {
	var err error
	switch {
	case f.seen.size+int64(bytes) >= fileMegabytes<<20:
		err = f.Rotate()
	case f.seen.file == nil:
		_, err = f.Logger.Write(nil)
	default:
		return nil
	}
	info, unseen := os.Stat(f.Filename)
	f.seen.lookAgain(info)
	return errors.Join(err, unseen)
}

func (f *file) Write(line []byte) (int, error) {
	if err := f.prepare(len(line)); err != nil {
		return 0, err
	}
	n, err := f.Logger.Write(line)
	f.seen.size += int64(n)
	f.unchecked += n
	if f.unchecked >= packEvery && f.packing.TryLock() {
		f.unchecked = 0
		go func() {
			defer f.packing.Unlock()
			if err := f.packRotated(); err != nil && !errors.Is(err, os.ErrNotExist) {
				slog.Warn("cannot compress an old audit log", "error", err)
			}
		}()
	}
	return n, err
}

// Sync makes the file and its name durable. lumberjack keeps its descriptor to itself, but any other will do.
func (f *file) Sync() error {
	same, err := os.OpenFile(f.Filename, os.O_WRONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, os.ErrNotExist) {
		return errors.Join(err, f.Close()) // it was moved or deleted, so the next write starts a new one
	} else if err != nil {
		return err
	}
	// SyncPath takes care of the directories, which lumberjack may have made.
	return errors.Join(stream{same}.Sync(), same.Close(), durable.SyncPath(vfs.Default, f.Filename))
}

func (f *file) packRotated() error {
	paths, err := WithRotated([]string{f.Filename})
	for _, path := range paths {
		if filepath.Base(path) != filepath.Base(f.Filename) && !strings.HasSuffix(path, ".gz") {
			err = errors.Join(err, pack(path))
		}
	}
	return err
}

// pack replaces a file by a compressed one. A crash leaves at least one of them whole.
func pack(path string) error {
	plain, err := os.Open(path)
	if err != nil {
		return err
	}
	defer plain.Close()
	info, err := plain.Stat()
	if err != nil {
		return err
	}
	packed, err := os.OpenFile(path+".gz", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, info.Mode())
	if err != nil {
		return err
	}
	packer := gzip.NewWriter(packed)
	_, err = io.Copy(packer, plain)
	err = errors.Join(err, packer.Close(), packed.Sync(), packed.Close(), durable.SyncDir(vfs.Default, filepath.Dir(path)))
	if err != nil {
		return errors.Join(err, os.Remove(packed.Name()))
	}
	return os.Remove(path)
}
