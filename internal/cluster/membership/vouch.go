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
	"example.com/freezeframe/internal/lib/apierr"
)

// namedGroups is how many groups a message lists.
const namedGroups = 5

// vouch passes an operator's word to every copy, and returns the groups that were waiting. It fails
// if some group stays down because the word does not cover a loss, or the holder of an anchor. The others go on all the same.
func (h *Host) vouch(ctx context.Context, request *dispatch.Vouch) (waiting []uint32, _ error) {
	if !request.AcceptLoss {
		if err := h.route.CheckVouch(ctx); err != nil {
			return nil, err
		}
	}
	uncovered, err := h.beforeVouch(ctx, request.AcceptLoss)
	if err != nil {
		return nil, apierr.New(apierr.Unavailable, "node %s cannot note the vouch on its disk: %v", h.addr, err)
	}
	groups := h.node.Groups()
	var refused, unreadable, held []uint32
	for _, number := range slices.Sorted(maps.Keys(groups)) {
		g := groups[number]
		vouch := g.Vouch
		if request.AcceptLoss {
			vouch = g.AcceptLoss
		}
		if g.Wait().Unreadable {
			vouch(request.Stopped...)
			unreadable = append(unreadable, number)
			continue
		}
		// Its peers may have answered since, and the vouch would then give data up with nothing prepared.
		if passedOver := slices.Contains(uncovered, number); !passedOver && !vouch(request.Stopped...) {
			continue
		}
		wait := g.Wait()
		if wait.Lossy && (wait.Curable || request.AcceptLoss) {
			refused = append(refused, number)
		}
		if wait.Holder != 0 && wait.Curable {
			held = append(held, number)
		}
		waiting = append(waiting, number)
	}
	switch {
	case len(unreadable) > 0 && !request.AcceptLoss:
		return nil, apierr.New(apierr.Conflict, "node %s %s", h.addr, describeUnreadable(unreadable))
	case len(held) > 0 && (len(refused) == 0 || request.AcceptLoss):
		holders := h.absentHolders()
		return nil, apierr.New(apierr.Conflict, "node %s cannot go on with %s yet, as it last relied on %s alone. A node that is only cut off would later let an old copy of this disk pass. "+
			"Make sure that its process has ended, and give the vouch again with --stopped %s", h.addr, listGroups(held), strings.Join(holders, " and "), strings.Join(holders, ","))
	case len(refused) == 0:
		return append(waiting, unreadable...), nil
	case request.AcceptLoss:
		return nil, apierr.New(apierr.Conflict, "node %s cannot go on with %s yet: it hears no majority of the copies, or another copy has more and needs a vouch first", h.addr, listGroups(refused))
	}
	return nil, apierr.New(apierr.Conflict, "node %s has lost data of %s, which an absent node may be alone in holding. Start that node. If it is gone for good, give that data up with --accept-loss",
		h.addr, listGroups(refused))
}

// beforeVouch lets the node prepare for the losses that a vouch covers, and returns the groups whose losses it does not cover.
// One that covers a loss may still be refused, or not be needed. Spared says so afterwards.
func (h *Host) beforeVouch(ctx context.Context, acceptLoss bool) (uncovered []uint32, _ error) {
	var forgets bool
	var covered []uint32
	for number, g := range h.node.Groups() {
		may, lost := g.MayForget()
		forgets = forgets || may
		// While an absent node or a failing disk may hold what is missing, only --accept-loss gives it up.
		wait := g.Wait()
		if mayComeBack := wait.Lossy || wait.Unreadable; lost && mayComeBack && !acceptLoss {
			uncovered = append(uncovered, number)
		} else if lost {
			covered = append(covered, number)
		}
	}
	if !forgets || h.config.BeforeVouch == nil {
		return uncovered, nil
	}
	return uncovered, h.config.BeforeVouch(ctx, covered)
}

// Spared reports whether all of some groups have gone on without a vouch that this node was given at a time.
func (h *Host) Spared(numbers []uint32, vouchedAt time.Time) bool {
	groups := h.node.Groups()
	return !slices.ContainsFunc(numbers, func(number uint32) bool { return groups[number] == nil || !groups[number].Spared(vouchedAt) })
}

// SetAside returns the directories of the copies that a vouch has left out.
func (h *Host) SetAside() []string { return h.node.SetAside() }

// absentHolders returns the addresses of the nodes that a vouch must name as stopped.
func (h *Host) absentHolders() (addrs []string) {
	m, _ := h.route.Map()
	for _, g := range h.node.Groups() {
		if holder := m.Node(g.Wait().Holder); holder != nil {
			addrs = append(addrs, holder.Addr)
		}
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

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
	for _, number := range slices.Sorted(maps.Keys(groups)) {
		wait := groups[number].Wait()
		d.NeedsVouch = d.NeedsVouch || wait.Long
		if wait.Long && wait.Lossy {
			lossy = append(lossy, number)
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
	if d.NeedsVouch {
		d.ReliesOn = h.absentHolders()
	}
	if len(unreadable) > 0 {
		d.Warnings = append(d.Warnings, "it "+describeUnreadable(unreadable))
	}
	for _, dir := range h.node.SetAside() {
		d.Warnings = append(d.Warnings, "a copy that a vouch left out is set aside in "+dir+". It may hold reports that no other has. Delete it if they are not wanted")
	}
}
