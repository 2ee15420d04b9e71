package shard_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lib/cborenc"
)

// pulsesOf returns a shard's pulse as release 4.0.0 has it, and packed.
func pulsesOf(rooms, relays int) (plain, packed *shard.Pulse) {
	v := newVoting(vfs.NewMem(), command.Settings{ClusterVersion: placement.LatestClusterVersion})
	defer func() { must(0, v.shard.Close()) }()
	v.runTo(start + 20_000)
	for room := range rooms {
		at := v.join(fmt.Sprint("room-", room), "s")
		for seq := range int64(10) {
			v.do(reports(at, heard(seq, fmt.Sprint("r", room%relays), 20*((room+int(seq))%3/2))))
		}
	}
	seconds := relayvote.Seconds{First: start/1000 + 5, Next: start/1000 + 9}
	return must(v.shard.Pulse(&shard.PulseQuestion{Seconds: seconds})), must(v.shard.Pulse(&shard.PulseQuestion{Seconds: seconds, Packed: true}))
}

func TestPackedPulsesAddUp(t *testing.T) {
	plain, packed := pulsesOf(20, 3)
	want := map[string][]relayvote.Result{}
	for name, results := range plain.Relays {
		for _, r := range results {
			r.Add(r)
			want[name] = append(want[name], r)
		}
	}
	if got := shard.SumRelays([]*shard.Pulse{packed, nil, packed}); len(got) != 3 || packed.Relays != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the sums are %v, want %v", got, want)
	}
}

// A round of the monitor reads 96 shards, which have 2,500 relays each in the standard mix.
func BenchmarkReadingPulses(b *testing.B) {
	_, packed := pulsesOf(2500, 2500)
	sent, pulses := cborenc.Marshal(packed), make([]*shard.Pulse, 96)
	for b.Loop() {
		for i := range pulses {
			pulses[i] = new(shard.Pulse)
			must(0, cborenc.Unmarshal(sent, pulses[i]))
		}
		shard.SumRelays(pulses)
	}
}
