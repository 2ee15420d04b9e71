package membership

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/apierr"
)

const (
	// namedGroups is how many groups a message lists.
	namedGroups = 5
	// refusalPatience is two round trips between far regions. A machine refuses a connection in one.
	refusalPatience = 500 * time.Millisecond
)

// vouch passes an operator's word to every copy, and returns the groups that were waiting. It fails
// if some group stays down because the word does not cover a loss. The others go on all the same.
func (h *Host) vouch(ctx context.Context, request *dispatch.Vouch) (waiting []uint32, _ error) {
	stopped := h.stoppedNodes(ctx)
	if !request.AcceptLoss {
		if err := h.route.CheckVouch(ctx); err != nil {
			return nil, err
		}
	}
	if err := h.beforeVouch(); err != nil {
		return nil, apierr.New(apierr.Unavailable, "node %s cannot note the vouch on its disk: %v", h.addr, err)
	}
	groups := h.node.Groups()
	var refused, unreadable, held []uint32
	var heldFor time.Duration
	for _, number := range slices.Sorted(maps.Keys(groups)) {
		g := groups[number]
		g.NoteStopped(stopped)
		vouch := g.Vouch
		if request.AcceptLoss {
			vouch = g.AcceptLoss
		}
		if g.Wait().Unreadable {
			vouch()
			unreadable = append(unreadable, number)
			continue
		}
		if !vouch() {
			continue
		}
		if wait := g.Wait(); wait.Lossy && (wait.Curable || request.AcceptLoss) {
			refused = append(refused, number)
		} else if wait.Held > 0 && wait.Curable {
			held, heldFor = append(held, number), max(heldFor, wait.Held)
		}
		waiting = append(waiting, number)
	}
	switch {
	case len(unreadable) > 0 && !request.AcceptLoss:
		return nil, apierr.New(apierr.Conflict, "node %s %s", h.addr, describeUnreadable(unreadable))
	case len(refused) == 0 && len(held) > 0:
		return nil, apierr.New(apierr.Conflict, "node %s cannot go on with %s yet: the absent node may only be cut off, and would then let an old copy of this disk pass. "+
			"Give the vouch again in %v, or as soon as that node's machine refuses connections", h.addr, listGroups(held), nextSecond(heldFor))
	case len(refused) == 0:
		return append(waiting, unreadable...), nil
	case request.AcceptLoss:
		return nil, apierr.New(apierr.Conflict, "node %s cannot go on with %s yet: it hears no majority of the copies, or another copy has more and needs a vouch first", h.addr, listGroups(refused))
	}
	return nil, apierr.New(apierr.Conflict, "node %s has lost data of %s, which an absent node may be alone in holding. Start that node. If it is gone for good, give that data up with --accept-loss",
		h.addr, listGroups(refused))
}

func (h *Host) beforeVouch() error {
	var forgets, lostData bool
	for _, g := range h.node.Groups() {
		may, lost := g.MayForget()
		forgets, lostData = forgets || may, lostData || lost
	}
	if !forgets || h.config.BeforeVouch == nil {
		return nil
	}
	return h.config.BeforeVouch(lostData)
}

// stoppedNodes returns the members whose machines say that they do not run.
func (h *Host) stoppedNodes(ctx context.Context) (stopped []placement.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, refusalPatience)
	defer cancel()
	m, _ := h.route.Map()
	for i, presence := range h.config.Peers.Probe(ctx, m.Addresses()) {
		if presence == rpc.Closed {
			stopped = append(stopped, m.Nodes[i].ID)
		}
	}
	return stopped
}

func nextSecond(d time.Duration) time.Duration { return d.Truncate(time.Second) + time.Second }

func describeUnreadable(numbers []uint32) string {
	return "cannot read its log of " + listGroups(numbers) + ". Nothing is lost, and it goes on once the disk works"
}

func listGroups(numbers []uint32) string {
	var names []string
	for _, number := range numbers[:min(len(numbers), namedGroups)] {
		names = append(names, placement.GroupName(number))
	}
	if more := len(numbers) - len(names); more > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), more)
	}
	return strings.Join(names, ", ")
}

// describeTrouble adds what an operator must know of the node's copies.
func (h *Host) describeTrouble(d *dispatch.Description) {
	groups := h.node.Groups()
	var lossy, unreadable []uint32
	var heldFor time.Duration
	for _, number := range slices.Sorted(maps.Keys(groups)) {
		wait := groups[number].Wait()
		d.NeedsVouch = d.NeedsVouch || wait.Long
		if wait.Long && wait.Lossy {
			lossy = append(lossy, number)
		} else if wait.Long && wait.Curable {
			heldFor = max(heldFor, wait.Held)
		}
		if wait.Unreadable {
			unreadable = append(unreadable, number)
		}
		if cause := groups[number].Halted(); cause != nil {
			d.Halted++
			d.Warnings = append(d.Warnings, fmt.Sprintf("its copy of %s has halted at %v. The node's log has the stack", placement.GroupName(number), cause))
		}
	}
	d.LostData = len(lossy) > 0
	if d.LostData {
		d.Warnings = append(d.Warnings, "it has lost data of "+listGroups(lossy)+", and waits for the nodes that may hold it")
	}
	if heldFor > 0 {
		d.Warnings = append(d.Warnings, fmt.Sprintf("a vouch for it is refused for another %v, unless the absent node's machine refuses connections", nextSecond(heldFor)))
	}
	if len(unreadable) > 0 {
		d.Warnings = append(d.Warnings, "it "+describeUnreadable(unreadable))
	}
	for _, dir := range h.node.SetAside() {
		d.Warnings = append(d.Warnings, "a copy that a vouch left out is set aside in "+dir+". It may hold reports that no other has. Delete it if they are not wanted")
	}
}
