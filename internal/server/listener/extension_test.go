package listener

import (
	"sync/atomic"
	"testing"

	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
	"example.com/freezeframe/wire"
)

func TestExtendedLayoutsAreTakenOnlyOnceOffered(t *testing.T) {
	var upgraded atomic.Bool
	r := start(t, Config{Extended: upgraded.Load}, ingest.Options{}, false)
	sent := reports("fra", 0, 1)
	sent[0].Connection, sent[0].UnheardMs = report.Failed, report.N(9000)
	send := func(offered uint64) *client {
		c := r.dial()
		c.send(message(hello("1")))
		if got := c.want(wire.Welcome).Layouts; got != offered {
			t.Fatalf("Welcome offers layouts of version %d, want %d", got, offered)
		}
		c.send((&wire.Encoder{Layouts: report.LayoutVersion}).Append(nil, &sent[0]), message(flush))
		return c
	}
	send(0).wantRefusal(apierr.Invalid, wire.Stop)
	r.wantSaved(1, nil)
	upgraded.Store(true)
	send(report.LayoutVersion).wantAck(1)
	r.wantSaved(1, sent)
}
