package load

import (
	"bytes"
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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

// An export's evidence covers the two minutes before each of its reports and the half minute after, on the relays that those name.
// A node reads all the span's reports to find them, so of a large room only excerpts are exported. The lengths are in ms.
const excerptLength, excerptEvery = 2000, 120_000

// exportsAtOnce is how many excerpts are fetched at a time. One of a storm's takes a node half a minute, on one core.
const exportsAtOnce = 4

// oracle returns a query service on the room as the simulator makes it again, and on the cluster's export of other rooms' evidence.
// If punctual is set it leaves out what the cluster saved late, and so judges as a verdict did while it was final.
func (c *conductor) oracle(ctx context.Context, room *mix.Room, until int64, punctual bool) (*query.Service, error) {
	spans, evidence := []clock.Span{clock.Always}, apiclient.OnlyEvidence
	if c.tooLarge(room) {
		spans = excerpts(room.Open.From, min(room.Open.To, until))
	} else if until != clock.Always.To {
		spans = []clock.Span{{From: room.Open.From - readsAfter, To: until}}
	}
	if punctual {
		evidence = apiclient.WithEvidence
	}
	again := newRemake(room, punctual)
	var taking sync.Mutex
	exports, exporting := errgroup.WithContext(ctx)
	exports.SetLimit(exportsAtOnce)
	for _, span := range spans {
		exports.Go(func() error {
			export, err := c.export(exporting, room, span, evidence)
			if err != nil {
				return err
			}
			taking.Lock()
			defer taking.Unlock()
			return again.take(bytes.NewReader(export))
		})
	}
	if err := exports.Wait(); err != nil {
		return nil, err
	}
	if c.tooLarge(room) {
		c.say("other rooms' evidence has been exported for %d excerpts of room %s", len(spans), room.ID)
	}
	return again.replay(ctx, until)
}

// export returns a room's recording of a span. A node takes only a few exports at once, so one that is refused is asked for again.
func (c *conductor) export(ctx context.Context, room *mix.Room, span clock.Span, evidence string) ([]byte, error) {
	read := func() ([]byte, error) {
		body, err := c.nodes.Client().ExportWith(ctx, room.ID, span, evidence)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		return io.ReadAll(body)
	}
	whole, err := read()
	for err != nil && apiclient.Temporary(err) && sleep.For(ctx, time.Second) {
		c.say("exporting room %s again, after: %v", room.ID, err)
		whole, err = read()
	}
	return whole, err
}

// excerpts returns short spans whose evidence covers all of a longer one. They are counted from its end, when the room is full.
func excerpts(from, to int64) (spans []clock.Span) {
	for end := to - excerptLength; end > from; end -= excerptEvery {
		spans = append(spans, clock.Span{From: end - excerptLength, To: end})
	}
	return spans
}

// remake is a room that the simulator makes again.
type remake struct {
	room     *mix.Room
	punctual bool
	evidence *offline.Rooms
	omitted  map[reportID]bool
}

func newRemake(room *mix.Room, punctual bool) *remake {
	return &remake{room: room, punctual: punctual, evidence: offline.New(offline.Options{}), omitted: map[reportID]bool{}}
}

// take reads from an export only the other rooms' votes, and which of the room's own reports were late.
func (m *remake) take(export io.Reader) error {
	return recording.Read("the export of room "+m.room.ID, export, func(line *recording.Line) error {
		switch {
		case line.Evidence != nil && (!m.punctual || !line.Evidence.Late):
			return m.evidence.Add(line)
		case line.IsReport && m.punctual && line.Late:
			m.omitted[reportID{line.Session.ID, line.Report.Seq}] = true
		}
		return nil
	})
}

// replay makes the reports that end before a time.
func (m *remake) replay(ctx context.Context, until int64) (*query.Service, error) {
	return m.evidence.Replay(ctx, offline.Source{Room: m.room.ID, Seats: m.room.Size, Add: func(to *offline.Rooms, seat int) error {
		// One lane of a storm takes minutes.
		if err := ctx.Err(); err != nil {
			return err
		}
		return regenerate(to, m.room, seat, until, m.omitted)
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
