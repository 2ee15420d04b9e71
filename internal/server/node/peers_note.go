package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/storage/durable"
)

// peersNote is the file beside a founder's directory that names other members, so that it outlasts the directory.
type peersNote struct{ dir, file string }

func newPeersNote(dir string) (peersNote, error) {
	dir, err := filepath.Abs(dir)
	return peersNote{dir, dir + ".peers"}, err
}

func (p peersNote) remember(lines []string) error {
	return durable.WriteFile(vfs.Default, p.file, []byte(strings.Join(lines, "\n")))
}

// read returns no members if there is no note.
func (p peersNote) read() (members []string, restore string, err error) {
	data, err := durable.ReadFile(vfs.Default, p.file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, "", nil
	} else if err != nil {
		return nil, "", fmt.Errorf("%w: give other members in --peers, and not this node", err)
	}
	addresses, restore, _ := strings.Cut(string(data), restoreMark)
	return strings.Fields(addresses), restore, nil
}

func (p peersNote) emptied() bool {
	_, err := os.Stat(filepath.Join(p.dir, "identity"))
	return err != nil
}

func (p peersNote) warnIfWaiting() {
	if p.emptied() {
		slog.Warn("this node's directory is empty, and it waits for the cluster that it belonged to. To found a new one instead, delete the file", "file", p.file)
	}
}

// onLoopback reports whether all members share the node's machine, and so the note lasts as long as any of them.
func onLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func namesOthers(config *Config) bool {
	return slices.ContainsFunc(config.Peers, func(peer string) bool { return peer != config.Address })
}

func membersBeyond(m *placement.Map, founders []string) (others []string) {
	for _, n := range m.Nodes {
		if !slices.Contains(founders, n.Addr) {
			others = append(others, n.Addr)
		}
	}
	return others
}
