package shard

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/panel"
)

// A room that grows large gives its panel lanes of their own on its home shard, so that a ticket's probes need only those and
// the lanes from before. They are further lanes like any other, and take their numbers in turn. A panel lane takes one place of the
// overflow as it opens, and counts its sessions apart. So the lane that was filling until then is closed, and the others go on in a new one.
//
// No answer depends on this. It only lets a question leave out the lanes that cannot have any of the panel.

const (
	panelLanesFrom = placement.VersionOfRelease5
	// A room sets its panel apart from a quarter of the audience that has one. With the default lane size, only its first lane is mixed.
	apartShare = 4
	// If more than one lane in homeShare is the panel's, as where everybody is called a speaker, the home shard alone must not carry them.
	homeShare = 8
)

// panelLane returns the lane of a new session if that is one of the panel's, and otherwise 0. It opens one when that is due.
func (s *Shard) panelLane(home *held, c *command.Assign, picked bool) int {
	h := &home.head
	if len(h.Panel) == 0 {
		large := home.lane.Len()+h.Overflow-h.Forgotten >= cmp.Or(c.PanelFrom, panel.From)/apartShare
		if !large || !s.mayPlacePanel(h) {
			return 0
		}
		s.openPanelLane(h)
	}
	if !picked {
		return 0
	}
	if h.PanelSeats == h.LaneSize || h.hasRetired(h.Panel[len(h.Panel)-1]) {
		s.openPanelLane(h)
	}
	h.PanelSeats++
	return h.Panel[len(h.Panel)-1]
}

func (s *Shard) mayPlacePanel(home *head) bool {
	return !s.replaysBefore(panelLanesFrom) && s.Settings().RoomShards > 0 && !s.partsFromRestored(home, clock.Always.To)
}

func (s *Shard) openPanelLane(home *head) {
	number, shard, latest := home.lanes(), s.id, s.latestHome(home.Name.Room)
	if len(home.Panel)*homeShare > number {
		shard = leastUsed(&command.Room{Lanes: number, Runs: s.runs(home)}, max(s.Settings().RoomShards, int(s.id)+1), latest)
	}
	// Answers and checkpoints may share these lists.
	home.Placed = append(slices.Clip(home.Placed), placedLane{Number: number, First: home.Overflow, Shard: shard, Latest: latest})
	home.Panel, home.PanelSeats = append(slices.Clip(home.Panel), number), 0
	home.Overflow++
}
