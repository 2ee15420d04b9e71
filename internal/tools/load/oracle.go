package load

import (
	"context"
	"io"
	"strings"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/internal/tools/load/crowd"
	"example.com/freezeframe/internal/tools/sim/mix"
)

// reportID is a report's identity in its room.
type reportID struct {
	session string
	seq     int64
}

// oracle returns a query service on the room as the simulator makes it again, and on the cluster's export of other rooms' evidence.
// If punctual is set it leaves out what the cluster saved late, and so judges as a verdict did while it was final.
func (c *conductor) oracle(ctx context.Context, room *mix.Room, until int64, punctual bool) (*query.Service, error) {
	// To find the evidence a node reads all the room's reports, which in a storm takes minutes. A room that is alone has none.
	if alone := c.ownCluster && room.Size == c.plan.Participants; alone && !punctual {
		return rebuild(ctx, room, until, strings.NewReader(""), false)
	}
	span, evidence := clock.Always, apiclient.OnlyEvidence
	if until != span.To {
		span = clock.Span{From: room.Open.From - readsAfter, To: until}
	}
	if punctual {
		evidence = apiclient.WithEvidence
	}
	export, err := c.nodes.Client().ExportWith(ctx, room.ID, span, evidence)
	// All parts ask for the keynote at once, and a node takes only a few exports of one room.
	for err != nil && apiclient.Temporary(err) && sleep.For(ctx, time.Second) {
		export, err = c.nodes.Client().ExportWith(ctx, room.ID, span, evidence)
	}
	if err != nil {
		return nil, err
	}
	defer export.Close()
	return rebuild(ctx, room, until, export, punctual)
}

// rebuild takes from an export only the other rooms' votes, and which of the room's own reports were late.
func rebuild(ctx context.Context, room *mix.Room, until int64, export io.Reader, punctual bool) (*query.Service, error) {
	rooms, omitted := offline.New(offline.Options{}), map[reportID]bool{}
	err := recording.Read("the export of room "+room.ID, export, func(line *recording.Line) error {
		switch {
		case line.Evidence != nil && (!punctual || !line.Evidence.Late):
			return rooms.Add(line)
		case line.IsReport && punctual && line.Late:
			omitted[reportID{line.Session.ID, line.Report.Seq}] = true
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return rooms.Replay(ctx, offline.Source{Room: room.ID, Seats: room.Size, Add: func(to *offline.Rooms, seat int) error {
		return regenerate(to, room, seat, until, omitted)
	}})
}

// regenerate adds all a seat's sessions, and their reports that end before a time.
func regenerate(rooms *offline.Rooms, room *mix.Room, seat int, until int64, omitted map[reportID]bool) (err error) {
	r := crowd.Blank()
	for nth := 0; err == nil; nth++ {
		p := room.Person(seat, nth)
		if p == nil {
			break
		}
		err = rooms.AddSession(room.ID, &p.Session)
		stream := room.Stream(p)
		for d, ok := stream.Next(&r); ok && d.End < until && err == nil; d, ok = stream.Next(&r) {
			if !omitted[reportID{p.ID, r.Seq}] {
				err = rooms.AddReport(room.ID, p.ID, &r)
			}
		}
	}
	return err
}
