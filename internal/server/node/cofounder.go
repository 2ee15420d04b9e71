package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/sleep"
)

// cofounder is a node whose --peers names itself and others. If all their directories are empty they found a cluster, which is
// a second one once theirs has grown beyond them. So the node notes the other members beside its directory, as a loneFounder does.
// Where the whole machine may be replaced, only its command line can remember, and the status asks for another.
type cofounder struct {
	peersNote
	address  string
	founders []string
	// restore is the --restore that the note holds for. With another, the operator means to found a cluster.
	restore string
}

// restoreMark starts the line of a note that has the path of the --restore.
const restoreMark = "--restore="

// newCofounder returns nil for any other node.
func newCofounder(config *Config) (*cofounder, error) {
	if !slices.Contains(config.Peers, config.Address) || !namesOthers(config) {
		return nil, nil
	}
	note, err := newPeersNote(config.Dir)
	return &cofounder{peersNote: note, address: config.Address, founders: config.Peers, restore: config.Restore}, err
}

// direct has an empty node look for the cluster that has outgrown the founders, unless it is to restore a backup.
func (f *cofounder) direct(hosting *membership.Config) error {
	if !f.emptied() {
		return nil
	}
	members, restore, err := f.read()
	asked := len(members) > 0 && f.restore != "" && f.restore != restore
	switch {
	case err != nil:
	case hosting.Seed != nil && asked:
		hosting.Restoring = &membership.Restoring{Asked: true}
	case hosting.Seed != nil:
		hosting.Restoring = &membership.Restoring{Former: members, Note: f.file}
	case len(members) > 0 && !asked:
		f.warnIfWaiting()
		hosting.Seeds = slices.DeleteFunc(slices.Concat(f.founders, members), func(peer string) bool { return peer == f.address })
	}
	return err
}

// follow keeps the note and the warning up to date with the map.
func (f *cofounder) follow(ctx context.Context, host *membership.Host, warn func([]string)) {
	var noted []string
	for first := true; first || sleep.For(ctx, tickEvery); first = false {
		m, _ := host.Route().Map()
		if later := membersBeyond(m, f.founders); first || !slices.Equal(later, noted) {
			noted = later
			warn(f.note(later))
		}
	}
}

// note returns a warning for the operator, if any.
func (f *cofounder) note(later []string) (warnings []string) {
	if len(later) == 0 {
		if err := os.Remove(f.file); err != nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Debug("cannot remove the note of other members", "err", err) // as where none could be written
		}
		return nil
	}
	lines := later
	if f.restore != "" {
		lines = append(slices.Clip(later), restoreMark+f.restore)
	}
	if err := f.remember(lines); err == nil && onLoopback(f.address) {
		return nil
	}
	others := slices.DeleteFunc(slices.Concat(later[:min(len(later), placement.Copies)], f.founders), func(peer string) bool { return peer == f.address })
	warning := fmt.Sprintf("its --peers names only founders, so if they all lost their disks they would found a second cluster: restart it with --peers %s", strings.Join(others, ","))
	slog.Warn(warning, "node", f.address)
	return []string{warning}
}
