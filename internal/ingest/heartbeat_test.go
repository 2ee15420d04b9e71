package ingest_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/apierr"
)

// beating is a gateway that sends heartbeats.
type beating struct {
	rig
	shut *atomic.Bool
	stop func()
}

func runBeating(t *testing.T, opt ingest.Options, test func(r beating)) {
	opt.Gateway = 7
	run(t, opt, func(r rig) {
		var beat sync.WaitGroup
		ctx, cancel := context.WithCancel(r.Context())
		b := beating{r, new(atomic.Bool), func() { cancel(); beat.Wait() }}
		defer b.stop()
		beat.Go(func() { r.Beat(ctx, b.shut.Load) })
		test(b)
	})
}

// wantTold checks what Anna's shard has been told since the last call, without repeats, and returns how many heartbeats that took.
func (r beating) wantTold(want ...watermark.Condition) (heartbeats int) {
	r.Helper()
	var got []watermark.Condition
	for _, beat := range r.shards.Heartbeats(anna.Shard) {
		got = append(got, beat.Condition)
	}
	heartbeats, got = len(got), slices.Compact(got)
	if !slices.Equal(got, want) {
		r.Fatalf("the shard was told %v, want %v", got, want)
	}
	return heartbeats
}

func TestWhatHeartbeatsCost(t *testing.T) {
	runBeating(t, ingest.Options{Linger: time.Second}, func(r beating) {
		time.Sleep(10 * time.Minute)
		if count := r.wantTold(watermark.Leaving); count != 1 {
			r.Errorf("an idle gateway sent %d heartbeats", count)
		}

		stream, err := r.Open(anna, func() {})
		r.want(err, "")
		for seq := range 62 {
			stream.Add(time.Now(), toRun(reports("a", seq, 1)))
			time.Sleep(time.Second)
			if seq == 1 {
				r.shards.Heartbeats(anna.Shard)
			}
		}
		r.wantTold() // as the entries say it all

		time.Sleep(time.Minute)
		if count := r.wantTold(watermark.Serving); count < 29 || count > 30 {
			r.Errorf("a silent stream cost %d heartbeats in a minute", count)
		}
		stream.Close()
		time.Sleep(2*time.Minute + time.Second)
		r.wantTold(watermark.Serving, watermark.Leaving)

		time.Sleep(10 * time.Minute)
		r.wantTold()
		if others := r.shards.Heartbeats(anna.Shard + 1); len(others) != 1 {
			r.Errorf("a shard with no session here got %v", others)
		}
	})
}

func TestARestartedGatewayBeatsWhileItsEarlierClientsAreAwaited(t *testing.T) {
	runBeating(t, ingest.Options{}, func(r beating) {
		r.shards.KeepBeating.Store(true)
		time.Sleep(time.Minute)
		if count := r.wantTold(watermark.Leaving); count < 29 {
			r.Errorf("it sent %d heartbeats in a minute, and so seemed to have died again", count)
		}
		r.shards.KeepBeating.Store(false)
		time.Sleep(3 * time.Second)
		r.shards.Heartbeats(anna.Shard)
		time.Sleep(time.Minute)
		r.wantTold()
	})
}

func TestAGatewayTellsAShardWhenItDoesNotServe(t *testing.T) {
	runBeating(t, ingest.Options{}, func(r beating) {
		r.want(r.save(anna, reports("a", 0, 1)), "")
		r.shards.Heartbeats(anna.Shard)
		r.shut.Store(true)
		time.Sleep(5*time.Second + time.Millisecond) // or a check could fall between the next two changes
		r.wantTold(watermark.Shut)

		r.shut.Store(false)
		r.shards.Before(func(context.Context, uint32) error { return errors.New("no route") })
		r.want(r.save(anna, reports("a", 1, 1)), apierr.Unavailable)
		r.shards.Heartbeats(anna.Shard)
		time.Sleep(10 * time.Second)
		r.wantTold(watermark.Refusing, watermark.Serving)

		r.shards.Before(func(context.Context, uint32) error { return apierr.New(apierr.Overloaded, "busy") })
		r.want(r.save(anna, reports("a", 1, 1)), apierr.Overloaded)
		r.wantTold(watermark.Swamped)

	})
}

// A shard runs the clock of a gateway that has said goodbye, so the reports of a client that knows no other would be late.
func TestAGatewayThatStopsHasEveryShardWaitForItsClients(t *testing.T) {
	runBeating(t, ingest.Options{}, func(r beating) {
		r.want(r.save(anna, reports("a", 0, 1)), "")
		time.Sleep(10 * time.Second)
		r.stop()
		for _, shard := range []uint32{anna.Shard, anna.Shard + 1} {
			if beats := r.shards.Heartbeats(shard); beats[len(beats)-1].Condition != watermark.Shut {
				r.Errorf("shard %d was told %v", shard, beats)
			}
		}
	})
}

func TestAGatewayNamesTheSessionsThatItKeepsWaiting(t *testing.T) {
	const sessions = 250
	runBeating(t, ingest.Options{}, func(r beating) {
		for range 3 {
			for slot := range uint32(sessions) {
				r.NoteOverload(command.Address{Shard: anna.Shard, Lane: 1, Slot: slot})
			}
			time.Sleep(time.Second)
		}
		named, swamped := map[uint32]int{}, 0
		for _, beat := range r.shards.Heartbeats(anna.Shard) {
			if size := len(command.AppendBundled(command.NewBundle(), command.Encode(command.KindHeartbeat, &beat))); size > 2<<10 {
				r.Errorf("a heartbeat of %d bytes would queue behind reports", size)
			}
			for _, at := range beat.Waiting {
				named[at.Slot]++
			}
			// Until all are named, the shard's own clock must stand.
			if want := len(named) < sessions; (beat.Condition == watermark.Swamped) != want || !want && beat.Condition != watermark.RefusingByName {
				r.Errorf("with %d named, the condition is %d", len(named), beat.Condition)
			} else if want {
				swamped++
			}
		}
		for slot := range uint32(sessions) {
			if named[slot] != 1 {
				r.Fatalf("session %d was named %d times", slot, named[slot])
			}
		}
		if swamped != 2 {
			r.Errorf("it was swamped for %d heartbeats", swamped)
		}
	})
}

func TestAGatewayThatRefusesByNameRepeatsTheNamesAndAdmitsAGap(t *testing.T) {
	runBeating(t, ingest.Options{}, func(r beating) {
		refuse := func(seconds int) {
			for range seconds {
				r.NoteOverload(anna)
				time.Sleep(time.Second)
			}
		}
		for range 3 {
			refuse(70)
			if !r.named(anna) {
				r.Fatal("a session that was refused for 70 s was not named")
			}
		}
		r.shut.Store(true)
		refuse(1)
		r.shut.Store(false)
		r.shards.Heartbeats(anna.Shard)
		refuse(85)
		r.wantTold(watermark.Refusing)
		refuse(15)
		r.wantTold(watermark.Refusing, watermark.RefusingByName)
	})
}

// Anna last delivered elsewhere, and her allowance runs there until the shard learns where she is.
func TestASessionWhoseFirstReportsAreStuckOnTheWayIsNamed(t *testing.T) {
	runBeating(t, ingest.Options{}, func(r beating) {
		r.shards.Before(func(context.Context, uint32) error {
			time.Sleep(4 * time.Second)
			return nil
		})
		stream, err := r.Open(anna, func() {})
		r.want(err, "")
		defer stream.Close()
		stream.Add(time.Now(), toRun(reports("a", 0, 1)))
		time.Sleep(3 * time.Second)
		if !r.named(anna) {
			r.Error("she has waited for 3 s, and her shard does not know")
		}
		time.Sleep(5 * time.Second)
	})
}

// named reports whether a heartbeat has named a session since the last call.
func (r beating) named(at command.Address) bool {
	return slices.ContainsFunc(r.shards.Heartbeats(at.Shard), func(beat command.Heartbeat) bool { return slices.Contains(beat.Waiting, at) })
}

// So many names at once would stop the allowance of all the shard's rooms.
func TestSessionsThatPostAtASlowGatewayAreNotNamedForEachPost(t *testing.T) {
	runBeating(t, ingest.Options{}, func(r beating) {
		postAll := func(seq int) {
			var posting sync.WaitGroup
			for slot := range uint32(2 * command.MostWaiting) {
				posting.Go(func() {
					r.want(r.save(command.Address{Shard: anna.Shard, Lane: 1, Slot: slot}, reports("a", seq, 1)), "")
				})
			}
			posting.Wait()
		}
		postAll(0)
		r.shards.Before(func(context.Context, uint32) error {
			time.Sleep(2400 * time.Millisecond)
			return nil
		})
		postAll(1)
		if slices.ContainsFunc(r.shards.Heartbeats(anna.Shard), func(beat command.Heartbeat) bool { return beat.Condition == watermark.Swamped }) {
			r.Error("the gateway said that it was swamped")
		}
	})
}
