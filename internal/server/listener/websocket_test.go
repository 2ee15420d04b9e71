package listener

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/ingest/ingesttest"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/report"
	"example.com/freezeframe/wire"
)

// recorder is a connection that keeps what is written to it.
type recorder struct {
	net.Conn
	written bytes.Buffer
}

func (r *recorder) Write(b []byte) (int, error)      { return r.written.Write(b) }
func (r *recorder) SetWriteDeadline(time.Time) error { return nil }

// bare is a conn with no carrier. Use it inside synctest.
type bare struct {
	conn
	work   workspace
	shards ingesttest.Shards
	out    recorder
}

func newBare(t *testing.T) *bare {
	b := new(bare)
	batcher := ingest.New(&b.shards, ingest.Options{})
	t.Cleanup(batcher.Close)
	b.stream, b.socket = &b.out, &socket{Conn: &b.out}
	b.start(New(Config{
		Batcher: batcher, Session: session, Now: func() (int64, bool) { return serverTime, true },
		carrier: func(*Server) carrier { return nil },
	}), time.Now())
	b.wake = func() {}
	return b
}

func (b *bare) send(data []byte) {
	b.work.now = time.Now()
	b.feed(&b.work, slices.Clone(data))
}

func (b *bare) after(d time.Duration) {
	time.Sleep(d)
	b.work.now = time.Now()
	b.attend(&b.work)
}

func TestOnlyHelloKeepsAConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBare(t)
		for range 9 {
			b.send(masked(ws.NewPingFrame(nil)))
			b.after(time.Second)
		}
		if b.closing {
			t.Fatal("closed early")
		}
		b.after(time.Second)
		if !b.closing {
			t.Fatal("pings kept a stranger's connection")
		}
	})
}

func TestAFloodOfEmptyMessagesIsRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBare(t)
		b.send(masked(ws.NewBinaryFrame(message(hello("1")))))
		b.send(bytes.Repeat(masked(ws.NewBinaryFrame(nil)), linkBurst/messageCost))
		if !b.closing || !apierr.Is(b.ending, apierr.RateLimited) {
			t.Errorf("closing %v, for %v", b.closing, b.ending)
		}
	})
}

func TestUnfinishedMessagesAreBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBare(t)
		b.server.buffered.Store(maxBuffered)
		b.send(masked(ws.NewBinaryFrame(message(hello("1")))))
		long := masked(ws.NewBinaryFrame(rows(reports("a", 0, 1000))))
		b.send(long[:100])
		if b.closing {
			t.Fatal("a short piece was refused")
		}
		b.send(long[100 : len(long)-1])
		if !apierr.Is(b.ending, apierr.Overloaded) || b.server.buffered.Load() != maxBuffered {
			t.Errorf("ending %v, with %d bytes held", b.ending, b.server.buffered.Load()-maxBuffered)
		}
		if _, overloaded := b.server.config.Batcher.Load(); !overloaded {
			t.Error("the session's allowance runs on, though the gateway has refused it")
		}
	})
}

// FuzzStream checks that no input gets an invalid row to a shard, which panics
// on one, and that what is saved does not depend on how the bytes are split.
func FuzzStream(f *testing.F) {
	greeting := masked(ws.NewBinaryFrame(message(hello("1"))))
	good := slices.Concat(rows(reports("a", 0, 2)), message(wire.Frame{Kind: wire.Dropped}, flush, wire.Frame{Kind: wire.AskTime}), rows(reports("b", 2, 1)))
	f.Add(good, masked(ws.NewBinaryFrame(good)), uint8(0))
	f.Add(append(message(wire.Frame{Kind: wire.Channel, Number: 1}, hello("2")), good...), masked(ws.NewFrame(ws.OpBinary, false, good)), uint8(6))
	f.Add(append(good, message(wire.Frame{Kind: wire.Bye}, hello("1"))...), masked(ws.NewPingFrame(nil)), uint8(2))
	f.Fuzz(func(t *testing.T, framed, raw []byte, piece uint8) {
		input := slices.Concat(greeting, masked(ws.NewBinaryFrame(framed)), raw)
		saved := func(size int) (got []report.Report) {
			bubble.Test(t, func(t *testing.T) {
				b := newBare(t)
				for data := range slices.Chunk(input, size) {
					b.send(data)
				}
				b.after(time.Hour)
				b.after(time.Hour)
				if b.server.channels.Load() != 0 || !b.gone {
					t.Errorf("after hours of silence: %d channels, gone %v", b.server.channels.Load(), b.gone)
				}
				got, _ = b.shards.Saved(address(1))
			})
			return got
		}
		if whole, split := saved(len(input)), saved(int(piece)+1); !bytes.Equal(rows(whole), rows(split)) {
			t.Errorf("%d reports saved when whole, and %d when split", len(whole), len(split))
		}
	})
}

func TestTheCloseFrameSaysWhatWasWrong(t *testing.T) {
	for want, frame := range map[ws.StatusCode][]byte{
		ws.StatusProtocolError:   ws.MustCompileFrame(ws.NewBinaryFrame(nil)), // not masked
		ws.StatusUnsupportedData: masked(ws.NewTextFrame(nil)),
		ws.StatusMessageTooBig:   masked(ws.NewBinaryFrame(make([]byte, wire.MaxFirstMessage+1))),
	} {
		bubble.Test(t, func(t *testing.T) {
			b := newBare(t)
			b.send(frame)
			if closing := ws.MustCompileFrame(ws.NewCloseFrame(ws.NewCloseFrameBody(want, ""))); !bytes.HasSuffix(b.out.written.Bytes(), closing) {
				t.Errorf("the server wrote %q, which does not end with status %d", b.out.written.Bytes(), want)
			}
		})
	}
}
