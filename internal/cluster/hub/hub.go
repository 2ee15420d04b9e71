// Package hub lets an edge of a large cluster hand its entries for all shards to one near node, which bundles them with those of other edges.
//
// Without it each edge sends each shard an entry a second, so the packets grow as edges times nodes, and the entries as edges
// times shards. With it an edge sends one stream of bytes, and what a hub sends on does not depend on how many edges it has.
//
// A hub changes no promise, because it only carries:
//
//   - A shard applies a bundle's commands one by one, each under its own gateway's id. So every gateway keeps its own serving
//     clock, and a hub never speaks for an edge that it has not just heard.
//   - An edge gets the shard's own result, after the commit. The hub keeps nothing, so its death loses nothing that was acknowledged.
//   - A command carries its sender's deadline. A hub that wakes from a pause thus passes on no stale word of a gateway.
//   - If the hub fails, falls silent or sees no leader, the edge goes to the shard itself, and back to a hub if it sees none either.
//     A command may then be applied twice, as it may after any election, and both kinds are safe to repeat.
package hub

import (
	"context"
	"encoding/binary"
	"time"

	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/storage/wal"
)

// Method takes a deadline in Unix ms, as 8 little-endian bytes, and then the body of dispatch.MethodPropose. Edges may use it.
const Method = "hub.v1"

const (
	deadlineBytes = 8
	// longestTry bounds how long a hub works on a command, whatever its sender's clock says.
	longestTry = 5 * time.Second
	// leaderlessFor outlasts an election.
	leaderlessFor = time.Second
	// Bundles leave so far ahead of the beat of the nodes' logs, and the edges' rounds so far that a dozen on one machine are all in by then.
	bundlesAhead, roundsAhead = 2 * time.Millisecond, wal.Beat * 3 / 4
)

// proposeWhileLed gives up once this process sees no leader of the shard. It may be the one that is cut off, and the other way may work.
func proposeWhileLed(ctx context.Context, shards Shards, shard uint32, command []byte) (result []byte, gaveUp bool, err error) {
	trying, giveUp := context.WithCancel(ctx)
	defer giveUp()
	watch := time.AfterFunc(leaderlessFor, func() {
		for trying.Err() == nil && shards.Led(shard) {
			sleep.For(trying, leaderlessFor)
		}
		giveUp()
	})
	defer watch.Stop()
	result, err = shards.ProposePatiently(trying, shard, command)
	return result, err != nil && trying.Err() != nil && ctx.Err() == nil, err
}

func appendDeadline(body []byte, deadline time.Time) []byte {
	return binary.LittleEndian.AppendUint64(body, uint64(deadline.UnixMilli()))
}

// splitDeadline gives no proposal for a body that is too short.
func splitDeadline(body []byte) (deadline time.Time, proposal []byte) {
	if len(body) < deadlineBytes {
		return time.Time{}, nil
	}
	return time.UnixMilli(int64(binary.LittleEndian.Uint64(body))), body[deadlineBytes:]
}
