package node

import (
	"fmt"
	"log/slog"
	"strings"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
)

// loneFounder is a node whose --peers names no other, so that on an empty directory it founds a cluster alone.
// Once others have joined it must never do that again, and its directory cannot be what remembers so.
//
// On loopback, where all members share a machine, a file beside the directory does. Elsewhere the
// whole machine may be replaced, so nobody may join until the command line names another member.
type loneFounder struct {
	peersNote
	address string
}

// newLoneFounder returns nil for any other node.
func newLoneFounder(config *Config) (*loneFounder, error) {
	if namesOthers(config) {
		return nil, nil
	}
	note, err := newPeersNote(config.Dir)
	return &loneFounder{note, config.Address}, err
}

// earlierPeers returns members that the node has had, or nil if it has always been alone.
func (f *loneFounder) earlierPeers() ([]string, error) {
	members, _, err := f.read()
	if len(members) > 0 {
		f.warnIfWaiting()
	}
	return members, err
}

// beforeJoin lets another node in, if this one is then sure not to found a second cluster.
func (f *loneFounder) beforeJoin(joiner string) error {
	why := "were its machine replaced"
	if onLoopback(f.address) {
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
	others := membersBeyond(m, []string{f.address})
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
