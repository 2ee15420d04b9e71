package shard

import (
	"encoding/binary"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lib/varint"
)

// One node reads every shard's results for every relay, in each round. As CBOR, a hundred shards' took it most of a second.

// packRelays writes each relay's name, and then its results as varints.
func packRelays(relays map[string][]relayvote.Result) (packed []byte) {
	for name, results := range relays {
		packed = binary.AppendUvarint(varint.AppendBytes(packed, name), uint64(len(results)))
		for _, r := range results {
			for _, n := range [...]int{r.Rooms, r.RoomsHit, r.Compared, r.Affected} {
				packed = binary.AppendUvarint(packed, uint64(n))
			}
		}
	}
	return packed
}

// SumRelays adds up the relays of those shards that answered.
func SumRelays(pulses []*Pulse) map[string][]relayvote.Result {
	sums := map[string][]relayvote.Result{}
	for _, p := range pulses {
		if p != nil {
			addPacked(sums, p.PackedRelays)
		}
	}
	return sums
}

func addPacked(sums map[string][]relayvote.Result, packed []byte) {
	for in := varint.NewReader(packed); in.More(); {
		name, seconds := in.Bytes(), in.UpTo(int64(len(packed)))
		sum, known := sums[string(name)]
		if !known {
			sum = make([]relayvote.Result, seconds)
			sums[string(name)] = sum
		}
		for i := range sum {
			sum[i].Add(relayvote.Result{Rooms: int(in.Uint()), RoomsHit: int(in.Uint()), Compared: int(in.Uint()), Affected: int(in.Uint())})
		}
	}
}
