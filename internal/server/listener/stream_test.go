package listener

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/ingest/ingesttest"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
	"example.com/freezeframe/wire"
)

var defaults = ingest.Options{Timeout: time.Hour}

func TestReportsAreAcknowledgedOnlyOnceSaved(t *testing.T) {
	everyWay(t, Config{Pace: 3}, defaults, func(r *rig) {
		release := r.shards.Hold()
		want := slices.Concat(reports("a", 0, 2), reports("b", 2, 1), reports("a", 5, 1))
		c := r.dial()
		c.send(message(hello("1")), rows(want), message(wire.Frame{Kind: wire.Dropped, Range: report.SeqRange{3, 4}}, wire.Frame{Kind: 99}, flush))
		if f := c.want(wire.Welcome); f.Number != wire.Version || f.Pace != 3 {
			r.Errorf("got %+v", f)
		}
		c.sync()
		release()
		c.wantAck(5)
		r.wantSaved(1, want)
		if _, dropped := r.shards.Saved(address(1)); !slices.Equal(dropped, []report.SeqRange{{3, 4}}) {
			r.Errorf("dropped %v", dropped)
		}
	})
}

func TestALastReportAndABacklogAreAcknowledgedUnasked(t *testing.T) {
	everyWay(t, Config{}, ingest.Options{Linger: time.Hour}, func(r *rig) {
		c, want := r.join("1"), reports("a", 0, 9001)
		want[9000].Last = report.True
		c.send(rows(want[:9000])) // several reads and TLS records
		c.wantAck(9000)
		c.send(rows(want[9000:]))
		c.wantAck(9001)
		r.wantSaved(1, want)
	})
}

func TestOtherReportsAreAcknowledgedInTime(t *testing.T) {
	config := Config{timeouts: never}
	config.timeouts.ack = 100 * time.Millisecond
	everyWay(t, config, defaults, func(r *rig) {
		c := r.join("1")
		c.send(rows(reports("a", 0, 2)))
		c.wantAck(2)
	})
}

func TestFramesMayBeSplitAnywhere(t *testing.T) {
	everyWay(t, Config{}, defaults, func(r *rig) {
		c := r.connect()
		c.get(wire.Path, upgradeHeaders, masked(ws.NewBinaryFrame(message(hello("1"))))...)
		c.want(wire.Welcome)
		whole := append(rows(reports("a", 0, 10)), message(flush)...)
		c.tcp.piece = 1
		c.raw(slices.Concat(
			masked(ws.NewFrame(ws.OpBinary, false, nil)), masked(ws.NewFrame(ws.OpContinuation, false, whole[:7])),
			masked(ws.NewPingFrame([]byte("ping"))), masked(ws.NewFrame(ws.OpContinuation, true, whole[7:]))))
		if got, err := wsutil.ReadServerMessage(c.reader, nil); err != nil || got[0].OpCode != ws.OpPong || string(got[0].Payload) != "ping" {
			r.Fatalf("got %+v, error %v", got, err)
		}
		c.wantAck(10)
		r.wantSaved(1, reports("a", 0, 10))
		c.raw(masked(ws.NewCloseFrame(nil)))
		c.wantClosed()
	})
}

func TestTheTimeIsGivenOnlyByATrustedClock(t *testing.T) {
	everyWay(t, Config{}, defaults, func(r *rig) {
		c := r.join("1")
		c.send(message(wire.Frame{Kind: wire.AskTime, Number: 77}))
		if f := c.want(wire.Time); f.Number != 77 || f.Millis != serverTime {
			r.Errorf("got %+v", f)
		}
		r.distrusted.Store(true)
		c.send(message(wire.Frame{Kind: wire.AskTime}), rows(reports("a", 0, 1)), message(flush))
		c.wantAck(1)
	})
}

func TestBadInputIsRefusedAfterWhatCameBeforeIt(t *testing.T) {
	binary := func(frames ...wire.Frame) []byte { return masked(ws.NewBinaryFrame(message(frames...))) }
	tooLong := masked(ws.NewBinaryFrame(make([]byte, wire.MaxMessage+1)))[:14]
	everyWay(t, Config{}, defaults, func(r *rig) {
		for lane, bad := range []struct {
			bytes []byte
			code  apierr.Code
		}{
			{binary(wire.Frame{Kind: wire.Row, Bytes: []byte{9, 1, 0}}), apierr.Invalid}, // too few values
			{binary(wire.Frame{Kind: wire.Layout, Bytes: []byte{0xff}}), apierr.Invalid},
			{binary(wire.Frame{Kind: wire.Dropped, Range: report.SeqRange{9, 3}}), apierr.Invalid},
			{binary(hello("1")), apierr.Invalid},
			{masked(ws.NewBinaryFrame([]byte{byte(wire.Row), 9})), apierr.Invalid},
			{masked(ws.NewTextFrame([]byte("{}"))), apierr.Invalid},
			{masked(ws.NewFrame(ws.OpContinuation, true, nil)), apierr.Invalid},
			{ws.MustCompileFrame(ws.NewBinaryFrame(nil)), apierr.Invalid}, // not masked
			{tooLong, apierr.TooLarge},
		} {
			c := r.join(strconv.Itoa(lane))
			c.send(rows(reports("a", 0, 2)))
			c.raw(bad.bytes)
			c.send(rows(reports("a", 2, 1)))
			c.wantAck(2)
			c.wantRefusal(bad.code, wire.Stop)
			c.wantClosed()
			r.wantSaved(lane, reports("a", 0, 2))
		}
	})
}

func TestBadBeginningsAreRefused(t *testing.T) {
	one := rows(reports("a", 0, 1))
	everyWay(t, Config{}, defaults, func(r *rig) {
		for _, bad := range []struct {
			first    []byte
			welcomed bool
			code     apierr.Code
		}{
			{append(message(hello("forged")), one...), false, apierr.Unauthorized},
			{append(message(hello("expiring")), one...), true, apierr.Unauthorized},
			{append(message(hello(strconv.Itoa(ingesttest.ErasedLane))), one...), true, apierr.UnknownRoom},
			{message(hello("1"), wire.Frame{Kind: wire.Row}), true, apierr.Invalid},
			{message(wire.Frame{Kind: wire.Hello, Number: 2, Bytes: []byte("1")}), false, apierr.Invalid},
			{one, false, apierr.Invalid},
			{append(message(hello("1")), rows(reports("a", 0, 1000))...), false, apierr.TooLarge},
		} {
			c := r.dial()
			c.send(bad.first)
			if bad.welcomed {
				c.want(wire.Welcome)
			}
			c.wantRefusal(bad.code, wire.Stop)
			c.wantClosed()
		}
		r.wantSaved(1, nil)
	})
}

// nothingHeldBack is a gateway's memory that has room for a queue of 1,000 bytes, and none for 30 more reports beside it.
const nothingHeldBack = 1500

func TestOverloadKeepsTheConnectionAndRaisesThePace(t *testing.T) {
	everyWay(t, Config{}, ingest.Options{ShardBytes: 1000, MaxBytes: nothingHeldBack, Timeout: time.Hour}, func(r *rig) {
		release := r.shards.Hold()
		c, want := r.join("1"), reports("a", 0, 61)
		c.send(rows(want[:30]))
		c.send(rows(want[30:60]))
		c.send(rows(want[60:])) // it would fit, but must not pass the refused ones
		c.sync()
		release()
		c.wantAck(30)
		c.wantRefusal(apierr.Overloaded, wire.Retry)
		c.send(rows(want[60:]))
		c.sync()
		r.wantSaved(1, want[:30])

		c.send(message(hello("1")), rows(want[30:]), message(flush))
		if f := c.want(wire.Welcome); f.Pace != busyPace {
			r.Errorf("got %+v", f)
		}
		c.wantAck(31)
		r.wantSaved(1, want)
	})
}

func TestACutThatTheOtherGatewaysShareKeepsClientsHoweverLong(t *testing.T) {
	for shared, want := range map[bool]wire.Action{true: wire.Retry, false: wire.Elsewhere} {
		config := Config{timeouts: never, Edge: true, CutOff: func() bool { return true }, SharedCut: func() bool { return shared }}
		config.timeouts.stranded = 0
		everyWay(t, config, defaults, func(r *rig) {
			r.shards.Before(func(context.Context, uint32) error { return errors.New("no route") })
			c := r.join("1")
			c.send(rows(reports("a", 0, 2)))
			c.wantRefusal(apierr.Unavailable, want)
		})
	}
}

func TestAShardLongOutOfReachSendsOnlyAFewClientsElsewhere(t *testing.T) {
	config := Config{timeouts: never}
	config.timeouts.stranded = 0
	everyWay(t, config, defaults, func(r *rig) {
		r.leavers.SetLimit(0)
		r.leavers.SetBurst(1)
		r.shards.Before(func(context.Context, uint32) error { return errors.New("no route") })
		first, second, want := r.join("1"), r.join("5"), reports("a", 0, 2)
		first.send(rows(want))
		first.wantRefusal(apierr.Unavailable, wire.Elsewhere)
		first.wantClosed()
		if _, overloaded := r.config.Batcher.Load(); overloaded {
			r.Error("a client that was sent elsewhere counts as kept waiting")
		}

		second.send(rows(want))
		second.wantRefusal(apierr.Unavailable, wire.Retry)
		r.shards.Before(nil)
		time.Sleep(retryAfter)
		second.send(message(hello("5")), rows(want), message(flush))
		second.want(wire.Welcome)
		second.wantAck(2)
		r.wantSaved(5, want)
	})
}

func TestNoClientIsKeptUntilItsGatewayLapses(t *testing.T) {
	config := Config{timeouts: never}
	config.timeouts.stranded = -leavingTakes
	everyWay(t, config, defaults, func(r *rig) {
		r.leavers.SetBurst(0)
		r.shards.Before(func(context.Context, uint32) error { return errors.New("no route") })
		c := r.join("1")
		c.send(rows(reports("a", 0, 1)))
		c.wantRefusal(apierr.Unavailable, wire.Elsewhere)
	})
}

func TestAGatewayThatStaysOverloadedSendsItsClientsElsewhere(t *testing.T) {
	config := Config{timeouts: never}
	config.timeouts.stranded = -leavingTakes
	everyWay(t, config, ingest.Options{Gateway: 1, ShardBytes: 1000, MaxBytes: nothingHeldBack, Timeout: time.Hour}, func(r *rig) {
		go r.config.Batcher.Beat(r.Context(), r.Shut)
		defer r.shards.Hold()()
		first := r.join("1")
		first.send(rows(reports("a", 0, 30)))
		first.sync()
		second := r.join("1")
		second.send(rows(reports("a", 30, 30)))
		second.wantRefusal(apierr.Overloaded, wire.Retry) // as no other gateway would do better

		r.shards.OthersServe.Store(true)
		watcher, err := r.config.Batcher.Open(address(1), nil)
		r.check(err)
		defer watcher.Close()
		r.eventually("the shard says so", func() bool { return !watcher.OverloadedSince().IsZero() })
		second.send(message(hello("1")), rows(reports("a", 30, 30)))
		second.want(wire.Welcome)
		second.wantRefusal(apierr.Overloaded, wire.Elsewhere)
		second.wantClosed()
	})
}

func TestANodeThatIsCutOffSendsAllClientsElsewhere(t *testing.T) {
	everyWay(t, Config{CutOff: func() bool { return true }}, defaults, func(r *rig) {
		r.leavers.SetBurst(0)
		r.shards.Before(func(context.Context, uint32) error { return errors.New("no route") })
		c := r.join("1")
		c.send(rows(reports("a", 0, 1)))
		c.wantRefusal(apierr.Unavailable, wire.Elsewhere)
		c.wantClosed()
	})
}

func TestAnEdgeThatIsCutOffKeepsItsClientsAndAsksForReportsWhenItIsBack(t *testing.T) {
	everyWay(t, cutOffEdge, defaults, func(r *rig) {
		c, stranger, want := r.join("1"), r.join("2"), reports("a", 0, 2)
		c.send(rows(want[:1]), message(flush))
		c.wantAck(1)
		r.shards.Before(func(context.Context, uint32) error { return errors.New("no route") })
		// No shard knows that this one is here, so it must not spend the rest of its allowance here.
		stranger.send(rows(stalled()))
		stranger.wantRefusal(apierr.Unavailable, wire.Elsewhere)
		c.send(rows(want[1:]))
		c.wantRefusal(apierr.Unavailable, wire.Retry)
		c.send(message(hello("1")))
		c.sync() // so no Welcome has come
		r.shards.Before(nil)
		c.want(wire.Welcome)
		c.send(rows(want), message(flush))
		c.wantAck(2)
		r.wantSaved(1, want)
	})
}

func TestAClientWhoseTurnDoesNotComeIsToldBeforeItGivesUp(t *testing.T) {
	config := Config{timeouts: never}
	config.timeouts.turn, config.timeouts.ack = 100*time.Millisecond, time.Second
	everyWay(t, config, defaults, func(r *rig) {
		r.shards.Before(func(context.Context, uint32) error { return errors.New("no route") })
		c := r.join("1")
		c.send(rows(reports("a", 0, 2)))
		c.wantRefusal(apierr.Unavailable, wire.Retry)
		for range 2 {
			c.send(message(hello("1")))
			c.wantRefusal(apierr.Unavailable, wire.Retry)
		}
	})
}

func TestSessionsShareAConnection(t *testing.T) {
	on := func(n uint64) wire.Frame { return wire.Frame{Kind: wire.Channel, Number: n} }
	everyWay(t, Config{}, defaults, func(r *rig) {
		c := r.join("1")
		c.send(message(on(7), hello("2"), on(8), hello("forged")))
		c.want(wire.Welcome)
		c.wantRefusal(apierr.Unauthorized, wire.Stop)
		if c.channel != 8 {
			r.Fatalf("refused on channel %d", c.channel)
		}
		c.send(rows(reports("a", 0, 1)), message(flush, on(8)), rows(reports("c", 0, 5)), message(on(7)), rows(reports("b", 0, 2)), message(flush))
		for range 2 {
			if f := c.want(wire.Ack); f.Number != map[uint64]uint64{0: 1, 7: 2}[c.channel] {
				r.Fatalf("%d acknowledged on channel %d", f.Number, c.channel)
			}
		}
		c.send(message(on(7), wire.Frame{Kind: wire.Bye}), rows(reports("b", 2, 1)), message(flush))
		c.sync()
		r.wantSaved(1, reports("a", 0, 1))
		r.wantSaved(2, reports("b", 0, 2))
		if open := r.channels.Load(); open != 1 {
			r.Errorf("%d channels are open", open)
		}
	})
}

func TestSilentConnectionsAreClosed(t *testing.T) {
	const soon = 200 * time.Millisecond
	config := Config{timeouts: timeouts{hello: time.Hour, idle: soon, ack: soon, close: soon}}
	everyWay(t, config, defaults, func(r *rig) {
		c := r.connect()
		c.get(wire.Path, upgradeHeaders, masked(ws.NewBinaryFrame(message(hello("1"))))...)
		c.want(wire.Welcome)
		c.wantRefusal(apierr.Unavailable, wire.Elsewhere)
		c.wantClosed()
		r.eventually("the server leaves a client that does not", func() bool { return r.streams.Load() == 0 })
	})
}

func TestShutdownAcknowledgesAndSendsClientsElsewhere(t *testing.T) {
	everyWay(t, Config{}, defaults, func(r *rig) {
		release := r.shards.Hold()
		busy, idle := r.join("1"), r.dial()
		busy.send(rows(reports("a", 0, 3)))
		busy.sync()
		done := make(chan error)
		go func() { done <- r.Shutdown(r.Context()) }()
		idle.wantRefusal(apierr.Unavailable, wire.Elsewhere)
		release()
		busy.wantAck(3)
		busy.wantRefusal(apierr.Unavailable, wire.Elsewhere)
		busy.wantClosed()
		r.check(errors.Join(busy.tcp.Close(), idle.tcp.Close(), <-done))
	})
}
