package membership_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/storage/durable"
)

// checkpointEvery is how many commands a list takes between checkpoints.
const checkpointEvery = 16

// lists makes machines that keep the start of each command in a list.
type lists struct {
	fs vfs.FS
	// gate, if set, is called before each command. Its error is the machine's.
	gate func() error
}

type listState struct {
	Index uint64
	Items []string
}

type list struct {
	lists
	path string

	mu         sync.Mutex
	now, saved listState
}

func (l lists) Open(_ uint32, dir string) (membership.Machine, error) {
	m := &list{lists: l, path: l.fs.PathJoin(dir, "list")}
	data, err := durable.ReadFile(l.fs, m.path)
	if errors.Is(err, fs.ErrNotExist) {
		return m, nil
	} else if err != nil {
		return nil, err
	}
	err = cborenc.Unmarshal(data, &m.saved)
	m.now = m.saved
	return m, err
}

func (l lists) Restore(dir string, stream io.Reader) error {
	data, err := io.ReadAll(stream)
	if err != nil {
		return err
	}
	return durable.WriteFile(l.fs, l.fs.PathJoin(dir, "list"), data)
}

func (m *list) Apply(index uint64, command []byte) ([]byte, error) {
	if m.gate != nil {
		if err := m.gate(); err != nil {
			return nil, err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if index <= m.now.Index {
		panic("an index was applied twice")
	}
	item, _, _ := bytes.Cut(command, []byte{0})
	m.now = listState{index, append(m.now.Items, string(item))}
	if len(m.now.Items)%checkpointEvery == 0 {
		if err := durable.WriteFile(m.fs, m.path, cborenc.Marshal(m.now)); err != nil {
			return nil, err
		}
		m.saved = m.now
	}
	return item, nil
}

func (m *list) Durable() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.saved.Index
}

func (m *list) Snapshot() (uint64, io.ReadCloser, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.saved.Index, io.NopCloser(bytes.NewReader(cborenc.Marshal(m.saved))), nil
}

func (*list) Erased() uint64 { return 0 }

func (m *list) Close() error { return nil }

func (m *list) items() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.now.Items)
}
