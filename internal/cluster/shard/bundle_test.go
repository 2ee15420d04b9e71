package shard_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/cborenc"
)

func bundleOf(commands ...[]byte) []byte {
	bundle := command.NewBundle()
	for _, c := range commands {
		bundle = command.AppendBundled(bundle, c)
	}
	return bundle
}

// One copy gets the model's log as it is, and the other gets each run of the gateways' commands in a bundle.
func TestABundleDoesWhatItsCommandsDoOneByOne(t *testing.T) {
	m := newModel(1, 20_000, death, stop, cutOff, overload, refusal, allDown, powerCut)
	plain, bundled := &rigShard{disk: vfs.NewMem()}, &rigShard{disk: vfs.NewMem()}
	for _, s := range []*rigShard{plain, bundled} {
		m.open(s)
		defer func() { must(0, s.Close()) }()
	}
	var run, results [][]byte
	endRun := func() {
		if got := slices.Collect(command.Bundled(bundled.apply(bundleOf(run...)))); !slices.EqualFunc(got, results, bytes.Equal) {
			t.Fatalf("after %d ms a bundle's results are\n%v, and not\n%v", m.now-m.opened, got, results)
		}
		run, results = nil, nil
	}
	m.run(t, func(want marks) {
		for _, entry := range m.shards[0].log[len(plain.log):] {
			result := plain.apply(entry)
			if command.IsGateways(entry) {
				run, results = append(run, entry), append(results, result)
				continue
			}
			endRun()
			bundled.apply(entry)
		}
		endRun()
		if got := marksOf(bundled); got != want {
			t.Fatalf("after %d ms, the watermarks are\n%v with bundles, and\n%v without", m.now-m.opened, got, want)
		}
	})
}

// An edge has a hand in every bundle, and must not move a shard's time.
func TestABundleCarriesOnlyAGatewaysOwnCommands(t *testing.T) {
	r := newRig(1, 8192, start, 20_000, 1<<32)
	defer r.close()
	s, tick := r.shards[0], command.Encode(command.KindTick, &watermark.Tick{Now: r.now + 1000, Serving: true})
	cutShort := append(bundleOf(tick, bundleOf(tick), nil), 100)
	refused := 0
	for encoded := range command.Bundled(s.apply(cutShort)) {
		var result command.Result
		if cborenc.Unmarshal(encoded, &result) == nil && result.Refusal != nil {
			refused++
		}
	}
	if refused != 3 || s.LogTime().Now != r.now {
		t.Errorf("%d of 3 commands were refused, and the time moved by %d ms", refused, s.LogTime().Now-r.now)
	}
}

// A leader that is short of memory lets heartbeats pass, and no reports.
func TestALeaderSeesTheReportsInABundle(t *testing.T) {
	beat := command.Encode(command.KindHeartbeat, &command.Heartbeat{Gateway: 1})
	plain := append(command.NewDelivery(nil, 1), command.NewReports(nil)...)
	compressed := command.Compress(command.NewDelivery(nil, 1), command.NewReports(nil))
	for i, bundle := range [][]byte{bundleOf(beat, beat), bundleOf(beat, plain), bundleOf(plain, compressed)} {
		if command.HasReports(bundle) != (i > 0) || command.IsCompressed(bundle) != (i > 1) {
			t.Errorf("bundle %d has reports: %t, and compressed ones: %t", i, command.HasReports(bundle), command.IsCompressed(bundle))
		}
	}
}
