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
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/storage/durable"
)

// loneFounder is a node whose --peers names no other, so that on an empty directory it founds a cluster alone.
// Once others have joined it must never do that again, and its directory cannot be what remembers so.
//
// On loopback, where all members share a machine, a file beside the directory does. Elsewhere the
// whole machine may be replaced, so nobody may join until the command line names another member.
type loneFounder struct {
	address, dir, peersFile string
}

// newLoneFounder returns nil for any other node.
func newLoneFounder(config *Config) (*loneFounder, error) {
	if slices.ContainsFunc(config.Peers, func(peer string) bool { return peer != config.Address }) {
		return nil, nil
	}
	dir, err := filepath.Abs(config.Dir)
	return &loneFounder{address: config.Address, dir: dir, peersFile: dir + ".peers"}, err
}

// earlierPeers returns members that the node has had, or nil if it has always been alone.
func (f *loneFounder) earlierPeers() ([]string, error) {
	data, err := durable.ReadFile(vfs.Default, f.peersFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w: give other members in --peers", err)
	}
	if _, err := os.Stat(filepath.Join(f.dir, "identity")); err != nil {
		slog.Warn("this node's directory is empty, and it waits for the cluster that it belonged to. To found a new one instead, delete the file", "file", f.peersFile)
	}
	return strings.Fields(string(data)), nil
}

func (f *loneFounder) remember(peers []string) error {
	return durable.WriteFile(vfs.Default, f.peersFile, []byte(strings.Join(peers, "\n")))
}

// beforeJoin lets another node in, if this one is then sure not to found a second cluster.
func (f *loneFounder) beforeJoin(joiner string) error {
	why := "were its machine replaced"
	if host, _, _ := net.SplitHostPort(f.address); host == "localhost" || net.ParseIP(host).IsLoopback() {
		err := f.remember([]string{joiner})
		if err == nil {
			return nil
		}
		why = fmt.Sprintf("were its directory emptied (%v)", err)
	}
	return apierr.New(apierr.Invalid, "node %s has no other node in its --peers, and would found a second cluster %s: restart it with --peers %s, and then start this node again",
		f.address, why, joiner)
}

// check covers a cluster that grew before the node was started this way, and returns a warning for the operator, if any.
func (f *loneFounder) check(m *placement.Map) (warnings []string) {
	var others []string
	for _, n := range m.Nodes {
		if n.Addr != f.address {
			others = append(others, n.Addr)
		}
	}
	if len(others) == 0 {
		return nil
	}
	if err := f.remember(others); err != nil {
		slog.Warn("cannot note the other members outside the directory", "err", err)
	}
	warning := fmt.Sprintf("its --peers names no other member, so on a new machine it would found a second cluster: restart it with --peers %s", strings.Join(others[:min(len(others), placement.Copies)], ","))
	slog.Warn(warning, "node", f.address)
	return []string{warning}
}
