package membership

import (
	"context"
	"maps"
	"slices"
	"strings"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/apierr"
)

// A restore is a trial if the backup's cluster is seen to run, and its replacement if it is seen to have stopped.
// Silence shows neither, as a cluster behind a firewall looks just like one whose machines are gone. The restore must
// then serve as a replacement, and yet acknowledge no report that is meant for a cluster which runs. So it takes the
// old one's place in all but one thing: it refuses that one's tokens, unless the operator has said that it is gone.

// Predecessor is what a restore has found of the cluster that its backup is of.
type Predecessor struct {
	// RunningAt are the nodes that still answer for that cluster, or for one that has replaced it since.
	RunningAt []string
	// Serves says that the cluster goes on, which makes the restore a trial.
	Serves bool
	// SilentAt is set if the cluster may go on, for all that can be seen. It has the nodes that gave no sign.
	SilentAt []string
	// Unsought says that nothing named its nodes, and that the operator has not said what the restore is for.
	Unsought bool
}

// findPredecessor fails if the operator's word is seen to be wrong.
func (h *Host) findPredecessor(ctx context.Context, backup *Backup, founders []placement.Node) (Predecessor, error) {
	seen, left := h.seekLine(ctx, backup)
	members := backup.Members
	running, silent := slices.Sorted(maps.Keys(seen)), []string(nil)
	barred, stopped := 0, 0
	for i, presence := range h.config.Peers.Probe(ctx, members) {
		switch addr := members[i]; {
		case seen[addr] != nil:
		case presence == rpc.Barred: // as when a rehearsal has keys of its own
			running, barred = append(running, addr), barred+1
		case presence == rpc.Closed, slices.Contains(left, addr):
			stopped++
		default:
			silent = append(silent, addr)
		}
	}
	found := Predecessor{RunningAt: running}
	// Old nodes that find a successor at a member's address stop serving, so their silence does not matter then.
	inPlace := slices.ContainsFunc(founders, func(n placement.Node) bool { return slices.Contains(members, n.Addr) })
	switch {
	case backup.As == placement.Replacement && seen.SomeClusterRuns():
		return found, apierr.New(apierr.Invalid, "the backup's cluster still runs on %s: stop it before it is replaced", strings.Join(running, ", "))
	case backup.As != "":
		found.Serves = backup.As == placement.Trial
	case len(members) == 0:
		found.Unsought = true
	case seen.SomeClusterRuns(), 2*barred > len(members):
		found.Serves = true
	case len(silent) > 0 && 2*stopped < len(members) && !inPlace:
		found.SilentAt = silent
	}
	return found, nil
}

// seekLine asks the nodes that the backup names, and then those that their maps name, as members may have changed since.
// It also returns those that have left the line, and are now empty or another cluster's.
func (h *Host) seekLine(ctx context.Context, backup *Backup) (seen placement.Sightings, left []string) {
	seen = placement.Sightings{}
	var asked []string
	for next := slices.Concat(backup.Members, backup.OtherNodes); len(next) > 0; {
		answers, _ := h.greetAll(ctx, next)
		asked, next = append(asked, next...), nil
		for _, a := range answers {
			if a == nil {
				continue
			}
			if a.Map == nil || !placement.SameLine(a.Map.Origin(), backup.origin()) {
				left = append(left, a.Addr)
				continue
			}
			seen[a.Addr] = a.Map
			for _, addr := range a.Map.Addresses() {
				if !slices.Contains(asked, addr) && !slices.Contains(next, addr) {
					next = append(next, addr)
				}
			}
		}
	}
	return seen, left
}
