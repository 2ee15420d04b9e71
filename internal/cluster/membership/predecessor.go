package membership

import (
	"context"
	"maps"
	"net"
	"os"
	"slices"
	"strings"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/apierr"
)

// A restore is a trial if the backup's cluster is seen to run, and its replacement if it is seen to have stopped.
// Silence shows neither, as a cluster behind a firewall looks just like one whose machines are gone. Nor does a refused
// connection, which may be the firewall's. Either guess can lose reports, so the restore then asks the operator.

// Predecessor is what a restore has found of the cluster that its backup is of.
type Predecessor struct {
	// RunningAt are the nodes that still answer for that cluster, or for one that has replaced it since.
	RunningAt []string
	// Serves says that the cluster goes on, which makes the restore a trial.
	Serves bool
}

// findPredecessor fails if the operator's word is needed and lacking, or is seen to be wrong.
func (h *Host) findPredecessor(ctx context.Context, backup *Backup) (Predecessor, error) {
	seen, left := h.seekLine(ctx, backup)
	members := backup.Members
	running, unseen := slices.Sorted(maps.Keys(seen)), []string(nil)
	barred, stopped := 0, 0
	here, _ := os.Hostname()
	elsewhere := backup.Host != "" && backup.Host != here
	for i, presence := range h.config.Peers.Probe(ctx, members) {
		switch addr := members[i]; {
		case seen[addr] != nil:
		case presence == rpc.Barred: // as when a rehearsal has keys of its own
			running, barred = append(running, addr), barred+1
		case elsewhere && onThisMachine(addr): // The address means another node here.
			unseen = append(unseen, addr+" on "+backup.Host)
		case slices.Contains(left, addr), presence == rpc.Closed && onThisMachine(addr):
			stopped++
		default:
			unseen = append(unseen, addr)
		}
	}
	found := Predecessor{RunningAt: running}
	switch {
	case backup.As == placement.Replacement && seen.SomeClusterRuns():
		return found, apierr.New(apierr.Invalid, "the backup's cluster still runs on %s: stop it before it is replaced", strings.Join(running, ", "))
	case backup.As != "":
		found.Serves = backup.As == placement.Trial
	case seen.SomeClusterRuns(), 2*barred > len(members):
		found.Serves = true
	case len(members) == 0:
		return found, askPurpose("a backup from before release 4.0.0 does not say where its cluster is")
	case len(unseen) > 0 && 2*stopped < len(members):
		return found, askPurpose("no answer came from " + strings.Join(unseen, ", "))
	}
	return found, nil
}

func askPurpose(doubt string) error {
	return apierr.New(apierr.Invalid, "init cannot tell whether the backup's cluster still runs, as %s. Nothing was founded. "+
		"Run it again with --as replacement if that cluster has stopped for good, or with --as trial to rehearse beside it", doubt)
}

// onThisMachine reports whether a peer address is on loopback, where no firewall stands between.
func onThisMachine(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// seekLine asks the nodes that the backup names, and then those that their maps name, as members may have changed since.
// They may run a release that this one does not serve.
// It also returns those that have left the line, and are now empty or another cluster's.
func (h *Host) seekLine(ctx context.Context, backup *Backup) (seen placement.Sightings, left []string) {
	seen = placement.Sightings{}
	var asked []string
	for next := slices.Concat(backup.Members, backup.OtherNodes); len(next) > 0; {
		answers, _ := h.greetAllBy(ctx, rpc.AskAnyRelease[hello], next)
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
