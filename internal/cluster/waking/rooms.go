package waking

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/cborenc"
)

// The senders whom a viewer has lost may be in any lane of the room, and a node knows only its own lanes. So a board
// tells every node which of the rooms with several lanes are in trouble, and each calls the senders in the lanes that it leads.

const roomsMethod = "room-alarm.v1"

// Lanes is what a board knows of its node's lanes.
type Lanes interface {
	// Present returns the number of sessions in a lane, and 0 if the node does not have it.
	Present(shard uint32, lane uint64) int
	// SharedRoom returns a lane's room, if that has other lanes too.
	SharedRoom(shard uint32, lane uint64) (room watermark.RoomKey, shared bool)
	// Led returns the lanes of some such rooms in the shards that the node leads.
	Led(rooms map[watermark.RoomKey]bool) []Lane
}

// roomNews is the rooms in trouble that a board has yet to act on. The board's lock guards it.
type roomNews struct {
	// untold have had alarms here, and uncalled at any node.
	untold, uncalled map[watermark.RoomKey]bool
}

func newRoomNews() roomNews {
	return roomNews{map[watermark.RoomKey]bool{}, map[watermark.RoomKey]bool{}}
}

func (b *Board) noteRoomOf(lane Lane) {
	if room, shared := b.lanes.SharedRoom(lane.shard(), lane.id()); shared {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.rooms.untold[room] = true
	}
}

func (b *Board) hearRooms(body []byte) {
	var rooms []watermark.RoomKey
	if cborenc.Unmarshal(body, &rooms) != nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, room := range rooms {
		b.rooms.uncalled[room] = true
	}
}

// Run exchanges the rooms in trouble with the other boards, until ctx ends.
func (b *Board) Run(ctx context.Context, cluster Cluster) {
	for cluster.restPerNode = restPerNode; cluster.rest(ctx); {
		b.exchangeRooms(func(body []byte) {
			for _, node := range cluster.Nodes() {
				// A client whose trouble goes on raises another alarm.
				_ = cluster.Peers.Send(rpc.Small, node, roomsMethod, func(dst []byte) []byte { return append(dst, body...) })
			}
		})
	}
}

func (b *Board) exchangeRooms(tellAll func(body []byte)) {
	b.mu.Lock()
	news := b.rooms
	b.rooms = newRoomNews()
	b.mu.Unlock()
	if len(news.untold) > 0 {
		tellAll(cborenc.Marshal(slices.Collect(maps.Keys(news.untold))))
	}
	maps.Copy(news.uncalled, news.untold)
	if len(news.uncalled) == 0 {
		return
	}
	lanes := b.lanes.Led(news.uncalled)
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, lane := range lanes {
		b.callForFault(call{Lane: lane, Whom: senders}, time.Now())
	}
}
